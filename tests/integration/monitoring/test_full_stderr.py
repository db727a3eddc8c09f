"""Nothing reads the pipe to which a node logs."""

import json
import subprocess

import psycopg

from harness.concurrency import poll_until, start_thread
from harness.promises import check_equal

NODE = "coordinator-1"
# Their records are twice as large as a pipe, and within the rate limit of the slow-query log.
STATEMENT_COUNT = 90
STATEMENT = "SELECT " + ", ".join([f"1 AS {'x' * 60}"] * 20)


def test_full_stderr_blocks_event_loop(start_cluster):
    """A node keeps serving, and writes its records once the pipe is read again."""
    cluster = start_cluster(workers=1, replicas=1, coordinators=1, shards=1, threads=1)
    cluster.kill_nodes(NODE)
    command = [*cluster.commands[NODE], "--log-min-duration-statement=0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            connections = []

            def try_connect():
                try:
                    connections.append(cluster.open_connection())
                except psycopg.OperationalError:
                    return False
                return True

            def run_statements():
                for _ in range(STATEMENT_COUNT):
                    connections[0].execute(STATEMENT)

            assert poll_until(try_connect, 60)
            future = start_thread(run_statements)
            check_equal(poll_until(future.done, 60), True)
            future.result()
            statement_count = 0
            while statement_count < STATEMENT_COUNT:
                statement_count += "xxx" in json.loads(process.stderr.readline()).get("query", "")
        finally:
            process.kill()
