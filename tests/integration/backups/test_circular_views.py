"""Views that read each other do not prevent a backup."""

from harness.promises import check_equal, check_promise
from harness.statements import run_statement


def test_recursive_views_block_backups(start_cluster, tmp_path):
    """BAK-1, BAK-6: a backup succeeds after an ordinary role's attempt to create such views."""
    cluster = start_cluster()
    cluster.create_role("client")
    cluster.open_connection().execute("CREATE SCHEMA client AUTHORIZATION client")
    session = cluster.open_role_connection("client")
    session.execute("CREATE VIEW v1 AS SELECT 1 AS a; CREATE VIEW v2 AS SELECT a FROM v1")
    run_statement(session, "CREATE OR REPLACE VIEW v1 AS SELECT a FROM v2")
    backup = cluster.run_tool("backup", tmp_path / "backup", check=False)
    check_promise(backup.returncode == 0, f"tessera backup failed: {backup.stdout[-300:]!r}")


def test_backup_fails_on_circular_views(start_cluster, tmp_path):
    """BAK-2, BAK-6: such views can be created, as in PostgreSQL, and a backup then succeeds."""
    cluster = start_cluster(workers=3, threads=1)
    cluster.run_script(
        """
        CREATE ROLE analyst; CREATE SCHEMA analyst AUTHORIZATION analyst; SET ROLE analyst;
        CREATE VIEW a AS SELECT 1 id; CREATE VIEW b AS TABLE a;
        CREATE OR REPLACE VIEW a AS TABLE b;"""
    )
    backup = cluster.run_tool("backup", tmp_path / "backup", check=False)
    print(*backup.stdout.splitlines()[-3:], sep="\n")
    check_equal(backup.returncode, 0)


def test_lock_of_circular_views_hangs(database):
    """SQL-1: LOCK TABLE of views that read each other locks their table and returns."""
    session = database.open_connection()
    session.execute(
        """
        CREATE TABLE t (id int); CREATE VIEW a AS TABLE t; CREATE VIEW b AS TABLE a UNION TABLE t;
        CREATE OR REPLACE VIEW a AS TABLE b; SET statement_timeout = '20s'"""
    )
    check_equal(run_statement(session, "BEGIN; LOCK TABLE a IN EXCLUSIVE MODE"), "ok")
    check_equal(run_statement(database.open_connection(), "BEGIN; LOCK TABLE t NOWAIT"), "55P03")
