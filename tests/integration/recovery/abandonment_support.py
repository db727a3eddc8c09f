"""Makes some shards of a cluster lose their latest commits in an abandonment."""

from typing import NamedTuple

from harness.concurrency import poll_until
from harness.placements import read_placements
from harness.promises import check_promise

LOST_TABLE_ERROR = "ERROR 55000"


class WorkerRoles(NamedTuple):
    survivor: str
    lost_workers: list[str]


def read_rows(session, text):
    """Repeats `text` after 40001, and returns its rows or its error."""
    results = []

    def try_statement():
        results.append(session.try_query(text))
        return results[-1] != "ERROR 40001"

    poll_until(try_statement, 60)
    return results[-1]


def run_until_success(session, text):
    result = read_rows(session, text)
    check_promise(not str(result).startswith("ERROR"), f"{text} gives {result}")
    return result


def read_tables(session, names):
    return {name: read_rows(session, f"SELECT r::text FROM {name} r ORDER BY 1") for name in names}


def choose_roles(cluster, session, catalog_loses_commits):
    """Waits for all replicas. The cluster has one more worker than a shard has replicas."""
    assert cluster.wait_for_catch_up()
    replicas = read_placements(session.connection)[0][1]
    (other_worker,) = set(cluster.list_nodes("worker")) - set(replicas)
    return WorkerRoles(replicas[0] if catalog_loses_commits else other_worker, replicas[1:])


def lose_workers(cluster, roles):
    """Requires that the survivor is stopped."""
    cluster.kill_nodes(*roles.lost_workers)
    cluster.start_node(roles.survivor)


def request_abandonment(cluster, name):
    """Returns the result of the command, once the controller has detected the worker's failure."""
    results = []

    def try_abandonment():
        results.append(cluster.run_admin("abandon", name, "--accept-data-loss", check=False))
        return "is running" not in results[-1].stderr

    poll_until(try_abandonment, 30)
    return results[-1]


def check_refusal(cluster, roles, *expected_texts):
    """Abandons all lost workers but the last one, which the command must refuse."""
    for name in roles.lost_workers[:-1]:
        result = request_abandonment(cluster, name)
        assert result.returncode == 0, result.stderr
    output = request_abandonment(cluster, roles.lost_workers[-1]).stderr
    for text in ("would lose schema changes", *expected_texts):
        check_promise(text in output, f"expected a refusal with {text}; got {output}")


def force_abandonments(cluster, roles, expected_text):
    check_refusal(cluster, roles, expected_text)
    name = roles.lost_workers[-1]
    cluster.run_admin("abandon", name, "--accept-data-loss", "--accept-table-loss")


def replace_lost_workers(cluster, roles):
    for name in roles.lost_workers:
        cluster.wipe_node(name)
        cluster.start_node(name)
    assert cluster.wait_for_catch_up(120)


def check_and_drop_tables(session, earlier_rows, later_rows, kind="TABLE"):
    """Each table has its rows from one of the two times, or refuses. Drops those that refuse."""
    current_rows = read_tables(session, earlier_rows)
    for name, rows in current_rows.items():
        is_complete = rows in (earlier_rows[name], later_rows[name])
        check_promise(is_complete or rows == LOST_TABLE_ERROR, f"{name} has {rows}")
    for name, rows in current_rows.items():
        if rows == LOST_TABLE_ERROR:
            run_until_success(session, f"DROP {kind} IF EXISTS {name}")
