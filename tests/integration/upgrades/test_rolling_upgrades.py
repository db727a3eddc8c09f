"""Rolling upgrades and rollbacks between two releases.

TESSERA_PREVIOUS_BINARY names the old one. By default it is this build at cluster version 1. The new
one is this build with the cluster versions 1 and 2.
"""

import itertools
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import contextmanager

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until
from harness.programs import TESSERA_BINARY, run_program

PREVIOUS_BINARY = os.environ.get("TESSERA_PREVIOUS_BINARY")
OLD_VARIABLES = {"TESSERA_CLUSTER_VERSIONS": "1-1"}


@pytest.fixture(autouse=True)
def select_new_release(monkeypatch):
    monkeypatch.setenv("TESSERA_CLUSTER_VERSIONS", "1-2")


def run_old_release(cluster, *arguments, check=True):
    return run_program(PREVIOUS_BINARY or TESSERA_BINARY, *arguments, "--data-dir",
                       cluster.directory, environment=os.environ | OLD_VARIABLES, check=check)


@pytest.fixture
def old_cluster(start_cluster):
    cluster = start_cluster(start=False, workers=3, shards=16, threads=1)
    run_old_release(cluster, "cluster", "start", f"--port={cluster.port}", "--workers=3",
                    "--shards=16", "--threads=1", "--cache-mib=64")
    return cluster


def read_versions(cluster):
    """Returns the distinct values of max_cluster_version, and the cluster version."""
    with cluster.open_connection() as connection:
        return connection.execute("SELECT array_agg(DISTINCT max_cluster_version),"
                                  " max(cluster_version) FROM tessera_nodes").fetchone()


SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE transfers (id int PRIMARY KEY);
    SELECT create_distributed_table('accounts', 'id'), create_distributed_table('transfers', 'id');
    INSERT INTO accounts SELECT generate_series(0, 99), 0;
    CREATE PROCEDURE transfer(transfer_id int) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance - 1 WHERE id = transfer_id % 50;
        UPDATE accounts SET balance = balance + 1 WHERE id = 50 + transfer_id % 47;
        INSERT INTO transfers VALUES (transfer_id);
    END $$;
    CREATE ROLE application LOGIN PASSWORD 'secret';
    GRANT SELECT, INSERT, UPDATE ON accounts, transfers TO application"""
CLIENT_COUNT = 4


def run_transfers(parameters, transfer_ids, stop_event, history):
    """Records the outcome of each CALL, and the time since the client's previous commit."""
    connection, commit_time = None, time.monotonic()
    while not stop_event.wait(0.005):
        try:
            connection = connection or psycopg.connect(**parameters, autocommit=True)
        except psycopg.OperationalError:
            continue
        transfer_id, outcome = next(transfer_ids), "committed"
        try:
            connection.execute(f"CALL transfer({transfer_id})")
        except psycopg.Error as error:
            outcome = error.sqlstate or "disconnected"
            connection = connection.close()
        history[transfer_id] = (outcome, time.monotonic() - commit_time)
        if outcome == "committed":
            commit_time = time.monotonic()


@contextmanager
def run_verified_load(cluster):
    """Yields the history, and finally compares it with the tables."""
    cluster.run_script(SCHEMA)
    parameters = cluster.get_connection_parameters() | {
        "port": cluster.get_shared_environment()["PGPORT"], "user": "application",
        "password": "secret"}
    stop_event, history, transfer_ids = threading.Event(), {}, itertools.count()
    clients = [start_thread(run_transfers, parameters, transfer_ids, stop_event, history)
               for _ in range(CLIENT_COUNT)]
    try:
        yield history
    finally:
        stop_event.set()
        for client in clients:
            client.result()
    with cluster.open_connection() as connection:
        stored_ids = {row[0] for row in connection.execute("TABLE transfers")}
        assert connection.execute("SELECT sum(balance), sum(abs(balance)) FROM accounts"
                                  ).fetchone() == (0, 2 * len(stored_ids))
    assert stored_ids
    for transfer_id, (outcome, _) in history.items():
        if outcome not in ("disconnected", "08007"):
            assert outcome in ("committed", "57P01", "40001")
            assert (transfer_id in stored_ids) == (outcome == "committed")


def upgrade_and_roll_back(cluster):
    cluster.run_command("upgrade", "--no-finalize")
    assert read_versions(cluster) == ([2], 1)
    run_old_release(cluster, "cluster", "upgrade")
    assert read_versions(cluster) == ([1], 1)
    assert "The cluster version is 2." in cluster.run_command("upgrade").stdout
    wait_until(lambda: read_versions(cluster) == ([2], 2))


@pytest.mark.slow
def test_upgrade_and_rollback_keep_every_commit(old_cluster):
    with run_verified_load(old_cluster):
        upgrade_and_roll_back(old_cluster)


@pytest.mark.exclusive
def test_upgrade_and_rollback_pause_no_client_for_a_second(old_cluster):
    with run_verified_load(old_cluster) as history:
        upgrade_and_roll_back(old_cluster)
    outcome_counts = Counter(outcome for outcome, _ in history.values())
    longest_pause = max(seconds for _, seconds in history.values())
    print(outcome_counts, longest_pause)
    assert outcome_counts.keys() <= {"committed", "57P01", "disconnected"}
    assert longest_pause < 1


def test_upgrade_starts_a_worker_that_exits_before_its_restart(old_cluster):
    """An interrupted upgrade leaves a stopping worker, which the next one finds running."""
    command = [TESSERA_BINARY, "cluster", "upgrade", "--data-dir", old_cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as upgrade:
        next(line for line in upgrade.stdout if "Restarted worker-1" in line)
        old_cluster.kill_nodes("worker-3")
        assert "The cluster version is 2." in upgrade.stdout.read()


def restart_node(cluster, name, variables=None):
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    cluster.start_node(name, environment=variables)


def assert_refusal(cluster, name, variables, message):
    restart_node(cluster, name, variables)
    wait_until(lambda: not cluster.is_node_running(name))
    assert message in cluster.read_log(name).splitlines()[-1]
    cluster.start_node(name)
    assert cluster.wait_for_catch_up()


def test_finalization_needs_every_node_and_excludes_the_old_binary(start_cluster):
    cluster = start_cluster(OLD_VARIABLES, workers=3, shards=4, coordinators=1, threads=1)

    def assert_obstacle(message):
        wait_until(lambda: message in cluster.run_admin("finalize-upgrade", check=False).stderr)

    restart_node(cluster, "controller-1")
    assert_obstacle("the controller at")
    for name in ("controller-2", "worker-1", "worker-2"):
        restart_node(cluster, name)
    assert_obstacle("worker-3 has an older binary")
    restart_node(cluster, "worker-3")
    assert_obstacle("version to 2: coordinator-1 has an older binary\n")
    assert_refusal(cluster, "coordinator-1", {"TESSERA_CLUSTER_VERSIONS": "2-2"},
                   "too new: it supports the cluster versions 2 to 2, and the cluster has version")
    wait_until(lambda: cluster.run_admin("finalize-upgrade", check=False).returncode == 0)

    for name in ("controller-2", "worker-1", "coordinator-1"):
        assert_refusal(cluster, name, OLD_VARIABLES, "this binary is too old")
    assert "too old" in cluster.run_command(
        "upgrade", env=os.environ | OLD_VARIABLES, check=False).stderr
    result = cluster.run_command(
        "upgrade", env=os.environ | {"TESSERA_CLUSTER_VERSIONS": "1-99"}, check=False)
    assert "expected MIN-MAX within" in result.stderr
    assert not cluster.list_exited_nodes()


def test_handshake_refuses_disjoint_ranges(start_cluster):
    cluster = start_cluster(OLD_VARIABLES, workers=3, shards=4, coordinators=1, threads=1)
    result = cluster.run_command(
        "upgrade", env=os.environ | {"TESSERA_CLUSTER_VERSIONS": "2-2"}, check=False)
    assert "the connecting binary is too new" in result.stderr
    assert not cluster.list_exited_nodes()
