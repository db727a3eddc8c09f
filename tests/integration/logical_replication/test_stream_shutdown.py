"""How a stopping coordinator ends a replication stream."""

import signal

import psycopg2
import pytest

from harness.promises import check_equal
from integration.logical_replication.consumer import Consumer


def test_stream_delays_coordinator_shutdown(start_cluster):
    """After SIGTERM, an idle stream ends with 57P01, like any session without a transaction."""
    cluster = start_cluster(workers=3, shards=4, coordinators=1)
    cluster.open_connection().execute("CREATE PUBLICATION changes FOR ALL TABLES")
    consumer = Consumer(cluster)
    consumer.create_slot()
    consumer.start_stream()
    cluster.signal_nodes(signal.SIGTERM, "coordinator-1")
    with pytest.raises(psycopg2.Error) as error:
        consumer.read_message()
    check_equal(error.value.pgcode, "57P01")
