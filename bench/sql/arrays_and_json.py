"""Times queries on arrays, JSON and formatting functions on PostgreSQL-protocol servers.

The servers alternate in each repetition and must return the same results. The table typed_rows is
distributed on a server that has create_distributed_table.
"""

import argparse
import json
import statistics
import time
from contextlib import suppress
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]
SETUP = """INSERT INTO typed_rows SELECT n, ARRAY['a' || n % 100, 'b', 'c' || n % 7],
    jsonb_build_object('id', n, 'kind', 'k' || n % 50, 'price', n / 100.0,
                       'tags', '[1, 2, 3]'::json,
                       'buyer', jsonb_build_object('name', md5(n::text), 'zip', n % 1000)),
    timestamptz '2025-01-01' + n * interval '1 minute' FROM generate_series(1, {}) n"""
QUERIES = {
    "keys = ANY, 10": "SELECT count(*) FROM typed_rows WHERE id = ANY (%(few)s::int[])",
    "keys = ANY, 10,000": "SELECT count(*) FROM typed_rows WHERE id = ANY (%(many)s::int[])",
    "filter = ANY, 10,000": "SELECT count(*) FROM typed_rows WHERE -id <> ALL (%(many)s::int[])",
    "array @>": "SELECT count(*) FROM typed_rows WHERE tags @> '{a7,b}'",
    "unnest of a column": "SELECT count(DISTINCT tag) FROM typed_rows, unnest(tags) tag",
    "array_agg": "SELECT cardinality(array_agg(id)) FROM typed_rows",
    "array_agg ORDER BY": "SELECT (array_agg(id ORDER BY at DESC))[2] FROM typed_rows",
    "percentile_cont": "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM typed_rows",
    "large array in and out": "SELECT length(%(array)s::int[]::text)",
    "large array unnest": "SELECT sum(n) FROM unnest(%(array)s::int[]) n",
    "jsonb ->>": "SELECT count(*) FROM typed_rows WHERE document -> 'buyer' ->> 'zip' = '7'",
    "jsonb @>": """SELECT count(*) FROM typed_rows WHERE document @> '{"kind": "k7"}'""",
    "jsonb @?": "SELECT count(*) FROM typed_rows WHERE document @? '$.tags[*] ? (@ > 2)'",
    "jsonb output": "SELECT sum(length(document::text)) FROM typed_rows",
    "jsonb_set": "SELECT count(jsonb_set(document, '{buyer,zip}', '0')) FROM typed_rows",
    "jsonb sort": "SELECT id FROM typed_rows ORDER BY document OFFSET 100000 LIMIT 1",
    "jsonb_array_elements":
        "SELECT count(*) FROM typed_rows, jsonb_array_elements(document->'tags')",
    "json_agg of rows": "SELECT length(json_agg(t)::text) FROM typed_rows t",
    "large jsonb in and out": "SELECT length(%(document)s::jsonb::text)",
    "large json elements": "SELECT count(e -> 'id') FROM json_array_elements(%(document)s::json) e",
    "to_char": "SELECT max(to_char(at, 'YYYY-MM-DD HH24:MI')) FROM typed_rows",
    "regexp_replace": "SELECT max(regexp_replace(tags[1], '[0-9]+', 'n', 'g')) FROM typed_rows",
}


def load_table(connection: Connection, row_count: int) -> None:
    connection.execute("DROP TABLE IF EXISTS typed_rows")
    connection.execute("CREATE TABLE typed_rows"
                       " (id int PRIMARY KEY, tags text[], document jsonb, at timestamptz)")
    with suppress(psycopg.errors.UndefinedFunction):
        connection.execute("SELECT create_distributed_table('typed_rows', 'id')")
    connection.execute(SETUP.format(row_count))
    connection.execute("VACUUM ANALYZE typed_rows")


def make_parameters(row_count: int) -> dict[str, str]:
    def format_array(size: int) -> str:
        return "{%s}" % ",".join(str(index * 7919 % row_count) for index in range(size))

    items = [{"id": index, "name": f"item {index}", "price": index / 4, "tags": ["a", "b"]}
             for index in range(row_count // 2)]
    return {"few": format_array(10), "many": format_array(10_000),
            "array": format_array(5 * row_count), "document": json.dumps(items)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", metavar="CONNECTION_STRING")
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    connections = [psycopg.connect(server, autocommit=True) for server in arguments.servers]
    for connection in connections:
        load_table(connection, arguments.rows)
    parameters = make_parameters(arguments.rows)
    print("Milliseconds for each server: median [minimum, maximum]")
    for name, query in QUERIES.items():
        durations: list[list[float]] = [[] for _ in connections]
        results = set()
        for _ in range(arguments.repeats):
            for connection, samples in zip(connections, durations):
                start = time.perf_counter()
                results.add(connection.execute(query, parameters).fetchone())
                samples.append(1000 * (time.perf_counter() - start))
        if len(results) != 1:
            raise SystemExit(f"{name}: the results differ: {results}")
        cells = [f"{statistics.median(samples):8.1f} [{min(samples):.1f}, {max(samples):.1f}]"
                 for samples in durations]
        print(f"{name:24}", *(f"{cell:28}" for cell in cells), flush=True)


if __name__ == "__main__":
    main()
