"""DISCARD within other statements."""


def test_discard_drops_table_in_use(check_sql_case):
    """Like DROP TABLE, DISCARD TEMP gives 55006 for a table of an enclosing statement."""
    check_sql_case()
