"""DDL that PostgreSQL refuses while checks are deferred neither loses a check nor fails one."""

import pytest

from harness.session import Session

SCHEMA = """
    DROP SCHEMA IF EXISTS deferred_ddl CASCADE;
    CREATE SCHEMA deferred_ddl;
    SET search_path = deferred_ddl;
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
    CREATE TABLE children (id int PRIMARY KEY, code int, rank int)
"""
CONSTRAINTS = """
    ALTER TABLE children ADD FOREIGN KEY (code) REFERENCES parents (code) INITIALLY DEFERRED,
        ADD UNIQUE (rank) INITIALLY DEFERRED;
    INSERT INTO parents VALUES (1, 1);
    INSERT INTO children VALUES (1, 1, 1)
"""
CREATE_INDEXES = "CREATE INDEX ON children (code); CREATE UNIQUE INDEX ON parents (code)"
# A violation, its SQLSTATE, and a statement that repairs it.
VIOLATIONS = [
    ("INSERT INTO children VALUES (2, 2, 2)", "23503", "INSERT INTO parents VALUES (2, 2)"),
    ("DELETE FROM parents WHERE id = 1", "23503", "INSERT INTO parents VALUES (3, 1)"),
    ("INSERT INTO children VALUES (3, 1, 1)", "23505", "UPDATE children SET rank = 3 WHERE id = 1"),
]


@pytest.mark.parametrize("is_distributed", [False, True])
def test_create_index_keeps_deferred_checks(shared_cluster, is_distributed):
    session = Session(**shared_cluster.get_connection_parameters(0))
    session.run_query(SCHEMA)
    if is_distributed:
        for table in ("parents", "children"):
            session.run_query(f"SELECT create_distributed_table('{table}', 'id')")
    session.run_query(CONSTRAINTS)
    for violation, sqlstate, repair in VIOLATIONS:
        session.run_query(f"BEGIN; {violation}; {CREATE_INDEXES}")
        assert session.try_query("COMMIT").sqlstate == sqlstate, violation
        session.run_query(f"BEGIN; {violation}; {CREATE_INDEXES}; {repair}; COMMIT")
    session.run_query("DROP SCHEMA deferred_ddl CASCADE")
    session.close_connection()


@pytest.mark.parametrize("default", ["0", "random()"])
def test_add_column_keeps_deferred_unique_check(shared_cluster, default):
    session = Session(**shared_cluster.get_connection_parameters(0))
    session.run_query("CREATE TEMPORARY TABLE ranks (rank int UNIQUE INITIALLY DEFERRED)")
    query = f"INSERT INTO ranks VALUES (1), (1); ALTER TABLE ranks ADD n real DEFAULT {default}"
    assert session.try_query(query).sqlstate == "23505"
    session.close_connection()
