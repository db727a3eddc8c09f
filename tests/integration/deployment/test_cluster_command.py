"""Tests of `tessera cluster start`, `status`, `env` and `stop`."""

import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import urllib.request
from collections import Counter
from pathlib import Path

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.ports import reserve_ports
from harness.programs import TESSERA_BINARY, run_tessera

ROW_COUNT = 500


def create_table(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE counters (id bigint PRIMARY KEY, value bigint NOT NULL)")
        connection.execute("SELECT create_distributed_table('counters', 'id')")
        connection.execute(
            f"INSERT INTO counters SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) id"
        )


def increment_counters(cluster, coordinator_index=0):
    """Writes to every shard, without retries, and returns the new value of the counters."""
    with cluster.open_connection(coordinator_index) as connection:
        assert connection.execute("UPDATE counters SET value = value + 1").rowcount == ROW_COUNT
        [(minimum, maximum)] = connection.execute("SELECT min(value), max(value) FROM counters")
        assert minimum == maximum
        return minimum


def are_all_shards_serving(cluster):
    return "32 of 32 shards accept writes" in cluster.run_command("status").stdout


def read_command_line(pid):
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def test_status_describes_every_process(shared_cluster):
    nodes = shared_cluster.read_status()
    roles = Counter(node["role"] for node in nodes)
    assert roles == {"etcd": 3, "controller": 2, "coordinator": 2, "worker": 4}
    assert shared_cluster.get_nodes("coordinator")[0]["port"] == shared_cluster.port
    for node in nodes:
        assert list(node) == ["name", "role", "pid", "running", "port", "http_port", "data_dir"]
        assert node["running"] is True
        assert f"--data-dir={node['data_dir']}" in read_command_line(node["pid"])
        assert max(node["port"], node["http_port"]) < 32768
        with urllib.request.urlopen(f"http://127.0.0.1:{node['http_port']}/health") as response:
            assert response.status == 200
    assert are_all_shards_serving(shared_cluster)


def test_password_is_private_and_required(shared_cluster):
    password = shared_cluster.get_environment()["PGPASSWORD"]
    assert len(password) >= 32
    assert (shared_cluster.directory / "password").stat().st_mode & 0o077 == 0
    for name, pid in shared_cluster.get_pids().items():
        assert password not in " ".join(read_command_line(pid)) + shared_cluster.read_log(name)
    shared_cluster.open_connection(coordinator_index=1).close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        shared_cluster.open_connection(password="incorrect")


def test_start_leaves_running_nodes_alone(shared_cluster):
    pids = shared_cluster.get_pids()
    assert "Started 0 of 11 nodes" in shared_cluster.run_command("start").stdout
    assert shared_cluster.get_pids() == pids


@pytest.mark.parametrize(
    "flag, value",
    [("--shards", 64), ("--replicas", 2), ("--port", 1), ("--threads", 3), ("--workers", 3)],
)
def test_start_refuses_conflicting_settings(shared_cluster, flag, value):
    pids = shared_cluster.get_pids()
    result = shared_cluster.run_command("start", flag, value, check=False)
    assert result.returncode == 1
    assert flag in result.stderr and f"{value} conflicts with the cluster" in result.stderr
    assert shared_cluster.get_pids() == pids


def test_worker_refuses_a_data_directory_in_use(shared_cluster):
    worker = shared_cluster.get_node("worker-1")
    result = run_tessera("worker", "--name=other", "--data-dir", worker["data_dir"], check=False)
    assert result.returncode == 1
    assert f"is in use by process {worker['pid']}" in result.stderr


def test_start_recovers_from_kills_and_stop(cluster):
    create_table(cluster)
    pids = cluster.get_pids()
    victims = {"etcd-2", "controller-1", "coordinator-2", "worker-3"}
    # `start` runs while the processes may still be exiting.
    cluster.signal_nodes(signal.SIGKILL, *victims)
    cluster.run_command("start")
    assert {name for name, pid in cluster.get_pids().items() if pid != pids[name]} == victims
    assert increment_counters(cluster, coordinator_index=1) == 1

    cluster.signal_nodes(signal.SIGKILL)
    assert "Started 11 of 11 nodes" in cluster.run_command("start").stdout
    assert increment_counters(cluster) == 2

    cluster.signal_nodes(signal.SIGSTOP, "worker-1")
    cluster.stop_nodes()
    nodes = cluster.read_status()
    assert [(node["running"], node["pid"]) for node in nodes] == [(False, None)] * 11
    assert cluster.read_log("worker-1").endswith('"message":"stopped"}\n')
    cluster.run_command("start")
    assert increment_counters(cluster) == 3


def test_standby_controller_fails_over_a_killed_worker(cluster):
    create_table(cluster)
    leader = next(
        node["name"]
        for node in cluster.get_nodes("controller")
        if "placing 32 shards" in cluster.read_log(node["name"])
    )
    cluster.kill_nodes(leader, "etcd-1", "worker-1")
    wait_until(lambda: are_all_shards_serving(cluster))
    assert increment_counters(cluster) == 1


@pytest.mark.parametrize("names", [["etcd-1"], ["etcd-1", "etcd-2", "etcd-3"]])
def test_start_recovers_from_lost_etcd_data(cluster, names):
    create_table(cluster)
    cluster.kill_nodes()
    for name in names:
        shutil.rmtree(cluster.get_node(name)["data_dir"])
    cluster.start_nodes()
    assert increment_counters(cluster) == 1


def test_start_adds_workers(cluster):
    create_table(cluster)
    pids = cluster.get_pids()
    assert "Started 2 of 13 nodes" in cluster.run_command("start", "--workers", 6).stdout
    assert cluster.get_pids().keys() - pids.keys() == {"worker-5", "worker-6"}
    assert cluster.get_pids().items() >= pids.items()
    assert increment_counters(cluster) == 1


def test_clusters_with_adjacent_ports_run_side_by_side(create_cluster):
    first_port, second_port = reserve_ports(2)
    first = create_cluster(port=first_port, workers=1, replicas=1)
    first.stop_nodes()
    second = create_cluster(port=second_port, workers=1, replicas=1)
    first.start_nodes()
    for cluster in (first, second):
        create_table(cluster)
        assert increment_counters(cluster) == 1


def test_thread_counts_follow_the_affinity_mask(create_cluster):
    cluster = create_cluster(start=False, threads=None, workers=1, replicas=1, coordinators=1)
    cores = sorted(os.sched_getaffinity(0))[:4]
    cluster.start_nodes(preexec_fn=lambda: os.sched_setaffinity(0, cores))
    thread_counts = [
        int(argument.removeprefix("--threads="))
        for pid in cluster.get_pids().values()
        for argument in read_command_line(pid)
        if argument.startswith("--threads=")
    ]
    # The coordinator gets no more loops than the worker, so an odd core stays unassigned.
    assert thread_counts == [max(len(cores) // 2, 1)] * 2


def test_stop_ignores_a_reused_pid(cluster):
    cluster.kill_nodes("worker-1")
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as process:
        (cluster.directory / "run/worker-1.pid").write_text(str(process.pid))
        assert "worker-1" in [node["name"] for node in cluster.read_status() if not node["running"]]
        cluster.stop_nodes()
        process.communicate(b"\n")
    assert process.returncode == 0


def test_start_keeps_the_pid_file_that_status_is_reading(cluster):
    cluster.kill_nodes("coordinator-2")
    with (cluster.directory / "run/coordinator-2.pid").open() as pid_file:
        cluster.start_nodes()
        assert int(pid_file.read()) == cluster.get_pids()["coordinator-2"]


def test_start_names_a_busy_port(create_cluster):
    cluster = create_cluster(start=False)
    with socket.create_server(("127.0.0.1", cluster.port)):
        result = cluster.start_nodes(check=False)
    assert result.returncode == 1
    assert f"port {cluster.port} of 127.0.0.1: Address already in use" in result.stderr
    assert cluster.read_status() == []


def test_start_names_a_missing_etcd(create_cluster, tmp_path):
    cluster = create_cluster(start=False)
    result = cluster.start_nodes(check=False, env={"PATH": str(tmp_path)})
    assert result.returncode == 1
    assert "could not find the program etcd" in result.stderr
    assert cluster.read_status() == []


def test_start_reports_an_exited_node_and_stops_the_others(create_cluster):
    cluster = create_cluster(start=False)
    (cluster.directory / "worker-2").mkdir()
    (cluster.directory / "worker-2/identity").write_text("another worker")
    result = cluster.start_nodes(check=False)
    assert result.returncode == 1
    assert "worker-2 exited during startup with status 1" in result.stderr
    assert "belongs to another worker" in result.stderr
    assert cluster.get_pids() == {}


def test_start_names_lost_replicas(create_cluster):
    cluster = create_cluster(workers=3, shards=3)
    create_table(cluster)
    cluster.stop_nodes()
    for name in ("worker-1", "worker-2"):
        shutil.rmtree(cluster.directory / name)
    # A loaded machine can need longer to reach the failed takeover.
    for timeout_seconds in (6, 20, 60):
        result = cluster.run_command("start", f"--timeout={timeout_seconds}", check=False)
        assert result.returncode == 1
        message = result.stderr.partition("the cluster is not ready")[2]
        if "0 of 3 shards accept writes" in message and "have lost their data" in message:
            return
    pytest.fail(f"the error does not name the lost replicas: {result.stderr}")


def test_start_refuses_more_replicas_than_workers(create_cluster):
    result = create_cluster(start=False, workers=2).start_nodes(check=False)
    assert result.returncode == 1
    assert "cannot place 3 replicas of each shard on 2 workers" in result.stderr


@pytest.mark.parametrize("command", ["status", "env", "stop"])
def test_commands_name_a_missing_cluster(tmp_path, command):
    result = run_tessera("cluster", command, "--data-dir", tmp_path / "absent", check=False)
    assert result.returncode == 1
    assert "contains no cluster" in result.stderr
    assert not (tmp_path / "absent").exists()


def test_nodes_share_a_session_and_survive_its_terminal(create_cluster):
    """With kernel.sched_autogroup_enabled, thread priorities apply only within one session."""
    cluster = create_cluster(start=False, workers=1, replicas=1, coordinators=1)
    terminal, device = os.openpty()
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in cluster.settings.items()]
    start = shlex.join([str(TESSERA_BINARY), "cluster", "start", *flags,
                        f"--data-dir={cluster.directory}"])
    with subprocess.Popen(["setsid", "--ctty", "sh", "-c", f"{start} >&2 && echo && cat"],
                          stdin=device, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == b"\n"
        pids = cluster.get_pids()
        session_ids = {os.getsid(pid) for pid in pids.values()}
        os.write(terminal, b"\x03")
        os.close(terminal)
    os.close(device)
    assert session_ids == {shell.pid}
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE items (id int)")
    assert cluster.get_pids() == pids
