"""A restore accepts and keeps every definition that the source has stored."""

import pytest

from harness.promises import check_equal, check_promise
from harness.statements import run_statement


def test_table_option_makes_backup_unrestorable(start_cluster, tmp_path):
    """BAK-3, SQL-1: a table option with "=" in its name does not prevent a restore."""
    source = start_cluster()
    target = start_cluster()
    source.create_role("client")
    source.open_connection().execute(
        "CREATE SCHEMA client AUTHORIZATION client;"
        "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"
    )
    run_statement(
        source.open_role_connection("client"),
        'CREATE TABLE t (i int) WITH ("autovacuum_vacuum_x=y" = 1)',
    )
    directory = tmp_path / "backup"
    backup_status = source.run_tool("backup", directory, check=False).returncode
    restore = target.run_tool("restore", directory, check=False)
    rows = run_statement(target.open_connection(), "SELECT id FROM orders")
    check_promise(
        (backup_status, restore.returncode, rows) == (0, 0, [(1,)]),
        "expected backup and restore exit with 0, and orders has its row; got backup"
        f" {backup_status}, restore {restore.returncode} {restore.stdout[-300:]!r}, orders"
        f" {rows}",
    )


def test_restore_fails_on_delegated_grant(start_cluster, tmp_path):
    """BAK-2, BAK-3: a grant is restored although its grantor has lost USAGE on the schema."""
    query = (
        "SELECT count(*), has_table_privilege('analyst', 'shop.orders', 'SELECT') FROM shop.orders"
    )
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE ROLE lead; CREATE ROLE analyst; CREATE SCHEMA shop;
        CREATE TABLE shop.orders AS SELECT generate_series(1, 100) id;
        GRANT USAGE ON SCHEMA shop TO lead, analyst;
        GRANT SELECT ON shop.orders TO lead WITH GRANT OPTION;
        SET ROLE lead; GRANT SELECT ON shop.orders TO analyst; RESET ROLE;"""
    )
    source.run_script("REVOKE USAGE ON SCHEMA shop FROM lead")
    source.run_tool("backup", tmp_path / "backup")
    target = start_cluster(workers=3, threads=1)
    restore = target.run_tool("restore", tmp_path / "backup", check=False)
    print(restore.stdout)
    check_equal(
        (restore.returncode, target.run_script(query, check=False)), (0, source.run_script(query))
    )


def test_restore_fails_on_logged_identity(start_cluster, tmp_path):
    """BAK-2, BAK-6: an unlogged table with a logged identity sequence is restored."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE UNLOGGED TABLE carts (id int GENERATED ALWAYS AS IDENTITY, buyer_id int);
        INSERT INTO carts (buyer_id) SELECT generate_series(1, 100);"""
    )
    source.run_script("ALTER SEQUENCE carts_id_seq SET LOGGED")
    source.run_tool("backup", tmp_path / "backup")
    target = start_cluster(workers=3, threads=1)
    restore = target.run_tool("restore", tmp_path / "backup", check=False)
    print(restore.stdout)
    row_count = target.run_script("SELECT count(*) FROM carts", check=False)
    check_equal((restore.returncode, row_count), (0, "100"))


def test_restore_loses_index_comments(start_cluster, tmp_path):
    """BAK-2: comments on indexes, primary keys and unique constraints are restored."""
    query = (
        "SELECT array_agg(description ORDER BY description) FROM pg_description WHERE objoid >"
        " 16383"
    )
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TABLE buyers (id int PRIMARY KEY, email text UNIQUE, name text);
        CREATE INDEX buyer_names ON buyers (name);
        COMMENT ON TABLE buyers IS 'table';
        COMMENT ON INDEX buyer_names IS 'index';
        COMMENT ON CONSTRAINT buyers_pkey ON buyers IS 'primary_key';
        COMMENT ON CONSTRAINT buyers_email_key ON buyers IS 'unique';"""
    )
    target = start_cluster(workers=3, threads=1)
    source.run_tool("backup", tmp_path / "backup")
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script(query), source.run_script(query))


def test_restore_refuses_computed_values(start_cluster, tmp_path):
    """BAK-3: values that a function has computed are restored, although no literal can be."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TABLE times AS SELECT timetz '12:00+00' AT TIME ZONE interval '20 hours';
        CREATE TABLE arrays AS
            SELECT json_build_array((repeat('[', 1000) || repeat(']', 1000))::json);"""
    )
    source.run_tool("backup", tmp_path / "backup")
    target = start_cluster(workers=3, threads=1)
    check_equal(target.run_tool("restore", tmp_path / "backup", check=False).returncode, 0)
    query = "TABLE times; TABLE arrays"
    check_equal(target.run_script(query), source.run_script(query))


@pytest.mark.usefixtures("detached_computations")
def test_backup_fails_for_padded_numbers(start_cluster, tmp_path):
    """BAK-1, BAK-3: a small jsonb value whose ordinary text exceeds 256 MiB is restored."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TABLE documents AS SELECT jsonb_agg(1e-16383) body FROM generate_series(1, 17000);
        CREATE TABLE numbers AS SELECT n, ARRAY[n], to_jsonb(n)
            FROM unnest('{0e-8, 0e-30, -1.2300e-20, 1e-9, 10.000000000, NaN}'::numeric[]) n;"""
    )
    check_equal(source.run_tool("backup", tmp_path / "backup", check=False).returncode, 0)
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup")
    query = """
        SELECT jsonb_array_length(body), md5(body ->> -1) FROM documents;
        SELECT numbers::text FROM numbers ORDER BY 1"""
    check_equal(target.run_script(query), source.run_script(query))


def test_restore_keeps_domain_defaults(start_cluster, tmp_path):
    """BAK-2: a default that pg_dump cannot order is restored, and none is inherited anew."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE DOMAIN number AS bigint; CREATE DOMAIN reference AS number;
        CREATE TABLE invoices (id number, corrected reference);
        CREATE SEQUENCE numbers; ALTER DOMAIN number SET DEFAULT nextval('numbers');
        ALTER SEQUENCE numbers OWNED BY invoices.id;
        INSERT INTO invoices DEFAULT VALUES;"""
    )
    source.run_tool("backup", tmp_path / "backup")
    target = start_cluster(workers=3, threads=1)
    restore = target.run_tool("restore", tmp_path / "backup", check=False)
    print(restore.stdout)
    query = """INSERT INTO invoices DEFAULT VALUES;
        SELECT count(DISTINCT id), count(corrected), pg_get_serial_sequence('invoices', 'id')
        FROM invoices"""
    check_equal(
        (restore.returncode, target.run_script(query, check=False)), (0, source.run_script(query))
    )
