"""Updates by a row's KEY SHARE holders, beside a queued change of that row's unique key."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness.promises import check_equal
from harness.statements import try_statement

HOLDER_COUNT = 12
INCREMENT = "UPDATE items SET sold = sold + 1 WHERE id = 1"


def collect_errors(server):
    """Returns the SQLSTATEs of the failed updates."""
    with ExitStack() as cleanup, ThreadPoolExecutor(HOLDER_COUNT + 1) as executor:
        blocker, changer, *holders = [
            cleanup.enter_context(server.open_connection()) for _ in range(HOLDER_COUNT + 2)
        ]
        blocker.execute(
            "CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, sold int);"
            "CREATE TABLE sales (item_id int REFERENCES items); INSERT INTO items VALUES (1, 1, 0)"
        )
        for holder in holders:
            holder.execute("BEGIN; INSERT INTO sales VALUES (1)")
        blocker.execute(f"BEGIN; {INCREMENT}")
        results = [executor.submit(try_statement, changer, "UPDATE items SET code = 2")]
        for holder in holders:
            time.sleep(0.1)
            results.append(executor.submit(try_statement, holder, f"{INCREMENT}; COMMIT"))
        time.sleep(0.3)
        blocker.execute("COMMIT")
        sqlstates = [result.result() for result in results if result.result()]
        for holder in holders:
            holder.close()
        blocker.execute("DROP TABLE sales, items")
    return sqlstates


def test_ninth_key_share_holder_deadlocks(database, postgres):
    """LOCK-4: any number of holders update the row before the key change, without 40P01."""
    assert collect_errors(postgres) == []
    check_equal(collect_errors(database), [])
