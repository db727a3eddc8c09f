"""Stored definitions that select or expand the fields of a table's row."""

from harness.programs import run_program
from harness.promises import check_equal

LAST_ROW = "((array_agg(p ORDER BY id DESC))[1])"
ALL_ROWS = "unnest((SELECT array_agg(p) FROM payments p))"
QUERIES = [
    "SELECT (p).* FROM payments p",
    "SELECT (payments).* FROM payments",
    "SELECT ROW((p).*)::text FROM payments p (key)",
    "SELECT (v).* FROM view_0 v",
    "SELECT cents(p), (p).fee FROM payments p",
    "SELECT (p).* FROM payments p UNION ALL SELECT 0, 0, 0",
    "SELECT ROW((p).*, 0)::text, to_jsonb(p)::text FROM payments p",
    "SELECT (s.p).* FROM (SELECT p FROM payments p) s WHERE (s.p).cents > 100",
    "SELECT ((SELECT p FROM payments p WHERE p.id = q.id + 1)).cents FROM payments q",
    "WITH rows AS (SELECT p FROM payments p) SELECT (p).fee, sum((p).cents) FROM rows GROUP BY 1",
    f"SELECT {LAST_ROW}.* FROM payments p",
    f"SELECT {LAST_ROW}.cents FROM payments p ORDER BY cents",
    f"SELECT cents, to_jsonb(s)::text FROM (SELECT {LAST_ROW}.cents::int8 FROM payments p) s",
    f"SELECT * FROM {ALL_ROWS}",
    f"SELECT * FROM {ALL_ROWS} WITH ORDINALITY u (a, b, c, number)",
    f"SELECT cents, note FROM {ALL_ROWS} u, (SELECT 'own' AS note) notes",
]
SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, obsolete int, cents int, fee int);
    ALTER TABLE payments DROP obsolete;
    INSERT INTO payments VALUES (1, 100, 1), (2, 200, 2)"""
MIGRATION = """
    ALTER TABLE payments RENAME cents TO gross_cents;
    ALTER TABLE payments RENAME fee TO cents;
    ALTER TABLE payments ADD fee int DEFAULT 7, ADD note text DEFAULT 'added'"""


def migrate_views(connection):
    connection.execute(SCHEMA)
    for index, query in enumerate(QUERIES):
        connection.execute(f"CREATE VIEW view_{index} AS {query}")
    connection.execute(MIGRATION)


def read_views(connection):
    """Returns the column names and the rows of each view, by its query."""
    results = {}
    for index, query in enumerate(QUERIES):
        cursor = connection.execute(f"TABLE view_{index} ORDER BY 1")
        results[query] = [column.name for column in cursor.description], cursor.fetchall()
    return results


def test_record_views_survive_migration_and_dump(database, postgres):
    """DDL-6: views and their dumps keep their fields when a table's columns change."""
    with postgres.open_connection() as reference, reference.transaction(force_rollback=True):
        migrate_views(reference)
        expected = read_views(reference)
    connection = database.open_connection()
    migrate_views(connection)
    check_equal(read_views(connection), expected)
    dump = run_program(
        "pg_dump", "--no-owner", "--inserts", environment=database.get_tool_environment()).stdout
    script = "\n".join(line for line in dump.splitlines() if not line.startswith("\\"))
    with postgres.open_connection() as reference, reference.transaction(force_rollback=True):
        connection.execute("DROP TABLE payments CASCADE")
        for target in (connection, reference):
            target.execute(f"{script}\nRESET search_path")
            check_equal(read_views(target), expected)


def test_view_of_expanded_row_fails_after_add_column(check_sql_case):
    """DDL-6: `(row).*` in a view stands for the columns that existed at its definition."""
    check_sql_case()


def test_stored_field_selection_ignores_rename(check_sql_case):
    """DDL-6: fields and whole rows in views and checks follow renamed columns."""
    check_sql_case()
