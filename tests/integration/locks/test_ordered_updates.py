"""Transactions that name their rows in the same order do not deadlock."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.promises import check_equal

DURATION_SECONDS = 4
IDS = range(1, 9)
INCREMENT = "UPDATE items SET sold = sold + 1 WHERE id"
MULTI_ROW_STATEMENTS = [
    pytest.param(f"{INCREMENT} IN {tuple(IDS)}", id="list"),
    pytest.param(
        f"UPDATE items SET sold = sold + 1 FROM generate_series(1, {len(IDS)}) n WHERE id = n",
        id="join"),
    pytest.param("SELECT id FROM items FOR UPDATE", id="query", marks=pytest.mark.exclusive),
]
SINGLE_ROW_UPDATES = ";".join(f"{INCREMENT} = {item_id}" for item_id in IDS)


def count_deadlocks(session, text):
    deadline = time.monotonic() + DURATION_SECONDS
    deadlock_count = 0
    while time.monotonic() < deadline:
        deadlock_count += session.try_query(text) == "ERROR 40P01"
    return deadlock_count


@pytest.mark.parametrize("statement", MULTI_ROW_STATEMENTS)
def test_multi_row_update_deadlocks_with_ordered_updates(database, statement):
    """LOCK-4: an UPDATE of several shards' rows gives no 40P01 beside updates in key order."""
    texts = [statement, SINGLE_ROW_UPDATES] * 4
    sessions = [database.open_session() for _ in texts]
    sessions[0].run_query(f"""
        CREATE TABLE items (id int PRIMARY KEY, sold int);
        SELECT create_distributed_table('items', 'id');
        INSERT INTO items SELECT generate_series(1, {len(IDS)}), 0""")
    with ThreadPoolExecutor(len(texts)) as executor:
        check_equal(sum(executor.map(count_deadlocks, sessions, texts)), 0)
