"""Times GIN builds, searches and writes, and text search functions, on PostgreSQL-protocol servers.

The servers alternate in each repetition, and must give equal results. A server's CPU time is that
of the local processes whose command lines contain its PATTERN, such as a data directory, and of
their children.
"""

import argparse
import random
import statistics
import subprocess
import time
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

import psycopg

VOCABULARY_SIZE = 50_000
INDEXES = {
    "array": "tags", "jsonb": "details", "trigram": "title gin_trgm_ops", "tsvector": "terms",
}
# {0} is a common word, {1} a less common one, and {2} a rare one.
CONDITIONS = {
    "rare tag": "tags @> '{{{2}}}'",
    "two tags": "tags @> '{{{0},{1}}}'",
    "common tag": "tags && '{{{0}}}'",
    "jsonb": """details @> '{{"kind": "{1}", "size": 3}}'""",
    "ILIKE": "title ILIKE '%{2}%'",
    "similarity": "title % '{1} {2} {0}'",
    "words": "terms @@ websearch_to_tsquery('english', '{0} {1}')",
    "prefix": "terms @@ to_tsquery('english', '{2}:*')",
}
QUERIES = {name: f"SELECT count(*), sum(id) FROM documents WHERE {condition}"
           for name, condition in CONDITIONS.items()} | {
    "ten best": "SELECT id FROM documents, plainto_tsquery('english', '{1}') AS query"
                " WHERE terms @@ query ORDER BY ts_rank(terms, query) DESC, id LIMIT 10",
}
SCANS = {
    "to_tsvector": "SELECT sum(length(to_tsvector('english', body))) FROM documents",
    "word_similarity": "SELECT count(*) FROM documents WHERE word_similarity('{1}', title) > 0.5",
    "unaccent": "SELECT sum(length(unaccent(title))) FROM documents",
}
INSERT = ("INSERT INTO documents SELECT -id, title, body, tags, details FROM documents"
          " WHERE id BETWEEN 1 AND 10000")


def list_words() -> list[str]:
    generator = random.Random(1)
    return ["".join(generator.choice("bcdfghklmnprstvw") + generator.choice("aeiou")
                    for _ in range(generator.randint(3, 5))) for _ in range(VOCABULARY_SIZE)]


class Server:
    def __init__(self, connection_string: str, process_pattern: str) -> None:
        self.connection = psycopg.connect(connection_string, autocommit=True)
        self.process_pattern = process_pattern

    def load_table(self, row_count: int, words: list[str]) -> None:
        self.connection.execute(
            "CREATE EXTENSION IF NOT EXISTS pg_trgm; CREATE EXTENSION IF NOT EXISTS unaccent;"
            "DROP TABLE IF EXISTS documents;"
            "CREATE TABLE documents (id int PRIMARY KEY, title text, body text, tags text[],"
            " details jsonb,"
            " terms tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)")
        with suppress(psycopg.errors.UndefinedFunction):
            self.connection.execute("SELECT create_distributed_table('documents', 'id')")
        generator = random.Random(2)
        weights = list(accumulate(1 / rank for rank in range(10, len(words) + 10)))
        with self.connection.cursor().copy("COPY documents FROM STDIN") as copy:
            for row_id in range(1, row_count + 1):
                row = generator.choices(words, cum_weights=weights, k=19)
                copy.write(f"{row_id}\t{' '.join(row[:3])}\t{' '.join(row[3:15])}\t"
                           f"{{{','.join(row[15:18])}}}\t"
                           f'{{"kind": "{row[18]}", "size": {row_id % 10}, "open": true}}\n')
        self.connection.execute("VACUUM ANALYZE documents")

    def get_cpu_seconds(self) -> float:
        def list_process_ids(*options: str) -> list[str]:
            result = subprocess.run(["pgrep", *options], capture_output=True, text=True)
            return result.stdout.split()

        parent_ids = list_process_ids("--ignore-ancestors", "--full", self.process_pattern)
        nanoseconds = 0
        for process_id in {*parent_ids, *list_process_ids("--parent", ",".join(parent_ids))}:
            for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
                with suppress(OSError):
                    nanoseconds += int(path.read_text().split()[0])
        return nanoseconds / 1e9

    def time_statements(self, statements: list[str]) -> tuple[float, float, list[object]]:
        """Returns the mean wall and CPU time in milliseconds, and the results."""
        start_cpu_seconds = self.get_cpu_seconds()
        start_time = time.monotonic()
        cursors = [self.connection.execute(statement, prepare=False) for statement in statements]
        wall_seconds = time.monotonic() - start_time
        cpu_seconds = self.get_cpu_seconds() - start_cpu_seconds
        return (1000 * wall_seconds / len(statements), 1000 * cpu_seconds / len(statements),
                [cursor.fetchall() if cursor.description else None for cursor in cursors])


def compare_servers(name: str, servers: list[Server], statements: list[str], repeat_count: int,
                    setup: str = "SELECT") -> None:
    runs: dict[Server, list[tuple[float, float, list[object]]]] = {server: [] for server in servers}
    for server in servers * repeat_count:
        server.connection.execute(setup)
        runs[server].append(server.time_statements(statements))
    cells = []
    for server_runs in runs.values():
        wall_times, cpu_times, results = zip(*server_runs)
        if results[0] != runs[servers[0]][0][2]:
            raise RuntimeError(f"the servers have different results for {name}")
        cells.append(f"{statistics.median(wall_times):10.2f} [{max(wall_times):9.2f}]"
                     f" CPU {statistics.median(cpu_times):9.2f}")
    print(f"{name:18}", *cells, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", nargs=2, action="append", required=True,
                        metavar=("CONNECTION_STRING", "PATTERN"))
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only-queries", action="store_true", help="use the existing table")
    arguments = parser.parse_args()
    servers = [Server(*server) for server in arguments.server]
    words = list_words()
    word_sets = [(words[index % 10], words[100 + index], words[20_000 + index])
                 for index in range(50)]
    print("Milliseconds for each statement and server: median [maximum], and the median CPU time")
    if not arguments.only_queries:
        for server in servers:
            server.load_table(arguments.rows, words)
        for name, scan in SCANS.items():
            compare_servers(name, servers, [scan.format(*word_sets[0])], arguments.repeats)
        for name, key in INDEXES.items():
            compare_servers(f"build {name}", servers,
                            [f"CREATE INDEX {name}_index ON documents USING gin ({key})"],
                            arguments.repeats, f"DROP INDEX IF EXISTS {name}_index")
    for name, query in QUERIES.items():
        compare_servers(name, servers, [query.format(*word_set) for word_set in word_sets],
                        arguments.repeats)
    if not arguments.only_queries:
        compare_servers("insert 10,000", servers, [INSERT], arguments.repeats,
                        "DELETE FROM documents WHERE id < 0")


if __name__ == "__main__":
    main()
