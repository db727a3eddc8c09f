"""A backup or restore that exits with 0 has lost and changed nothing."""

import json
from pathlib import Path

import pytest

from harness.preload import build_preload_library
from harness.programs import run_tessera
from harness.statements import fetch_value


def test_backup_fails_if_the_client_cannot_read_a_row(cluster, tmp_path):
    cluster.run_script("CREATE TABLE notes AS SELECT repeat('x', 200000) AS body")
    library_path = build_preload_library(Path(__file__).with_name("failing_copy.c"), tmp_path)
    environment = cluster.get_environment() | {"LD_PRELOAD": library_path}
    result = run_tessera("backup", tmp_path / "backup", env=environment, check=False)
    assert result.returncode != 0 and "COPY has failed in the client" in result.stderr


@pytest.mark.cluster_options(threads=1, coordinators=1)
def test_backup_keeps_aggregate_that_another_session_has_read(cluster, create_cluster, tmp_path):
    connection = cluster.open_connection()
    connection.execute("""
        CREATE FUNCTION add_cents(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
        CREATE AGGREGATE sum_cents(int) (SFUNC = add_cents, STYPE = int, INITCOND = 0);
        CREATE VIEW total AS SELECT sum_cents(n) FROM generate_series(1, 3) AS n""")
    query = "SELECT aggtransfn::text FROM pg_aggregate WHERE aggfnoid::oid >= 16384"
    assert fetch_value(connection, query) == "add_cents"
    cluster.run_tool("backup", tmp_path)
    target = create_cluster()
    target.run_tool("restore", tmp_path)
    assert target.run_script("TABLE total") == "6"


def test_restore_refuses_each_kind_of_existing_object(cluster, tmp_path):
    """BAK-4: rows must not be loaded through another definition with the same name."""
    cluster.run_script("CREATE EXTENSION citext; CREATE EXTENSION pgcrypto")
    cluster.run_tool("backup", tmp_path)
    for kind, definition in [
        ("DOMAIN", "AS numeric(10, 0)"), ("TYPE", "AS (cents int)"), ("PUBLICATION", ""),
        ("FUNCTION", "() RETURNS int RETURN 1"),
    ]:
        cluster.run_script(f"CREATE {kind} price {definition}")
        result = cluster.run_tool("restore", tmp_path, check=False)
        assert result.returncode != 0 and "needs a new cluster" in result.stdout, kind
        cluster.run_script(f"DROP {kind} price")
    cluster.run_tool("restore", tmp_path)


def test_backup_of_another_release_is_refused(cluster, tmp_path):
    """UPG-6: releases 0.3 and 0.4 read only format 2, and this one refuses a later format too."""
    cluster.run_tool("backup", tmp_path)
    manifest_path = tmp_path / "manifest.json"
    manifest = json.loads(manifest_path.read_text())
    assert manifest["format_version"] > 2
    manifest["format_version"] += 1
    manifest_path.write_text(json.dumps(manifest))
    result = cluster.run_tool("restore", tmp_path, check=False)
    assert result.returncode != 0 and "has format version" in result.stdout


def test_restore_loads_table_of_domain_whose_default_reads_it(cluster, create_cluster, tmp_path):
    cluster.run_script("""
        CREATE DOMAIN invoice_number AS int NOT NULL CHECK (VALUE > 0) CHECK (VALUE < 9);
        CREATE TABLE invoices (number invoice_number PRIMARY KEY, cents bigint);
        INSERT INTO invoices VALUES (1, 100), (2, 250);
        CREATE FUNCTION get_next_number() RETURNS int
            RETURN (SELECT max(number) + 1 FROM invoices);
        ALTER DOMAIN invoice_number SET DEFAULT get_next_number()""")
    cluster.run_tool("backup", tmp_path)
    target = create_cluster()
    target.run_tool("restore", tmp_path)
    script = """
        INSERT INTO invoices (cents) VALUES (5) RETURNING number; SELECT sum(cents) FROM invoices;
        SELECT count(*) FROM pg_constraint WHERE contypid = 'invoice_number'::regtype"""
    assert target.run_script(script).split() == ["3", "355", "2"]


def test_violated_check_keeps_properties_of_indexes(cluster, create_cluster, tmp_path):
    """BAK-7: the restore drops and creates the table's indexes, with all that refers to them."""
    cluster.run_script("""
        CREATE TABLE holds (id int PRIMARY KEY, code text NOT NULL, seat int UNIQUE,
            expires_at timestamptz CHECK (expires_at >= now()));
        CREATE UNIQUE INDEX holds_code ON holds (code);
        ALTER TABLE holds REPLICA IDENTITY USING INDEX holds_code;
        COMMENT ON INDEX holds_seat_key IS 'one per seat';
        INSERT INTO holds VALUES (1, 'a', 1, now())""")
    cluster.run_tool("backup", tmp_path)
    target = create_cluster()
    assert "the constraint is NOT VALID" in target.run_tool("restore", tmp_path, check=False).stdout
    query = """SELECT indexrelid::regclass, obj_description('holds_seat_key'::regclass, 'pg_class')
        FROM pg_index WHERE indisreplident"""
    assert target.run_script(query) == "holds_code|one per seat"
