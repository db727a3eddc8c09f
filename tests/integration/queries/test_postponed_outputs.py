"""Calls in a select list run as often as in PostgreSQL, and for the same rows."""

from harness.promises import check_equal
from harness.statements import run_statement

QUERIES = [
    "SELECT {next}, generate_series(1, 3)",
    "SELECT id, {next}, unnest('{{a,b}}'::text[]), currval('s') FROM items ORDER BY id LIMIT 5",
    "SELECT {next} + generate_series(1, 2) FROM items ORDER BY id",
    "SELECT generate_series({next}, 5) FROM items ORDER BY id LIMIT 6",
    "SELECT id, generate_series(1, 2) FROM items WHERE {next} > 1 ORDER BY id LIMIT 3",
    "SELECT {next}, {next}, generate_series(1, 2) FROM items ORDER BY 3, 1 DESC LIMIT 3",
    "SELECT DISTINCT ON (id % 3) id % 3, {next}, generate_series(1, 2) FROM items ORDER BY 1",
    "SELECT {next}, {next} * 10 FROM items ORDER BY 1 DESC LIMIT 2",
    "SELECT {next}, {next} FROM items ORDER BY 2, 1 LIMIT 2",
    "SELECT id, {next} FROM items ORDER BY id FETCH FIRST 3 ROWS WITH TIES",
    "SELECT id, {next}, generate_series(1, 2) FROM items ORDER BY id FETCH FIRST 3 ROWS WITH TIES",
    "SELECT DISTINCT ON (id) id, {next} FROM items ORDER BY id FETCH FIRST 2 ROWS WITH TIES",
    "SELECT DISTINCT ON (id % 5, id % 2) {next} FROM items ORDER BY id % 5"
    " OFFSET 1 FETCH FIRST 2 ROWS WITH TIES",
    "SELECT (SELECT {next} FROM items other WHERE id = items.id) FROM items ORDER BY -id LIMIT 2",
    "SELECT sum({next}) OVER w FROM items WINDOW w AS (ORDER BY id) ORDER BY sum({next}) OVER w",
    "SELECT {next}, generate_series({next}, 4)",
    "SELECT {next}, generate_series({next}, 9), {next}, generate_series(1, {next} % 3), id"
    " FROM items ORDER BY id LIMIT 12",
    "SELECT unnest('{{1,2}}'::int[]), {next}, generate_series({next}, 3), currval('s')"
    " FROM generate_series(1, 3)",
    "SELECT lag({next}) OVER (), lag({next}) OVER () FROM items ORDER BY 1, 2",
    "SELECT sum({next}) OVER () ORDER BY -sum({next}) OVER ()",
    "SELECT max({next}) OVER () FROM items ORDER BY sum({next}) OVER ()",
    "SELECT -sum({next}) OVER () FROM items ORDER BY -sum({next}) OVER (), -sum({next}) OVER ()",
    "SELECT sum({next}) OVER (), sum({next}) OVER () FROM items ORDER BY 2, sum({next}) OVER ()",
    "SELECT id FROM (SELECT id, sum({next}) OVER w + 1 FROM items WINDOW w AS (ORDER BY id)"
    " ORDER BY sum({next}) OVER w + 1) ordered",
]


def run_queries(server, distribution=""):
    """Returns each query with its rows and its number of calls."""
    results = []
    with server.open_connection() as connection:
        connection.execute(f"""
            CREATE SEQUENCE s; CREATE TABLE items (id int PRIMARY KEY); {distribution};
            INSERT INTO items SELECT generate_series(1, 20)""")
        for query in QUERIES:
            connection.execute("SELECT setval('s', 1, false)")
            rows = connection.execute(query.format(next="nextval('s')")).fetchall()
            results.append((query, rows, connection.execute("SELECT currval('s')").fetchone()))
        connection.execute("DROP TABLE items; DROP SEQUENCE s")
    return results


def test_calls_equal_postgres(database, postgres):
    """SQL-1: the rows and the number of calls are PostgreSQL's."""
    results = run_queries(database, "SELECT create_distributed_table('items', 'id')")
    for actual, expected in zip(results, run_queries(postgres), strict=True):
        check_equal(actual, expected)


def test_unsupported_call_order_is_rejected(database):
    """SQL-1: a query whose calls would differ from PostgreSQL's gets 0A000."""
    connection = database.open_connection()
    connection.execute("""CREATE SEQUENCE s; CREATE TABLE items (id int PRIMARY KEY);
        CREATE FUNCTION list_ids() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT nextval(''s'')'""")
    for query in (
        "SELECT nextval('s'), list_ids()",
        "SELECT 2 * -sum(nextval('s')) OVER () ORDER BY -sum(nextval('s')) OVER ()",
        "SELECT (SELECT nextval('s') + id) FROM items ORDER BY id LIMIT 2 FOR UPDATE",
    ):
        check_equal(run_statement(connection, query), "0A000")
