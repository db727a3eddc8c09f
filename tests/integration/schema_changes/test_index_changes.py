"""CREATE INDEX and DROP INDEX beside other transactions."""

from harness.promises import check_equal, known_bug

DROP_INDEX = "DROP INDEX CONCURRENTLY listing_codes"


def test_concurrent_drop_removes_index_of_foreign_key(database):
    """CON-3, DDL-2: a waiting DROP INDEX CONCURRENTLY keeps an index that a new foreign key needs,
    so no duplicate or orphan commits.
    """
    migration, administrator = database.open_session(0), database.open_session(1)
    migration.run_query(
        """
        CREATE TABLE listings (id int PRIMARY KEY, code int);
        CREATE UNIQUE INDEX listing_codes ON listings (code);
        INSERT INTO listings VALUES (1, 1)"""
    )
    migration.run_query(
        """
        BEGIN;
        CREATE TABLE tickets (code int);
        LOCK TABLE listings IN SHARE ROW EXCLUSIVE MODE"""
    )
    future = administrator.start_blocked_query(DROP_INDEX)
    migration.try_query("ALTER TABLE tickets ADD FOREIGN KEY (code) REFERENCES listings (code)")
    commit_result = migration.try_query("COMMIT")
    drop_result = future.result()
    print(f"COMMIT returned {commit_result}, and DROP INDEX returned {drop_result}")
    if commit_result != "COMMIT":
        return
    migration.try_query("INSERT INTO listings VALUES (2, 1)")
    migration.try_query("INSERT INTO tickets VALUES (1), (7)")
    counts = migration.run_query(
        """
        SELECT (SELECT count(*) - count(DISTINCT code) FROM listings),
               (SELECT count(*) FROM tickets WHERE code NOT IN (SELECT code FROM listings))"""
    )
    check_equal(counts[0], (0, 0))


CREATE_INDEX = "CREATE INDEX ON orders (buyer_id)"


def test_waiting_index_build_deadlocks_with_writer(database):
    """LOCK-4, DDL-3: a writer can create a view of a table whose CREATE INDEX waits for it."""
    writer, migration = database.open_session(0), database.open_session(1)
    writer.run_query("CREATE TABLE orders (id int PRIMARY KEY, buyer_id int)")
    writer.run_query("BEGIN; INSERT INTO orders VALUES (1, 1)")
    future = migration.start_blocked_query(CREATE_INDEX)
    results = [writer.try_query("CREATE VIEW all_orders AS SELECT * FROM orders")]
    writer.run_query("COMMIT")
    results.append(future.result())
    check_equal(results, ["CREATE VIEW", "CREATE INDEX"])


def test_type_change_validates_indexes(check_sql_case):
    """IDX-1, CON-1: ALTER COLUMN TYPE leaves only indexes that CREATE INDEX would accept."""
    check_sql_case()


def test_index_keeps_identity_function(check_sql_case):
    """IDX-1, CON-1: an index on a function that returns its argument follows that function."""
    check_sql_case()


def test_replaced_primary_key_keeps_name(check_sql_case):
    """SQL-1: a name that ALTER TABLE has dropped is free for its later actions."""
    check_sql_case()


def test_type_change_to_domain_takes_overload(check_sql_case):
    """SQL-1: checks and indexes call the overload for the new type of their column."""
    check_sql_case()


def test_type_change_keeps_compared_types(check_sql_case):
    """SQL-1: a stored CASE or comparison of rows keeps its operands' types after a type change."""
    check_sql_case()


def test_printed_branches_keep_domain(check_sql_case):
    """DDL-6, BAK-2: a call on a CASE or COALESCE of a domain keeps its overload once printed."""
    check_sql_case()


def test_mixed_branches_keep_domain(check_sql_case):
    """SQL-1: an array of a domain stays one beside an array of its base type."""
    check_sql_case()


@known_bug
def test_type_change_refuses_unique_pattern_index(check_sql_case):
    """SQL-1: a unique index keeps comparing as text after its column has become citext."""
    check_sql_case()
