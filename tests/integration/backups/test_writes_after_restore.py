"""Writes through restored defaults, identities and views have the same results as in the source."""

import os
import shutil

import pytest

from harness.programs import run_program
from harness.promises import check_equal


def restore_backup(source, target, directory):
    source.run_tool("backup", directory / "backup")
    restore = target.run_tool("restore", directory / "backup", check=False)
    print(restore.stdout)
    check_equal(restore.returncode, 0)


def load_dump(source, target, directory):
    path = directory / "dump.sql"
    run_program("pg_dump", "--file", path, environment=source.get_tool_environment())
    print(target.run_script(path.read_text(), check=False))


@pytest.fixture
def check_restored_writes(start_cluster, tmp_path):
    """Compares the output of `script` in a database that has `definitions` and in its copy."""

    def check_writes(definitions, script, copy_database=restore_backup):
        source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
        source.run_script(definitions)
        copy_database(source, target, tmp_path)
        check_equal(target.run_script(script, check=False), source.run_script(script))

    return check_writes


def test_restore_loses_default_with_unknown_cast(check_restored_writes):
    """BAK-2: a sequence name with a cast to unknown is bound like a plain literal."""
    definitions = """
        CREATE SEQUENCE numbers;
        CREATE TABLE invoices (id bigint DEFAULT nextval('public.numbers'::unknown));"""
    script = "INSERT INTO invoices DEFAULT VALUES RETURNING id"
    check_restored_writes(definitions, script, restore_backup)


@pytest.mark.parametrize("copy_database", [restore_backup, load_dump])
def test_restore_keeps_names_of_expanded_row(check_restored_writes, copy_database):
    """BAK-2: (alias).* has the declared names in a dump of 0.3, and otherwise the aliases."""
    definitions = """
        CREATE TABLE items (id int, name text); INSERT INTO items VALUES (1, 'a');
        CREATE VIEW new_view AS SELECT key FROM (SELECT (item).* FROM items item (key)) AS rows;
        SET tessera.legacy_dump = '0.6';
        CREATE VIEW old_view AS SELECT id FROM (SELECT (item).* FROM items item (key)) AS rows;
        RESET tessera.legacy_dump;
        SELECT 'CREATE VIEW copied_view AS' || pg_get_viewdef('old_view') \\gexec"""
    script = """
        ALTER TABLE items RENAME id TO number;
        SELECT key, old_view.id, copied_view.id FROM new_view, old_view, copied_view;"""
    check_restored_writes(definitions, script, copy_database)


@pytest.mark.parametrize("copy_database", [restore_backup, load_dump])
def test_restore_loses_late_bound_default(check_restored_writes, copy_database):
    """BAK-2, BAK-6, DDL-6: a restored nextval('name'::text) resolves the name in each call."""
    definitions = """
        CREATE SEQUENCE numbers;
        CREATE TABLE invoices (
            a bigint DEFAULT nextval('numbers'::text),
            b bigint DEFAULT currval(('numbers'::text)::regclass),
            c bigint DEFAULT 1 + nextval('later'::varchar));
        INSERT INTO invoices VALUES (0, 0, 0);"""
    script = """
        ALTER SEQUENCE numbers RENAME TO old_numbers;
        CREATE SEQUENCE numbers START 100; CREATE SEQUENCE later START 200;
        INSERT INTO invoices DEFAULT VALUES;
        SELECT * FROM invoices ORDER BY a;
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum;"""
    check_restored_writes(definitions, script, copy_database)


@pytest.mark.parametrize("copy_database", [restore_backup, load_dump])
def test_restored_view_is_read_only(check_restored_writes, copy_database):
    """BAK-2, BAK-6, DDL-6: a view with renamed columns stays updatable, and keeps its order."""
    definitions = """
        CREATE TABLE base (id int, amount int, rank int DEFAULT 0);
        INSERT INTO base VALUES (1, 30, 2), (2, 10, 3), (3, 20, 1);
        CREATE VIEW listed (id, "Total") AS SELECT id, amount FROM base ORDER BY amount;
        CREATE VIEW renamed AS SELECT * FROM base ORDER BY 1;
        ALTER VIEW renamed RENAME amount TO total;
        CREATE VIEW swapped (amount, id) AS SELECT id, amount FROM base ORDER BY id DESC;
        CREATE VIEW shadowing (id, rank) AS SELECT id, amount FROM base b ORDER BY rank;
        CREATE VIEW nested (a, b, c) AS SELECT id, total, -id AS key FROM renamed ORDER BY key;
        """
    script = "".join(
        f"BEGIN; TABLE {view}; INSERT INTO {view} VALUES (4, 40) RETURNING *;"
        f"DELETE FROM {view}; SELECT count(*) FROM base; ROLLBACK;"
        for view in ("listed", "renamed", "swapped", "shadowing", "nested")
    )
    check_restored_writes(definitions, script, copy_database)


def test_view_of_old_backup_is_read_only(check_restored_writes, tmp_path, monkeypatch):
    """BAK-2: a view stays updatable although release 0.2 has dumped it with a subquery."""
    old_query = "SELECT * FROM (SELECT id, amount FROM public.base) totals(id, total)"
    wrapper_path = tmp_path / "pg_dump"
    wrapper_path.write_text(
        f'#!/bin/sh\n{shutil.which("pg_dump")} "$@" | sed "s/^ SELECT .*;/ {old_query};/"\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    definitions = """
        CREATE TABLE base (id int, amount int);
        CREATE VIEW totals (id, total) WITH (security_invoker = true) AS
            SELECT id, amount FROM base;"""
    script = """
        INSERT INTO totals (total) VALUES (5) RETURNING *;
        SELECT reloptions FROM pg_class WHERE relname = 'totals';"""
    check_restored_writes(definitions, script)


def test_restore_loses_wide_identity(check_restored_writes):
    """BAK-2: an identity is restored although its sequence's limits exceed its column's type."""
    definitions = """
        CREATE UNLOGGED TABLE tickets (
            a int GENERATED ALWAYS AS IDENTITY, b smallint GENERATED BY DEFAULT AS IDENTITY);
        ALTER SEQUENCE tickets_a_seq AS bigint MAXVALUE 9999999999 RESTART 7 CYCLE;
        ALTER SEQUENCE tickets_a_seq SET LOGGED;
        ALTER SEQUENCE tickets_b_seq AS int INCREMENT -2 NO MINVALUE NO MAXVALUE
            START -100000 RESTART -5;"""
    script = """
        INSERT INTO tickets DEFAULT VALUES RETURNING *;
        SELECT relname, relpersistence, seqtypid, seqstart, seqincrement, seqmin, seqmax, seqcycle
            FROM pg_sequence JOIN pg_class ON oid = seqrelid ORDER BY 1;"""
    check_restored_writes(definitions, script)
