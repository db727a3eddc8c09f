"""The /metrics page of each role."""

from collections import Counter
from urllib.request import ProxyHandler, build_opener

import psycopg
import pytest


def read_metrics(node):
    """Returns each value by series, and their sums by metric name."""
    with build_opener(ProxyHandler({})).open(
        f"http://127.0.0.1:{node['http_port']}/metrics"
    ) as response:
        text = response.read().decode()
    assert "confidential" not in text
    values = Counter()
    for line in text.splitlines():
        if not line.startswith("#"):
            series, value = line.rsplit(" ", 1)
            assert series.startswith("tessera_")
            values.update(dict.fromkeys([series, series.partition("{")[0]], float(value)))
    return values


def test_metrics_count_the_work_and_contain_no_user_data(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE confidential (name text PRIMARY KEY)")
        with connection.transaction():
            connection.execute("INSERT INTO confidential VALUES ('confidential')")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO confidential VALUES ('confidential')")
        coordinators = sum(map(read_metrics, cluster.get_nodes("coordinator")), Counter())
    assert coordinators["tessera_sessions"] >= 1
    assert coordinators["tessera_transaction_duration_seconds_count"] == 3
    assert coordinators['tessera_errors_total{sqlstate="23505"}'] == 1
    workers = sum(map(read_metrics, cluster.get_nodes("worker")), Counter())
    assert workers["tessera_primary_shards"] == cluster.settings["shards"]
    assert workers["tessera_log_sync_duration_seconds_count"] > 0
    assert read_metrics(cluster.get_node("controller-1"))["tessera_process_cpu_seconds_total"] > 0
