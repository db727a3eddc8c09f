"""A backup or restore that exits with 0 has lost and changed nothing."""

import pytest

from harness.backups import LAST_TEXT_FORMAT_VERSION, save_text_backup, write_text_backup
from harness.statements import fetch_value

CREATE_EXTENSIONS = "CREATE EXTENSION citext; CREATE EXTENSION pgcrypto"


def save_stored_backup(cluster, directory, *_table_names):
    cluster.run_tool("backup", directory)


both_formats = pytest.mark.parametrize("save_backup", [save_stored_backup, save_text_backup])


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


@both_formats
def test_restore_refuses_each_kind_of_existing_object(
        cluster, create_cluster, tmp_path, save_backup):
    """BAK-4: rows must not be loaded through another definition with the same name."""
    cluster.run_script(CREATE_EXTENSIONS)
    save_backup(cluster, tmp_path / "backup")
    target = create_cluster()
    target.run_script(CREATE_EXTENSIONS)
    for kind, definition in [
        ("DOMAIN", "AS numeric(10, 0)"), ("TYPE", "AS (cents int)"), ("PUBLICATION", ""),
        ("FUNCTION", "() RETURNS int RETURN 1"),
    ]:
        target.run_script(f"CREATE {kind} price {definition}")
        result = target.run_tool("restore", tmp_path / "backup", check=False)
        assert result.returncode != 0 and "needs a new cluster" in result.stdout, kind
        target.run_script(f"DROP {kind} price")
    target.run_tool("restore", tmp_path / "backup")


def test_backup_of_another_release_is_refused(cluster, tmp_path):
    """UPG-6: earlier releases need manifest.json, and this one refuses a later text format."""
    cluster.run_tool("backup", tmp_path / "stored")
    assert not (tmp_path / "stored/manifest.json").exists()
    write_text_backup(tmp_path / "text", "", {}, LAST_TEXT_FORMAT_VERSION + 1)
    result = cluster.run_tool("restore", tmp_path / "text", check=False)
    assert result.returncode != 0 and "has format version" in result.stdout


@both_formats
def test_restore_loads_table_of_domain_whose_default_reads_it(
        cluster, create_cluster, tmp_path, save_backup):
    cluster.run_script("""
        CREATE DOMAIN invoice_number AS int NOT NULL CHECK (VALUE > 0) CHECK (VALUE < 9);
        CREATE TABLE invoices (number invoice_number PRIMARY KEY, cents bigint);
        INSERT INTO invoices VALUES (1, 100), (2, 250);
        CREATE FUNCTION get_next_number() RETURNS int
            RETURN (SELECT max(number) + 1 FROM invoices);
        ALTER DOMAIN invoice_number SET DEFAULT get_next_number()""")
    save_backup(cluster, tmp_path / "backup", "invoices")
    target = create_cluster()
    target.run_tool("restore", tmp_path / "backup")
    script = """
        INSERT INTO invoices (cents) VALUES (5) RETURNING number; SELECT sum(cents) FROM invoices;
        SELECT count(*) FROM pg_constraint WHERE contypid = 'invoice_number'::regtype"""
    assert target.run_script(script).split() == ["3", "355", "2"]


def test_violated_check_keeps_properties_of_indexes(cluster, create_cluster, tmp_path):
    """BAK-7: a text restore drops and creates the indexes, with all that refers to them."""
    cluster.run_script("""
        CREATE TABLE holds (id int PRIMARY KEY, code text NOT NULL, seat int UNIQUE,
            expires_at timestamptz CHECK (expires_at >= now()));
        CREATE UNIQUE INDEX holds_code ON holds (code);
        ALTER TABLE holds REPLICA IDENTITY USING INDEX holds_code;
        COMMENT ON INDEX holds_seat_key IS 'one per seat';
        INSERT INTO holds VALUES (1, 'a', 1, now())""")
    save_text_backup(cluster, tmp_path / "backup", "holds")
    target = create_cluster()
    result = target.run_tool("restore", tmp_path / "backup", check=False)
    assert "the constraint is NOT VALID" in result.stdout
    query = """SELECT indexrelid::regclass, obj_description('holds_seat_key'::regclass, 'pg_class')
        FROM pg_index WHERE indisreplident"""
    assert target.run_script(query) == "holds_code|one per seat"
