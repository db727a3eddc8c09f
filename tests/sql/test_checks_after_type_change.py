"""After ALTER COLUMN TYPE, a check accepts the same values as in PostgreSQL."""

from itertools import permutations

import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.psql_script import run_script

TYPES = ["name", "text", "varchar", "char(3)", "citext"]
VALUES = ["a", "A", "a "]
CONDITIONS = [
    "code !~ 'a'",
    "code NOT ILIKE 'a'",
    "code LIKE 'a' ESCAPE '#'",
    "code LIKE ANY ('{a}')",
    "code SIMILAR TO 'a%'",
    "code LIKE other",
    "other = code",
    "NULLIF(code, 'a') IS NULL",
    "NULLIF('a', code) IS NULL",
    "octet_length(NULLIF(code, 'x')) = 1",
    "code BETWEEN SYMMETRIC 'b' AND 'a'",
    "code NOT BETWEEN SYMMETRIC 'b' AND 'a'",
]


def build_case(old_type: str, new_type: str, condition: str) -> str:
    insertions = "".join(
        f"SAVEPOINT attempt; INSERT INTO codes VALUES ('{value}', 'a'); ROLLBACK TO attempt;\n"
        for value in VALUES)
    return f"""
        BEGIN; CREATE TEMPORARY TABLE codes (code {old_type}, other text, CHECK ({condition}));
        ALTER TABLE codes ALTER code TYPE {new_type};
        {insertions} ROLLBACK;"""


@pytest.mark.parametrize("condition", CONDITIONS)
def test_checks_after_type_change_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, condition: str
) -> None:
    script = "SET client_min_messages = warning; CREATE EXTENSION IF NOT EXISTS citext;" + "".join(
        build_case(old_type, new_type, condition) for old_type, new_type in permutations(TYPES, 2))
    expected = run_script(script, postgres.get_environment())
    assert "ERROR:  23514" in expected and "INSERT 0 1" in expected
    assert run_script(script, shared_cluster.get_environment()) == expected
