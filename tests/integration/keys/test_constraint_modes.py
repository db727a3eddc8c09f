"""The scope of SET CONSTRAINTS in nested savepoints."""

from harness.promises import check_equal
from harness.statements import get_sqlstate


def test_outer_rollback_keeps_released_set_constraints(database):
    connection = database.open_connection()
    connection.execute("CREATE TABLE nodes (id int PRIMARY KEY,"
                       " parent_id int REFERENCES nodes DEFERRABLE)")
    connection.execute("BEGIN; SAVEPOINT a; SAVEPOINT b; SET CONSTRAINTS ALL DEFERRED;"
                       " RELEASE b; ROLLBACK TO a")
    check_equal(get_sqlstate(connection, "INSERT INTO nodes VALUES (1, 2)"), "00000")
    assert get_sqlstate(connection, "COMMIT") == "23503"
