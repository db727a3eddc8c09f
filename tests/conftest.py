"""Fixtures that run clusters of real processes. TESSERA_BINARY selects another build."""

import functools
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest

from harness.client_database import ClientDatabase
from harness.failure_logs import active_clusters
from harness.local_cluster import ClusterFactory, LocalCluster
from harness.ports import SQL_PORT_RANGE, lock_port, release_port
from harness.postgres_server import PostgresServer, run_postgres_server

pytest_plugins = ["harness.failure_logs", "harness.scheduling"]

LOG_EXCERPT_LINE_COUNT = 15


def remove_cluster(cluster: LocalCluster) -> None:
    """Kills the nodes, prints the end of their logs for failure reports, and deletes the files."""
    print(cluster.describe_exits())
    cluster.kill_nodes()
    for log_path in sorted(cluster.directory.glob("logs/*.log")):
        if not log_path.stem.startswith("etcd"):
            lines = cluster.read_log(log_path.stem).splitlines()
            print(f"--- {log_path.name}", *lines[-LOG_EXCERPT_LINE_COUNT:], sep="\n")
    shutil.rmtree(cluster.directory)


@contextmanager
def manage_clusters(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    cleanup = ExitStack()
    lock_fixed_port = functools.cache(lambda port: cleanup.enter_context(lock_port(port)))

    def create_cluster(start=True, cluster_type=LocalCluster, **settings):
        # An archived data directory has a fixed port, which reserve_ports does not manage.
        if (port := settings.get("port")) and port not in SQL_PORT_RANGE:
            lock_fixed_port(port)
        cluster = cluster_type(tmp_path_factory.mktemp("cluster"), **settings)
        if not port:
            cleanup.callback(release_port, cluster.port)
        cleanup.callback(remove_cluster, cluster)
        active_clusters.append(cluster)
        cleanup.callback(active_clusters.remove, cluster)
        if start:
            cluster.start_nodes()
        return cluster

    with cleanup:
        yield create_cluster


@pytest.fixture
def create_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    """A function that returns a new LocalCluster for its keyword arguments."""
    with manage_clusters(tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def cluster(create_cluster: ClusterFactory) -> LocalCluster:
    """A running cluster for one test."""
    return create_cluster()


@pytest.fixture(scope="module")
def create_shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    """Like `create_cluster`, for clusters that last until the module's tests have run."""
    with manage_clusters(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def shared_cluster(create_shared_cluster: ClusterFactory) -> LocalCluster:
    """A running cluster for the tests of one module, which must leave its nodes running."""
    return create_shared_cluster()


@pytest.fixture(scope="module")
def postgres() -> Iterator[PostgresServer]:
    """A running PostgreSQL server, as the oracle."""
    # The timing of autovacuum would change its plans and the order of unsorted rows.
    with run_postgres_server(autovacuum="off") as server:
        yield server


@pytest.fixture(scope="module")
def client_databases(
    tmp_path_factory: pytest.TempPathFactory, postgres: PostgresServer
) -> Iterator[tuple[ClientDatabase, ClientDatabase]]:
    """The databases of `database` and `postgres_database`."""
    with manage_clusters(tmp_path_factory) as factory:
        environment = {**factory().get_environment(), "PGDATABASE": "shop"}
        with postgres.open_connection() as connection:
            connection.execute(f"CREATE ROLE {environment['PGUSER']} SUPERUSER LOGIN")
        postgres_environment = {**environment, "PGPORT": str(postgres.port)}
        yield ClientDatabase(environment), ClientDatabase(postgres_environment)


@pytest.fixture(params=[False, True], ids=["undistributed", "distributed"])
def database(
    client_databases: tuple[ClientDatabase, ClientDatabase], request: pytest.FixtureRequest
) -> ClientDatabase:
    """An empty database on a cluster. Its `distribute_tables` has an effect in one of two runs."""
    client_databases[0].recreate_database()
    return ClientDatabase(client_databases[0].environment, is_distributed=request.param)


@pytest.fixture
def postgres_database(client_databases: tuple[ClientDatabase, ClientDatabase]) -> ClientDatabase:
    """An empty database on PostgreSQL, with the same name and owner as `database`."""
    client_databases[1].recreate_database()
    return client_databases[1]
