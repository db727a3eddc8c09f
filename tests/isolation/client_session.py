"""A connection whose statements can wait while the test continues."""

from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import psycopg

RESULT_TIMEOUT_SECONDS = 60
CREATE_ITEMS = """
    DROP TABLE IF EXISTS items, parts;
    CREATE TABLE items (owner int, id int, value int NOT NULL, PRIMARY KEY (owner, id))
"""
DISTRIBUTE_ITEMS = "SELECT create_distributed_table('items', 'owner')"
LOAD_ITEMS = """
    INSERT INTO items SELECT 1 + n / 2, 1 + n % 2, 10 * (n + 1) FROM generate_series(0, 15) AS n
"""


class Result(NamedTuple):
    # The command tag, or the SQLSTATE of an error.
    status: str | None
    rows: list[Any] = []


class Session:
    def __init__(self, connection: psycopg.Connection[Any]) -> None:
        self.connection = connection
        self.executor = ThreadPoolExecutor(max_workers=1)

    def start_statement(self, text: str) -> Future[Result]:
        return self.executor.submit(self._execute_statement, text)

    def run_statement(self, text: str) -> Result:
        return self.start_statement(text).result(RESULT_TIMEOUT_SECONDS)

    def close_session(self) -> None:
        if not self.connection.closed:
            self.connection.cancel()
        self.executor.shutdown()
        self.connection.close()

    def _execute_statement(self, text: str) -> Result:
        try:
            cursor = self.connection.execute(text, prepare=False)
        except psycopg.Error as error:
            return Result(error.sqlstate)
        return Result(cursor.statusmessage, cursor.fetchall() if cursor.description else [])
