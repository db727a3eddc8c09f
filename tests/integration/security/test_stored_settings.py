"""ALTER SYSTEM, ALTER DATABASE, and the limits of a role."""

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.programs import run_tessera

SCOPES = ["SYSTEM", "ROLE ALL", "DATABASE shop", "ROLE clerk", "ROLE clerk IN DATABASE shop"]


@pytest.fixture
def admin(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE DATABASE shop")
    cluster.create_role("clerk")
    return connection


def show_setting(connection, name="lock_timeout"):
    return connection.execute(f"SHOW {name}").fetchone()[0]


def connect_clerk(cluster, coordinator_index=1, **options):
    return cluster.open_role_connection(
        "clerk", coordinator_index=coordinator_index, **{"dbname": "shop"} | options)


def test_narrower_scope_has_priority(cluster, admin):
    for number, scope in enumerate(SCOPES, 1):
        admin.execute(f"ALTER {scope} SET lock_timeout = '{number}s'")
        assert show_setting(connect_clerk(cluster)) == f"{number}s"
    assert show_setting(connect_clerk(cluster, options="-c lock_timeout=9s")) == "9s"
    assert show_setting(cluster.open_connection(1, dbname="shop")) == "3s"
    assert show_setting(cluster.open_connection(1)) == "2s"
    for number, scope in reversed(list(enumerate(SCOPES))):
        admin.execute(f"ALTER {scope} RESET {'ALL' if number % 2 else 'lock_timeout'}")
        assert show_setting(connect_clerk(cluster)) == (f"{number}s" if number else "0")
    assert admin.execute("TABLE pg_db_role_setting").fetchall() == []

    clerk = connect_clerk(cluster)
    for connection, statement, sqlstate in [
        (clerk, "ALTER SYSTEM SET work_mem = '1MB'", "42501"),
        (clerk, "ALTER ROLE ALL SET work_mem = '1MB'", "42501"),
        (clerk, "ALTER DATABASE shop SET work_mem = '1MB'", "42501"),
        (clerk, "ALTER DATABASE shop CONNECTION LIMIT 1", "42501"),
        (clerk, "ALTER ROLE clerk CONNECTION LIMIT 1", "42501"),
        (clerk, "SELECT pg_reload_conf()", "42501"),
        (clerk, "TABLE pg_file_settings", "42501"),
        (admin, "ALTER SYSTEM SET work_mem = 'much'", "22023"),
        (admin, "ALTER SYSTEM SET missing = 1", "42704"),
        (admin, "ALTER SYSTEM SET server_version = 1", "55P02"),
        (admin, "ALTER DATABASE missing SET work_mem = '1MB'", "3D000"),
        (admin, "ALTER DATABASE shop CONNECTION LIMIT -2", "22023"),
        (admin, "ALTER DATABASE shop ALLOW_CONNECTIONS false", "0A000"),
    ]:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(statement)
        assert error.value.sqlstate == sqlstate, statement


def test_reload_changes_open_sessions_between_transactions(cluster, admin):
    admin.execute("ALTER ROLE clerk SET lock_timeout = '4s'")
    plain, explicit, in_block = (cluster.open_connection(1) for _ in range(3))
    sessions = [plain, explicit, in_block, connect_clerk(cluster)]
    explicit.execute("SET lock_timeout = 0")
    in_block.execute("BEGIN")
    admin.execute("ALTER SYSTEM SET lock_timeout = '1s'")
    admin.execute("SELECT pg_reload_conf()")
    assert [show_setting(session) for session in sessions] == ["1s", "0", "0", "4s"]
    explicit.execute("RESET lock_timeout")
    in_block.execute("ROLLBACK")
    assert [show_setting(session) for session in sessions] == ["1s", "1s", "1s", "4s"]
    admin.execute("ALTER SYSTEM RESET ALL")
    admin.execute("SELECT pg_reload_conf()")
    assert [show_setting(session) for session in sessions] == ["0", "0", "0", "4s"]


def test_role_cannot_raise_its_maximum_statement_timeout(cluster, admin):
    admin.execute("ALTER ROLE clerk SET tessera.max_statement_timeout = '2s'")
    admin.execute("ALTER DATABASE shop OWNER TO clerk")
    clerk = connect_clerk(cluster)
    for statement in [
        "SET {} = 0", "SET LOCAL {} = 0", "SELECT set_config('{}', '0', false)",
        "ALTER ROLE clerk RESET {}", "ALTER ROLE clerk IN DATABASE shop SET {} = 0",
        "ALTER DATABASE shop SET {} = 0",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql SET {} = 0 AS 'SELECT 1'; SELECT f()",
    ]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            clerk.execute(statement.format("tessera.max_statement_timeout"))
    with pytest.raises(psycopg.OperationalError, match="permission denied"):
        connect_clerk(cluster, options="-c tessera.max_statement_timeout=0")
    clerk.execute("ALTER ROLE clerk RESET ALL")
    clerk = connect_clerk(cluster)
    clerk.execute("RESET ALL; SET statement_timeout = '1h'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        clerk.execute("SELECT pg_sleep(60)")


def try_connect_clerk(cluster):
    try:
        return connect_clerk(cluster)
    except psycopg.OperationalError:
        return None


@pytest.mark.parametrize("owner", ["role clerk", "database shop"])
def test_connection_limit_counts_all_coordinators(cluster, admin, owner):
    admin.execute(f"ALTER {owner} CONNECTION LIMIT 2")
    connections = [connect_clerk(cluster, index) for index in range(2)]
    with pytest.raises(psycopg.OperationalError, match=f"connections for {owner.split()[0]}"):
        connect_clerk(cluster)
    cluster.open_connection(dbname="shop").close()
    connections[0].close()
    wait_until(lambda: connections.append(try_connect_clerk(cluster)) or connections[-1])
    admin.execute(f"ALTER {owner} CONNECTION LIMIT -1")
    connect_clerk(cluster)


def test_backup_keeps_settings_and_limits(cluster, admin, start_cluster, tmp_path):
    for number, scope in enumerate(SCOPES, 1):
        admin.execute(f"ALTER {scope} SET search_path = \"a b\", s{number}")
    admin.execute("ALTER ROLE clerk CONNECTION LIMIT 3")
    admin.execute("CREATE DATABASE limited CONNECTION LIMIT 4")
    cluster.run_script("CREATE TABLE public.items AS SELECT 7", "shop")
    admin.execute("ALTER DATABASE shop SET default_transaction_read_only = on")
    query = """
        SELECT datname, rolname, setconfig FROM pg_db_role_setting
            LEFT JOIN pg_database d ON d.oid = setdatabase LEFT JOIN pg_roles r ON r.oid = setrole
            ORDER BY 1, 2;
        SELECT name, setting FROM pg_file_settings;
        SELECT datname, datconnlimit FROM pg_database ORDER BY 1;
        SELECT rolconnlimit FROM pg_roles WHERE rolname = 'clerk'; TABLE public.items"""
    expected = cluster.run_script(query, "shop")
    assert "limited|4" in expected and expected.endswith("3\n7")
    cluster.run_tool("backup", tmp_path)
    target = start_cluster(workers=3, shards=4, coordinators=1)
    run_tessera("restore", tmp_path, env=target.get_environment())
    assert target.run_script(query, "shop") == expected
    target.run_script("DROP DATABASE shop; DROP ROLE clerk")
    assert target.run_script("SELECT setdatabase, setrole FROM pg_db_role_setting") == "0|0"
