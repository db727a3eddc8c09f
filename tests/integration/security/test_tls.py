"""TLS for clients, between nodes and to etcd, on the loopback ports of the test's own cluster."""

import json
import os
import shutil
import socket
import ssl
import stat
import struct
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psycopg
import pytest

from harness.certificates import create_certificates
from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster
from harness.ports import reserve_ports
from harness.programs import TESSERA_BINARY, run_tessera
from harness.promises import check_equal, known_bug
from harness.relay import Relay

SSL_REQUEST = struct.pack("!IHH", 8, 1234, 5679)
HANDSHAKE_RECORD_PREFIX = b"\x16\x03\x03"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("tls"), workers=3, shards=8, threads=1)
    cluster.start_nodes()
    yield cluster
    cluster.stop_nodes()


@pytest.fixture(scope="module")
def foreign_tls_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("foreign")
    create_certificates(directory, ["localhost"])
    return directory / "localhost"


def run_admin_command(cluster, command, ports, *flags):
    return run_tessera(
        "admin", command, f"--cluster-name={cluster.read_cluster_name()}", *flags,
        "--controllers=" + ",".join(f"127.0.0.1:{port}" for port in ports), check=False)


def wait_for_controllers(cluster, ports, *flags):
    return run_admin_command(cluster, "wait", ports, *flags)


def test_client_verifies_the_certificate_and_transfers_large_values(cluster):
    with cluster.open_connection(
        sslmode="verify-full", sslrootcert=cluster.tls_directory / "ca.crt"
    ) as connection:
        assert connection.pgconn.ssl_in_use
        text = os.urandom(8 << 20).hex()
        assert connection.execute("SELECT %s::text", [text]).fetchall() == [(text,)]
        assert len(connection.execute("SELECT generate_series(1, 300000)").fetchall()) == 300000


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
def test_concurrent_logins_succeed_with_each_tls_version(cluster, version):
    parameters = {**cluster.get_connection_parameters(), "sslmode": "require",
                  "ssl_min_protocol_version": version, "ssl_max_protocol_version": version}

    def select_value(value):
        with psycopg.connect(**parameters) as connection:
            return connection.execute("SELECT %s", [value]).fetchone()[0]

    with ThreadPoolExecutor(40) as executor:
        assert list(executor.map(select_value, range(80))) == list(range(80))


def test_plaintext_after_ssl_request_is_refused(cluster):
    with socket.create_connection(("127.0.0.1", cluster.port), timeout=30) as client:
        client.sendall(SSL_REQUEST + b"plaintext")
        assert b"unencrypted data after SSL request" in client.makefile("rb").read()


def test_malformed_handshakes_close_only_their_connections(cluster):
    pids = cluster.get_pids()
    for role in ("coordinator", "worker", "controller"):
        port = cluster.get_nodes(role)[0]["port"]
        with socket.create_connection(("127.0.0.1", port), timeout=30) as client:
            if role == "coordinator":
                client.sendall(SSL_REQUEST)
                assert client.recv(1) == b"S"
            client.sendall(b"not a TLS record")
            with suppress(ConnectionResetError):
                assert len(client.makefile("rb").read()) <= 7  # At most one alert.
    assert cluster.get_pids() == pids


def test_node_accepts_only_certificates_of_its_cluster(cluster, foreign_tls_directory):
    ports = [node["port"] for node in cluster.get_nodes("controller")]
    result = wait_for_controllers(cluster, ports, f"--tls-dir={cluster.tls_directory}")
    assert result.returncode == 0
    for flags in ([], [f"--tls-dir={foreign_tls_directory}"]):
        assert wait_for_controllers(cluster, ports, "--timeout=1", *flags).returncode == 1


def list_acceptances(cluster, directory):
    """Returns whether the two ports of etcd and a worker accept the certificate in `directory`."""
    context = ssl.create_default_context(cafile=cluster.tls_directory / "ca.crt")
    if directory is not None:
        context.load_cert_chain(directory / "node.crt", directory / "node.key")

    def is_accepted(port, request):
        connection = socket.create_connection(("127.0.0.1", port), timeout=30)
        with suppress(ssl.SSLError, ConnectionError):
            with context.wrap_socket(connection, server_hostname="localhost") as client:
                client.sendall(request)
                return client.recv(1) != b""
        return False

    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    member = next(node for node in nodes if node["role"] == "etcd")
    results = [is_accepted(member[port], b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
               for port in ("etcd_client_port", "internal_port")]
    results.append(is_accepted(cluster.get_node("worker-1")["port"], b""))
    return results


@pytest.mark.parametrize("identity", ["own", "foreign", "none"])
def test_worker_and_etcd_check_the_certificate_of_a_client(
    cluster, foreign_tls_directory, identity
):
    directory = {"own": cluster.tls_directory, "foreign": foreign_tls_directory}.get(identity)
    assert list_acceptances(cluster, directory) == [identity == "own"] * 3


@known_bug
def test_replaced_certificate_of_other_host_keeps_access(cluster, tmp_path):
    """A key that has leaked from another machine is useless here once it has been replaced."""
    for name in ("ca.crt", "ca.key"):
        shutil.copy(cluster.tls_directory.parent / name, tmp_path)
    create_certificates(tmp_path, ["127.0.0.3"])
    (tmp_path / "127.0.0.3").rename(tmp_path / "leaked")
    create_certificates(tmp_path, ["127.0.0.3"])
    check_equal(list_acceptances(cluster, tmp_path / "leaked"), [False] * 3)


@contextmanager
def run_controller(tls_directory, log_path, *flags):
    """Yields the RPC port of a separate controller on 127.0.0.2, once it listens."""
    port, http_port = reserve_ports(2)
    command = [TESSERA_BINARY, "controller", "--name=other", f"--tls-dir={tls_directory}",
               f"--listen=127.0.0.2:{port}", f"--http-listen=127.0.0.1:{http_port}", *flags]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: "listens on" in log_path.read_text())
            yield port
        finally:
            process.kill()


@pytest.mark.parametrize("certified_host, expected_message", [
    ("127.0.0.2", "registered"),
    ("127.0.0.3", "its certificate is not valid for that address (IP address mismatch)")])
def test_node_checks_the_address_in_the_certificate(
    cluster, tmp_path, certified_host, expected_message
):
    create_certificates(cluster.tls_directory.parent, [certified_host])
    tls_directory = cluster.tls_directory.with_name(certified_host).rename(tmp_path / "tls")
    etcd_flag = f"--etcd=localhost:{cluster.get_node('etcd-1')['port']}"
    log_path, (rpc_port, http_port) = tmp_path / "worker.log", reserve_ports(2)
    with run_controller(tls_directory, tmp_path / "controller.log", etcd_flag) as port:
        command = [TESSERA_BINARY, "worker", "--name=a", "--threads=1", "--memory-mib=256",
                   f"--data-dir={tmp_path / 'data'}", f"--tls-dir={cluster.tls_directory}",
                   f"--listen=127.0.0.1:{rpc_port}", f"--http-listen=127.0.0.1:{http_port}",
                   f"--controllers=127.0.0.2:{port}"]
        with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as worker:
            try:
                wait_until(lambda: expected_message in log_path.read_text())
            finally:
                worker.kill()


def test_controller_checks_the_address_in_the_certificate_of_etcd(cluster, tmp_path):
    etcd_address, log_path = ("127.0.0.1", cluster.get_node("etcd-1")["port"]), tmp_path / "log"
    with closing(Relay(etcd_address, ("127.0.0.2", 0))) as relay:
        with run_controller(cluster.tls_directory, log_path, f"--etcd=127.0.0.2:{relay.port}"):
            wait_until(lambda: "not valid for that address" in log_path.read_text())
    assert "is the leader" not in log_path.read_text()


@pytest.mark.parametrize("host, is_certified", [
    ("127.0.0.2", True), ("[fd00:0::1]", True), ("DB.example.test.", True), ("[::1]", True),
    ("a.zone.test", True), ("127.0.0.3", False), ("example.test", False), ("a.b.zone.test", False)])
def test_node_needs_a_certificate_for_its_advertised_address(tmp_path, host, is_certified):
    create_certificates(tmp_path, ["127.0.0.2,fd00::1,db.example.test,*.zone.test"])
    # The password file is read after the check and before any socket is opened.
    result = run_tessera("coordinator", "--name=a", f"--tls-dir={tmp_path / '127.0.0.2'}",
                         f"--advertise={host}:1", f"--password-file={tmp_path / 'absent'}",
                         check=False)
    assert ("absent" if is_certified else f"not valid for the address {host}:1") in result.stderr


def test_health_port_of_etcd_serves_no_keys(cluster):
    url = f"http://127.0.0.1:{cluster.get_node('etcd-1')['http_port']}/v3/kv/range"
    with pytest.raises(urllib.error.HTTPError, match="404"):
        urllib.request.urlopen(url, b'{"key": "AA==", "range_end": "AA=="}')


def test_handshake_that_exceeds_the_connect_timeout_is_resumed(cluster):
    def delay_server_hello(data):
        if data.startswith(HANDSHAKE_RECORD_PREFIX):
            time.sleep(1.5)
        return data

    first, second = (("127.0.0.1", node["port"]) for node in cluster.get_nodes("controller"))
    with closing(Relay(first)) as first_relay, closing(Relay(second)) as second_relay:
        first_relay.replies.filter_data = second_relay.replies.filter_data = delay_server_hello
        result = run_admin_command(cluster, "moves", [first_relay.port, second_relay.port],
                                   f"--tls-dir={cluster.tls_directory}")
    assert result.returncode == 0


def test_relayed_loopback_connection_stays_encrypted(cluster):
    transcript = bytearray()

    def record_data(data):
        transcript.extend(data)
        return data

    first, second = (("127.0.0.1", node["port"]) for node in cluster.get_nodes("controller"))
    with closing(Relay(first)) as first_relay, closing(Relay(second)) as second_relay:
        first_relay.requests.filter_data = second_relay.requests.filter_data = record_data
        result = wait_for_controllers(
            cluster, [first_relay.port, second_relay.port], f"--tls-dir={cluster.tls_directory}")
    assert result.returncode == 0
    assert transcript and cluster.read_cluster_name().encode() not in transcript


def test_secrets_are_private(cluster):
    password = (cluster.directory / "password").read_text().strip()
    keys = list(cluster.directory.glob("tls/**/*.key"))
    assert [stat.S_IMODE(path.stat().st_mode) for path in keys] == [0o600] * 2
    for name, pid in cluster.get_pids().items():
        assert password not in Path(f"/proc/{pid}/cmdline").read_text() + cluster.read_log(name)


@pytest.mark.parametrize("role, flag", [
    ("worker", "--listen=0.0.0.0:1"), ("worker", "--listen=127.0.0.1:1"),
    ("coordinator", "--sql-listen=0.0.0.0:1"), ("coordinator", "--shared-sql-listen=0.0.0.0:1"),
])
def test_node_refuses_to_start_without_certificates(role, flag):
    # A required flag is missing too, so the node opens no socket even if the check is absent.
    result = run_tessera(role, "--name=a", flag, check=False)
    assert result.returncode == 1
    assert "--tls-dir is required" in result.stderr


@pytest.mark.parametrize("variable, contents, missing_flag", [
    ("1", "", "--data-dir"), ("0", "", "--tls-dir"),
    ("1", "insecure = false", "--tls-dir"), ("0", "insecure = true", "--data-dir"),
])
def test_configuration_file_overrides_the_insecure_variable(
    tmp_path, monkeypatch, variable, contents, missing_flag
):
    monkeypatch.setenv("TESSERA_INSECURE", variable)
    (tmp_path / "node.toml").write_text(contents)
    result = run_tessera("worker", "--name=a", "--config", tmp_path / "node.toml", check=False)
    assert f"{missing_flag} is required" in result.stderr


def test_bad_tls_directory_is_named(tmp_path, foreign_tls_directory):
    create_certificates(tmp_path, ["localhost"])
    directory = tmp_path / "localhost"

    def read_error():
        return run_tessera("worker", "--name=a", f"--tls-dir={directory}", check=False).stderr

    (directory / "node.key").chmod(0o644)
    assert 'node.key" is accessible to other users' in read_error()
    (directory / "ca.crt").write_text((foreign_tls_directory / "ca.crt").read_text())
    assert "could not verify" in read_error()
    (directory / "node.key").unlink()
    assert 'node.key": No such file' in read_error()


@pytest.mark.parametrize("host", ["../outside", "10.0.0", "a b", "localhost,"])
def test_certificates_command_refuses_an_invalid_host(tmp_path, host):
    result = run_tessera("certificates", f"--output-dir={tmp_path}", host, check=False)
    assert "expected an IP address or a DNS name" in result.stderr
    assert list(tmp_path.iterdir()) == []
