"""Runs operations of a web shop with many clients, sorted by their rate relative to PostgreSQL's.

It uses the tables and the servers of application_queries. Each operation is a pgbench script with
random keys, and runs for --seconds on each server in turn, after a warm-up of that length.
"""

import argparse
import re
import subprocess
from contextlib import ExitStack, suppress

import psycopg

from common.cluster_setup import add_core_arguments
from sql.application_queries import load_tables, start_servers

TABLES = """
DROP TABLE IF EXISTS jobs, local_jobs, events, addresses, countries, users;
CREATE TABLE jobs (id bigserial PRIMARY KEY, state text NOT NULL DEFAULT 'ready', payload text,
                   run_at timestamptz NOT NULL DEFAULT clock_timestamp());
CREATE INDEX ON jobs (run_at) WHERE state = 'ready';
CREATE TABLE local_jobs (LIKE jobs INCLUDING ALL);
CREATE TABLE events (id bigserial PRIMARY KEY, kind int, payload text);
CREATE TABLE countries (id int PRIMARY KEY, name text);
CREATE TABLE addresses (id bigserial PRIMARY KEY, country_id int, street text);
CREATE TABLE users (id bigint PRIMARY KEY, login text NOT NULL, team_id int, name text);
"""
DISTRIBUTION = """
SELECT create_distributed_table(name, 'id')
FROM unnest('{jobs,events,addresses,users}'::text[]) name;
SELECT create_reference_table('countries');
"""
ROWS = """
INSERT INTO jobs (payload) SELECT 'job ' || n FROM generate_series(1, 20000) AS n;
INSERT INTO local_jobs (payload) SELECT 'job ' || n FROM generate_series(1, 20000) AS n;
INSERT INTO countries SELECT n, 'country ' || n FROM generate_series(0, 199) AS n;
INSERT INTO users SELECT n, 'user' || n, n / 4, 'name ' || n FROM generate_series(0, {}) AS n;
CREATE UNIQUE INDEX ON users (login);
ALTER TABLE addresses ADD FOREIGN KEY (country_id) REFERENCES countries;
"""
VARIABLES = r"""
\set order random(0, :order_count - 1000)
\set customer random(0, :order_count / 10 - 1)
\set team :customer / 4
"""


def make_queue_script(table: str, job_count: int) -> str:
    """Each run adds as many jobs as it removes."""
    return f"""
        DELETE FROM {table} WHERE id IN (
            SELECT id FROM {table} ORDER BY id LIMIT {job_count} FOR UPDATE SKIP LOCKED)
        RETURNING id;
        INSERT INTO {table} (payload) VALUES {", ".join(["('new')"] * job_count)};"""


def make_key_list(key_count: int) -> str:
    return ", ".join(f":order::bigint + {index * 7}" for index in range(key_count))


OPERATIONS = {
    "key lookup": "SELECT * FROM orders WHERE id = :order",
    "local index lookup": "SELECT * FROM orders WHERE customer_id = :customer",
    "local index, one row": """
        SELECT * FROM customers WHERE email = 'user' || :customer || '@example.com'""",
    "lookup, SERIALIZABLE": """
        BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;
        SELECT * FROM orders WHERE customer_id = :customer; COMMIT""",
    "unique global lookup": "SELECT * FROM users WHERE login = 'user' || :customer",
    "unique global EXISTS": "SELECT EXISTS (SELECT FROM users WHERE login = 'user' || :customer)",
    "global lookup": "SELECT * FROM users WHERE team_id = :team",
    "global count": "SELECT count(*) FROM users WHERE team_id = :team",
    "update by unique key": "UPDATE users SET name = 'renamed' WHERE login = 'user' || :customer",
    "update by local index": """
        UPDATE customers SET is_vip = false WHERE email = 'user' || :customer || '@example.com'""",
    "list of 10 keys": f"SELECT * FROM orders WHERE id IN ({make_key_list(10)})",
    "list of 100 keys": f"SELECT * FROM orders WHERE id IN ({make_key_list(100)})",
    "range of 100 keys": "SELECT total FROM orders WHERE id BETWEEN :order AND :order::bigint + 99",
    "latest": "SELECT * FROM orders ORDER BY created_at DESC LIMIT 20",
    "join by key": """
        SELECT o.id, c.email FROM orders o JOIN customers c ON c.id = o.customer_id
        WHERE o.id = :order""",
    "join with reference": """
        SELECT u.name, c.name FROM users u JOIN countries c ON c.id = u.team_id % 200
        WHERE u.id = :customer""",
    "insert": "INSERT INTO events (kind, payload) VALUES (:team, 'event')",
    "insert with reference": """
        INSERT INTO addresses (country_id, street) VALUES (:team % 200, 'street')""",
    "insert of 10 rows": """
        INSERT INTO events (kind, payload) VALUES """ + ", ".join(["(:team, 'event')"] * 10),
    "insert of 100 rows": """
        INSERT INTO events (kind, payload) VALUES """ + ", ".join(["(:team, 'event')"] * 100),
    "pipeline of 100 inserts": "\\startpipeline\n"
    + "INSERT INTO events (kind, payload) VALUES (:team, 'event');\n" * 100 + "\\endpipeline",
    "queue, 1 job": make_queue_script("jobs", 1),
    "queue, 10 jobs": make_queue_script("jobs", 10),
    "queue on one shard": make_queue_script("local_jobs", 1),
    "queue with states": r"""
        UPDATE jobs SET state = 'running' WHERE id = (
            SELECT id FROM jobs WHERE state = 'ready' AND run_at <= now()
            ORDER BY run_at LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id AS job \gset
        DELETE FROM jobs WHERE id = :job;
        INSERT INTO jobs (payload) VALUES ('new')""",
    "queue in a transaction": r"""
        BEGIN;
        SELECT id AS job FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED \gset
        DELETE FROM jobs WHERE id = :job;
        COMMIT;
        INSERT INTO jobs (payload) VALUES ('new')""",
}


def load_server(server: str, order_count: int) -> None:
    with psycopg.connect(server, autocommit=True) as connection:
        connection.execute(TABLES)
        index_options = ""
        with suppress(psycopg.errors.UndefinedFunction):
            connection.execute(DISTRIBUTION)
            index_options = "WITH (global = true)"
        connection.execute(ROWS.format(order_count // 10))
        connection.execute(f"CREATE INDEX ON users (team_id) {index_options}")
        load_tables(connection, order_count)


def run_operation(server: str, script: str, arguments: argparse.Namespace) -> float:
    """Returns the runs of `script` per second."""
    output = subprocess.run(
        ["pgbench", "--no-vacuum", "--protocol=prepared", "--file=-", "--max-tries=10",
         f"--client={arguments.clients}", f"--jobs={1 + arguments.clients // 32}",
         f"--time={arguments.seconds}", f"--define=order_count={arguments.orders}", server],
        input=f"{VARIABLES}{script}\n", stdout=subprocess.PIPE, text=True, check=True).stdout
    return float(re.findall(r"tps = ([0-9.]+)", output)[0])


def measure_operation(server: str, script: str, arguments: argparse.Namespace) -> float:
    run_operation(server, script, arguments)
    return run_operation(server, script, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_core_arguments(parser)
    parser.add_argument("--servers", nargs="+", metavar="CONNECTION_STRING",
                        help="the ratio compares the first with the last")
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--no-load", action="store_true", help="use the tables of an earlier run")
    parser.add_argument("--operations", default="", help="regular expression for their names")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        servers = arguments.servers or start_servers(arguments, cleanup)
        if not arguments.no_load:
            for server in servers:
                load_server(server, arguments.orders)
        results = {
            name: [measure_operation(server, script, arguments) for server in servers]
            for name, script in OPERATIONS.items() if re.search(arguments.operations, name)
        }
    print(f"{'Operation':26}{'Ratio':>8}   Runs per second on each server")
    for name, rates in sorted(results.items(), key=lambda item: item[1][0] / item[1][-1]):
        print(f"{name:26}{rates[0] / rates[-1]:8.2f}" + "".join(f"{rate:10.0f}" for rate in rates))


if __name__ == "__main__":
    main()
