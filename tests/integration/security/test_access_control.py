"""Roles and privileges."""

import itertools
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from psycopg.errors import CheckViolation, FeatureNotSupported, InsufficientPrivilege

from harness.postgres_server import POSTGRES_BINARY_DIRECTORY, run_postgres_server

ROLE_NUMBERS = itertools.count()


@pytest.fixture(name="admin")
def open_admin_connection(shared_cluster):
    with shared_cluster.open_connection() as connection:
        yield connection


@pytest.fixture(name="role")
def create_role(admin):
    """The name of a new role with the password "secret"."""
    name = f"role_{next(ROLE_NUMBERS)}"
    admin.execute(f"CREATE USER {name} PASSWORD 'secret'")
    return name


def run_statement(connection, statement):
    """Returns the outcome of `statement`, and the SQLSTATEs of its warnings."""
    warnings = []

    def record_warning(notice):
        if notice.severity == "WARNING":
            warnings.append(notice.sqlstate)

    connection.add_notice_handler(record_warning)
    try:
        cursor = connection.execute(statement, prepare=False)
        return cursor.fetchall() if cursor.description else cursor.statusmessage, warnings
    except psycopg.Error as error:
        return error.sqlstate, warnings
    finally:
        connection.remove_notice_handler(record_warning)


def dump_privileges(server):
    dump = subprocess.check_output(
        [POSTGRES_BINARY_DIRECTORY / "pg_dump", "--schema-only", "--schema=shop", "privileges"],
        env=server.get_environment(), text=True)
    return [line for line in dump.splitlines()
            if line.startswith(("GRANT", "REVOKE")) or "OWNER TO" in line]


def test_statements_and_dump_match_postgres(shared_cluster, admin):
    lines = Path(__file__).with_name("access_control.sql").read_text().splitlines()
    with run_postgres_server() as postgres:
        for connection in (admin, postgres.open_connection()):
            connection.execute("CREATE DATABASE privileges")
        actual = shared_cluster.open_connection(dbname="privileges")
        expected = postgres.open_connection(dbname="privileges")
        expected.execute("CREATE FUNCTION create_distributed_table(text, text) RETURNS text"
                         " LANGUAGE sql RETURN ''")
        results = [(line, run_statement(actual, line), run_statement(expected, line))
                   for line in lines if line and not line.startswith("--")]
        differences = [str(result) for result in results if result[1] != result[2]]
        assert not differences, "\n".join(differences)
        assert dump_privileges(shared_cluster) == dump_privileges(postgres)


def test_login_follows_changes_on_another_coordinator(shared_cluster, admin, role):
    def log_in(password, user=role):
        try:
            with shared_cluster.open_connection(1, user=user, password=password) as connection:
                connection.execute("DISCARD ALL")
                query = "SELECT current_user || ' ' || current_setting('lock_timeout')"
                return connection.execute(query).fetchone()[0]
        except psycopg.OperationalError as error:
            return str(error)

    assert log_in("secret") == f"{role} 0"
    assert "password authentication failed" in log_in("secret", "unknown")
    verifier = admin.pgconn.encrypt_password("gehe\u00efm".encode(), role.encode()).decode()
    admin.execute(f"ALTER ROLE {role} PASSWORD '{verifier}'")
    admin.execute(f"ALTER ROLE {role} SET lock_timeout = '3s'")
    assert "password authentication failed" in log_in("secret")
    for change, expected_text in [
        (f"ALTER ROLE {role} VALID UNTIL 'infinity'", f"{role} 3s"),
        ("REVOKE CONNECT ON DATABASE tessera FROM PUBLIC", "permission denied for database"),
        ("GRANT CONNECT ON DATABASE tessera TO PUBLIC", f"{role} 3s"),
        (f"ALTER ROLE {role} NOLOGIN", "not permitted to log in"),
        (f"ALTER ROLE {role} LOGIN VALID UNTIL '2000-01-01'", "password authentication failed"),
        (f"ALTER ROLE {role} PASSWORD NULL VALID UNTIL 'infinity'", "authentication failed"),
    ]:
        admin.execute(change)
        assert expected_text in log_in("gehe\u00efm")


@pytest.mark.parametrize("prepare", [False, True])
def test_revoke_stops_cached_statements_on_another_coordinator(
    shared_cluster, admin, role, prepare
):
    admin.execute(f"CREATE TABLE {role} AS SELECT 1 AS id; CREATE ROLE {role}_group")
    admin.execute(f"CREATE SEQUENCE {role}_ids CACHE 100")
    admin.execute(f"GRANT ALL ON {role}, {role}_ids TO {role}_group")
    queries = [f"SELECT id FROM {role} WHERE id = 1", f"SELECT nextval('{role}_ids')"]
    with shared_cluster.open_connection(1, user=role, password="secret") as client:
        for grant, revoke in [
            (f"GRANT ALL ON {role}, {role}_ids TO {role}",
             f"REVOKE ALL ON {role}, {role}_ids FROM {role}"),
            (f"GRANT {role}_group TO {role}", f"REVOKE {role}_group FROM {role}"),
            (f"ALTER ROLE {role} SUPERUSER", f"ALTER ROLE {role} NOSUPERUSER"),
            (f"GRANT {role}_group TO {role}", f"DROP ROLE {role}"),
        ]:
            admin.execute(grant)
            for query in queries * 5:
                assert client.execute(query, prepare=prepare).rowcount == 1
            admin.execute(revoke)
            for query in queries:
                with pytest.raises(InsufficientPrivilege):
                    client.execute(query, prepare=prepare)


def test_administration_needs_privileges(shared_cluster, admin, role):
    admin.execute(f"CREATE TABLE {role} (id int)")
    pid = admin.info.backend_pid
    with shared_cluster.open_connection(1, user=role, password="secret") as client:
        for call in [
            "tessera_move_shard(0, 'worker-1')", "tessera_rebalance()", "tessera_resolve_xact('1')",
            "tessera_drain_worker('worker-1')", f"create_distributed_table('{role}', 'id')",
            f"create_reference_table('{role}')", f"tessera_check_indexes('{role}')",
            f"pg_cancel_backend({pid})", f"pg_terminate_backend({pid})",
            "set_config('role', 'tessera', false)",
            "set_config('session_authorization', 'tessera', false)",
        ]:
            with pytest.raises(InsufficientPrivilege):
                client.execute(f"SELECT {call}")
        query = f"SELECT usename, query FROM pg_stat_activity WHERE pid = {pid}"
        assert client.execute(query).fetchall() == [("tessera", "<insufficient privilege>")]
        grant = f"GRANT pg_read_all_stats TO {role}"
        admin.execute(grant)
        assert client.execute(query).fetchall() == [("tessera", grant)]
    for setting in ("role", "session_authorization"):
        with pytest.raises(psycopg.OperationalError, match=f'"{setting}"'):
            shared_cluster.open_connection(
                user=role, password="secret", options=f"-c {setting}=tessera")


def test_constraint_error_omits_unreadable_values(admin, role):
    admin.execute(f"CREATE TABLE {role} (amount int CHECK (amount > 0), pin text)")
    admin.execute(f"INSERT INTO {role} VALUES (1, 'hidden'); GRANT UPDATE ON {role} TO {role}")
    admin.execute(f"SET ROLE {role}")
    with pytest.raises(CheckViolation) as error:
        admin.execute(f"UPDATE {role} SET amount = 0")
    assert "hidden" not in str(error.value)


@pytest.mark.parametrize("statement", [
    "DELETE FROM parent",
    "UPDATE child SET amount = 1",
    "BEGIN; UPDATE child SET amount = 1; SET CONSTRAINTS ALL IMMEDIATE",
    "CREATE TEMP TABLE copied AS WITH updated AS (UPDATE child SET amount = 0) SELECT 1",
])
def test_indirect_constraint_error_omits_unreadable_values(admin, role, statement):
    def fetch_error_text():
        admin.execute(f"SET ROLE {role}")
        with pytest.raises(psycopg.IntegrityError) as error:
            admin.execute(statement)
        admin.execute("ROLLBACK; RESET ROLE")
        return str(error.value)

    admin.execute(f"""
        CREATE SCHEMA {role} AUTHORIZATION {role}; SET search_path = {role};
        CREATE TABLE parent (pin text PRIMARY KEY);
        CREATE TABLE child (pin text REFERENCES parent INITIALLY DEFERRED,
                            amount int CHECK (amount > 0), UNIQUE (pin, amount) INITIALLY DEFERRED);
        GRANT UPDATE, DELETE ON parent, child TO {role};
        INSERT INTO parent VALUES ('hidden');
        INSERT INTO child VALUES ('hidden', 1), ('hidden', 2)""")
    assert "hidden" not in fetch_error_text()
    admin.execute(f"GRANT SELECT ON parent, child TO {role}")
    assert "hidden" in fetch_error_text()


def test_session_sees_the_new_name_of_its_role(shared_cluster, admin, role):
    with shared_cluster.open_connection(1, user=role, password="secret") as client:
        admin.execute(f"ALTER ROLE {role} RENAME TO {role}_new")
        names = client.execute("SELECT current_user, session_user").fetchone()
        assert names == (f"{role}_new", f"{role}_new")


def test_dropped_role_cannot_become_an_owner(shared_cluster, admin, role):
    with shared_cluster.open_connection(1, user=role, password="secret") as client:
        admin.execute(f"DROP ROLE {role}")
        with pytest.raises(psycopg.errors.UndefinedObject):
            client.execute("CREATE TEMP TABLE scratch (id int)")


def test_unsupported_restrictions_are_refused(admin, role):
    admin.execute(f"CREATE TABLE {role} (id int)")
    admin.execute(f"CREATE VIEW {role}_view WITH (security_barrier) AS TABLE {role}")
    admin.execute(f"GRANT SELECT ON {role}_view TO {role}")
    for statement in [
        "REVOKE SELECT ON pg_class FROM PUBLIC",
        "REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC", "ALTER ROLE tessera NOLOGIN",
        f"SET ROLE {role}; TABLE {role}_view",
    ]:
        with pytest.raises(FeatureNotSupported):
            admin.execute(statement)


def test_bootstrap_role_logs_in_without_workers(shared_cluster):
    workers = [node["name"] for node in shared_cluster.get_nodes("worker")]
    shared_cluster.signal_nodes(signal.SIGSTOP, *workers)
    try:
        with shared_cluster.open_connection(connect_timeout=10) as connection:
            assert connection.execute("SELECT current_user").fetchall() == [("tessera",)]
    finally:
        shared_cluster.signal_nodes(signal.SIGCONT, *workers)
