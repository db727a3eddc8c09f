"""Tests of the flags and configuration files of `tessera controller|coordinator|worker`."""

import json
import os
import socket
import stat
import subprocess

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.ports import reserve_ports
from harness.programs import TESSERA_BINARY, run_tessera


@pytest.mark.parametrize(
    "contents, expected_message",
    [
        ('name = "a"\nthreds = 2', 'node.toml:2: key "threds": unknown key'),
        ("threads = 0", 'node.toml:1: key "threads": --threads: Value 0 not in range'),
        ('listen = "localhost"', 'invalid address "localhost": expected host:port'),
        ("controllers = []", 'key "controllers": expected at least one value'),
        ("threads = 1.5", 'key "threads": expected a string, an integer or an array'),
        ("[worker]\nthreads = 2", 'key "worker": unknown key'),
        ("name = ", "node.toml:1: Error while parsing"),
        ("threads = 2", "--name is required"),
        ('name = "a"\ninsecure = true', "--data-dir is required"),
    ],
)
def test_configuration_errors_name_their_cause(tmp_path, contents, expected_message):
    path = tmp_path / "node.toml"
    path.write_text(contents)
    result = run_tessera("worker", "--config", path, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr


def test_flags_override_the_configuration_file(tmp_path):
    rpc_port, http_port, controller_port = reserve_ports(3)
    path = tmp_path / "node.toml"
    path.write_text(
        f"""
        name = "from-file"
        data_dir = "{tmp_path}/data"
        listen = "127.0.0.1:{rpc_port}"
        http-listen = "127.0.0.1:{http_port}"
        controllers = ["127.0.0.1:{controller_port}"]
        threads = 1
        insecure = true
        """
    )
    command = [str(TESSERA_BINARY), "worker", "--config", str(path), "--threads=3"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr is not None
            line = next(line for line in process.stderr if "listens on" in line)
        finally:
            process.terminate()
    assert "from-file" in line and f"127.0.0.1:{rpc_port} with 3 event loops" in line
    assert process.returncode == 0

    result = run_tessera("worker", "--config", path, "--name=renamed", check=False)
    assert 'belongs to worker "from-file" of cluster "tessera"' in result.stderr


def test_loopback_address_is_refused_beside_a_remote_controller(tmp_path):
    # The password file is missing too, so the node opens no socket even if the check is absent.
    result = run_tessera("coordinator", "--name=a", "--insecure", "--controllers=192.0.2.1:7400",
                         f"--password-file={tmp_path / 'missing'}", check=False)
    assert result.returncode == 1
    assert "127.0.0.1:7410 is a loopback address" in result.stderr


@pytest.mark.parametrize("busy_index", [0, 1])
def test_busy_port_is_named(busy_index):
    ports = reserve_ports(3)
    flags = [
        f"{flag}=127.0.0.1:{port}"
        for flag, port in zip(["--listen", "--http-listen", "--etcd"], ports)
    ]
    with socket.create_server(("127.0.0.1", ports[busy_index])):
        result = run_tessera("controller", "--name=controller", "--insecure", *flags, check=False)
    assert result.returncode == 1
    assert f"127.0.0.1:{ports[busy_index]}" in result.stderr
    assert "Address already in use" in result.stderr


@pytest.mark.parametrize(
    "contents, mode, expected_message",
    [("secret\n", 0o644, "accessible to other users"), ("\n", 0o600, "is empty")],
)
def test_coordinator_refuses_a_bad_password_file(tmp_path, contents, mode, expected_message):
    path = tmp_path / "password"
    path.write_text(contents)
    path.chmod(mode)
    result = run_tessera(
        "coordinator", "--name=a", "--insecure", "--password-file", path, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr


def test_coordinator_without_a_data_directory_spills_to_a_private_one(cluster, tmp_path):
    sql_port, rpc_port, http_port = reserve_ports(3)
    cluster_name = json.loads((cluster.directory / "cluster.json").read_text())["cluster_name"]
    controllers = ",".join(f"127.0.0.1:{node['port']}" for node in cluster.get_nodes("controller"))
    command = [
        TESSERA_BINARY, "coordinator", "--name=extra", f"--cluster-name={cluster_name}",
        f"--password-file={cluster.directory / 'password'}", f"--controllers={controllers}",
        f"--sql-listen=127.0.0.1:{sql_port}", f"--listen=127.0.0.1:{rpc_port}",
        f"--http-listen=127.0.0.1:{http_port}", "--threads=1",
        f"--tls-dir={cluster.tls_directory}",
    ]
    query = "SELECT md5(i::text) FROM generate_series(1, 100000) i ORDER BY 1 OFFSET 99999"
    results = []

    def try_query():
        assert process.poll() is None
        try:
            with cluster.open_connection(port=sql_port) as connection:
                connection.execute("SET work_mem = '64kB'")
                results.extend(connection.execute(query).fetchall())
        except psycopg.OperationalError:
            pass
        return results

    with subprocess.Popen(command, env={**os.environ, "TMPDIR": str(tmp_path)}) as process:
        try:
            wait_until(try_query)
            (directory,) = tmp_path.iterdir()
            assert stat.S_IMODE(directory.stat().st_mode) == 0o700
            # A spill file is unlinked at once, so only the time of its directory shows it.
            modification_time = (directory / "spill").stat().st_mtime_ns
            try_query()
            assert (directory / "spill").stat().st_mtime_ns > modification_time
        finally:
            process.terminate()
    with cluster.open_connection() as connection:
        assert results == 2 * connection.execute(query).fetchall()
    assert process.returncode == 0
    assert list(tmp_path.iterdir()) == []
