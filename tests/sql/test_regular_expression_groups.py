"""Groups with overlapping alternatives give PostgreSQL's division of the match, or 0A000."""

import itertools

import psycopg

PARTS = ["(a|ab)", "(ab|a)", "(ab|abc|a)", "(?:a|ab)", "(c|bcd)", "(b*|[a-c]+)", "(d*)", "(.*)"]
QUERY = "SELECT regexp_match(%s, %s)"


def test_groups_equal_postgres_or_are_refused(shared_cluster, postgres):
    refused_patterns = set()
    with shared_cluster.open_connection() as connection, postgres.open_connection() as oracle:
        for pattern in map("".join, itertools.product(PARTS, repeat=3)):
            for text in ("abcd", "ababcd"):
                expected_row = oracle.execute(QUERY, [text, pattern]).fetchone()
                try:
                    row = connection.execute(QUERY, [text, pattern]).fetchone()
                    assert row == expected_row, (text, pattern)
                except psycopg.errors.FeatureNotSupported:
                    refused_patterns.add(pattern)
    assert refused_patterns and all("(?:" in pattern for pattern in refused_patterns)
