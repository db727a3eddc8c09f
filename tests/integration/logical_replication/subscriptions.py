"""A PostgreSQL publisher for the tests of subscriptions."""

from psycopg import sql

from harness.concurrency import poll_until, wait_until
from harness.postgres_server import run_postgres_server
from harness.promises import check_equal
from harness.session import Session, retry_query

TIMEOUT_SECONDS = 120


def run_publisher():
    return run_postgres_server(wal_level="logical", max_replication_slots="64")


def fetch_rows(session, query):
    result = retry_query(session, query, TIMEOUT_SECONDS)
    assert result.sqlstate is None, result.error_message
    return result.rows


class Replication:
    """The subscription `name` of the session `target` to all that `source` publishes."""

    def __init__(self, source_conninfo, target_conninfo, name):
        self.source_conninfo = source_conninfo
        self.source = Session(source_conninfo)
        self.target = Session(target_conninfo)
        self.name = name

    def create_tables(self, schema, **distribution_columns):
        for session in (self.source, self.target):
            session.run_query(schema)
        for table, column in distribution_columns.items():
            self.target.run_query(f"SELECT create_distributed_table('{table}', '{column}')")

    def subscribe(self, tables="ALL TABLES", options="enabled = true"):
        self.source.run_query(f"CREATE PUBLICATION changes FOR {tables}")
        command = f"CREATE SUBSCRIPTION {self.name} CONNECTION {{}} PUBLICATION changes"
        self.target.run_query(sql.SQL(f"{command} WITH ({options})").format(self.source_conninfo))

    def alter_subscription(self, action):
        self.target.run_query(f"ALTER SUBSCRIPTION {self.name} {action}")

    def wait_until_ready(self):
        query = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
        wait_until(lambda: fetch_rows(self.target, query) == [(True,)], TIMEOUT_SECONDS)

    def fetch_error(self):
        query = "SELECT last_error_sqlstate, last_error FROM pg_stat_subscription"
        return fetch_rows(self.target, query)[0]

    def wait_for_error(self, sqlstate):
        """Returns the message."""
        errors = []

        def has_error():
            errors.append(self.fetch_error())
            return errors[-1][0] == sqlstate

        assert poll_until(has_error, TIMEOUT_SECONDS), errors[-1]
        return errors[-1][1]

    def wait_for_catch_up(self):
        lsn = self.source.fetch_value("SELECT pg_logical_emit_message(true, 'test', '')")
        query = f"""SELECT confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots
            WHERE slot_name = '{self.name}'"""
        is_caught_up = poll_until(lambda: self.source.fetch_value(query), TIMEOUT_SECONDS)
        assert is_caught_up, self.fetch_error()

    def check_tables(self, *tables):
        """Waits for the source's commits, and compares the texts of all rows."""
        self.wait_for_catch_up()
        for table in tables:
            query = f"SELECT ROW(t.*)::text FROM {table} AS t ORDER BY 1"
            check_equal(fetch_rows(self.target, query), self.source.run_query(query))
