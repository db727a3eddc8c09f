"""Runs statements on psycopg connections, and returns their errors as values."""

import os
import select
import time

import psycopg

from harness.session import CONNECTION_FAILURE

COPY_BATCH_SIZE = 200
MAX_COPY_ATTEMPT_COUNT = 50


def fetch_value(connection, query):
    """Returns the first column of the first row of `query`."""
    return connection.execute(query).fetchone()[0]


def run_statement(connection, statement, parameters=None):
    """Returns the rows, "ok" for a statement without rows, or the SQLSTATE of an error."""
    try:
        cursor = connection.execute(statement, parameters)
        return cursor.fetchall() if cursor.description is not None else "ok"
    except psycopg.Error as error:
        return error.sqlstate or CONNECTION_FAILURE


def try_statement(connection, statement):
    """Returns the SQLSTATE of the error of `statement`, or None if it succeeds."""
    result = run_statement(connection, statement)
    return None if result == "ok" or isinstance(result, list) else result


def get_sqlstate(connection, statement):
    """Like try_statement, with 00000 for success."""
    return try_statement(connection, statement) or "00000"


def send_statement(connection, statement):
    """Sends `statement` without waiting for its result."""
    connection.pgconn.send_query(statement.encode())


def receive_sqlstate(connection, timeout_seconds=120):
    """Returns the SQLSTATE for send_statement: 00000 for success, and None after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    sqlstate = "00000"
    while True:
        while connection.pgconn.is_busy():
            remaining_seconds = max(0, deadline - time.monotonic())
            if not select.select([connection.pgconn.socket], [], [], remaining_seconds)[0]:
                return None
            connection.pgconn.consume_input()
        result = connection.pgconn.get_result()
        if result is None:
            return sqlstate
        sqlstate = (result.error_field(ord("C")) or sqlstate.encode()).decode()


def copy_payload_rows(connection, table_name, rows):
    """Copies the list `rows` of (id, payload) in one transaction, which is repeated after 40001."""
    statement = f"COPY {table_name} (id, payload) FROM STDIN (FORMAT binary)"
    for _ in range(MAX_COPY_ATTEMPT_COUNT):
        try:
            with connection.cursor().copy(statement) as copy:
                copy.set_types(["int4", "bytea"])
                for row in rows:
                    copy.write_row(row)
            return
        except psycopg.errors.SerializationFailure:
            time.sleep(0.2)
    raise RuntimeError(f"{statement} got 40001 {MAX_COPY_ATTEMPT_COUNT} times")


def load_random_rows(connection, table_name, row_count, first_id=0, payload_size=10000):
    """Appends rows (id, payload) with incompressible payloads."""
    row_ids = range(first_id, first_id + row_count)
    for offset in range(0, row_count, COPY_BATCH_SIZE):
        batch_ids = row_ids[offset:offset + COPY_BATCH_SIZE]
        rows = [(row_id, os.urandom(payload_size)) for row_id in batch_ids]
        copy_payload_rows(connection, table_name, rows)
