"""The write that follows tessera_next_xact_id commits under that id or not at all."""

import psycopg
import pytest
from psycopg import pq

INSERT = b"INSERT INTO payments (id) VALUES (1) RETURNING *"


@pytest.fixture
def writer(shared_cluster):
    with shared_cluster.open_connection(0) as connection:
        connection.execute(
            "DROP TABLE IF EXISTS payments; CREATE TABLE payments (id int);"
            "SELECT create_distributed_table('payments', 'id')"
        )
        yield connection


def query_value(connection, query):
    return connection.execute(query).fetchone()[0]


def reserve_id(connection):
    return query_value(connection, "SELECT tessera_next_xact_id()")


def get_outcome(connection, transaction_id):
    """Returns the verdict and the number of rows."""
    return (
        query_value(connection, f"SELECT tessera_resolve_xact({transaction_id})"),
        query_value(connection, "SELECT count(*) FROM payments"),
    )


def get_sqlstate(result):
    return result.error_field(pq.DiagnosticField.SQLSTATE)


def run_pipeline(connection, *statement_names):
    """Runs prepared statements before one Sync, and returns the SQLSTATE of the error, if any."""
    libpq = connection.pgconn
    libpq.enter_pipeline_mode()
    for name in statement_names:
        libpq.send_query_prepared(name, [])
    libpq.pipeline_sync()
    sqlstate = None
    while (result := libpq.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
        sqlstate = sqlstate or (result and get_sqlstate(result))
    libpq.exit_pipeline_mode()
    return sqlstate


def prepare_stale_insert(connection):
    connection.pgconn.prepare(b"stale", INSERT)
    connection.execute("ALTER TABLE payments ADD COLUMN note text")


@pytest.mark.parametrize("name, sqlstate", [(b"stale", b"0A000"), (b"missing", b"26000")])
def test_statement_that_is_prepared_again_has_the_id(writer, name, sqlstate):
    prepare_stale_insert(writer)
    transaction_id = reserve_id(writer)
    assert run_pipeline(writer, name) == sqlstate
    writer.pgconn.prepare(b"current", INSERT)
    assert run_pipeline(writer, b"current") is None
    assert get_outcome(writer, transaction_id) == ("committed", 1)


def test_other_write_after_a_stale_statement_has_another_id(writer):
    prepare_stale_insert(writer)
    transaction_id = reserve_id(writer)
    assert run_pipeline(writer, b"stale") == b"0A000"
    writer.execute("INSERT INTO payments VALUES (%s)", [2])
    assert get_outcome(writer, transaction_id) == ("aborted", 1)


@pytest.mark.parametrize("earlier_count", [1, 8])
def test_repetition_fails_if_the_first_attempt_has_used_the_id(writer, earlier_count):
    prepare_stale_insert(writer)
    writer.pgconn.prepare(b"earlier", b"INSERT INTO payments VALUES (2)")
    earlier_names = [b"earlier"] * earlier_count
    transaction_id = reserve_id(writer)
    assert run_pipeline(writer, *earlier_names, b"stale") == b"0A000"
    writer.pgconn.prepare(b"current", INSERT)
    assert run_pipeline(writer, *earlier_names, b"current") == b"40001"
    assert get_outcome(writer, transaction_id) == ("aborted", 0)

    transaction_id = reserve_id(writer)
    assert run_pipeline(writer, *earlier_names, b"current") is None
    assert get_outcome(writer, transaction_id) == ("committed", earlier_count + 1)


@pytest.mark.parametrize("reset", ["DISCARD ALL", "CLOSE ALL; UNLISTEN *; RESET ALL"])
def test_reset_by_a_pool_cancels_the_reservation(writer, reset):
    # DISCARD ALL needs an id to drop it.
    writer.execute("CREATE TEMPORARY TABLE staging (id int)")
    transaction_id = reserve_id(writer)
    writer.execute(reset)
    writer.execute(INSERT)
    assert get_outcome(writer, transaction_id) == ("aborted", 1)


@pytest.mark.parametrize("scope", ["pipeline", "transaction"])
def test_write_in_the_reserving_transaction_has_the_id(writer, scope):
    with getattr(writer, scope)():
        transaction_id = reserve_id(writer)
        writer.execute(INSERT)
    assert get_outcome(writer, transaction_id) == ("committed", 1)


def test_error_in_the_reserving_transaction_uses_up_the_id(writer):
    with pytest.raises(psycopg.errors.UndefinedColumn), writer.transaction():
        transaction_id = reserve_id(writer)
        writer.execute("INSERT INTO payments (missing) VALUES (1)")
    writer.execute(INSERT)
    assert get_outcome(writer, transaction_id) == ("aborted", 1)


@pytest.mark.parametrize("write_count", [1, 8])
def test_write_fails_if_the_reserving_transaction_has_another_id(writer, write_count):
    writer.pgconn.prepare(b"insert", b"INSERT INTO payments VALUES (2)")
    writer.execute(b"BEGIN; " + INSERT)
    transaction_id = reserve_id(writer)
    assert run_pipeline(writer, *[b"insert"] * write_count) == b"55000"
    writer.execute("COMMIT")
    assert get_outcome(writer, transaction_id) == ("aborted", 0)


@pytest.mark.parametrize(
    "statements",
    [
        ["INSERT INTO payments VALUES (2) RETURNING tessera_next_xact_id()"],
        ["BEGIN", "INSERT INTO payments VALUES (2)", "SELECT tessera_next_xact_id()", "COMMIT"],
    ],
)
def test_write_can_reserve_the_id_of_the_next_transaction(writer, statements):
    cursors = [writer.execute(statement) for statement in statements]
    [transaction_id] = [cursor.fetchone()[0] for cursor in cursors if cursor.description]
    assert query_value(writer, "SELECT txid_current()") == transaction_id


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO payments SELECT 1 WHERE false",
        "INSERT INTO payments SELECT id + 1 FROM payments",
        "DELETE FROM payments WHERE id = ANY ('{}')",
        "DELETE FROM payments WHERE id IN (SELECT id + 1 FROM payments)",
    ],
)
def test_write_without_effect_does_not_leave_the_id_to_the_next_one(writer, statement):
    transaction_id = reserve_id(writer)
    writer.execute(statement)
    assert query_value(writer, "SELECT txid_current()") != transaction_id
