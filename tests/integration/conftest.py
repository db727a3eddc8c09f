"""The fixtures of the integration tests, and the child process of the marker `namespaces`."""

import functools
import itertools
import os
import re
import signal
import subprocess
import tempfile
import threading
from collections import ChainMap
from contextlib import ExitStack

import pytest

from faults.runner import run_cluster
from harness.namespace_cluster import NamespaceCluster
from harness.namespaces import IS_IN_NAMESPACE, run_in_namespaces
from harness.ports import reserve_ports
from harness.postgres_database import PostgresDatabase
from harness.programs import run_program, run_tessera
from harness.promises import BrokenPromiseError, check_equal
from harness.session import CommandSession
from harness.slow_nodes import enable_hung_disks

DEFAULT_SETTINGS = {"shards": 16, "memory_mib": 512, "cache_mib": None}
TEST_TIMEOUT_SECONDS = 240
POSTGRES_CONNINFO = os.environ.get("POSTGRES_CONNINFO")


def skip_on_postgres():
    if POSTGRES_CONNINFO:
        pytest.skip("needs Tessera's nodes or functions")


@pytest.fixture(autouse=True)
def enforce_timeout():
    def fail_test(signal_number, frame):
        pytest.fail(f"the test exceeded TEST_TIMEOUT_SECONDS={TEST_TIMEOUT_SECONDS}")

    # With --verbose, an xdist worker can run its tests in another thread, which cannot install
    # handlers. SIGALRM then terminates the worker, and xdist reports its test as failed.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGALRM, fail_test)
        # SIGTERM raises KeyboardInterrupt, so that the fixtures still stop their servers.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.alarm(TEST_TIMEOUT_SECONDS)
    yield
    signal.alarm(0)


@pytest.fixture(name="cluster")
def start_private_cluster(request, create_cluster):
    """A Tessera cluster, with the flags of the markers `cluster_options`."""
    skip_on_postgres()
    markers = request.node.iter_markers("cluster_options")
    cluster = create_cluster(**ChainMap(*(marker.kwargs for marker in markers)))
    yield cluster
    cluster.close_connections()


@pytest.fixture(name="server")
def start_server(request):
    """The fixture `cluster`, or a PostgreSQL database if $POSTGRES_CONNINFO is set."""
    if not POSTGRES_CONNINFO:
        yield request.getfixturevalue("cluster")
        return
    database = PostgresDatabase(POSTGRES_CONNINFO)
    database.start_server()
    yield database
    database.stop_server()


@pytest.fixture(name="network_cluster")
def start_network_cluster(tmp_path):
    """A NamespaceCluster, which exists only in the child process of pytest_pyfunc_call."""
    skip_on_postgres()
    if not IS_IN_NAMESPACE:
        yield None
        return
    cluster = NamespaceCluster(tmp_path, seed=0, clock_skew_ms=0, workers=3, shards=16)
    with run_cluster(cluster):
        cluster.link_current_namespace()
        yield cluster


def configure_plain_clients(cluster):
    """Its clients use neither TLS nor prepared statements, and its sessions are CommandSessions."""
    cluster.uses_tls = False
    cluster.connection_options = {"prepare_threshold": None, "connect_timeout": 20}
    cluster.session_type = CommandSession
    return cluster


@functools.cache
def get_reusable_port(key):
    """A reserved port stays reserved until the process exits, so consecutive tests share it."""
    return reserve_ports()[0]


@pytest.fixture
def start_cluster(create_cluster):
    """A function that returns a new LocalCluster. `environment` has variables for its nodes."""
    cluster_indexes = itertools.count()
    with ExitStack() as cleanup:

        def start_client_cluster(environment=None, start=True, **settings):
            settings.setdefault("port", get_reusable_port(next(cluster_indexes)))
            cluster = create_cluster(start=False, **DEFAULT_SETTINGS | settings)
            cleanup.callback(cluster.close_connections)
            if start:
                cluster.start_nodes(env=os.environ | (environment or {}))
            return configure_plain_clients(cluster)

        if IS_IN_NAMESPACE:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield start_client_cluster


@pytest.fixture
def start_partitioned_cluster(create_cluster):
    """A function that returns a new NamespaceCluster with one etcd member and equal clocks."""

    def start_linked_cluster(**settings):
        assert IS_IN_NAMESPACE, "the test lacks the marker `namespaces`"
        cluster = create_cluster(
            start=False, cluster_type=NamespaceCluster, seed=0, clock_skew_ms=0, etcd_members=1,
            threads=1, cache_mib=None, **settings,
        )
        cluster.extra_flags = ["--busy-poll-microseconds=0", "--memory-mib=256"]
        cluster.link_current_namespace()
        cluster.restart_nodes(*cluster.list_nodes())
        cluster.wait_until_ready()
        return cluster

    return start_linked_cluster


@pytest.fixture(scope="module")
def get_module_cluster(create_shared_cluster):
    @functools.cache
    def get_cluster(shard_count):
        settings = {"shards": shard_count, "port": get_reusable_port(f"{shard_count} shards")}
        return configure_plain_clients(create_shared_cluster(**DEFAULT_SETTINGS | settings))

    return get_cluster


@pytest.fixture
def database(get_module_cluster):
    """A LocalCluster for a new database of the module's cluster, whose nodes must keep running."""
    cluster = get_module_cluster(16).create_database()
    yield cluster
    cluster.close_connections()


@pytest.fixture
def check_sql_case(get_module_cluster, request):
    """For test_NAME, a function that compares the output of sql/NAME.sql with sql/NAME.expected."""
    path = request.path.parent / "sql" / f"{request.node.name.removeprefix('test_')}.sql"
    environment = get_module_cluster(64).create_database().get_tool_environment()

    def compare_output():
        command = ["psql", "-XqAt", "--set=VERBOSITY=sqlstate"]
        actual = run_program(*command, environment=environment, input_text=path.read_text()).stdout
        expected = path.with_suffix(".expected").read_text()
        control_row = re.compile(r"^control\|.*", re.MULTILINE)
        assert control_row.findall(actual) == control_row.findall(expected)
        check_equal(actual.splitlines(), expected.splitlines())

    return compare_output


@pytest.fixture(scope="session")
def detached_computations():
    """Skips a test that needs long computations to leave the event loop, as without sanitizers."""
    variables = {"ASAN_OPTIONS": "help=1", "TSAN_OPTIONS": "help=1"}
    if "Sanitizer" in run_tessera("--version", env=os.environ | variables).stderr:
        pytest.skip("a sanitizer build runs every computation on its event loop")


@pytest.fixture
def disk_faults():
    """Enables set_sync_delay and hang_disk for the clusters that the test starts."""
    with enable_hung_disks():
        yield


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Runs a test with the marker `namespaces` in a child process, and repeats its outcome."""
    has_marker = pyfuncitem.get_closest_marker("namespaces")
    if IS_IN_NAMESPACE or not (has_marker or "network_cluster" in pyfuncitem.fixturenames):
        return None
    with tempfile.TemporaryDirectory(prefix="tessera-") as directory:
        result = run_in_namespaces(pyfuncitem, directory, "--runxfail", "-rs")
    print(result.stdout, result.stderr)
    if match := re.search(r"^E +[\w.]+\.BrokenPromiseError: (.*)", result.stdout, re.MULTILINE):
        raise BrokenPromiseError(match[1])
    assert result.returncode == 0, re.findall(r"^E +(.*)", result.stdout, re.MULTILINE)
    if match := re.search(r"^SKIPPED (.*)", result.stdout, re.MULTILINE):
        pytest.skip(match[1])
    return True
