"""Prints the memory that idle connections cost a coordinator of a new local cluster."""

import argparse
import resource
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg
from psycopg import pq
from psycopg.conninfo import make_conninfo

from harness.local_cluster import LocalCluster


def read_resident_megabytes(pid: int) -> float:
    page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * resource.getpagesize() / 1e6


# psycopg's own connections wait with select(), which cannot handle this many descriptors.
def open_used_connection(connection_string: str, row_id: int) -> pq.abc.PGconn:
    """Returns a connection that has prepared and run an insert and a query."""
    connection = pq.PGconn.connect(connection_string.encode())
    for name, text in (
        (b"insert", b"INSERT INTO idle_rows VALUES ($1)"),
        (b"select", b"SELECT id FROM idle_rows WHERE id = $1"),
    ):
        connection.prepare(name, text)
        result = connection.exec_prepared(name, [str(row_id).encode()])
        if result.command_tuples != 1:
            sys.exit(f"connection {row_id} failed: {connection.error_message.decode()}")
    return connection


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=10000)
    connection_count = parser.parse_args().connections
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory(prefix="tessera-idle-") as directory:
        cluster = LocalCluster(Path(directory))
        try:
            cluster.start_nodes()
            connection_string = make_conninfo(**cluster.get_connection_parameters())
            with psycopg.connect(connection_string) as connection:
                connection.execute("CREATE TABLE idle_rows (id int PRIMARY KEY)")
            pid = cluster.get_nodes("coordinator")[0]["pid"]
            initial_size = read_resident_megabytes(pid)
            with ThreadPoolExecutor(4) as pool:
                open_connection = partial(open_used_connection, connection_string)
                connections = list(pool.map(open_connection, range(connection_count)))
            print(f"{initial_size:.0f} MB resident without connections,"
                  f" {read_resident_megabytes(pid):.0f} MB with {len(connections)}")
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
