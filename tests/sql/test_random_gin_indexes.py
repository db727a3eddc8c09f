"""Runs generated statements on a table with GIN indexes, and compares them with PostgreSQL."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness.seeds import list_seeds

ID_LIMIT = 1500
WORDS = ["cat", "cats", "Catalog", "dog", "bird", "fish", "a", "red", "x_y", "100%", "w" * 140]
INDEX_KEYS = [
    "(tags)", "(document)", "(document jsonb_path_ops)", "(title gin_trgm_ops)", "(amount, tags)",
    "((document -> 'a'))", "(to_tsvector('simple', title))", "(title, amount) WHERE amount > 2",
    "(lower(title) gin_trgm_ops, document)",
]
CREATE_TABLE = ("CREATE TABLE searched (id int {}, tags text[], document jsonb, title varchar,"
                " amount numeric)")


class StatementGenerator(random.Random):
    def draw_json(self, depth: int = 2) -> object:
        kind = self.randrange(4) if depth > 0 else 0
        if kind == 0:
            return self.choice([1, 1.0, 2, "a", "b", "1", True, None])
        items = [self.draw_json(depth - 1) for _ in range(self.randrange(3))]
        return items if kind == 1 else {self.choice("abc"): item for item in items}

    def draw_document(self) -> str:
        return f"'{json.dumps(self.draw_json())}'"

    def draw_array(self, elements: list[str]) -> str:
        return "'{" + ",".join(self.choices([*elements, "NULL"], k=self.randrange(4))) + "}'"

    def draw_title(self) -> str:
        return " ".join(self.choices(WORDS, k=self.randrange(4)))

    def draw_values(self) -> dict[str, str]:
        values = {"tags": self.draw_array(WORDS), "document": self.draw_document(),
                  "title": f"'{self.draw_title()}'",
                  "amount": self.choice(["1", "1.0", "3", "7.5"])}
        return {name: "NULL" if self.random() < 0.05 else text for name, text in values.items()}

    def draw_insert(self, ids: list[int]) -> str:
        rows = (f"({row_id}, {', '.join(self.draw_values().values())})" for row_id in ids)
        return f"INSERT INTO searched VALUES {', '.join(rows)} ON CONFLICT DO NOTHING"

    def draw_test(self) -> str:
        word, other = self.choices(WORDS[:8], k=2)
        pattern = "".join(self.choices([*WORDS, "%", "%", "_", " ", "at", "\\%"], k=3))
        expression = "".join(self.choices(
            [*WORDS[:6], "^", "$", ".", "|", "s?", "(dog|red)", "(at)*", "[a-c]", " ", "t+",
             "g{0,1}"], k=3))
        path = self.choice(["$.a", "$.a.b", "$[*].a", "$.*", "$", "$.b[0]", "$ ? (@.a == 1).b"])
        literal = self.choice(["1", '"a"', "null", "true"])
        return self.choice([
            f"tags {self.choice(['@>', '<@', '&&', '='])} {self.draw_array(WORDS)}",
            f"{self.draw_array(WORDS)} {self.choice(['@>', '<@'])} tags",
            f"document @> {self.draw_document()}", f"document -> 'a' @> {self.draw_document()}",
            f"document ? '{self.choice('abc1')}'",
            f"document {self.choice(['?|', '?&'])} {self.draw_array(list('abc'))}",
            f"document @@ '{self.choice(['', 'strict '])}{path} == {literal}'",
            f"document @? '{path} ? (@ == {literal} {self.choice(['||', '&&'])} @.b == 2)'",
            f"title {self.choice(['LIKE', 'ILIKE'])} '{pattern}'", f"lower(title) LIKE '%{word}%'",
            f"title ILIKE ANY (ARRAY['%{word}%', '{other}%'])",
            f"title {self.choice(['~', '~*'])} '{expression}'",
            f"title {self.choice(['%', '%>', '%>>', '=', '>='])} '{self.draw_title()}'",
            f"amount {self.choice(['=', '<', '>='])} 3", "amount IN (1, 7.5)", "amount > 2",
            f"to_tsvector('simple', title) @@ '{word}{self.choice(['', ':*'])}"
            f" {self.choice(['&', '|', '<->', '& !', '| !'])} {other}'",
            f"id < {self.randrange(ID_LIMIT)}",
        ])

    def draw_condition(self) -> str:
        return self.choice(["{}", "{}", "{} AND {}", "{} OR {}", "({} OR {}) AND NOT {}"]).format(
            *(self.draw_test() for _ in range(3)))

    def draw_write(self) -> str:
        name, value = self.choice(list(self.draw_values().items()))
        condition = f"id % 20 = {self.randrange(20)} AND ({self.draw_condition()})"
        return self.choice([
            self.draw_insert(self.sample(range(ID_LIMIT), 20)),
            f"UPDATE searched SET {name} = {value} WHERE {condition}",
            f"UPDATE searched SET title = title || ' dog', tags = tags[2:] WHERE {condition}",
            f"UPDATE searched SET id = id + {ID_LIMIT * self.randrange(10**4)} WHERE {condition}",
            f"DELETE FROM searched WHERE {condition}",
        ])


@pytest.mark.parametrize("seed", list_seeds(4))
def test_results_equal_postgres(shared_cluster, postgres, seed):
    generator = StatementGenerator(seed)
    with postgres.open_connection() as oracle, shared_cluster.open_connection() as connection:
        def execute_on_both(statement: str) -> None:
            assert connection.execute(statement).rowcount == oracle.execute(statement).rowcount, (
                statement)

        oracle.execute("CREATE EXTENSION pg_trgm")
        execute_on_both("DROP TABLE IF EXISTS searched")
        execute_on_both(CREATE_TABLE.format("PRIMARY KEY" if seed % 4 < 3 else ""))
        if seed % 4 > 0:
            connection.execute("SELECT create_distributed_table('searched', 'id')")
        for keys in generator.sample(INDEX_KEYS, 7):
            execute_on_both(generator.draw_insert(generator.sample(range(ID_LIMIT), 150)))
            mode = generator.choice(["", "CONCURRENTLY"])
            connection.execute(f"CREATE INDEX {mode} ON searched USING gin {keys}")
        indexed_count = 0
        try:
            for number in range(300):
                if number % 20 in (5, 15):
                    execute_on_both("BEGIN" if number % 20 == 5 else
                                    generator.choice(["COMMIT", "ROLLBACK"]))
                if number % 4 == 0:
                    execute_on_both(generator.draw_write())
                query = f"SELECT id FROM searched WHERE {generator.draw_condition()} ORDER BY id"
                assert list(connection.execute(query)) == list(oracle.execute(query)), query
                indexed_count += "Inverted" in str(list(connection.execute(f"EXPLAIN {query}")))
        finally:
            oracle.execute("ROLLBACK; DROP EXTENSION pg_trgm")
        assert indexed_count > 60
        connection.execute("SELECT tessera_check_indexes('searched')")
        execute_on_both("DROP TABLE searched")


def test_concurrent_build_has_the_rows_of_all_writers(shared_cluster):
    is_built = Event()

    def change_rows(seed: int) -> int:
        generator = random.Random(seed)
        change_count = 0
        with shared_cluster.open_connection() as writer:
            while not is_built.is_set():
                row_id = 2 * generator.randrange(30000) + seed
                change_count += writer.execute(generator.choice([
                    "UPDATE tagged SET tags = ARRAY[tags[2], tags[2] + 1] WHERE id = %s",
                    "UPDATE tagged SET id = -id - 2 WHERE id = %s",
                    "INSERT INTO tagged VALUES (%s, '{7}')"
                    " ON CONFLICT (id) DO UPDATE SET tags = '{7}'",
                ]), [row_id]).rowcount
        return change_count

    with shared_cluster.open_connection() as connection, ThreadPoolExecutor() as pool:
        connection.execute("CREATE TABLE tagged (id int PRIMARY KEY, tags int[])")
        connection.execute("SELECT create_distributed_table('tagged', 'id')")
        connection.execute("INSERT INTO tagged SELECT id, ARRAY[id % 10, id % 7]"
                           " FROM generate_series(1, 60000) AS id")
        writers = [pool.submit(change_rows, seed) for seed in range(2)]
        try:
            connection.execute("CREATE INDEX CONCURRENTLY ON tagged USING gin (tags)")
            connection.execute("REINDEX INDEX CONCURRENTLY tagged_tags_idx")
        finally:
            is_built.set()
        assert all(writer.result() > 0 for writer in writers)
        connection.execute("SELECT tessera_check_indexes('tagged')")
        indexed, scanned = (
            connection.execute(f"SELECT id FROM tagged WHERE {test} ORDER BY id").fetchall()
            for test in ["tags @> '{7}'", "7 = ANY (tags)"])
        assert indexed == scanned
        connection.execute("DROP TABLE tagged")
