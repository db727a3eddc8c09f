"""Compares with PostgreSQL the statements whose plans read only part of their tables.

The tables have enough rows for several pages and chunks, and many ties and NULLs. Each seed gives
one statement, and TESSERA_SEED_COUNT sets their number per distribution.
"""

import random
from collections.abc import Callable, Iterator
from contextlib import closing

import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from query_generator import Statement
from harness.seeds import list_seeds
from test_random_queries import Cursor, compare_statement, open_cursor

SEEDS = list_seeds(280)
SCHEMA = """
DROP TABLE IF EXISTS buyers, purchases, goods;
CREATE TABLE buyers (id int PRIMARY KEY, region int, name varchar(10));
CREATE TABLE goods (id bigint PRIMARY KEY, price numeric);
CREATE TABLE purchases (id bigint PRIMARY KEY, buyer_id int, good_id int, day int, code text,
                        amount int) {layout};
CREATE INDEX ON purchases (buyer_id);
CREATE INDEX ON purchases (day);
"""
PLAIN_LAYOUT = "; CREATE UNIQUE INDEX ON purchases (code)"
PARTITIONED_LAYOUT = """PARTITION BY RANGE (id);
CREATE TABLE purchases_2 PARTITION OF purchases FOR VALUES FROM (40) TO (900);
CREATE TABLE purchases_1 PARTITION OF purchases FOR VALUES FROM (5) TO (40);
CREATE TABLE purchases_3 PARTITION OF purchases DEFAULT;
CREATE INDEX ON purchases (code)"""
ROWS = """
INSERT INTO buyers SELECT n, nullif(n % 7, 0), 'b' || n % 90 FROM generate_series(1, 200) AS n;
INSERT INTO goods SELECT n, n % 9 / 2.0 FROM generate_series(1, 40) AS n;
INSERT INTO purchases
SELECT n, nullif(n * 37 % 230, 5), nullif(n * 11 % 47, 3), nullif(n * 13 % 60, 7),
       'c' || nullif(n, 9), nullif(n * 7 % 101, 0)
FROM generate_series(1, 1500) AS n;
"""
# The distribution column of each table, or None for a reference table.
DISTRIBUTIONS: dict[str, dict[str, str | None]] = {
    "undistributed": {},
    "by_id": {"buyers": "id", "purchases": "id", "goods": "id"},
    "by_buyer": {"buyers": "id", "purchases": "buyer_id", "goods": None},
}


class PlanQueryGenerator:
    def __init__(self, seed: int):
        self.random = random.Random(seed)

    def choose_text(self, *texts: str) -> str:
        return self.random.choice(texts)

    def generate_integer(self, maximum: int, null_probability: float = 0) -> str:
        is_null = self.random.random() < null_probability
        return "NULL" if is_null else str(self.random.randint(0, maximum))

    def generate_limit(self) -> str:
        limit = self.random.choice([0, 1, 3, 10, 40, 300, 2000])
        return f"LIMIT {limit}" + self.choose_text("", "", " OFFSET 2", " OFFSET 70")

    def generate_direction(self) -> str:
        return self.choose_text("", " DESC", " NULLS FIRST", " DESC NULLS LAST")

    def generate_key_condition(self) -> str:
        number = self.generate_integer(59, null_probability=0.05)
        return self.choose_text(
            f"p.id = {number}", f"p.buyer_id = {number}", f"p.day = {number}",
            f"p.code = 'c{number}'", f"p.buyer_id IN ({number}, 8, NULL)",
            f"p.id BETWEEN {number} AND 70", f"(p.day = {number} AND p.amount > 50)",
            f"p.id IN (SELECT id FROM goods WHERE price < {number} % 3)",
            f"p.day = ANY (ARRAY[{number}, 2])",
        )

    def generate_disjunction(self) -> str:
        branches = [self.generate_key_condition() for _ in range(self.random.randint(2, 4))]
        return f"({' OR '.join(branches)})" + self.choose_text("", " AND p.amount < 80")

    def generate_filter(self) -> str:
        return self.choose_text(
            "true", "true", f"p.amount > {self.generate_integer(100)}", "p.good_id IS NULL",
            self.generate_key_condition(), self.generate_disjunction(),
        )

    def generate_disjunction_statement(self) -> Statement:
        condition = self.generate_disjunction()
        if self.random.random() < 0.3:
            command = self.choose_text(
                "DELETE FROM purchases p", "UPDATE purchases p SET day = 2, buyer_id = 8"
            )
            return Statement(f"{command} WHERE {condition} RETURNING *", modified_table="purchases")
        return Statement(self.choose_text(
            f"SELECT * FROM purchases p WHERE {condition}",
            f"SELECT count(*) FROM purchases p WHERE {condition}",
            f"SELECT p.day FROM purchases p WHERE {condition}",
            f"SELECT g.id, p.id FROM goods g LEFT JOIN purchases p ON good_id = g.id"
            f" AND {condition}",
        ))

    def generate_list_statement(self) -> Statement:
        maximums = {"buyer_id": 230, "day": 60, "good_id": 47, "amount + 1": 100}
        columns = self.random.sample(sorted(maximums), self.random.randint(1, 3))
        null_probability = self.random.choice([0, 0.02])
        elements = [
            ", ".join(self.generate_integer(maximums[name], null_probability) for name in columns)
            for _ in range(self.random.randint(30, 120))
        ]
        condition = f"({', '.join(columns)}) IN (({'), ('.join(elements)}))"
        return Statement(self.choose_text(
            f"SELECT id, {condition} FROM purchases", f"SELECT id FROM purchases WHERE {condition}"
        ))

    def generate_ordered_join(self) -> Statement:
        joins = [
            self.choose_text("JOIN", "LEFT JOIN") + " buyers b ON b.id = p.buyer_id"
            + self.choose_text("", " AND b.region = 3", " AND b.name = 'b17'"),
            self.choose_text(
                "", "JOIN goods g ON g.id = p.good_id", "JOIN goods g ON g.price = p.amount",
                "LEFT JOIN purchases q ON q.buyer_id = p.id",
                "JOIN LATERAL (SELECT id FROM purchases WHERE day = p.amount LIMIT 2) q ON true",
            ),
        ]
        test = self.choose_text("", "", " AND EXISTS (SELECT FROM goods WHERE id = p.amount)")
        # Rows that tie in the keys are equal in the outputs.
        outputs, keys = self.random.choice([
            ("p.day", ["p.day"]), ("p.id, b.name", ["p.day", "p.id"]), ("p.id, b.id", ["p.id"]),
            ("p.amount % 3", ["p.amount % 3"]), ("b.region", ["b.region"]),
        ])
        order = ", ".join(key + self.generate_direction() for key in keys)
        return Statement(
            f"SELECT {outputs} FROM purchases p {' '.join(joins)}"
            f" WHERE {self.generate_filter()}{test} ORDER BY {order} {self.generate_limit()}",
            is_ordered=True,
        )

    def generate_locking_query(self) -> Statement:
        order = self.choose_text("", f"day{self.generate_direction()}, ")
        join = self.choose_text("", "", "JOIN buyers b ON b.id = p.buyer_id AND b.region < 3")
        return Statement(
            f"SELECT * FROM purchases p {join} WHERE {self.generate_filter()}"
            f" ORDER BY {order}p.id{self.generate_direction()} {self.generate_limit()}"
            f" FOR UPDATE{self.choose_text('', ' SKIP LOCKED')}",
            is_ordered=True,
        )

    def generate_lookup(self) -> str:
        correlation = self.choose_text(
            "p.buyer_id = b.id", "b.region = p.day", "p.good_id = b.id", "p.id = b.region",
            "p.buyer_id = b.id AND p.day = b.region", "p.code = b.name", "p.id = b.id",
            "p.buyer_id = b.id AND p.amount > b.id",
        )
        return f"FROM purchases p WHERE {correlation} AND {self.generate_filter()}"

    def generate_buyer_filter(self) -> str:
        return self.choose_text("true", "b.id < 60", "b.id = 20", "b.region = 2", "b.id > 900")

    def generate_subquery_output(self) -> str:
        lookup = self.generate_lookup()
        return self.choose_text(
            f"EXISTS (SELECT {lookup})", f"NOT EXISTS (SELECT 1 {lookup} LIMIT 1)",
            f"(SELECT p.amount {lookup} ORDER BY p.day{self.generate_direction()}, p.id LIMIT 1)",
            f"(SELECT count(*) {lookup})", "(SELECT price FROM goods WHERE id = b.region)",
            "(SELECT price + b.id FROM goods WHERE id = b.id)",
            f"CASE WHEN b.region > 3 THEN EXISTS (SELECT {lookup}) END",
            "CASE WHEN b.region > 1 THEN (SELECT 10 / (id - 1) FROM goods WHERE id = b.region) END",
        )

    def generate_correlated_query(self) -> Statement:
        outputs = [self.generate_subquery_output() for _ in range(self.random.randint(1, 2))]
        source = f"FROM buyers b WHERE {self.generate_buyer_filter()}"
        if self.random.random() < 0.4:
            test = self.choose_text("::int > 0", "::int = 1", " IS NULL", "::int < b.region")
            source += f" AND (({self.generate_subquery_output()}){test}"
            source += self.choose_text(")", " OR b.region = 1)")
        if self.random.random() < 0.2:
            return Statement(f"SELECT b.region, count({outputs[0]}) {source} GROUP BY 1")
        order = self.choose_text("b.id", "b.name DESC, b.id", "2, 1")
        return Statement(
            f"SELECT b.id, {', '.join(outputs)} {source} ORDER BY {order}"
            f" {self.choose_text('', self.generate_limit())}",
            is_ordered=True,
        )

    def generate_lateral_join(self) -> Statement:
        order = f"ORDER BY p.day{self.generate_direction()}, p.id"
        ending = self.choose_text(
            "", f"{order} LIMIT 1", f"{order} LIMIT 3", f"{order} LIMIT 2 OFFSET 1"
        )
        text = (
            f"SELECT b.id, l.* FROM buyers b {self.choose_text('JOIN', 'LEFT JOIN')} LATERAL"
            f" (SELECT p.id, p.amount, 1 AS one {self.generate_lookup()} {ending}) l"
            f" ON {self.choose_text('true', 'true', 'l.amount > 40', 'l.amount < b.id')}"
            f" WHERE {self.generate_buyer_filter()}"
        )
        if self.random.random() < 0.3:
            return Statement(
                f"SELECT id FROM ({text.replace('l.*', 'l.one')} ORDER BY b.id"
                f" {self.generate_limit()}) AS s"
            )
        return Statement(text)

    def generate_keyset_page(self) -> Statement:
        day, other_day = (self.generate_integer(59, null_probability=0.05) for _ in range(2))
        operator = self.choose_text("<", ">")
        first = self.choose_text(f"day {operator} {day}", f"day {operator}= {day}")
        second = self.choose_text(
            f"day = {day} AND id {operator} 700", f"day = {other_day}", "day IS NULL",
            f"day {operator} {other_day} AND amount > 50", f"day BETWEEN 5 AND {other_day}",
        )
        direction = self.generate_direction()
        return Statement(
            f"SELECT * FROM purchases WHERE ({first} OR {second})"
            f"{self.choose_text('', ' AND day > 20', ' AND day < 30')}"
            f" ORDER BY day{direction}, id{direction} {self.generate_limit()}",
            is_ordered=True,
        )

    def generate_grouped_page(self) -> Statement:
        joins = self.choose_text("LEFT", "LEFT", "INNER") + " JOIN purchases p ON b.id = buyer_id"
        joins += self.choose_text("", " AND p.day < 3", " LEFT JOIN goods g ON g.id = p.good_id")
        order = self.choose_text("", f"b.region{self.generate_direction()}, ", "2 DESC, ")
        condition = self.choose_text(self.generate_buyer_filter(), "p.amount IS DISTINCT FROM 7")
        grouping = self.choose_text("", "", ", p.day % 2", " HAVING count(p.id) > 6")
        return Statement(
            f"SELECT b.name, count(p.id), b.id FROM buyers b {joins} WHERE {condition}"
            f" GROUP BY b.id{grouping} ORDER BY {order}b.id DESC{', 2' * ('%' in grouping)}"
            f" {self.generate_limit()}",
            is_ordered=True,
        )

    def generate_extreme_values(self) -> Statement:
        calls = [
            f"{self.choose_text('min', 'max')}({self.choose_text('id', 'day', 'code', 'buyer_id')})"
            for _ in range(self.random.randint(2, 4))
        ]
        ending = self.choose_text("", "", "HAVING max(day) > 58", "HAVING min(id) > 1", "OFFSET 1")
        return Statement(f"SELECT {', '.join(calls)} FROM purchases {ending}")

    def generate_reordered_join(self) -> Statement:
        """The filters decide between the join orders, broadcasts and semi-joins that come first."""
        tables = ["buyers b", "purchases p", "goods g"]
        conditions = [
            "b.id = p.buyer_id", self.choose_text("g.id = p.good_id", "g.price = p.amount"),
            self.generate_buyer_filter(), self.generate_filter(),
            self.choose_text("true", "g.id = 7", "g.price > 3"),
        ]
        if self.random.random() < 0.5:
            tables.append(self.choose_text(
                "purchases q", "(SELECT buyer_id, max(id) AS id FROM purchases GROUP BY 1) q",
                "(purchases q LEFT JOIN goods h ON h.id = q.good_id AND h.price > 2)",
            ))
            conditions += ["q.buyer_id = b.id", self.choose_text("true", "q.id < 90")]
        correlation = self.choose_text(
            "s.buyer_id = b.id", "s.day = b.region", "s.day = p.day AND s.buyer_id = b.id",
            "s.good_id = g.id + 1", "s.buyer_id = b.id AND s.amount > p.amount",
        )
        selection = self.choose_text("s.id < 9", "s.day = 4", "s.code = 'c20'", "s.amount > 98")
        conditions.append(self.choose_text(
            "true", f"NOT EXISTS (SELECT FROM purchases s WHERE {correlation} AND {selection})",
            f"EXISTS (SELECT FROM purchases s WHERE {correlation} AND {selection})",
            f"EXISTS (SELECT FROM purchases s JOIN goods t ON t.id = s.good_id"
            f" WHERE {correlation} AND {selection})",
        ))
        self.random.shuffle(tables)
        source = f"FROM {', '.join(tables)} WHERE {' AND '.join(conditions)}"
        return Statement(self.choose_text(
            f"SELECT p.id, b.name {source}", f"SELECT g.price, count(*) {source} GROUP BY 1",
        ))

    def generate_key_list_lookup(self) -> Statement:
        column, step = self.choose_text("buyer_id", "day"), self.random.choice([1, 2, 7, 29])
        first = self.random.randint(0, 30)
        values = [first + step * index for index in range(self.random.randint(8, 12))]
        codes = ", ".join(f"'c{value}'" for value in values)
        return Statement("SELECT * FROM purchases WHERE " + self.choose_text(
            f"{column} IN {tuple(values)}", f"code IN ({codes})"
        ))

    def generate_statement(self) -> Statement:
        generators: list[Callable[[], Statement]] = [
            self.generate_disjunction_statement, self.generate_list_statement,
            self.generate_ordered_join, self.generate_ordered_join, self.generate_locking_query,
            self.generate_correlated_query, self.generate_lateral_join, self.generate_keyset_page,
            self.generate_grouped_page, self.generate_extreme_values, self.generate_reordered_join,
            self.generate_reordered_join, self.generate_key_list_lookup,
        ]
        return self.random.choice(generators)()


@pytest.fixture(params=DISTRIBUTIONS)
def cursors(
    shared_cluster: LocalCluster, postgres: PostgresServer, request: pytest.FixtureRequest
) -> Iterator[tuple[Cursor, Cursor]]:
    """Yields a cursor of PostgreSQL and one of the cluster, whose tables have the same rows."""
    oracle = open_cursor(dsn=postgres.uri, options="-c jit=off")
    cursor = open_cursor(**shared_cluster.get_connection_parameters())
    distribution, _, layout = request.param.partition("-")
    schema = SCHEMA.format(layout=PARTITIONED_LAYOUT if layout else PLAIN_LAYOUT)
    with closing(oracle.connection), closing(cursor.connection):
        oracle.execute(f"{schema} {ROWS} ANALYZE buyers, purchases, goods")
        cursor.execute(schema)
        for table, column in DISTRIBUTIONS[distribution].items():
            if column is None:
                cursor.execute("SELECT create_reference_table(%s)", [table])
            else:
                cursor.execute("SELECT create_distributed_table(%s, %s)", [table, column])
        cursor.execute(ROWS)
        cursor.execute("ANALYZE buyers, purchases, goods")
        yield oracle, cursor
        for server in (oracle, cursor):
            server.execute("DROP TABLE buyers, purchases, goods")


@pytest.mark.parametrize(
    "cursors", [*DISTRIBUTIONS, "by_id-partitioned", "by_buyer-partitioned"], indirect=True
)
def test_random_statements_equal_postgres(cursors: tuple[Cursor, Cursor]) -> None:
    mismatches = []
    for seed in SEEDS:
        statement = PlanQueryGenerator(seed).generate_statement()
        outcome = compare_statement(*cursors, statement)
        if outcome != "results":
            mismatches.append(f"seed {seed}: {statement.text if outcome == 'errors' else outcome}")
    assert not mismatches, "\n\n".join(sorted(mismatches, key=len)[:5])


def test_parameter_lists_equal_postgres(cursors: tuple[Cursor, Cursor]) -> None:
    pairs = ", ".join(f"(${index}, ${index + 1})" for index in range(1, 80, 2))
    values = ", ".join(f"${index}" for index in range(1, 81))
    for server in cursors:
        server.execute(
            f"PREPARE lists AS SELECT id, (day, good_id) IN ({pairs}), amount IN ({values})"
            " FROM purchases"
        )
    for seed in range(4):
        generator = PlanQueryGenerator(seed)
        arguments = ", ".join(generator.generate_integer(50, seed % 2 / 20) for _ in range(80))
        assert compare_statement(*cursors, Statement(f"EXECUTE lists({arguments})")) == "results"


@pytest.mark.parametrize("join", ["", "LEFT JOIN goods g ON g.id = p.good_id"])
def test_skip_locked_reads_further_pages(
    shared_cluster: LocalCluster, cursors: tuple[Cursor, Cursor], join: str
) -> None:
    _, cursor = cursors
    other = open_cursor(**shared_cluster.get_connection_parameters())
    with closing(other.connection):
        other.execute("BEGIN; SELECT FROM purchases WHERE id % 100 <> 0 FOR UPDATE")
        cursor.execute(
            f"BEGIN; SELECT p.id FROM purchases p {join} ORDER BY p.id LIMIT 9"
            " FOR UPDATE OF p SKIP LOCKED"
        )
        assert cursor.fetchall() == [(number,) for number in range(100, 1000, 100)]
        # No row beyond the limit has been locked.
        other.execute("SELECT id FROM purchases WHERE id % 100 = 0 FOR UPDATE SKIP LOCKED")
        assert sorted(other.fetchall()) == [(number,) for number in range(1000, 1600, 100)]
        for server in (cursor, other):
            server.execute("ROLLBACK")


@pytest.mark.parametrize("clauses", ["", "ORDER BY id", "WHERE id IN (1, 2, 3, 4, 5)"])
@pytest.mark.parametrize("is_distributed", [False, True])
def test_outer_limit_stops_locking_subquery(
    shared_cluster: LocalCluster, cursors: tuple[Cursor, Cursor], clauses: str, is_distributed: bool
) -> None:
    _, cursor = cursors
    cursor.execute("CREATE TABLE queued_jobs (id int PRIMARY KEY)")
    if is_distributed:
        cursor.execute("SELECT create_distributed_table('queued_jobs', 'id')")
    cursor.execute("INSERT INTO queued_jobs SELECT generate_series(1, 100)")
    query = f"SELECT id FROM (SELECT id FROM queued_jobs {clauses} FOR UPDATE) jobs LIMIT 3"
    other = open_cursor(**shared_cluster.get_connection_parameters())
    with closing(other.connection):
        cursor.execute(f"BEGIN; {query}")
        locked_rows = cursor.fetchall()
        other.execute("BEGIN; SELECT id FROM queued_jobs FOR UPDATE SKIP LOCKED")
        unlocked_rows = other.fetchall()
        for server in (cursor, other):
            server.execute("ROLLBACK")
    cursor.execute(f"DELETE FROM queued_jobs WHERE id IN ({query})")
    deleted_row_count = cursor.rowcount
    cursor.execute("DROP TABLE queued_jobs")
    assert len(locked_rows) == deleted_row_count == 3
    assert sorted(locked_rows + unlocked_rows) == [(number,) for number in range(1, 101)]


def test_pages_follow_rows_that_one_shard_has(cursors: tuple[Cursor, Cursor]) -> None:
    for server in cursors:
        server.execute(
            "INSERT INTO purchases (id, buyer_id, day) SELECT n, 1, -n / 50"
            " FROM generate_series(2001, 4000) AS n"
        )
    for ending in ("LIMIT 100", "LIMIT 7 OFFSET 1990", "LIMIT 3000", "LIMIT 900 FOR UPDATE"):
        for outputs, order in (("day", "day"), ("id", "day, id DESC")):
            query = f"SELECT {outputs} FROM purchases ORDER BY {order} {ending}"
            assert compare_statement(*cursors, Statement(query, is_ordered=True)) == "results"


def test_ordered_join_reads_few_rows(cursors: tuple[Cursor, Cursor]) -> None:
    _, cursor = cursors
    cursor.execute(
        "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) SELECT * FROM purchases p LEFT JOIN buyers b"
        " ON b.id = p.buyer_id ORDER BY p.day LIMIT 20"
    )
    assert any("Paged Read (actual rows=20 loops=1)" in line for (line,) in cursor.fetchall())
