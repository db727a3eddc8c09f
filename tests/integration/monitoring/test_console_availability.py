"""The console lists exactly the shards whose statements fail, also for unusual memberships."""

from contextlib import contextmanager

from harness.browser import open_console_page
from harness.concurrency import poll_until, wait_until
from harness.promises import check_promise


@contextmanager
def open_page(cluster):
    assert cluster.wait_for_catch_up()
    with open_console_page() as page:
        page.submit_login(cluster, "tessera", cluster.get_connection_parameters()["password"])
        page.find_element(".cell")
        yield page


def check_alert(page, expected_text):
    check_promise(
        poll_until(lambda: page.read_texts("#shards .alert") == [expected_text], 60),
        f"expected {expected_text!r}; got {page.read_texts('#shards .alert')}",
    )


def test_abandoned_workers_count_as_dead_replicas(start_cluster):
    cluster = start_cluster(workers=3, shards=2)
    with open_page(cluster) as page:
        cluster.kill_nodes("worker-2", "worker-3")
        check_alert(page, "2 of 2 shards unavailable: 0, 1")
        for name in ("worker-2", "worker-3"):
            arguments = ["abandon", name, "--accept-data-loss"]
            wait_until(lambda: cluster.run_admin(*arguments, check=False).returncode == 0)
        check_alert(page, "")


def test_one_of_two_replicas_counts_as_majority(start_cluster):
    cluster = start_cluster(workers=2, replicas=2, shards=2)
    with open_page(cluster) as page:
        cluster.kill_nodes("worker-2")
        check_alert(page, "2 of 2 shards unavailable: 0, 1")


def test_empty_replicas_count_as_majority(start_cluster):
    cluster = start_cluster(workers=3, shards=2)
    with open_page(cluster) as page:
        cluster.kill_nodes("worker-1", "worker-2", "worker-3")
        page.wait_for_text("#nodes .node.down", "worker-3")
        for name in ("worker-2", "worker-3"):
            cluster.wipe_node(name)
        for name in ("worker-1", "worker-2", "worker-3"):
            cluster.start_node(name)
        wait_until(lambda: not page.read_texts("#nodes .node.down"))
        page.driver.refresh()
        check_alert(page, "2 of 2 shards unavailable: 0, 1")
