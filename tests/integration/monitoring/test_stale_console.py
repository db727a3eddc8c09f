"""The console in a real browser, during node failures and lock waits."""

import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psycopg
import pytest

from harness.browser import open_console_page
from harness.concurrency import wait_until
from harness.promises import check_promise

DETECTION_TIMEOUT_SECONDS = 15
UPDATE_ALL_ROWS = "UPDATE accounts SET balance = balance + 1"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=4, coordinators=2)
    cluster.run_script("""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        SELECT create_distributed_table('accounts', 'id');
        INSERT INTO accounts SELECT generate_series(1, 100), 0;""")
    return cluster


@pytest.fixture
def page(cluster):
    with open_console_page() as page:
        page.submit_login(cluster, "tessera", cluster.get_connection_parameters()["password"])
        page.wait_for_text("#nodes .summary", "6 of 6 alive")
        yield page


@contextmanager
def repeat_statement(connection, statement):
    """Runs `statement` in a background thread until the context exits, and ignores its errors."""
    is_stopping = threading.Event()

    def run_statements():
        while not is_stopping.wait(0.005):
            with suppress(psycopg.Error):
                connection.execute(statement)

    with ThreadPoolExecutor() as executor:
        executor.submit(run_statements)
        try:
            yield
        finally:
            is_stopping.set()
            connection.cancel()


def check_within_timeout(predicate, message):
    deadline = time.monotonic() + DETECTION_TIMEOUT_SECONDS
    while not predicate():
        check_promise(time.monotonic() < deadline, f"{message} after {DETECTION_TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def check_nodes_panel_reports_failure(page):
    check_within_timeout(
        lambda: page.read_texts("#nodes:not(.stale) .summary") != ["6 of 6 alive"],
        "#nodes shows '6 of 6 alive' as current",
    )


def test_hot_shards_are_marked_stale(cluster, page):
    """Without its coordinator, "Hottest shards" is marked as not current, like the other panels."""
    with repeat_statement(cluster.open_connection(1), UPDATE_ALL_ROWS):
        page.wait_for_text("#hot_shards td", "worker-")
        cluster.kill_nodes("coordinator-1")
    page.find_element("#shards.stale")
    check_within_timeout(lambda: page.read_texts("#hot_shards.stale"), "#hot_shards is not stale")


def test_paused_coordinator_marks_panels_stale(cluster, page):
    """A panel whose request gets no response is marked as not current."""
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-1")
    check_nodes_panel_reports_failure(page)
    page.wait_for_text("#statements.stale > .error", "the coordinator is unreachable")


def test_logout_with_paused_coordinator(cluster, page):
    """A logout removes the token and the data without waiting for the coordinator."""
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-1")
    page.find_element("#logout").click()
    script = "return sessionStorage.length + document.querySelectorAll('.node').length"
    check_within_timeout(lambda: page.driver.execute_script(script) == 0, "token or data remain")


def test_move_error_survives_refresh(cluster, page):
    """The error of a move to a dead worker stays on the page."""
    page.find_element(".cell").click()
    target = page.find_element("#move-target").get_attribute("value")
    cluster.kill_nodes(target)
    page.wait_for_text(".node.down", target)
    page.find_element("#move-submit").click()
    page.find_element("#action-errors .error")
    time.sleep(3)  # Three refresh intervals of #moves.
    check_promise(any(page.read_texts("#action-errors")), "#action-errors is empty")
    page.find_element("#action-errors button").click()
    assert page.read_texts("#action-errors") == [""]


def test_node_health_without_controllers(cluster, page):
    """Without controllers, a dead worker is shown as down, or health as unknown."""
    cluster.kill_nodes(*(node["name"] for node in cluster.get_nodes("controller")))
    cluster.kill_nodes("worker-2")
    check_nodes_panel_reports_failure(page)


def test_move_without_controllers_has_unknown_outcome(cluster, page):
    """Dead controllers and etcd members are shown, and a move that none has recorded is unknown."""
    page.wait_for_text("#control_nodes .summary", "controllers: ")
    cluster.kill_nodes("etcd-2")
    page.wait_for_text("#control_nodes .node.down", "etcd-2: down")
    page.wait_for_text("#control_nodes .summary", "etcd: 2 of 3 alive")
    page.wait_for_text("#control_nodes .node", ": leader")
    page.find_element(".cell").click()
    cluster.kill_nodes(*(node["name"] for node in cluster.get_nodes("controller")))
    page.find_element("#move-submit").click()
    page.wait_for_text("#action-errors", "the outcome is unknown (no controller has confirmed")
    assert page.read_texts("#action-result") == [""]
    page.wait_for_text("#control_nodes .node.down", "controller-1: down")
    page.wait_for_text("#control_nodes .summary", "etcd: unknown")
    page.wait_for_text("#control_nodes .alert", "No controller leads")
    page.wait_for_text("#moves > .error", "no leading controller has answered")


def test_move_through_paused_coordinator_has_unknown_outcome(cluster, page):
    """A move whose request times out is not reported as failed, because it can still happen."""
    page.find_element(".cell").click()
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-1")
    page.find_element("#move-submit").click()
    page.wait_for_text("#action-errors", "the outcome is unknown (the coordinator is unreachable)")


def test_unavailable_shards_are_named_without_controllers(cluster, page):
    """Workers that die after the controllers are shown, also beside a selection of all text."""
    query = """SELECT shard_id::text FROM tessera_shards s
        WHERE replica_workers::text[] @> '{worker-3,worker-4}'
          OR primary_worker IN ('worker-3', 'worker-4') ORDER BY s.shard_id"""
    page.wait_for_text("#control_nodes .node", ": leader")
    page.find_element(".cell")
    page.driver.execute_script("getSelection().selectAllChildren(document.body)")
    cluster.kill_nodes(*(node["name"] for node in cluster.get_nodes("controller")))
    shard_ids = [shard_id for (shard_id,) in cluster.open_connection().execute(query)]
    cluster.kill_nodes("worker-3", "worker-4")
    page.wait_for_text("#control_nodes .alert", "No controller leads")
    page.wait_for_text("#shards .alert", " shards unavailable: ")

    page.driver.refresh()
    page.wait_for_text("#control_nodes .node.down", "controller-1: down")
    page.wait_for_text("#nodes .summary", "4 of 6 alive")
    wait_until(lambda: page.read_texts("#nodes .unreachable") == [
        "worker-3: unreachable", "worker-4: unreachable"])
    page.wait_for_text("#shards .alert", f" shards unavailable: {', '.join(shard_ids)}")
    page.find_element("[data-worker=worker-3] .cell").click()
    page.wait_for_text("#move-target option", "worker-")
    assert "worker-4" not in page.read_texts("#move-target")[0]


def test_unavailable_shards_are_named(cluster, page):
    """The page lists exactly the shards that have lost two of their three replicas."""
    query = """SELECT shard_id::text FROM tessera_shards s
        WHERE replica_workers::text[] @> '{worker-1,worker-4}' ORDER BY s.shard_id"""
    shard_ids = [shard_id for (shard_id,) in cluster.open_connection().execute(query)]
    cluster.kill_nodes("worker-1", "worker-4")
    expected_suffix = f" shards unavailable: {', '.join(shard_ids)}"
    wait_until(lambda: page.read_texts("#shards .alert")[0].endswith(expected_suffix))
    assert len(page.read_texts(".cell.unavailable")) == len(shard_ids)
    page.find_element(".cell.unavailable").click()
    page.wait_for_text("#move-details", "Unavailable: 2 of its 3 replicas are down")


def test_lock_wait_shows_the_whole_key(cluster, page):
    """At 1,280 px, a key of 200 characters is wrapped instead of being cut off."""
    cluster.run_script("CREATE TABLE ticket_reservations (code text PRIMARY KEY)")
    insertion = f"INSERT INTO ticket_reservations VALUES ('{'k' * 200}')"
    page.driver.set_window_size(1280, 1200)
    blocker = cluster.open_connection()
    blocker.execute(f"BEGIN; {insertion}")
    script = """
        const elements = document.querySelectorAll("#lock_waits :is(.content, td:nth-child(2))");
        return [...elements].map((element) => element.scrollWidth <= element.clientWidth)"""
    with repeat_statement(cluster.open_connection(), insertion):
        page.wait_for_text("#lock_waits td", f"(code)=({'k' * 200})")
        assert page.driver.execute_script(script) == [True, True]


def test_throughput_history_after_coordinator_restart(cluster, page):
    """The history keeps a restarted coordinator's transactions, or is marked as incomplete."""
    transaction_count = 2000
    monitor, client = cluster.open_connection(0), cluster.open_connection(1)

    def is_history_complete():
        query = "SELECT sum(xact_count) FROM tessera_throughput"  # The chart's source.
        return monitor.execute(query).fetchone()[0] >= transaction_count

    for _ in range(transaction_count):
        client.execute("SELECT balance FROM accounts WHERE id = 1")
    wait_until(is_history_complete)
    kill_time = monitor.execute("SELECT now()").fetchone()[0]
    cluster.kill_nodes("coordinator-2")
    cluster.start_nodes()
    check_within_timeout(
        lambda: is_history_complete() or "incomplete" in page.read_texts("#throughput")[0].lower(),
        "#throughput omits the transactions of coordinator-2 without a note",
    )
    query = "SELECT min(started_at) FROM tessera_throughput WHERE is_complete"
    wait_until(lambda: monitor.execute(query).fetchone()[0] is not None)
    assert not monitor.execute(f"{query} AND started_at < %s", [kill_time]).fetchone()[0]


def test_throughput_distinguishes_failed_transactions(cluster, page):
    """Transactions that fail are excluded from the throughput, or reported as failures."""
    with repeat_statement(cluster.open_connection(), "INSERT INTO accounts VALUES (1, 0)"):
        page.wait_for_text("#throughput-summary", "failures/s")
        time.sleep(5)  # The summary averages 5 s.
        text = page.read_texts("#throughput")[0]
    rate = int(re.search(r"([\d,]+) transactions/s", text)[1].replace(",", ""))
    check_promise(rate < 20, f"{rate} transactions/s without a commit")


def test_multi_shard_lock_wait_leaves_other_waits_visible(cluster, page):
    """A statement that waits on every shard does not fill the list of lock waits."""
    cluster.run_script("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    delete_row = "DELETE FROM orders WHERE id = 1"
    blocker, monitor, waiter = (cluster.open_connection() for _ in range(3))
    blocker.execute(f"BEGIN; {UPDATE_ALL_ROWS}; {delete_row}")
    query = f"SELECT 1 FROM tessera_lock_waits WHERE pid = {waiter.info.backend_pid}"
    with repeat_statement(cluster.open_connection(), UPDATE_ALL_ROWS):
        page.wait_for_text("#lock_waits td", UPDATE_ALL_ROWS)
        with repeat_statement(waiter, delete_row):
            wait_until(lambda: monitor.execute(query).fetchall())
            check_within_timeout(
                lambda: delete_row in page.read_texts("#lock_waits td"),
                "#lock_waits omits the second waiter",
            )


def test_long_table_name_leaves_hot_keys_readable(cluster, page):
    """At 1,280 px, a name of 63 characters neither truncates a short key nor hides the rates."""
    table_name = "w" * 63
    cluster.run_script(f"ALTER TABLE accounts RENAME TO {table_name}")
    page.driver.set_window_size(1280, 1200)
    script = """
        const elements = document.querySelectorAll("#hot_keys :is(.content, td.code)");
        return elements.length > 1 && [...elements].every((e) => e.scrollWidth <= e.clientWidth)"""
    with repeat_statement(cluster.open_connection(), f"SELECT FROM {table_name} WHERE id = 100"):
        page.wait_for_text("#hot_keys td", table_name)
        check_within_timeout(lambda: page.driver.execute_script(script), "#hot_keys overflows")


def test_throughput_history_shifts_at_second_boundary(cluster):
    """A query that spans the end of a second gives each row the same time as other queries."""
    monitors = [cluster.open_connection() for _ in range(8)]
    query = "SELECT min(started_at) FROM tessera_throughput WHERE is_complete"
    wait_until(lambda: monitors[0].execute(query).fetchone()[0])
    first_seconds = set()
    deadline = time.monotonic() + 4

    def repeat_query(monitor):
        while (start_time := time.monotonic()) < deadline or not first_seconds:
            (first_second,) = monitor.execute(query).fetchone()
            if first_second and time.monotonic() - start_time < 1:
                first_seconds.add(first_second)

    with ThreadPoolExecutor(len(monitors)) as executor:
        list(executor.map(repeat_query, monitors))
    check_promise(len(first_seconds) == 1, f"the first complete second varies: {first_seconds}")


@pytest.mark.exclusive
def test_resumed_workers_count_as_dead_without_controllers(cluster, page):
    cluster.pause_nodes("worker-3", "worker-4")
    page.wait_for_text("#nodes .summary", "4 of 6 alive")
    cluster.pause_nodes("controller-1", "controller-2")
    cluster.signal_nodes(signal.SIGCONT, "worker-3", "worker-4")
    session = cluster.open_session()
    wait_until(lambda: session.try_query(UPDATE_ALL_ROWS) == "UPDATE 100")
    check_within_timeout(lambda: not any(page.read_texts("#shards .alert")),
                         "the console shows serving shards as unavailable")
    page.wait_for_text("#nodes", "worker-3: unconfirmed")
