"""Checks that PostgreSQL reads a printed definition as it reads the original text."""

import pytest

from harness.client_database import ClientDatabase

TABLE = """CREATE TABLE t (
    i int, b bigint, n numeric(8, 2), f real, s text, v varchar(9), c char(2), "Flag" bool, d date,
    z timestamptz, a int[], j jsonb, u uuid
)"""
CONDITIONS = r"""
i - (b - 1) > 0
(i + 1) * 2 / (b % 3) <> -i
- (i + 1) < (-2) ^ 2
i > -1 AND b <> -5000000000 AND n < -0.5 AND f < 1e3
(i > 0 OR b > 0) AND NOT (s = '' AND "Flag")
NOT NOT "Flag"
(i IS NULL) = (b IS NOT NULL)
(i > 0 AND b > 0) IS NOT FALSE
("Flag" IS UNKNOWN) IS DISTINCT FROM (s IS NOT DISTINCT FROM v)
(i + b)::text || s <> 'x'
(n * 2)::int = (s || '1')::numeric(5, 1)
v::varchar(3) = c::text AND c <> 'a'::char(1)
s NOT LIKE E'a\\%''' AND v ILIKE '%"x"%' AND s ~ '^[a-z]+$'
s LIKE 'a!%' ESCAPE '!' AND s SIMILAR TO '(a|b)%'
i NOT IN (1, 2) AND s IN ('a') AND b IN (i, 3) AND n IN (1, 2.5)
i = ANY (a) AND i < ALL ('{5,6}') AND s = ANY (ARRAY['a', 'b'])
a[1] > 0 AND a[1:2] <> ARRAY[]::int[] AND (a || 1)[2] IS NULL
a @> ARRAY[i, 2] AND ARRAY[[1], [2]] <> a
i BETWEEN 1 AND b + 1 AND n NOT BETWEEN 0 AND 0.5
i BETWEEN SYMMETRIC 9 AND 1
CASE WHEN i > 0 THEN 'a' WHEN "Flag" THEN s END <> 'b'
CASE i WHEN 1 THEN n ELSE 0::numeric END > 0
nullif(s, '') IS NULL OR coalesce(n, i, 0) > greatest(i, 1.5)
(i, b) < (1, 2)
length(btrim(s)) > 0 AND "substring"(s, 2, 1) <> left(v, 1) AND "position"(s, 'a') = 0
concat(s, 1) <> upper(c)
d > '2020-01-01' AND d + interval '1 day' < '2030-01-01'
"extract"('year', d) > 2000 AND timezone('UTC', z) > '2020-01-01'
z > '2020-01-01 12:00+02' AND date_trunc('day', z) < z + '1 hour'
j ->> 'a' = 'b' AND j @> '{"a": 1}' AND j -> 'a' -> 0 IS NOT NULL AND j ? 'k'
u <> '00000000-0000-0000-0000-000000000000'
""".strip().splitlines()


@pytest.mark.parametrize("database", [False], indirect=True)
def test_printed_checks_keep_their_meaning(
    database: ClientDatabase, postgres_database: ClientDatabase
) -> None:
    with database.open_connection() as cluster, postgres_database.open_connection() as oracle:
        oracle.execute(TABLE)

        def plan_condition(text: str) -> object:
            """Returns the text after analysis and constant folding."""
            return oracle.execute(f"EXPLAIN (VERBOSE, COSTS OFF) SELECT {text} FROM t").fetchall()

        cluster.execute(TABLE)
        for condition in CONDITIONS:
            with cluster.transaction(force_rollback=True):
                cluster.execute(f"ALTER TABLE t ADD CHECK ({condition})")
                (texts,) = cluster.execute(
                    "SELECT pg_get_expr(conbin, conrelid), pg_get_expr(conbin, conrelid, true)"
                    " FROM pg_constraint"
                ).fetchall()
                for text in texts:
                    cluster.execute(f"ALTER TABLE t ADD CHECK ({text})")
                    assert plan_condition(text) == plan_condition(condition)
