"""Table statistics, and the plans that they lead to."""

from collections.abc import Iterator
from typing import Any

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

Connection = psycopg.Connection[Any]
ROW_COUNT = 60_000
INSERT_SALES = """
INSERT INTO sales SELECT n, n % 2000, CASE WHEN n % 1000 = 0 THEN 'open' ELSE 'done' END,
                         nullif(n % 4, 0), repeat('x', n % 2 * 300)
FROM generate_series({}, {}) AS n"""


@pytest.fixture(params=["undistributed", "distributed"])
def connection(
    shared_cluster: LocalCluster, request: pytest.FixtureRequest
) -> Iterator[Connection]:
    with shared_cluster.open_connection() as connection:
        connection.execute("""
            CREATE TABLE sales (id bigint PRIMARY KEY, shop_id int, state text, tier int,
                                note text);
            CREATE TABLE shops (id int PRIMARY KEY, name text);
            CREATE INDEX by_state ON sales (state);
            CREATE INDEX by_shop ON sales (shop_id)""")
        if request.param == "distributed":
            for table in ("sales", "shops"):
                connection.execute("SELECT create_distributed_table(%s, 'id')", [table])
        connection.execute("INSERT INTO shops SELECT n, 's' || n FROM generate_series(0, 1999) n")
        yield connection
        connection.execute("DROP TABLE sales, shops")


def explain_query(connection: Connection, query: str) -> str:
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {query}"))


def estimate_rows(connection: Connection, query: str) -> int:
    [([result],)] = connection.execute(f"EXPLAIN (FORMAT JSON) {query}").fetchall()
    return int(result["Plan"]["Plan Rows"])


def test_analyze_reaches_every_coordinator(
    shared_cluster: LocalCluster, connection: Connection
) -> None:
    connection.execute(INSERT_SALES.format(1, ROW_COUNT))
    count_query = "SELECT reltuples FROM pg_class WHERE relname = 'sales'"
    with shared_cluster.open_connection(1) as other:
        assert other.execute(count_query).fetchall() == [(-1,)]
        connection.execute("ANALYZE sales")
        assert other.execute(count_query).fetchall() == [(pytest.approx(ROW_COUNT, rel=0.2),)]
        rows = other.execute("""
            SELECT attname, null_frac, n_distinct, left(most_common_vals, 5) FROM pg_stats
            WHERE tablename = 'sales'""").fetchall()
    columns = {name: values for name, *values in rows}
    assert columns["id"] == [0, pytest.approx(-1, rel=0.05), None]
    assert columns["shop_id"][1] == pytest.approx(2000, rel=0.3)
    assert columns["state"] == [0, 2, "{done"]
    assert columns["tier"][:2] == [pytest.approx(0.25, abs=0.05), 3]
    assert columns["note"][0] == 0


def test_pg_stats_hides_unreadable_tables(connection: Connection) -> None:
    connection.execute("ANALYZE shops")
    query = "SELECT count(*) FROM pg_stats WHERE tablename = 'shops'"
    with connection.transaction(force_rollback=True):
        assert connection.execute(query).fetchall() == [(2,)]
        connection.execute("CREATE ROLE visitor; SET LOCAL ROLE visitor")
        assert connection.execute(query).fetchall() == [(0,)]


def test_estimates_select_indexes_and_join_orders(connection: Connection) -> None:
    connection.execute(INSERT_SALES.format(1, ROW_COUNT))
    connection.execute("ANALYZE sales, shops")
    for query in (
        "SELECT FROM sales WHERE id BETWEEN 5000 AND 25000 AND tier IS NULL",
        "SELECT FROM sales WHERE shop_id IN (1, 2, 3) AND state = 'done'",
        "SELECT FROM sales JOIN shops ON shops.id = shop_id WHERE shops.id < 200",
        "SELECT shop_id FROM sales GROUP BY 1",
    ):
        row_count = connection.execute(query).rowcount
        assert estimate_rows(connection, query) == pytest.approx(row_count, rel=0.5), query
    for condition, expected in [
        ("state = 'done'", "Seq Scan"), ("state = 'open' AND shop_id > 9", "by_state"),
        ("state = 'done' AND shop_id < 9", "by_shop"),
    ]:
        assert expected in explain_query(connection, f"SELECT * FROM sales WHERE {condition}")
    join = "SELECT * FROM sales JOIN shops ON shops.id = shop_id WHERE"
    plan = explain_query(connection, f"{join} state = 'done' AND name = 's7'")
    assert plan.index("on shops") < plan.index("using by_shop on sales"), plan
    plan = explain_query(connection, f"{join} state = 'open' AND name <> 's7'")
    assert plan.index("using by_state on sales") < plan.index("on shops"), plan
    plan = explain_query(connection, """
        SELECT * FROM shops WHERE EXISTS (SELECT FROM sales WHERE shop_id = shops.id AND id < 9)""")
    assert "Semi" not in plan and plan.index("on sales") < plan.index("on shops"), plan


def test_prepared_statement_follows_growing_table(connection: Connection) -> None:
    connection.execute(INSERT_SALES.format(1, 10))
    connection.execute("PREPARE done AS SELECT id FROM sales WHERE state = 'done'")
    assert "by_state" in explain_query(connection, "(COSTS OFF) EXECUTE done")
    connection.execute(INSERT_SALES.format(11, 5000))

    def has_new_plan() -> bool:
        assert connection.execute("EXECUTE done").rowcount == 4995
        return "Seq Scan" in explain_query(connection, "(COSTS OFF) EXECUTE done")

    wait_until(has_new_plan)


def test_statistics_take_no_lock_and_survive_ddl(
    shared_cluster: LocalCluster, connection: Connection
) -> None:
    connection.execute(INSERT_SALES.format(1, 5000))
    with shared_cluster.open_connection(1) as other, other.transaction():
        other.execute("ANALYZE sales")
        connection.execute("SET lock_timeout = '10s'; ALTER TABLE sales ADD code int DEFAULT 3")
    connection.execute("ALTER TABLE sales DROP tier, ALTER state TYPE varchar")
    query = "SELECT FROM sales WHERE state = 'open' AND code = 3"
    assert connection.execute(query).rowcount == 5
    connection.execute("ANALYZE sales")
    assert estimate_rows(connection, "SELECT FROM sales WHERE code = 3") == 5000
