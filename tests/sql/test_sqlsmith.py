"""Runs sqlsmith, which generates statements from pg_catalog. No node may stop or fail internally.

TESSERA_FIRST_SEED is sqlsmith's seed, and TESSERA_SEED_COUNT sets the number of statements.
"""

import re
import subprocess
from collections import Counter

import psycopg

from harness.local_cluster import LocalCluster
from schema_generator import generate_schema
from harness.seeds import list_seeds

SEEDS = list_seeds(300)
QUERY_COUNT = len(SEEDS)


def test_generated_statements_cause_no_internal_error(shared_cluster: LocalCluster) -> None:
    pids = shared_cluster.get_pids()
    outcomes: Counter[str] = Counter()
    failures = []
    with shared_cluster.open_connection() as connection:
        schema = generate_schema(SEEDS.start, "mixed")
        for text in schema.table_statements + schema.distribution_calls + schema.final_statements:
            connection.execute(text)
        # With --dry-run it only prints the statements, so that their SQLSTATEs can be checked here.
        script = subprocess.run(
            ["sqlsmith", "--target=", "--dry-run", "--exclude-catalog",
             f"--seed={SEEDS.start}", f"--max-queries={QUERY_COUNT}"],
            env=shared_cluster.get_environment(), stdout=subprocess.PIPE, text=True, check=True,
        ).stdout
        connection.execute("SET statement_timeout = 300")
        # Three quarters of the statements would fail at once for this unsupported clause.
        for text in re.sub(r"tablesample \w+ \([^)]*\)", "", script).split(";\n")[:-1]:
            try:
                with connection.transaction(force_rollback=True):
                    connection.execute(text.encode(), prepare=False)
                outcomes["00000"] += 1
            except psycopg.Error as error:
                assert not connection.broken, f"{error}:\n{text}"
                outcomes[str(error.sqlstate)] += 1
                if str(error.sqlstate).startswith(("XX", "08", "40")):
                    failures.append(f"{error}:\n{text}")
    print(outcomes)
    assert not failures, min(failures, key=len)
    assert shared_cluster.get_pids() == pids
    assert outcomes["00000"] > QUERY_COUNT / 10
