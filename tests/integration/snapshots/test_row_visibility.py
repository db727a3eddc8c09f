"""Table scans and index scans agree on a snapshot plus the transaction's own changes."""

import itertools

import pytest

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


def test_reused_keys_are_other_rows(server):
    """Another session deletes (1, 1, 1) after the snapshot. The transaction reuses its keys."""
    session, deleter = server.open_sessions(2)
    for is_distributed in (False, True):
        session.run_query("""
            CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, price int);
            CREATE INDEX ON items (price)""")
        if is_distributed:
            session.run_query("SELECT create_distributed_table('items', 'id')")
        for new_row in itertools.product((1, 5), repeat=3):
            session.run_query("INSERT INTO items VALUES (1, 1, 1)")
            session.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")
            deleter.run_query("DELETE FROM items")
            session.run_query(f"INSERT INTO items VALUES {new_row}")
            all_rows = [(1, 1, 1), new_row]
            for index, column in enumerate(("id", "code", "price")):
                for clause, expected_rows in [
                    (f"{column} > 0", all_rows),
                    (f"{column} > 0 ORDER BY {column} DESC LIMIT 3", all_rows),
                    (f"{column} = 1", [row for row in all_rows if row[index] == 1]),
                ]:
                    rows = session.run_query(f"SELECT * FROM items WHERE {clause}")
                    assert sorted(rows) == expected_rows, (is_distributed, new_row, clause)
            if new_row[0] == 5:
                session.run_query("DELETE FROM items WHERE id = 5")
                assert session.run_query("SELECT id FROM items WHERE code = 1") == [(1,)]
            session.run_query("ROLLBACK")
        session.run_query("DROP TABLE items")


def test_own_increment_of_added_escrow_column_is_visible(cluster):
    """The snapshot's version of the row precedes its escrow column."""
    session, other = cluster.open_sessions(2)
    session.run_query("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    session.run_query("ALTER TABLE accounts ADD COLUMN cents int DEFAULT 10")
    session.run_query("ALTER TABLE accounts ALTER COLUMN cents SET (escrow = true)")
    session.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE accounts")
    other.run_query("UPDATE accounts SET cents = cents + 1 WHERE id = 1")
    session.run_query("UPDATE accounts SET cents = cents + 100 WHERE id = 1")
    assert session.fetch_value("SELECT cents FROM accounts") == 110


def test_locking_cursor_keeps_snapshot_and_columns_of_declare(cluster):
    """Another session inserts a row, and then adds a column, before a cursor's first FETCH."""
    session, other = cluster.open_sessions(2)
    session.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    declare = "BEGIN; DECLARE all_jobs CURSOR FOR SELECT * FROM jobs FOR UPDATE"
    session.run_query(declare)
    other.run_query("INSERT INTO jobs VALUES (2)")
    assert session.run_query("FETCH ALL all_jobs") == [(1,)]
    session.run_query("COMMIT")
    session.run_query(declare)
    alter = other.start_query("ALTER TABLE jobs ADD COLUMN state text")
    result = session.try_query("FETCH ALL all_jobs")
    assert (result.sqlstate, result.rows) in [(None, [(1,), (2,)]), ("40001", None)]
    session.run_query("ROLLBACK")
    assert alter.result().sqlstate is None
