#!/usr/bin/python3
"""Prints the memory that idle connections cost a coordinator of a new local cluster."""

import argparse
import resource
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from local_cluster import LocalCluster  # noqa: E402


def read_resident_megabytes(pid: int) -> float:
    page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * resource.getpagesize() / 1e6


def open_used_connection(parameters: dict[str, Any], row_id: int) -> psycopg.Connection[Any]:
    """Returns a connection that has prepared two statements and committed a transaction."""
    connection = psycopg.connect(**parameters, prepare_threshold=0)
    connection.execute("INSERT INTO idle_rows VALUES (%s)", [row_id])
    connection.execute("SELECT id FROM idle_rows WHERE id = %s", [row_id])
    connection.commit()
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
            parameters = cluster.get_connection_parameters()
            with psycopg.connect(**parameters) as connection:
                connection.execute("CREATE TABLE idle_rows (id int PRIMARY KEY)")
            pid = cluster.get_nodes("coordinator")[0]["pid"]
            initial_size = read_resident_megabytes(pid)
            with ThreadPoolExecutor(4) as pool:
                connections = list(pool.map(
                    lambda row_id: open_used_connection(parameters, row_id), range(connection_count)
                ))
            print(f"{initial_size:.0f} MB resident without connections,"
                  f" {read_resident_megabytes(pid):.0f} MB with {len(connections)}")
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
