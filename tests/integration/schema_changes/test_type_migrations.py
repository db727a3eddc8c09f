"""Changes of domains and composite types beside other sessions."""

import threading
from contextlib import suppress

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until

ADD_CHECK = "ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0)"


@pytest.fixture
def connections(database):
    """Returns a connection to each of two coordinators."""
    first, second = database.open_connection(0), database.open_connection(1)
    first.execute("""
        CREATE DOMAIN amount AS integer;
        CREATE DOMAIN fee AS amount;
        CREATE TYPE pair AS (a integer, b integer);
        CREATE TABLE payments (id integer, fee fee, pair pair);
        SELECT create_distributed_table('payments', 'id')""")
    return first, second


def start_blocked_statement(database, connection, statement):
    future = start_thread(connection.execute, statement)
    observer = database.open_connection()
    query = f"SELECT cardinality(pg_blocking_pids({connection.info.backend_pid}))"
    wait_until(lambda: future.done() or observer.execute(query).fetchone()[0])
    assert not future.done()
    return future


@pytest.mark.parametrize("write", [
    "INSERT INTO payments VALUES (1, -1)",
    "CREATE TABLE refunds (fee fee); INSERT INTO refunds VALUES (-1)",
    "CREATE TABLE refunds AS SELECT (-1)::fee",
    "INSERT INTO payments VALUES (1, 1); ALTER TABLE payments ADD refund amount DEFAULT -1",
])
@pytest.mark.parametrize("is_write_first", [True, False])
def test_constraint_and_violation_do_not_both_commit(database, connections, write, is_write_first):
    first, second = connections
    first.execute(f"BEGIN; {write if is_write_first else ADD_CHECK}")
    future = start_blocked_statement(database, second, ADD_CHECK if is_write_first else write)
    first.execute("COMMIT")
    with pytest.raises(psycopg.errors.CheckViolation):
        future.result()


def test_prepared_writers_obey_each_new_constraint(connections):
    migration, writer = connections
    is_finished = threading.Event()

    def write_violations():
        while not is_finished.is_set():
            with suppress(psycopg.errors.CheckViolation):
                writer.execute("INSERT INTO payments VALUES (%s, %s)", [1, -1], prepare=True)
            with suppress(psycopg.errors.CheckViolation, psycopg.errors.SerializationFailure):
                with writer.cursor().copy("COPY payments (id, fee) FROM STDIN") as copy:
                    copy.write_row((2, -1))

    def count_violations():
        return migration.execute("SELECT count(*) FROM payments").fetchone()[0]

    future = start_thread(write_violations)
    try:
        for _ in range(10):
            wait_until(lambda: future.done() or count_violations())
            migration.execute(f"TRUNCATE payments; {ADD_CHECK}")
            assert [count_violations() for _ in range(10)] == [0] * 10
            migration.execute("ALTER DOMAIN amount DROP CONSTRAINT positive")
    finally:
        is_finished.set()
    future.result()


def test_argument_with_old_attributes_is_not_stored(database, connections):
    migration, writer = connections
    writer.execute("PREPARE add_pair AS INSERT INTO payments (id, pair) VALUES (1, $1)")
    migration.execute("BEGIN; ALTER TYPE pair DROP ATTRIBUTE a")
    future = start_blocked_statement(database, writer, "EXECUTE add_pair('(1,2)')")
    migration.execute("COMMIT")
    with pytest.raises((psycopg.errors.DatatypeMismatch, psycopg.DataError)):
        future.result()
    writer.execute("EXECUTE add_pair('(3)')")
    assert writer.execute("SELECT pair FROM payments").fetchall() == [("(3)",)]


def test_definitions_need_usage_on_the_type(connections):
    owner, user = connections
    owner.execute("CREATE ROLE type_user; REVOKE USAGE ON TYPE fee, pair FROM PUBLIC")
    user.execute("SET ROLE type_user")
    for statement in ("CREATE TEMPORARY TABLE fees (fee fee[])", ADD_CHECK,
                      "ALTER TYPE pair ADD ATTRIBUTE c text", "COMMENT ON COLUMN pair.a IS 'x'"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            user.execute(statement)
    cursor = user.execute("SELECT has_type_privilege('fee', 'USAGE'), 1::fee")
    assert cursor.fetchone() == (False, 1)
    owner.execute("GRANT USAGE ON DOMAIN fee TO type_user")
    user.execute("CREATE TEMPORARY TABLE fees (fee fee[])")


def test_definitions_with_one_type_do_not_wait_for_each_other(connections):
    for connection in connections:
        connection.execute("SET lock_timeout = '5s'; BEGIN")
        connection.execute("CREATE TEMPORARY TABLE batch (fee fee, pair pair)")
    for connection in connections:
        assert connection.execute("COMMIT").statusmessage == "COMMIT"


def test_table_owner_cannot_skip_domain_constraints(connections):
    superuser, user = connections
    superuser.execute(f"{ADD_CHECK}; CREATE ROLE loader; ALTER TABLE payments OWNER TO loader")
    user.execute("SET ROLE loader; SET check_function_bodies = off")
    for options, error in [("", psycopg.errors.CheckViolation),
                           ("(include_generated)", psycopg.errors.InsufficientPrivilege)]:
        with pytest.raises(error):
            with user.cursor().copy(f"COPY payments (id, fee) FROM STDIN {options}") as copy:
                copy.write_row((1, -1))


def test_violation_on_a_worker_names_the_domain(connections):
    connection = connections[0]
    connection.execute(f"{ADD_CHECK}; INSERT INTO payments VALUES (1, 1)")
    with pytest.raises(psycopg.errors.CheckViolation) as error:
        connection.execute("UPDATE payments SET fee = fee - 1")
    assert (error.value.diag.datatype_name, error.value.diag.constraint_name) == ("fee", "positive")
