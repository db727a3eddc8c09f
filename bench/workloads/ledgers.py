"""Runs ledger and counter workloads with skewed keys on a new cluster and on PostgreSQL in turn,
audits both, and prints the ratios. The two servers get the same cores.
"""

import argparse
import re
import statistics
import subprocess
from contextlib import ExitStack
from pathlib import Path

import psycopg
from common.cluster_setup import (add_core_arguments, create_application_role, get_endpoints,
                                  run_default_cluster, use_cores)
from harness.local_cluster import LocalCluster
from harness.postgres_server import run_postgres_server

INITIAL_BALANCE = 10**9
TABLES = """
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0),
    version bigint NOT NULL DEFAULT 0, updated_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE entries (account_id bigint, id bigserial, amount bigint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (account_id, id));
CREATE TABLE transfers (id uuid PRIMARY KEY, source bigint, target bigint, amount bigint);
CREATE TABLE postings (account_id bigint, transfer_id uuid, amount bigint NOT NULL,
    PRIMARY KEY (account_id, transfer_id));
CREATE TABLE events (page_id bigint, id bigserial, byte_count int NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (page_id, id));
CREATE TABLE page_totals (page_id bigint, day date, view_count bigint NOT NULL,
    byte_count bigint NOT NULL, PRIMARY KEY (page_id, day));
CREATE TABLE api_usage (customer_id bigint PRIMARY KEY, call_count bigint NOT NULL,
    last_call_at timestamptz NOT NULL)"""
DISTRIBUTION_COLUMNS = {"accounts": "id", "entries": "account_id", "transfers": "id",
                        "postings": "account_id", "events": "page_id", "page_totals": "page_id",
                        "api_usage": "customer_id"}
# Two different keys with a Zipf distribution.
VARIABLES = r"""
\set source random_zipfian(1, :key_count, 1.001)
\set target random_zipfian(1, :key_count, 1.001)
\set target case when :target = :source then :source % :key_count + 1 else :target end
\set low least(:source, :target)
\set high greatest(:source, :target)
\set amount random(1, 5000)
\set change case when :source < :target then -:amount else :amount end
"""
WORKLOADS = {
    "ledger_trigger": """INSERT INTO entries (account_id, amount)
        VALUES (:low, :change), (:high, -(:change)::bigint)""",
    "ledger_function": "SELECT post_transfer(gen_random_uuid(), :source, :target, :amount)",
    "ledger_with": """
        WITH low AS (UPDATE accounts SET balance = balance + :change WHERE id = :low RETURNING id),
            high AS (UPDATE accounts SET balance = balance - :change WHERE id = :high RETURNING id)
        INSERT INTO postings SELECT id, gen_random_uuid(), :change FROM low
        UNION ALL SELECT id, gen_random_uuid(), -(:change)::bigint FROM high""",
    "counter_upsert": """INSERT INTO api_usage VALUES (:source, 1, now()) ON CONFLICT (customer_id)
        DO UPDATE SET call_count = api_usage.call_count + 1,
            last_call_at = excluded.last_call_at""",
    "counter_trigger": "INSERT INTO events (page_id, byte_count) VALUES (:source, :amount)",
}
AUDIT = f"""
SELECT (SELECT count(*) FROM accounts LEFT JOIN (
            SELECT account_id, sum(amount) AS total FROM (
                SELECT account_id, amount FROM entries
                UNION ALL SELECT account_id, amount FROM postings) AS legs GROUP BY 1
        ) AS sums ON account_id = id WHERE balance <> {INITIAL_BALANCE} + coalesce(total, 0)),
    (SELECT sum(balance - {INITIAL_BALANCE}) FROM accounts),
    (SELECT coalesce(sum(byte_count), 0) FROM events)
        - (SELECT coalesce(sum(byte_count), 0) FROM page_totals),
    (SELECT coalesce(sum(call_count), 0) FROM api_usage) - %s"""


def load_server(endpoint: str, key_count: int, is_distributed: bool) -> None:
    with psycopg.connect(endpoint, autocommit=True) as connection:
        connection.execute(TABLES)
        for table_name, column_name in DISTRIBUTION_COLUMNS.items() if is_distributed else ():
            connection.execute("SELECT create_distributed_table(%s, %s)", [table_name, column_name])
        connection.execute("INSERT INTO accounts SELECT generate_series(1, %s), %s",
                           [key_count, INITIAL_BALANCE])
        for table_name in ("entries", "postings"):
            connection.execute(f"ALTER TABLE {table_name} ADD FOREIGN KEY (account_id)"
                               " REFERENCES accounts")
        connection.execute(Path(__file__).with_suffix(".sql").read_bytes())
        connection.execute("GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO PUBLIC; ANALYZE")


def run_workload(endpoints: list[str], name: str, seconds: int,
                 arguments: argparse.Namespace) -> tuple[float, int]:
    """Returns the rate and the number of transactions. The endpoints share the clients."""
    processes = []
    for endpoint in endpoints:
        process = subprocess.Popen(
            ["pgbench", "--no-vacuum", "--protocol=prepared", "--file=-", "--jobs=2",
             f"--client={arguments.clients // len(endpoints)}", f"--time={seconds}",
             f"--define=key_count={arguments.keys}", endpoint],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert process.stdin
        with process.stdin:
            process.stdin.write(VARIABLES + WORKLOADS[name])
        processes.append(process)
    rate, transaction_count = 0.0, 0
    for process in processes:
        assert process.stdout
        output = process.stdout.read()
        match = re.search(r"processed: (\d+).*tps = ([\d.]+)", output, re.DOTALL)
        if process.wait() != 0 or not match:
            raise RuntimeError(f"pgbench failed for {name}:\n{output[-2000:]}")
        transaction_count += int(match[1])
        rate += float(match[2])
    return rate, transaction_count


def count_exclusive_increments(cluster: LocalCluster) -> float:
    return sum(cluster.read_metric(name, "exclusive_increments_total")
               for role in ("coordinator", "worker") for name in cluster.list_nodes(role))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--keys", type=int, default=100_000)
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        with use_cores(arguments.server_cores):
            postgres = cleanup.enter_context(run_postgres_server(
                fsync="on", shared_buffers="2GB", max_connections=str(arguments.clients + 10)))
        cluster = cleanup.enter_context(run_default_cluster(arguments))
        assert isinstance(cluster, LocalCluster)
        owners = {"Tessera": get_endpoints(cluster), "PostgreSQL": [postgres.uri] * 2}
        for server_name, endpoints in owners.items():
            load_server(endpoints[0], arguments.keys, is_distributed=server_name == "Tessera")
        servers = {name: create_application_role(endpoints) for name, endpoints in owners.items()}
        call_counts = dict.fromkeys(servers, 0)
        for name in arguments.workloads:
            initial_count = count_exclusive_increments(cluster)
            rates: dict[str, list[float]] = {server_name: [] for server_name in servers}
            for _ in range(arguments.rounds):
                for server_name, endpoints in servers.items():
                    rate, count = run_workload(endpoints, name, arguments.seconds, arguments)
                    rates[server_name].append(rate)
                    call_counts[server_name] += count if name == "counter_upsert" else 0
            ratio = statistics.median(ours / theirs for ours, theirs in zip(*rates.values()))
            print(f"{name}:", *(f"{server_name} {' '.join(f'{rate:.0f}' for rate in values)} tps;"
                                for server_name, values in rates.items()),
                  f"median ratio {ratio:.2f};",
                  f"{count_exclusive_increments(cluster) - initial_count:.0f} exclusive increments",
                  flush=True)
        for server_name, endpoints in owners.items():
            with psycopg.connect(endpoints[0]) as connection:
                differences = connection.execute(AUDIT, [call_counts[server_name]]).fetchone()
            assert differences == (0, 0, 0, 0), f"the audit of {server_name} gave {differences}"
        print("Both audits are exact")


if __name__ == "__main__":
    main()
