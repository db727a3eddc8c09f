"""The logins and the transport security of the console's HTTP interface."""

import json
import signal
import ssl
import subprocess
import sys
from functools import partial
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

import pytest

from harness.browser import open_console_page
from harness.concurrency import wait_until
from harness.preload import build_preload_library
from harness.programs import TESSERA_BINARY, run_tessera


class ConsoleClient:
    """Each `source_address` has a login rate limit of its own."""

    def __init__(self, cluster, source_address="127.0.0.1", uses_https=False):
        context = ssl.create_default_context(cafile=cluster.tls_directory / "ca.crt")
        self.connect = partial(HTTPSConnection, context=context) if uses_https else HTTPConnection
        self.port = cluster.get_node("coordinator-1")["http_port"]
        self.source_address = source_address
        self.token = ""

    def send_request(self, method, path, body=None, content_type="application/json"):
        connection = self.connect("127.0.0.1", self.port, source_address=(self.source_address, 0))
        headers = {"Content-Type": content_type, "Authorization": f"Bearer {self.token}"}
        connection.request(method, path, body, headers)
        return connection.getresponse()

    def log_in(self, user, password, database=""):
        response = self.send_request("POST", "/api/login", json.dumps([user, password, database]))
        self.token = json.load(response).get("token", "")
        return response.status

    def run_statement(self, name, *parameters):
        response = self.send_request("POST", f"/api/statements/{name}", json.dumps(parameters))
        return response.status, json.load(response)


@pytest.fixture(scope="module")
def admin(shared_cluster):
    with shared_cluster.open_connection(1) as connection:
        yield connection


@pytest.fixture
def client(shared_cluster, admin):
    """A client that has logged in as a new role without privileges."""
    admin.execute("DROP ROLE IF EXISTS staff; CREATE USER staff PASSWORD 'staff secret'")
    client = ConsoleClient(shared_cluster)
    assert client.log_in("staff", "staff secret") == 200
    return client


def test_only_files_and_probes_are_open(shared_cluster):
    client = ConsoleClient(shared_cluster)
    for path in ("/health", "/metrics", "/console.js", "/"):
        response = client.send_request("GET", path)
        assert response.status == 200
    assert "default-src 'none'" in response.headers["Content-Security-Policy"]
    for path in ("/api/statements/nodes", "/../password", "/console.cpp"):
        assert client.send_request("GET", path).status == 404
    assert client.run_statement("nodes")[0] == 401
    client.port = shared_cluster.get_node("worker-1")["http_port"]
    assert client.send_request("GET", "/").status == 404


def test_statements_have_the_privileges_of_the_role(client):
    assert client.run_statement("session") == (
        200, [{"role_name": "staff", "database_name": "tessera", "is_superuser": False}])
    assert len(client.run_statement("shards")[1]) == 32
    for name, *parameters in (("move_shard", "0", "worker-2"), ("cancel_move", "0")):
        status, error = client.run_statement(name, *parameters)
        assert (status, error["sqlstate"]) == (403, "42501")


@pytest.mark.parametrize("statement", [
    "ALTER ROLE staff PASSWORD 'other'", "ALTER ROLE staff NOLOGIN",
    "ALTER ROLE staff VALID UNTIL '2000-01-01'", "DROP ROLE staff",
    "DROP ROLE staff; CREATE USER staff SUPERUSER PASSWORD 'staff secret'"])
def test_change_of_the_role_ends_its_login(admin, client, statement):
    admin.execute(statement)
    assert client.run_statement("nodes")[0] == 401


def test_idle_login_over_https_expires(create_cluster, tmp_path, monkeypatch):
    source_path = Path(__file__).with_name("clock_jump.c")
    monkeypatch.setenv("LD_PRELOAD", build_preload_library(source_path, tmp_path))
    cluster = create_cluster(workers=3, coordinators=1, shards=4, threads=1)
    client = ConsoleClient(cluster, uses_https=True)
    password = cluster.get_connection_parameters()["password"]
    assert client.log_in("tessera", password) == 200
    assert len(client.run_statement("shards")[1]) == 4
    cluster.signal_nodes(signal.SIGUSR1, "coordinator-1")
    wait_until(lambda: client.run_statement("session")[0] == 401)
    wait_until(lambda: ConsoleClient(cluster).log_in("tessera", password) == 200)
    assert client.run_statement("session")[1]["message"] == (
        "the login has expired: the page was closed or hidden for 30 minutes")


def test_console_queries_are_no_shard_load(client):
    for name in ("hot_keys", "lock_waits", "statements") * 5:
        assert client.run_statement(name)[0] == 200
    assert {shard["reads"] for shard in client.run_statement("shards")[1]} <= {0, None}


def test_own_statements_precede_hidden_ones(shared_cluster, admin, client):
    for column_count in range(1, 10):
        admin.execute(f"SELECT pg_sleep(0.01){', 1' * column_count}")
    with shared_cluster.open_connection() as connection:
        connection.execute("SET ROLE staff")
        connection.execute("SELECT current_user")
    assert "select current_user" in [
        row["query"].lower() for row in client.run_statement("statements")[1]]


def test_logout_invalidates_the_token(client):
    assert client.send_request("POST", "/api/logout").status == 200
    assert client.run_statement("nodes")[0] == 401


def test_login_needs_the_connect_privilege(admin, client):
    admin.execute("CREATE DATABASE closed")
    admin.execute("REVOKE CONNECT ON DATABASE closed FROM PUBLIC")
    assert client.log_in("staff", "staff secret", "closed") == 403
    assert client.log_in("staff", "staff secret", "missing") == 400


def test_failed_logins_are_limited_for_each_address(shared_cluster, client):
    other_client = ConsoleClient(shared_cluster, "127.0.0.2")
    statuses = [other_client.log_in(user, "wrong secret") for user in ["staff", "unknown"] * 10]
    assert statuses[:10] == [401] * 10 and 429 in statuses
    assert [client.log_in("staff", "staff secret") for _ in range(12)] == [200] * 12
    log = shared_cluster.read_log("coordinator-1")
    assert "console login failed" in log and "secret" not in log and client.token not in log


def test_malformed_requests_are_refused(client):
    credentials = json.dumps(["staff", "staff secret", ""])
    assert client.send_request("POST", "/api/login", credentials, "text/plain").status == 400
    for body in ("", "{}", "[1, 2, 3]", '["staff"]', "[" * 8000, b'["\xff", "", ""]'):
        assert client.send_request("POST", "/api/login", body).status == 400
    with pytest.raises(ConnectionError):
        client.send_request("POST", "/api/login", " " * 10000)
    assert client.run_statement("move_shard", "0; SELECT 1", "")[1]["sqlstate"] == "22P02"
    assert client.run_statement("nodes", "unexpected")[1]["sqlstate"] == "08P01"


# An address that is not loopback, in the test's own network namespace.
REMOTE_HOST = "10.99.0.1"


def test_other_machines_need_https(tmp_path):
    run_tessera("certificates", "--output-dir", tmp_path, REMOTE_HOST)
    (tmp_path / "password").touch(mode=0o600)
    (tmp_path / "password").write_text("secret")
    script = f'ip link set lo up && ip address add {REMOTE_HOST}/32 dev lo && exec "$@"'
    subprocess.run(
        ["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh", "env",
         f"PYTHONPATH={Path(__file__).parents[2]}", sys.executable, __file__, tmp_path],
        check=True, timeout=120)


def check_remote_access(directory):
    def send_request(method, path, context=None):
        connection = (HTTPSConnection(REMOTE_HOST, 7411, context=context) if context
                      else HTTPConnection(REMOTE_HOST, 7411))
        connection.request(method, path)
        return connection.getresponse()

    def is_healthy():
        try:
            return send_request("GET", "/health").status == 200
        except ConnectionError:
            return False

    command = [TESSERA_BINARY, "coordinator", "--name=a", "--threads=1",
               f"--http-listen={REMOTE_HOST}:7411", f"--password-file={directory / 'password'}"]
    with subprocess.Popen([*command, f"--tls-dir={directory / REMOTE_HOST}"]) as coordinator:
        try:
            wait_until(is_healthy)
            assert send_request("GET", "/metrics").status == 200
            assert send_request("POST", "/api/login").status == 403
            response = send_request("GET", "/")
            assert b"<form" not in response.read()
            assert response.headers["Location"] == f"https://{REMOTE_HOST}:7411/"
            context = ssl.create_default_context(cafile=directory / "ca.crt")
            assert b"<form" in send_request("GET", "/", context).read()
            with open_console_page() as page:
                page.driver.get(f"http://{REMOTE_HOST}:7411/")
                page.find_element("#login:not([hidden])")
                assert page.driver.current_url == f"https://{REMOTE_HOST}:7411/"
        finally:
            coordinator.terminate()


if __name__ == "__main__":
    check_remote_access(Path(sys.argv[1]))
