"""Generates queries whose results depend on the order of rows, or of calls with side effects."""

from dataclasses import dataclass
from random import Random

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, queue_id int, priority int, score int, is_ready bool);
CREATE INDEX ON jobs (priority) WHERE is_ready;
CREATE TABLE queues (id int PRIMARY KEY, code int);
CREATE TABLE notes (job_id int, id int, author_id int, PRIMARY KEY (job_id, id));
CREATE SEQUENCE counter;
"""
# `priority` and `score` are unique. Each job has a queue, and up to three notes.
ROWS = """
INSERT INTO jobs SELECT n, n % 7, n * 7919 % 100003, n * 6007 % 100003, n % 5 <> 0
FROM generate_series(1, {job_count}) AS n;
INSERT INTO queues SELECT n, n * 2 FROM generate_series(0, 6) AS n;
INSERT INTO notes SELECT n / 3, n % 3, nullif(n * 31 % {job_count}, 5)
FROM generate_series(3, 3 * {job_count}) AS n WHERE n % 3 < n / 3 % 4;
ANALYZE jobs, queues, notes;
"""
NEXT_VALUE = "nextval('counter')"
CURRENT_VALUE = "currval('counter')"


@dataclass(frozen=True)
class OrderedJoin:
    """A query without ORDER BY, whose first column identifies the row of its ordered source."""

    text: str
    # The same query, with the order of that source as its ORDER BY.
    sorted_text: str


class EvaluationOrderGenerator:
    def __init__(self, seed: int, job_count: int) -> None:
        self.random = Random(seed)
        self.job_count = job_count

    def choose_text(self, *texts: str) -> str:
        return self.random.choice(texts)

    def generate_limit(self) -> str:
        offset = self.choose_text("", "", f" OFFSET {self.random.randrange(20)}")
        return f"LIMIT {self.random.choice([1, 3, 25])}{offset}"

    def generate_ordered_source(self) -> str:
        """Returns the FROM item s (position, value), whose `position` is unique and ascending."""
        row_count = self.random.choice([5, 40, self.job_count])
        values = [str(self.random.randrange(50)) for _ in range(20)] + ["NULL"]
        self.random.shuffle(values)
        rows = ", ".join(f"({index}, {value})" for index, value in enumerate(values))
        query = self.choose_text(
            "SELECT score, id FROM jobs ORDER BY score",
            "SELECT -id, id FROM jobs WHERE is_ready ORDER BY id DESC",
            f"SELECT score, id / 2 FROM jobs ORDER BY score LIMIT {row_count}",
            "SELECT -id, id FROM notes WHERE job_id = 7 ORDER BY notes.id DESC",
            "SELECT -queue_id, count(*)::int % 9 FROM jobs GROUP BY queue_id ORDER BY 1",
            f"SELECT -n, n FROM generate_series({row_count}, 0, -1) AS n",
            f"SELECT n, v FROM unnest(ARRAY[{', '.join(values)}]) WITH ORDINALITY AS u (v, n)",
            f"VALUES {rows}",
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 30)"
            " SELECT n, 30 - n FROM r",
            "WITH w AS MATERIALIZED (SELECT score, id FROM jobs ORDER BY score) TABLE w",
        )
        return f"({query}) AS s (position, value)"

    def generate_join_target(self, alias: str) -> tuple[str, str]:
        """Returns a FROM item that has the column id, and its condition."""
        item, column = self.random.choice([
            ("jobs", "id"), ("jobs", "score"), ("queues", "id"), ("queues", "code"),
            ("notes", "job_id"), ("notes", "author_id"),
            ("(SELECT author_id, max(id) AS id FROM notes GROUP BY author_id)", "author_id"),
            ("(SELECT job_id, notes.id FROM notes JOIN jobs ON jobs.id = job_id)", "job_id"),
        ])
        residual = self.choose_text("", "", f" AND ({alias}.id + position) % 3 <> 0")
        return f"{item} AS {alias}", f"{alias}.{column} = value{residual}"

    def generate_ordered_join(self) -> OrderedJoin:
        outputs, clause, conditions = ["position"], self.generate_ordered_source(), ["true"]
        for alias in ("a", "b")[:self.random.randint(1, 2)]:
            item, condition = self.generate_join_target(alias)
            kind = self.choose_text("JOIN", "LEFT JOIN", "EXISTS", "NOT EXISTS", "IN", "INEQUALITY")
            if kind.endswith("JOIN"):
                clause += f" {kind} {item} ON {condition}"
                outputs.append(f"{alias}.id")
            elif kind == "INEQUALITY":
                clause += f" LEFT JOIN queues AS {alias} ON {alias}.id > 4 + value % 3"
            elif kind == "IN":
                conditions.append("value IN (SELECT author_id FROM notes)")
            else:
                conditions.append(f"{kind} (SELECT FROM {item} WHERE {condition})")
        limit = self.choose_text("", self.generate_limit())
        # The matches of one row have no order, so a LIMIT can return any of them.
        text = (
            f"SELECT {', '.join(outputs[:1] if limit else outputs)} FROM {clause}"
            f" WHERE {' AND '.join(conditions)}"
        )
        return OrderedJoin(f"{text} {limit}", f"{text} ORDER BY position {limit}")

    def generate_effectful_condition(self) -> str:
        conditions = [
            f"({NEXT_VALUE} + jobs.id * 3) % 3 <> 0",
            "set_config('test.value', jobs.id::text, true)::int % 2 = 0",
            f"(SELECT {NEXT_VALUE} + jobs.id * 2) % 2 = 0",
        ]
        locks = ["pg_try_advisory_lock(7, jobs.id)", "pg_try_advisory_xact_lock(7, jobs.score)"]
        return self.choose_text(*conditions, *locks)

    def generate_queue_query(self) -> str:
        """Returns a query that filters jobs by a call with side effects, and takes the first."""
        order = self.choose_text("jobs.id", "jobs.id DESC", "priority", "priority DESC", "score")
        # No index has the order of `score`, so the condition is evaluated for all rows.
        condition = (
            f"{NEXT_VALUE} + jobs.id > 0" if order == "score"
            else self.generate_effectful_condition()
        )
        table = self.choose_text("jobs", "jobs", "(SELECT * FROM jobs WHERE id > 2) AS jobs")
        if self.random.random() < 0.2:
            table += f" CROSS JOIN LATERAL (SELECT {condition} AS is_taken OFFSET 0) AS attempt"
            condition = "is_taken"
        join = self.choose_text(
            "", "", "JOIN queues ON queues.id = queue_id", "LEFT JOIN queues ON code = queue_id",
            "LEFT JOIN notes ON job_id = jobs.id",
        )
        output = self.choose_text("0", NEXT_VALUE, CURRENT_VALUE, "current_setting('test.value')")
        query = (
            f"SELECT jobs.id, {output} AS value FROM {table} {join}"
            f" WHERE is_ready AND {condition} ORDER BY {order}"
        )
        limit = self.generate_limit()
        return self.choose_text(
            f"{query} {limit}",
            f"{query} {limit}",
            f"SELECT *, {NEXT_VALUE} FROM ({query}) AS taken {limit}",
            f"WITH taken AS ({query}) SELECT *, {CURRENT_VALUE} FROM taken {limit}",
            f"SELECT array_agg(id), max(value) FROM ({query} {limit}) AS taken",
        )

    def generate_window_call(self) -> str:
        # The division fails for one row.
        value = self.choose_text(
            "id", NEXT_VALUE, f"{NEXT_VALUE} + id", CURRENT_VALUE,
            f"100 / (id - {self.random.randint(1, 12)})",
            f"(SELECT {NEXT_VALUE} + id)",
        )
        count = self.choose_text("1", "2", f"({NEXT_VALUE} % 3 + 1)::int")
        condition = self.choose_text("id % 2 = 0", f"{NEXT_VALUE} % 2 = 0")
        call = self.choose_text(
            f"first_value({value})", f"last_value({value})", f"nth_value({value}, {count})",
            f"lag({value}, {count})", f"lead({value}, {count}, {NEXT_VALUE})", f"ntile({count})",
            f"sum({value})", f"min({value})", f"count({value}) FILTER (WHERE {condition})",
            "row_number()",
        )
        return f"{call} OVER w"

    def generate_window_query(self) -> str:
        keys = self.choose_text(
            "", "", "ORDER BY score", "PARTITION BY queue_id % 2 ORDER BY score",
            f"ORDER BY {NEXT_VALUE} DESC",
        )
        frame = self.choose_text(
            "", "", "ROWS 1 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
            "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
            "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
            "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW",
        )
        ending = self.choose_text("", "", "LIMIT 4", "ORDER BY score LIMIT 4")
        # Below a sort, PostgreSQL reorders and merges the calls of one row.
        call_count = 1 if "ORDER BY" in ending else self.random.randint(1, 3)
        outputs = [self.generate_window_call() for _ in range(call_count)]
        outputs.append(self.choose_text("number", NEXT_VALUE, CURRENT_VALUE))
        self.random.shuffle(outputs)
        source = (
            f"(SELECT *, {self.choose_text('0', NEXT_VALUE)} AS number"
            " FROM (SELECT * FROM jobs WHERE id <= 12 ORDER BY id) AS sorted) AS numbered"
        )
        return f"SELECT {', '.join(outputs)} FROM {source} WINDOW w AS ({keys} {frame}) {ending}"
