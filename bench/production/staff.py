"""Runs the staff's lookups, reports and audits beside the mix, and samples the archive's lag."""

import argparse
import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import psycopg

from harness.concurrency import start_thread
from harness.programs import REPOSITORY_ROOT

AUDIT_QUERY = (REPOSITORY_ROOT / "workload/audit.sql").read_text().replace(":sellers", "{sellers}")
QUERIES = {
    "lookup": [
        """SELECT order_id, status, price_cents, seller_id FROM orders JOIN inventory
           USING (listing_id) WHERE buyer_id = {buyer_id} ORDER BY created_at DESC LIMIT 20""",
        "SELECT listing_id, available, sold FROM inventory WHERE seller_id = {seller_id}",
    ],
    "report": [
        "SELECT status, count(*), sum(amount_cents) FROM orders GROUP BY status",
        """SELECT seller_id, sum(amount_cents) FROM orders JOIN inventory USING (listing_id)
           WHERE status = 'paid' AND created_at > now() - interval '1 minute'
           GROUP BY seller_id ORDER BY 2 DESC LIMIT 10""",
    ],
    "audit": [AUDIT_QUERY],
    "archive status": ["SELECT lag_seconds, error FROM tessera_archive"],
}
# The other query types use --report-interval.
INTERVAL_SECONDS = {"lookup": 0.1, "archive status": 0.25}
TRANSIENT_SQLSTATES = ("40001", "08", "57P")


@dataclass
class QueryResult:
    query_type: str
    start_time: float
    seconds: float = 0
    archive_lag_seconds: float = 0
    # An error that a client must expect while nodes fail.
    transient_sqlstate: str | None = None
    # The archive retries after an error, so only a gap or a wrong restore fails the run.
    archive_error: str | None = None
    failure: str | None = None


def run_query(endpoint: str, query_type: str, arguments: argparse.Namespace) -> QueryResult:
    """Runs a random query of `query_type`. Its time includes a new connection."""
    query = random.choice(QUERIES[query_type]).format(
        buyer_id=random.randint(1, arguments.buyers), sellers=arguments.sellers,
        seller_id=random.randint(1, arguments.sellers))
    result = QueryResult(query_type, time.monotonic())
    try:
        with psycopg.connect(endpoint, autocommit=True) as connection:
            rows = connection.execute(query).fetchall()
        if query_type == "audit" and rows != [(0, 0)]:
            result.failure = f"expected the audit to return (0, 0); got {rows}"
        if query_type == "archive status":
            result.archive_lag_seconds, result.archive_error = rows[0]
    except psycopg.Error as error:
        sqlstate = error.sqlstate or "08006"
        if sqlstate.startswith(TRANSIENT_SQLSTATES):
            result.transient_sqlstate = sqlstate
        else:
            result.failure = f"{query_type} failed with {sqlstate}: {error}"
    result.seconds = time.monotonic() - result.start_time
    return result


@contextmanager
def run_staff_queries(endpoints: list[str],
                      arguments: argparse.Namespace) -> Iterator[list[QueryResult]]:
    """Runs one client for each query type, and yields the list to which they append."""
    results: list[QueryResult] = []
    stop_event = threading.Event()

    def run_client(query_type: str) -> None:
        interval = INTERVAL_SECONDS.get(query_type, arguments.report_interval)
        while not stop_event.wait(random.uniform(0.5, 1.5) * interval):
            results.append(run_query(random.choice(endpoints), query_type, arguments))

    clients = [start_thread(run_client, query_type) for query_type in QUERIES]
    try:
        yield results
    finally:
        stop_event.set()
    for client in clients:
        client.result()
