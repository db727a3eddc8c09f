"""Times the copy and the catch-up of a pgbench backlog, for a cluster and for PostgreSQL."""

import argparse
import functools
import re
import time
from contextlib import ExitStack
from typing import Any

import psycopg
from psycopg import sql

from common.cluster_setup import add_core_arguments, run_default_cluster, use_cores
from harness.concurrency import wait_until
from harness.postgres_server import PostgresServer, run_postgres_server
from harness.programs import run_program

TIMEOUT_SECONDS = 3600


def time_catch_up(publisher: PostgresServer, target: psycopg.Connection[Any], name: str) -> float:
    """Returns the seconds for which the subscription `name` had to be enabled."""
    with publisher.open_connection() as source:
        [(lsn,)] = source.execute("SELECT pg_logical_emit_message(true, 'end', '')")
        query = "SELECT FROM pg_replication_slots WHERE slot_name = %s AND confirmed_flush_lsn > %s"
        start_time = time.monotonic()
        target.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
        wait_until(lambda: source.execute(query, [name, lsn]).rowcount, TIMEOUT_SECONDS)
    state_query = "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    wait_until(lambda: target.execute(state_query).rowcount == 0, TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    target.execute(f"ALTER SUBSCRIPTION {name} DISABLE")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with run_default_cluster(arguments) as cluster, ExitStack() as cleanup:
        publisher = cleanup.enter_context(run_postgres_server(wal_level="logical"))
        with use_cores(arguments.server_cores):
            subscriber = cleanup.enter_context(run_postgres_server(fsync="on"))
        environment = publisher.get_environment()
        run_tool = functools.partial(run_program, environment=environment)
        run_tool("pgbench", "--initialize", f"--scale={arguments.scale}")
        schema = run_tool("pg_dump", "--schema-only", "--no-owner").stdout
        run_tool("psql", "--command=CREATE PUBLICATION feed FOR ALL TABLES")
        for conninfo in (cluster.get_conninfo(), subscriber.uri):
            run_tool("psql", conninfo, input_text=schema)
        targets = {"tessera": cluster.open_connection(), "postgres": subscriber.open_connection()}
        for table in ("pgbench_accounts", "pgbench_history"):
            targets["tessera"].execute(f"SELECT create_distributed_table('{table}', 'aid')")
        for name, target in targets.items():
            command = f"CREATE SUBSCRIPTION {name} CONNECTION {{}} PUBLICATION feed"
            target.execute(sql.SQL(f"{command} WITH (enabled = false)").format(publisher.uri))
            print(f"{name}: copy in {time_catch_up(publisher, target, name):.1f} s", flush=True)
        for _ in range(arguments.repeats):
            output = run_tool(
                "pgbench", "--no-vacuum", "--protocol=prepared", f"--client={arguments.clients}",
                "--jobs=4", f"--time={arguments.seconds}").stdout
            transaction_count = int(re.findall(r"actually processed: (\d+)", output)[0])
            rates = {"publisher": transaction_count / arguments.seconds}
            for name, target in targets.items():
                rates[name] = transaction_count / time_catch_up(publisher, target, name)
            print(", ".join(f"{name} {rate:.0f} tps" for name, rate in rates.items()), flush=True)
        for name, target in targets.items():
            target.execute(f"DROP SUBSCRIPTION {name}")


if __name__ == "__main__":
    main()
