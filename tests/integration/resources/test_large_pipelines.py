"""Pipelines of large INSERT statements."""

import re
import time
from pathlib import Path

import pytest

from harness.promises import check_equal, check_promise
from harness.wire_client import SYNC, encode_bind, encode_execute, encode_parse, extract_rows

TABLE_COUNT = 4
ROW_COUNT = 12000
ROUND_COUNT = 3


@pytest.mark.exclusive
def test_grouped_inserts_crash_coordinator(start_cluster):
    """PRO-1, PRO-2: four large pipelined inserts into tables with serial keys succeed."""
    cluster = start_cluster()
    connection = cluster.open_wire_connection(timeout_seconds=60)
    pipeline = []
    for index in range(TABLE_COUNT):
        table = f"documents_{index}"
        connection.run_query(f"CREATE TABLE {table} (id bigserial PRIMARY KEY, body text)")
        connection.run_query(f"SELECT create_distributed_table('{table}', 'id')")
        pipeline += [encode_bind(["x" * 3000], statement=table), encode_execute()]
    for index in range(TABLE_COUNT):
        table = f"documents_{index}"
        text = f"INSERT INTO {table} (body) VALUES " + ", ".join(["($1)"] * ROW_COUNT)
        extract_rows(connection.exchange_messages(encode_parse(text, table), SYNC))

    tags = []
    try:
        for _ in range(ROUND_COUNT):
            responses = connection.exchange_messages(*pipeline, SYNC)
            extract_rows(responses)
            tags += [value for message_type, value in responses if message_type == "C"]
    except OSError as error:
        print(f"the connection failed: {error}")
        time.sleep(2)
    completed_count = tags.count(f"INSERT 0 {ROW_COUNT}")
    check_equal(
        (completed_count, cluster.is_node_running("coordinator-1")),
        (TABLE_COUNT * ROUND_COUNT, True),
    )


BUDGET_MIB = 512
STATEMENT_COUNT = 56


@pytest.mark.exclusive
def test_grouped_inserts_exceed_memory_budget(start_cluster):
    """MEM-1, PRO-2: a pipeline of 56 large inserts stays within the coordinator's --memory-mib."""
    cluster = start_cluster()
    connection = cluster.open_wire_connection(timeout_seconds=150)
    connection.run_query("CREATE TABLE documents (owner_id int, body text)")
    connection.run_query("SELECT create_distributed_table('documents', 'owner_id')")
    text = "INSERT INTO documents VALUES " + ", ".join(["($1, $2)"] * ROW_COUNT)
    extract_rows(connection.exchange_messages(encode_parse(text, "insert_documents"), SYNC))
    connection.run_query("BEGIN")
    pipeline = []
    for owner_id in range(STATEMENT_COUNT):
        pipeline += [encode_bind([owner_id, "x" * 1000], "insert_documents"), encode_execute()]
    responses = connection.exchange_messages(*pipeline, SYNC)
    print(f"errors: {[value[:2] for message_type, value in responses if message_type == 'E']}")

    status = Path(f"/proc/{cluster.nodes['coordinator-1']['pid']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status).group(1)) // 1024
    check_promise(peak_mib <= BUDGET_MIB, f"expected at most {BUDGET_MIB} MiB; got {peak_mib} MiB")
