"""The flags and the supervisor of one node do not contradict the cluster's state."""

from pathlib import Path

from harness.ports import reserve_ports
from harness.promises import check_equal, check_promise
from harness.statements import run_statement

UNIT_PATH = Path(__file__).parents[3] / "packaging" / "tessera@.service"


def test_database_flag_shadows_database(start_cluster):
    """DDL-2: a wrong --database does not show the first database's tables under another name."""
    cluster = start_cluster(workers=3, threads=1, coordinators=1)
    cluster.run_script("CREATE DATABASE shop; CREATE TABLE payments (id int)")
    cluster.kill_nodes("coordinator-1")
    cluster.start_node("coordinator-1", database="shop")
    assert cluster.wait_for_catch_up()
    connection = cluster.open_connection(dbname="shop")
    for statement in ("TABLE payments", "DROP TABLE public.payments", "CREATE TABLE t ()"):
        check_equal(run_statement(connection, statement), "55000")


def test_unit_restarts_replaced_worker(start_cluster, tmp_path):
    """CLI-6: systemd does not restart a replaced worker, which would replace its successor."""
    cluster = start_cluster(workers=3, threads=1, coordinators=1)
    cluster.kill_nodes("worker-3")
    cluster.start_node("worker-3")
    replaced_process = cluster.child_processes[-1]
    assert cluster.wait_for_catch_up()
    rpc_address, http_address = (f"127.0.0.1:{port}" for port in reserve_ports(2))
    try:
        cluster.start_node(
            "worker-3", data_dir=tmp_path / "new", listen=rpc_address, http_listen=http_address
        )
        exit_status = replaced_process.wait(30)
    finally:
        replaced_process.kill()
    check_promise(
        f"RestartPreventExitStatus={exit_status}" in UNIT_PATH.read_text().splitlines(),
        f"the unit restarts a process that exits with {exit_status}",
    )
