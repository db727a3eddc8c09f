"""Statements that combine WITH queries, views, subqueries, outer joins or keys."""


def test_key_actions_ignore_modification_order(check_sql_case):
    """SQL-1, CON-3: referential actions run in the order in which their tables were modified."""
    check_sql_case()


def test_view_update_with_exists_crashes(check_sql_case):
    """SQL-1: a modification can use a view's EXISTS column in WHERE and in another clause."""
    check_sql_case()


def test_whole_row_filter_on_outer_join_fails(check_sql_case):
    """SQL-1: a condition can use the whole row of an outer join's nullable table."""
    check_sql_case()


def test_nested_lookup_returns_null(check_sql_case):
    """SQL-1: a lookup or a LATERAL item within a subquery sees the row of the outermost query."""
    check_sql_case()


def test_dropped_key_keeps_foreign_key(check_sql_case):
    """SQL-1, DDL-2: a foreign key depends on one unique key, even if another has its columns."""
    check_sql_case()


def test_type_change_keeps_foreign_key_on_old_index(check_sql_case):
    """SQL-1, DDL-2: after ALTER COLUMN TYPE, a foreign key depends on the oldest constraint."""
    check_sql_case()


def test_single_use_of_view_subquery_becomes_join(database):
    """SQL-1: a view's EXISTS column that only WHERE uses does not run for each row."""
    connection = database.open_connection()
    connection.execute("""
        CREATE TABLE orders (id int, status int); CREATE TABLE payments (order_id int);
        CREATE VIEW states AS
          SELECT *, EXISTS (SELECT FROM payments WHERE order_id = id) AS is_paid FROM orders""")
    for command in ("UPDATE states SET status = 1", "DELETE FROM states"):
        assert "Join" in str(connection.execute(f"EXPLAIN {command} WHERE is_paid").fetchall())
