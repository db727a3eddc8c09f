"""Keeps a copy of the marketplace tables in a PostgreSQL subscriber, and compares it."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from psycopg import sql

from harness.concurrency import wait_until
from harness.postgres_server import run_postgres_server
from harness.programs import REPOSITORY_ROOT
from production.checksums import compare_checksums, compute_checksums

MARKER_TABLE = "CREATE TABLE feed_markers (marker_id int PRIMARY KEY)"
TIMEOUT_SECONDS = 1800


class Feed:
    def __init__(self, endpoint: str, subscriber: psycopg.Connection[Any]):
        self.endpoint = endpoint
        self.subscriber = subscriber

    def create_subscription(self) -> None:
        """Returns after the initial copy."""
        with psycopg.connect(self.endpoint, autocommit=True) as publisher:
            publisher.execute(MARKER_TABLE)
            publisher.execute("CREATE PUBLICATION feed FOR ALL TABLES")
        self.subscriber.execute((REPOSITORY_ROOT / "workload/schema.sql").read_text())
        self.subscriber.execute(MARKER_TABLE)
        self.subscriber.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
        self.subscriber.execute("SELECT pg_reload_conf()")
        command = sql.SQL("CREATE SUBSCRIPTION feed CONNECTION {} PUBLICATION feed")
        self.subscriber.execute(command.format(self.endpoint))
        self.wait_for_condition("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")

    def wait_for_condition(self, query: str) -> None:
        wait_until(lambda: self.subscriber.execute(query).fetchall()[0][0], TIMEOUT_SECONDS)

    def compare_tables(self) -> list[str]:
        """Returns the differences once the subscriber has caught up. All writes must have ended."""
        with psycopg.connect(self.endpoint, autocommit=True) as publisher:
            publisher.execute("INSERT INTO feed_markers VALUES (1)")
            self.wait_for_condition("SELECT count(*) = 1 FROM feed_markers")
            return compare_checksums("Feed", compute_checksums(publisher), self.subscriber)


@contextmanager
def run_feed(endpoint: str) -> Iterator[Feed]:
    with run_postgres_server() as server, server.open_connection() as subscriber:
        feed = Feed(endpoint, subscriber)
        feed.create_subscription()
        yield feed
