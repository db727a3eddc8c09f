"""Autocommit SQL sessions whose statements can run in the background."""

import time
from dataclasses import dataclass

import psycopg

from harness.concurrency import start_thread, wait_until

CONNECTION_FAILURE = "08006"
# Time for a statement that was started in the background to reach its lock wait.
LOCK_WAIT_DELAY_SECONDS = 0.7


@dataclass
class QueryResult:
    """`sqlstate` and `error_message` are None on success; `rows` is None after an error."""

    rows: list | None = None
    sqlstate: str | None = None
    error_message: str | None = None
    elapsed_seconds: float = 0


class Session:
    def __init__(self, conninfo="", **parameters):
        defaults = {"autocommit": True, "prepare_threshold": None, "connect_timeout": 10}
        self.connection = psycopg.connect(conninfo, **defaults | parameters)

    def execute_script(self, sql, parameters=None):
        """Returns the cursor of the last statement in `sql`. Raises psycopg.Error."""
        cursor = self.connection.execute(sql, parameters)
        while cursor.nextset():
            pass
        return cursor

    def run_query(self, sql, parameters=None):
        """Returns the rows of execute_script."""
        cursor = self.execute_script(sql, parameters)
        return cursor.fetchall() if cursor.description else []

    def fetch_value(self, sql):
        [(value,)] = self.run_query(sql)
        return value

    def try_query(self, sql, parameters=None):
        """Returns a QueryResult instead of raising psycopg.Error."""
        result, start_time = QueryResult(), time.monotonic()
        try:
            result.rows = self.run_query(sql, parameters)
        except psycopg.Error as error:
            result.sqlstate, result.error_message = error.sqlstate or CONNECTION_FAILURE, str(error)
        result.elapsed_seconds = time.monotonic() - start_time
        return result

    def start_query(self, sql, delay_seconds=LOCK_WAIT_DELAY_SECONDS):
        """Starts `sql`, sleeps for `delay_seconds`, and returns the future of a QueryResult."""
        future = start_thread(self.try_query, sql)
        time.sleep(delay_seconds)
        return future

    def start_waiting_query(self, sql, observer):
        """Starts `sql`, and returns its future once it waits for a lock or has ended."""
        query = f"SELECT pg_blocking_pids({self.connection.info.backend_pid})"
        future = start_thread(self.try_query, sql)
        wait_until(lambda: future.done() or observer.fetch_value(query))
        return future

    def close_connection(self):
        with self.connection.lock:
            self.connection.close()


def retry_query(session, sql, timeout_seconds):
    """Repeats `sql` after 40001 or 08007. The result's `elapsed_seconds` covers all attempts."""
    start_time = time.monotonic()
    while True:
        result = session.try_query(sql)
        result.elapsed_seconds = time.monotonic() - start_time
        if result.sqlstate not in ("40001", "08007") or result.elapsed_seconds > timeout_seconds:
            return result
        time.sleep(0.05)


class CommandSession(Session):
    """A session whose results are what psql shows: rows, a command tag or an error."""

    def run_query(self, text):
        """Returns the rows of the last statement in `text`, or its command tag."""
        cursor = self.execute_script(text)
        return cursor.statusmessage if cursor.description is None else cursor.fetchall()

    def fetch_value(self, text):
        return self.run_query(text)[0][0]

    def try_query(self, text):
        """Like run_query, but returns "ERROR <SQLSTATE>" for an error of the server."""
        try:
            return self.run_query(text)
        except psycopg.Error as error:
            if error.sqlstate is None:
                raise
            return f"ERROR {error.sqlstate}"

    def start_query(self, text):
        """Returns a future with the result of try_query."""
        return start_thread(self.try_query, text)

    def start_blocked_query(self, text):
        """Like start_query, and asserts that `text` is still running after 1 s."""
        future = self.start_query(text)
        time.sleep(1)
        assert not future.done(), f"{text!r} did not wait for a lock: {future.result()}"
        return future
