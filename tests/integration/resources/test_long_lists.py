"""MEM-6: commands with long lists do not block their event loop."""

from harness.promises import check_equal
from harness.statements import get_sqlstate


def test_routine_has_limited_set_clauses(database):
    connection = database.open_connection()
    clauses = " ".join(f"SET app.key_{index} = 1" for index in range(1000))
    statement = f"CREATE FUNCTION get_one() RETURNS int {clauses} {{}} RETURN 1"
    check_equal(get_sqlstate(connection, statement.format("SET app.last = 1")), "54000")
    connection.execute(statement.format(""))
    check_equal(get_sqlstate(connection, "ALTER FUNCTION get_one SET app.last = 1"), "54000")
    connection.execute("ALTER FUNCTION get_one SET app.key_0 = 2")


def test_set_constraints_obeys_statement_timeout(database):
    """Resolving the names takes far longer than the timeout, and reading the catalog does not."""
    connection = database.open_connection()
    names = [f"check_{index}" for index in range(12_000)]
    for start in range(0, len(names), 200):
        checks = ", ".join(f"CONSTRAINT {name} CHECK (true)" for name in names[start:start + 200])
        connection.execute(f"CREATE TABLE items_{start} (id int, {checks})")
    connection.execute("SELECT count(*) FROM pg_class")
    connection.execute("BEGIN; SET LOCAL statement_timeout = 50")
    statement = f"SET CONSTRAINTS {', '.join(names)} IMMEDIATE"
    check_equal(get_sqlstate(connection, statement), "57014")
