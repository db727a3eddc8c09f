"""Runs single statements on tables that exceed a local cluster's memory, and checks their results.

It prints each statement's time, its CPU time per row, and the peak memory of the nodes. Arguments
that this script does not know are flags of `tessera cluster start`, as --name=number.
"""

import argparse
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import psycopg
from psycopg.conninfo import make_conninfo

from common.cluster_setup import add_core_arguments, run_default_cluster
from harness.cluster import Cluster

DEFAULT_SETTINGS = {"workers": 2, "replicas": 1, "coordinators": 1, "shards": 64, "threads": 2,
                    "memory_mib": 256}
CONSTRAINTS = {
    "plain": "",
    "foreign-key": "ALTER TABLE items ADD FOREIGN KEY (parent_id) REFERENCES parents",
    "deferred-foreign-key":
        "ALTER TABLE items ADD FOREIGN KEY (parent_id) REFERENCES parents INITIALLY DEFERRED",
    "global-index": "ALTER TABLE items ADD UNIQUE (code)",
    "deferrable-key": "ALTER TABLE items ADD UNIQUE (code) INITIALLY DEFERRED",
}
CREATE_ITEMS = """
    DROP TABLE IF EXISTS items;
    CREATE TABLE items (
        id bigint PRIMARY KEY, parent_id bigint, code bigint, amount int, note text);
    SELECT create_distributed_table('items', 'id')"""
CREATE_PARENTS = """
    DROP TABLE IF EXISTS parents CASCADE;
    CREATE TABLE parents AS SELECT generate_series(1, {row_count})::bigint AS id;
    SELECT create_distributed_table('parents', 'id');
    ALTER TABLE parents ADD PRIMARY KEY (id)"""
# `code` is unique, and in no order.
SELECT_ROWS = """SELECT n, n, n * 2654435761 % 4294967296, 1, repeat(md5(n::text), {note_count})
    FROM generate_series(1, {row_count}::bigint) n"""
GENERATE_LINES = r"""awk 'BEGIN {{ for (n = 1; n <= {row_count}; ++n) {{
    note = sprintf("%016.0f%016.0f", rand() * 2^52, rand() * 2^52); text = "";
    for (i = 0; i < {note_count}; ++i) text = text note;
    printf "%d\t%d\t%.0f\t1\t%s\n", n, n, n * 40503 % 4294967291, text }} }}'"""
COPY_LINES = (
    "\\copy items FROM PROGRAM '" + " ".join(GENERATE_LINES.split()).replace("'", "''") + "'")


@dataclass
class Operation:
    name: str
    # Each is a command of psql, and all are one transaction.
    commands: list[str]
    # The table whose `amount` column is checked, and the expected value of each row.
    checked_table: str = "items"
    expected_amount: int = 1
    creates_items: bool = False


OPERATIONS = [
    Operation("copy", [COPY_LINES], creates_items=True),
    Operation("insert-select", [f"INSERT INTO items {SELECT_ROWS}"], creates_items=True),
    Operation("truncate-copy", ["TRUNCATE items", COPY_LINES], creates_items=True),
    Operation("unique-index", ["CREATE UNIQUE INDEX timed ON items ((-code))", "DROP INDEX timed"]),
    Operation("rewrite", ["ALTER TABLE items ALTER amount TYPE bigint USING amount + 0"]),
    Operation("create-as", ["CREATE TABLE copies AS TABLE items"], "copies"),
    Operation("distribute", ["SELECT create_distributed_table('copies', 'code')"], "copies"),
    Operation("primary-key", ["ALTER TABLE copies ADD PRIMARY KEY (code)"], "copies"),
    Operation("update", ["UPDATE items SET amount = 2, code = -code - 1"], expected_amount=2),
    Operation("delete", ["DELETE FROM items"], expected_amount=0),
]


def get_endpoint(cluster: Cluster) -> str:
    return make_conninfo(sslmode="disable", **cluster.get_connection_parameters())


def read_cpu_seconds(pids: list[int]) -> float:
    rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(fields[11]) + int(fields[12]) for fields in rows) / os.sysconf("SC_CLK_TCK")


def read_peak_mib(pid: int) -> int:
    """Also resets the peak."""
    status = Path(f"/proc/{pid}/status").read_text()
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def measure_operation(cluster: Cluster, operation: Operation, row_count: int,
                      note_count: int) -> str:
    """The CPU time includes the check of the result, and the merges that have ended by then."""
    endpoint = get_endpoint(cluster)
    pids = {role: [node["pid"] for node in cluster.get_nodes(role)]
            for role in ("coordinator", "worker")}
    for pid in pids["coordinator"] + pids["worker"]:
        read_peak_mib(pid)
    command = ["psql", "-X", "--single-transaction", "--set=ON_ERROR_STOP=1", endpoint]
    command += [f"--command={text.format(row_count=row_count, note_count=note_count)}"
                for text in operation.commands]
    cpu_seconds = {role: read_cpu_seconds(pids[role]) for role in pids}
    start_time = time.perf_counter()
    result = subprocess.run(command, capture_output=True, text=True)
    seconds = time.perf_counter() - start_time
    if result.returncode != 0:
        return f"failed after {seconds:.1f} s: {' '.join(result.stderr.split())[:200]}"
    with psycopg.connect(endpoint) as connection:
        query = f"SELECT coalesce(sum(amount), 0) FROM {operation.checked_table}"
        total = connection.execute(query).fetchall()[0][0]
    if total != row_count * operation.expected_amount:
        raise RuntimeError(f"{operation.name} left a sum of {total} in {row_count} rows")
    costs = " + ".join(
        f"{(read_cpu_seconds(pids[role]) - cpu_seconds[role]) * 1e6 / row_count:4.1f}"
        for role in pids)
    peaks = ", ".join(f"{role} {max(map(read_peak_mib, pids[role]))} MiB" for role in pids)
    return f"{seconds:6.1f} s  {costs} us/row  {peaks}"


def parse_arguments() -> tuple[argparse.Namespace, dict[str, int]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="CPU is in microseconds: coordinator + workers.")
    add_core_arguments(parser)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000_000, 10_000_000])
    parser.add_argument("--note-size", type=int, default=768, help="bytes of text in each row")
    parser.add_argument("--constraints", nargs="+", choices=CONSTRAINTS, default=["plain"])
    parser.add_argument("--operations", nargs="+", default=[item.name for item in OPERATIONS],
                        help="each needs the table of an earlier one, except the first three")
    arguments, flags = parser.parse_known_args()
    settings = (flag.removeprefix("--").split("=") for flag in flags)
    return arguments, {name.replace("-", "_"): int(value) for name, value in settings}


def run_operations(cluster: Cluster, arguments: argparse.Namespace, constraint_name: str,
                   row_count: int) -> None:
    with psycopg.connect(get_endpoint(cluster), autocommit=True) as connection:
        if "foreign-key" in constraint_name:
            connection.execute(CREATE_PARENTS.format(row_count=row_count))
        for operation in (item for item in OPERATIONS if item.name in arguments.operations):
            if operation.creates_items:
                connection.execute(f"{CREATE_ITEMS}; {CONSTRAINTS[constraint_name]}")
            if operation.checked_table != "copies":
                connection.execute("DROP TABLE IF EXISTS copies")
            text = measure_operation(cluster, operation, row_count, arguments.note_size // 32)
            print(f"{constraint_name:<20} {operation.name:<14} {row_count:>9} {text}", flush=True)


def main() -> None:
    arguments, settings = parse_arguments()
    for constraint_name in arguments.constraints:
        for row_count in arguments.rows:
            with run_default_cluster(arguments, **DEFAULT_SETTINGS | settings) as cluster:
                run_operations(cluster, arguments, constraint_name, row_count)


if __name__ == "__main__":
    main()
