"""Materialized views in dumps between a cluster and PostgreSQL."""

import pytest

from harness.client_database import assert_equal_output

SCHEMA = """
CREATE TABLE sales (id int PRIMARY KEY, amount int);
INSERT INTO sales SELECT id, id FROM generate_series(1, 50) id;
CREATE MATERIALIZED VIEW totals AS SELECT id % 3 AS bucket, sum(amount) FROM sales GROUP BY 1;
CREATE UNIQUE INDEX ON totals (bucket);
CREATE VIEW best AS SELECT max(sum) FROM totals;
CREATE MATERIALIZED VIEW a_copy AS TABLE best;
CREATE MATERIALIZED VIEW empty AS TABLE sales WITH NO DATA;
"""


@pytest.mark.parametrize("is_export", [True, False], ids=["to_postgres", "from_postgres"])
def test_dump_refreshes_views_in_order(database, postgres_database, is_export):
    source, target = (database, postgres_database) if is_export else (postgres_database, database)
    source.run_psql(SCHEMA)
    target.run_psql(source.run_program("pg_dump", "--no-security-labels"))
    queries = """
        SELECT * FROM totals, a_copy ORDER BY 1;
        SELECT matviewname, hasindexes, ispopulated FROM pg_matviews ORDER BY 1;
        \\d totals
    """
    assert_equal_output(postgres_database.run_psql(queries), database.run_psql(queries))
