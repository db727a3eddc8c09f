"""Documented differences from PostgreSQL 15, which also verifies each expected result."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal, known_bug

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, quantity int CHECK (quantity >= 0));
    INSERT INTO items SELECT generate_series(1, 10), 1;
    CREATE SEQUENCE counter;
    CREATE TYPE order_state AS ENUM ('open')"""
START_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM items"
LOCK_ROW = "BEGIN; SELECT * FROM items WHERE id = 1 FOR UPDATE"
RENAME_PREPARED_LABEL = (
    "PREPARE get_state AS SELECT 'open'::order_state FROM items LIMIT 1",
    "ALTER TYPE order_state RENAME VALUE 'open' TO 'new'",
)


class InOtherSession(str):
    """A statement for the second connection."""


def run_statements(open_connection, statements):
    """Returns the rows or the SQLSTATE of the last statement. All others must succeed."""
    with open_connection() as connection, open_connection() as other_connection:
        for statement in (SCHEMA, *statements[:-1]):
            is_other = isinstance(statement, InOtherSession)
            (other_connection if is_other else connection).execute(statement)
        try:
            cursor = connection.execute(statements[-1])
            while cursor.nextset():
                pass
            return cursor.fetchall() if cursor.description else []
        except psycopg.Error as error:
            assert error.sqlstate, error
            return error.sqlstate
        finally:
            connection.rollback()


def update_after_lock_wait(open_connection):
    """Returns the error, if any, of an UPDATE whose subquery uses a concurrently changed column."""
    statement = """
        UPDATE items SET quantity = quantity + 1
        WHERE id = 1 AND (SELECT count(*) FROM items other WHERE other.id > items.quantity) > 0"""
    with open_connection() as blocker, open_connection() as waiter:
        blocker.execute(SCHEMA)
        query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
        with ThreadPoolExecutor() as executor, blocker.transaction():
            blocker.execute("UPDATE items SET quantity = 2 WHERE id = 1")
            update = executor.submit(waiter.execute, statement)
            wait_until(lambda: blocker.execute(query).fetchone()[0], timeout_seconds=20)
        return update.exception()


@pytest.fixture
def open_postgres_connection(postgres):
    """A function that connects to a new database of PostgreSQL."""
    with postgres.open_connection() as admin:
        admin.execute("CREATE DATABASE differences")
        yield lambda: postgres.open_connection(dbname="differences")
        admin.execute("DROP DATABASE differences WITH (FORCE)")


@pytest.fixture
def check_last_result(database, open_postgres_connection):
    def check_result(*statements, expected):
        assert run_statements(open_postgres_connection, statements) == expected
        check_equal(run_statements(database.open_connection, statements), expected)

    return check_result


def test_window_above_nextval_subquery(check_last_result):
    check_last_result(
        "SELECT row_number() OVER (), value"
        " FROM (SELECT nextval('counter') AS value FROM items) numbered LIMIT 1",
        "SELECT last_value <= 2 FROM counter",
        expected=[(True,)],
    )


def test_set_returning_function_above_locking_subquery(check_last_result):
    check_last_result(
        InOtherSession(
            "BEGIN; SELECT id, generate_series(1, 2)"
            " FROM (SELECT id FROM items ORDER BY id FOR UPDATE) locked LIMIT 3"
        ),
        "SELECT count(*) FROM (SELECT id FROM items FOR UPDATE SKIP LOCKED) unlocked",
        expected=[(8,)],
    )


def test_date_beyond_timestamp_range(check_last_result):
    check_last_result(
        """SELECT due IN (SELECT now()), due IN (now(), now()), due > ALL (ARRAY[localtimestamp]),
            due = ANY ('{infinity}'::timestamp[]), due IS DISTINCT FROM localtimestamp
        FROM (SELECT date '300000-01-01' + id FROM items WHERE id = 1) dates (due)""",
        expected=[(False, False, True, False, True)],
    )


@known_bug
def test_enum_label_before_commit(check_last_result):
    check_last_result(
        "BEGIN; ALTER TYPE order_state ADD VALUE 'paid'",
        "SELECT 'paid'::order_state",
        expected="55P04",
    )


@known_bug
def test_mixed_explicit_collations(check_last_result):
    check_last_result(
        """SELECT 'a' COLLATE "C" < 'b' COLLATE "POSIX" """,
        expected="42P21",
    )


@known_bug
def test_trunc_of_unknown_literal(check_last_result):
    check_last_result(
        "SELECT trunc('1.5')",
        expected="42725",
    )


@known_bug
def test_constant_division_by_zero_in_untaken_branch(check_last_result):
    check_last_result(
        "SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM items",
        expected="22012",
    )


def test_repeatable_read_of_table_created_after_snapshot(check_last_result):
    check_last_result(
        START_SNAPSHOT,
        InOtherSession("CREATE TABLE orders (id int PRIMARY KEY)"),
        "SELECT * FROM orders",
        expected=[],
    )


@pytest.mark.parametrize("statement", [
    "SELECT count(*) FROM orders WHERE id = 1",
    "SELECT count(*) FROM orders WHERE code = 1",
    "SELECT count(orders.id) FROM items LEFT JOIN orders USING (id)",
])
def test_repeatable_read_ignores_loaded_rows_of_newer_table(check_last_result, statement):
    """The rows are written before the snapshot, and committed after it."""
    check_last_result(
        InOtherSession("""BEGIN;
            CREATE TABLE orders AS SELECT id, id AS code FROM generate_series(1, 100) id;
            ALTER TABLE orders ADD PRIMARY KEY (id); CREATE INDEX ON orders (code)"""),
        START_SNAPSHOT,
        InOtherSession("COMMIT"),
        statement,
        expected=[(0,)],
    )


@pytest.mark.parametrize("change", [
    "TRUNCATE items",
    "ALTER TABLE items ALTER quantity TYPE numeric",
    "DROP TABLE items; CREATE TABLE items (id int)",
    "ALTER TABLE items RENAME TO old_items; CREATE TABLE items AS TABLE old_items",
])
def test_repeatable_read_refuses_replaced_table(database, change):
    """PostgreSQL returns no rows here, although the snapshot had some."""
    statements = (
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", InOtherSession(change), "TABLE items")
    check_equal(run_statements(database.open_connection, statements), "40001")


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_snapshot_precedes_index(check_last_result, level):
    check_last_result(
        f"BEGIN ISOLATION LEVEL {level}; SELECT 1",
        InOtherSession("CREATE INDEX ON items (quantity)"),
        "UPDATE items SET quantity = 2 WHERE quantity = 1 AND id % 2 = 0",
        "SELECT count(*) FROM items WHERE quantity = 1",
        "COMMIT; SELECT count(*) FROM items WHERE quantity = 2",
        expected=[(5,)],
    )


@pytest.mark.parametrize("statement, expected", [
    ("SELECT id FROM orders ORDER BY id", [(101,), (102,)]),
    ("SELECT id FROM orders WHERE code = 1", [(101,)]),
    ("SELECT id FROM orders WHERE id IN (1, 102)", [(102,)]),
    ("INSERT INTO orders VALUES (1, 1)", "23505"),
])
def test_repeatable_read_writes_newer_table(check_last_result, statement, expected):
    """The transaction sees its own rows, but not those that were loaded before its snapshot."""
    check_last_result(
        InOtherSession("""BEGIN;
            CREATE TABLE orders AS SELECT id, id AS code FROM generate_series(1, 100) id;
            ALTER TABLE orders ADD PRIMARY KEY (id); CREATE INDEX ON orders (code)"""),
        START_SNAPSHOT,
        InOtherSession("COMMIT"),
        "INSERT INTO orders VALUES (101, 1), (102, 2)",
        statement,
        expected=expected,
    )


@pytest.mark.parametrize("clause", ["", pytest.param("ON CONFLICT DO NOTHING", marks=known_bug)])
def test_repeatable_read_inserts_into_newer_table(check_last_result, clause):
    check_last_result(
        START_SNAPSHOT,
        InOtherSession("CREATE TABLE orders (id int PRIMARY KEY)"),
        f"INSERT INTO orders VALUES (1) {clause}",
        expected=[],
    )


@pytest.mark.parametrize("condition", ["id = 1", "id = 1 AND quantity = 1"])
def test_repeatable_read_refuses_deleted_row_of_reinserted_key(check_last_result, condition):
    check_last_result(
        START_SNAPSHOT,
        InOtherSession("DELETE FROM items WHERE id = 1"),
        "INSERT INTO items VALUES (1, 5)",
        f"UPDATE items SET quantity = quantity + 1 WHERE {condition}",
        expected="40001",
    )


def test_repeatable_read_locks_reinserted_key(check_last_result):
    check_last_result(
        START_SNAPSHOT,
        InOtherSession("DELETE FROM items WHERE id = 1"),
        "INSERT INTO items VALUES (1, 5)",
        "SELECT id FROM items WHERE id = 1 AND quantity = 5 FOR UPDATE",
        expected=[(1,)],
    )


@known_bug
def test_two_open_transactions_create_indexes(check_last_result):
    check_last_result(
        InOtherSession("BEGIN; CREATE INDEX by_quantity ON items (quantity)"),
        "SET lock_timeout = '1s'",
        "CREATE INDEX by_quantity_and_id ON items (quantity, id)",
        expected=[],
    )


@known_bug
def test_function_renames_column_of_running_query(check_last_result):
    check_last_result(
        """CREATE FUNCTION rename_quantity() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN ALTER TABLE items RENAME quantity TO amount; RETURN 1; END'""",
        "SELECT rename_quantity() FROM items WHERE id = 1",
        expected=[(1,)],
    )


@known_bug
def test_function_alters_domain_of_running_query(check_last_result):
    check_last_result(
        """CREATE DOMAIN cents AS int; CREATE TABLE fees AS SELECT 1::cents AS amount;
        CREATE FUNCTION add_check() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN ALTER DOMAIN cents ADD CHECK (VALUE > 0); RETURN 1; END'""",
        "SELECT add_check() FROM fees",
        expected=[(1,)],
    )


def test_locking_cursor_continues_after_other_ddl(check_last_result):
    check_last_result(
        "BEGIN; DECLARE ids CURSOR FOR SELECT id FROM items ORDER BY id FOR UPDATE; FETCH ids",
        InOtherSession("CREATE INDEX ON items (quantity); GRANT SELECT ON items TO PUBLIC"),
        "FETCH ids",
        expected=[(2,)],
    )


def test_locking_cursor_continues_after_own_ddl(check_last_result):
    check_last_result(
        "BEGIN; DECLARE ids CURSOR FOR SELECT id FROM items ORDER BY id FOR UPDATE; FETCH ids",
        "ALTER TABLE items RENAME quantity TO amount",
        "FETCH ids",
        expected=[(2,)],
    )


def test_duplicate_insert_ignores_row_lock(check_last_result):
    check_last_result(
        InOtherSession(LOCK_ROW),
        "SET lock_timeout = '1s'",
        "INSERT INTO items VALUES (1, 1)",
        expected="23505",
    )


@pytest.mark.parametrize("assignment, expected", [
    ("quantity = -1", "23514"),
    ("id = NULL", "23502"),
    ("quantity = NULL", "55P03"),
    ("quantity = quantity - 2", "23514"),
    pytest.param("quantity = quantity * 2 - 3", "23514", marks=known_bug, id="computed"),
])
def test_check_violation_ignores_row_lock(check_last_result, assignment, expected):
    check_last_result(
        InOtherSession(LOCK_ROW),
        "SET lock_timeout = '1s'",
        f"UPDATE items SET {assignment} WHERE id = 1",
        expected=expected,
    )


def test_function_style_enum_cast_in_definition(database, open_postgres_connection):
    """SQL-2: as in a query, the unsupported cast is not reported as an undefined function."""
    statements = [
        "CREATE TABLE orders (id int PRIMARY KEY, state order_state)",
        "CREATE INDEX ON orders (id) WHERE state = order_state('open')",
    ]
    assert run_statements(open_postgres_connection, statements) == []
    check_equal(run_statements(database.open_connection, statements), "0A000")


@pytest.mark.parametrize("query", ["SELECT 1, 3", "SELECT * FROM (SELECT 1, 3) s", "VALUES (1, 3)"])
def test_row_comparison_with_subquery(database, open_postgres_connection, query):
    """SQL-2: the unsupported comparison is not reported as a syntax error."""
    statements = [f"SELECT (1, 2) < ({query})"]
    assert run_statements(open_postgres_connection, statements) == [(True,)]
    check_equal(run_statements(database.open_connection, statements), "0A000")


def test_arbiter_predicate_with_parameter(check_last_result):
    check_last_result(
        "CREATE UNIQUE INDEX ON items (quantity) WHERE id = 1",
        "PREPARE upsert (int) AS INSERT INTO items VALUES (11, 1)"
        " ON CONFLICT (quantity) WHERE id = $1 DO NOTHING; EXECUTE upsert (1)",
        expected=[],
    )


def test_error_in_row_that_cursor_never_fetches(check_last_result):
    check_last_result(
        "BEGIN; DECLARE quotients CURSOR FOR SELECT 1 / (2 - id) FROM items;"
        "FETCH 1 FROM quotients",
        expected=[(1,)],
    )


@known_bug
def test_error_in_row_of_union_that_cursor_never_fetches(check_last_result):
    check_last_result(
        "BEGIN; DECLARE quotients CURSOR FOR SELECT 1 / (2 - id) FROM items UNION ALL SELECT 1;"
        "FETCH 1 FROM quotients",
        expected=[(1,)],
    )


def test_rename_with_deferred_checks(check_last_result):
    check_last_result(
        "CREATE TABLE orders (id int PRIMARY KEY REFERENCES items INITIALLY DEFERRED)",
        "BEGIN; INSERT INTO orders VALUES (1)",
        "ALTER TABLE orders RENAME TO purchases",
        expected=[],
    )


def test_unpaired_surrogate_in_json(check_last_result):
    check_last_result(
        r"""SELECT json_typeof('"\ud800"'::json)""",
        expected=[("string",)],
    )


def test_read_committed_rechecks_correlated_subquery(database, open_postgres_connection):
    """After a lock wait, an UPDATE evaluates its condition on the row's new version."""
    assert update_after_lock_wait(open_postgres_connection) is None
    check_equal(update_after_lock_wait(database.open_connection), None)


def test_replanned_enum_literal_follows_label(check_last_result):
    """PostgreSQL reads the literal again once anything, such as ANALYZE, invalidates the plan."""
    check_last_result(
        *RENAME_PREPARED_LABEL, "ANALYZE items", "EXECUTE get_state", expected="22P02")


def test_cached_enum_literal_ignores_label(check_last_result):
    check_last_result(*RENAME_PREPARED_LABEL, "EXECUTE get_state", expected=[("new",)])


def test_volatile_window_argument_runs_for_each_use(check_last_result):
    check_last_result(
        "SELECT first_value(nextval('counter')) OVER () FROM generate_series(1, 2)",
        expected=[(1,), (2,)],
    )


def test_window_arguments_keep_call_order(check_last_result):
    check_last_result(
        """SELECT last_value(nextval('counter')) OVER w, max(currval('counter')) OVER w
           FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n)""",
        expected=[(1, 1), (2, 2), (3, 3)],
    )


def test_window_argument_reads_preceding_setting(check_last_result):
    check_last_result(
        """SELECT last_value(set_config('a.b', n::text, false)) OVER w,
             last_value(current_setting('a.b', true)) OVER w
           FROM generate_series(1, 2) n WINDOW w AS (ORDER BY n)""",
        expected=[("1", "1"), ("2", "2")],
    )


def test_window_argument_depends_on_shared_key(check_last_result):
    check_last_result(
        """SELECT nextval('counter'), sum(currval('counter')) OVER (ORDER BY nextval('counter'))
           FROM generate_series(1, 4)""",
        expected=[(1, 4), (2, 8), (3, 12), (4, 16)],
    )


def test_volatile_argument_beside_volatile_aggregate(check_last_result):
    check_last_result(
        """SELECT first_value(nextval('counter')) OVER (), count(random()) OVER ()
           FROM generate_series(1, 2)""",
        expected=[(1, 2), (2, 2)],
    )


def test_window_argument_shares_volatile_key(check_last_result):
    check_last_result(
        """SELECT nextval('counter'), lag(nextval('counter')) OVER (ORDER BY nextval('counter'))
           FROM generate_series(1, 3)""",
        expected=[(1, None), (2, 1), (3, 2)],
    )


def test_equal_window_calls_merge_below_sort(check_last_result):
    check_last_result(
        """SELECT lag(nextval('counter')) OVER (), lag(nextval('counter')) OVER ()
           FROM generate_series(1, 2) n ORDER BY n""",
        expected=[(None, None), (1, 1)],
    )


def test_volatile_argument_runs_for_each_frame(check_last_result):
    check_last_result(
        "SELECT min(nextval('counter')) OVER (ROWS 1 PRECEDING) FROM generate_series(1, 3)",
        expected=[(1,), (1,), (3,)],
    )


def test_slice_evaluates_upper_bound_first(check_last_result):
    check_last_result(
        "SELECT (ARRAY[1, 2])[nextval('counter'):nextval('counter')]",
        expected=[([],)],
    )


def test_cheap_volatile_subquery_runs_before_sort(check_last_result):
    """PostgreSQL postpones a subquery until after the sort only if its estimated cost is high."""
    check_last_result(
        "SELECT (SELECT nextval('counter') + id) FROM items ORDER BY -id LIMIT 2",
        "SELECT currval('counter')",
        expected=[(10,)],
    )


def test_sort_of_presorted_rows_reads_ahead(check_last_result):
    """Even PostgreSQL's incremental sort reads 32 rows before it returns one to DISTINCT ON."""
    check_last_result(
        "SELECT DISTINCT ON (id) id FROM items WHERE nextval('counter') > 0"
        " ORDER BY id, quantity FETCH FIRST 2 ROWS WITH TIES",
        "SELECT currval('counter')",
        expected=[(10,)],
    )


DECLARE_COMPOSITE_CURSOR = (
    "CREATE TYPE pair AS (a int, b int)",
    "DECLARE held CURSOR WITH HOLD FOR"
    " SELECT (id, 7)::pair, items, 'open'::order_state FROM items ORDER BY id",
)


@pytest.mark.parametrize(
    "change, expected_row",
    [
        ("ALTER TYPE pair ADD ATTRIBUTE c int", ("(1,7,)", "(1,1)", "open")),
        ("BEGIN; ALTER TYPE pair DROP ATTRIBUTE a", ("(7)", "(1,1)", "open")),
        (InOtherSession("ALTER TABLE items ADD price int"), ("(1,7)", "(1,1,)", "open")),
        ("ALTER TYPE order_state RENAME VALUE 'open' TO 'new'", ("(1,7)", "(1,1)", "new")),
    ],
    ids=["add_attribute", "drop_attribute", "add_column", "rename_label"],
)
def test_held_cursor_uses_current_type(check_last_result, change, expected_row):
    check_last_result(*DECLARE_COMPOSITE_CURSOR, change, "FETCH held", expected=[expected_row])


def test_held_cursor_survives_compatible_changes(check_last_result):
    check_last_result(
        *DECLARE_COMPOSITE_CURSOR,
        "ALTER TYPE pair RENAME ATTRIBUTE a TO c",
        "CREATE INDEX ON items (quantity)",
        "TRUNCATE items",
        "ALTER TYPE order_state ADD VALUE 'draft' BEFORE 'open'",
        "BEGIN; ALTER TABLE items ADD price int; ROLLBACK",
        "FETCH held",
        expected=[("(1,7)", "(1,1)", "open")],
    )


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT pg_typeof(stock)::text FROM stock", "stock"),
        ("SELECT pg_typeof(renamed)::text FROM stock renamed (item_id)", "stock"),
        ("SELECT pg_typeof(ARRAY[stock])::text FROM (SELECT stock FROM stock) nested", "stock[]"),
        ("SELECT pg_typeof(ARRAY[stock])::text FROM (SELECT stock FROM stock LIMIT 1) nested",
         "stock[]"),
        ("SELECT type_name FROM item_types", "items"),
    ],
)
def test_type_of_whole_view_row(check_last_result, query, expected):
    definitions = (
        "CREATE VIEW stock AS SELECT * FROM items;"
        "CREATE VIEW item_types AS SELECT pg_typeof(items)::text AS type_name FROM items"
    )
    check_last_result(definitions, f"{query} LIMIT 1", expected=[(expected,)])


def test_address_types_share_operator_classes(check_last_result):
    check_last_result(
        "CREATE TABLE hosts AS SELECT '10.0.0.1/8'::inet AS address, '10.0.0.0/8'::cidr AS network",
        "CREATE INDEX ON hosts (address cidr_ops, network inet_ops)",
        "SELECT count(*) FROM hosts WHERE address = '10.0.0.1/8' AND network = '10.0.0.0/8'",
        expected=[(1,)],
    )


def test_index_keeps_storage_options(check_last_result):
    check_last_result(
        "CREATE INDEX by_id ON items (id) WITH (fillfactor = 50)",
        "SELECT reloptions FROM pg_class WHERE relname = 'by_id'",
        expected=[(["fillfactor=50"],)],
    )


def test_type_of_whole_catalog_row_is_refused(database):
    query = "SELECT pg_typeof(pg_class) FROM pg_class"
    check_equal(run_statements(database.open_connection, [query]), "0A000")


def test_type_of_whole_table_or_subquery_row(check_last_result):
    check_last_result(
        "SELECT pg_typeof(items)::text, pg_typeof(nested)::text"
        " FROM items, (SELECT * FROM items) nested LIMIT 1",
        expected=[("items", "record")],
    )


def list_pipeline_statuses(open_connection):
    """Returns the statuses before Sync of a pipeline whose INSERT violates a deferred key."""
    with open_connection() as connection:
        connection.execute(SCHEMA)
        connection.execute("CREATE TABLE orders (id int REFERENCES items INITIALLY DEFERRED)")
        client = connection.pgconn
        client.enter_pipeline_mode()
        client.send_query_params(b"INSERT INTO orders VALUES (0)", [])
        client.pipeline_sync()
        statuses = []
        while "PIPELINE_SYNC" not in statuses:
            assert client.status == psycopg.pq.ConnStatus.OK
            if result := client.get_result():
                statuses.append(psycopg.pq.ExecStatus(result.status).name)
        client.exit_pipeline_mode()
        return statuses[:-1]


def test_deferred_violation_follows_last_result(database, open_postgres_connection):
    expected = ["COMMAND_OK", "FATAL_ERROR"]
    assert list_pipeline_statuses(open_postgres_connection) == expected
    check_equal(list_pipeline_statuses(database.open_connection), expected)


def test_sequence_limit_follows_new_type(check_last_result):
    check_last_result(
        "CREATE SEQUENCE countdown MINVALUE -10 START -5",
        "ALTER SEQUENCE countdown AS int INCREMENT -1 NO MAXVALUE",
        "SELECT seqmin, seqmax FROM pg_sequence WHERE seqrelid = 'countdown'::regclass",
        expected=[(-10, 2147483647)],
    )


def test_expanded_row_in_view_has_column_aliases(check_last_result):
    check_last_result(
        "CREATE VIEW expanded AS SELECT (item).* FROM items item (key)",
        "SELECT max(key) FROM expanded",
        expected=[(10,)],
    )


def test_expanded_row_has_column_aliases(check_last_result):
    check_last_result(
        "SELECT max(key) FROM (SELECT (item).* FROM items item (key)) expanded",
        expected=[(10,)],
    )


def test_unused_with_query_needs_no_privilege(check_last_result):
    check_last_result(
        "BEGIN; CREATE ROLE guest; SET ROLE guest",
        "WITH unused AS (TABLE items) SELECT 1",
        expected=[(1,)],
    )


@pytest.mark.parametrize("statement", [
    "WITH unused AS (TABLE items) TABLE items",
    "WITH a AS (TABLE items), b AS (TABLE a), unused AS (TABLE a) TABLE b",
    "WITH a AS (TABLE items) SELECT (SELECT max(id) FROM a)",
    "WITH unused AS (SELECT (SELECT max(id) FROM items)) SELECT (SELECT max(id) FROM items)",
    "WITH unused AS (DELETE FROM items RETURNING id) SELECT 1",
])
def test_executed_with_query_needs_privilege(check_last_result, statement):
    check_last_result("BEGIN; CREATE ROLE guest; SET ROLE guest", statement, expected="42501")


@known_bug
def test_subquery_of_unused_with_query_needs_no_privilege(check_last_result):
    check_last_result(
        "BEGIN; CREATE ROLE guest; SET ROLE guest",
        "WITH unused AS (SELECT (SELECT max(id) FROM items)) SELECT 1",
        expected=[(1,)],
    )


def test_regtype_needs_schema_usage(check_last_result):
    check_last_result(
        "BEGIN; CREATE ROLE guest; REVOKE USAGE ON SCHEMA public FROM PUBLIC; SET ROLE guest",
        "SELECT 'order_state'::regtype",
        expected="42704",
    )


def test_primary_key_using_index_keeps_foreign_key(check_last_result):
    check_last_result(
        "CREATE TABLE parents (code int); CREATE UNIQUE INDEX old_key ON parents (code)",
        "CREATE TABLE children (code int REFERENCES parents (code))",
        "CREATE UNIQUE INDEX new_key ON parents (code)",
        "REINDEX INDEX CONCURRENTLY old_key",
        "ALTER TABLE parents ADD CONSTRAINT parents_key PRIMARY KEY USING INDEX old_key",
        "ALTER TABLE parents DROP CONSTRAINT parents_key",
        expected="2BP01",
    )


def test_primary_key_using_index_keeps_oid(check_last_result):
    check_last_result(
        "CREATE TABLE parents (code int); CREATE UNIQUE INDEX old_key ON parents (code)",
        "COMMENT ON INDEX old_key IS 'codes'",
        "CREATE TABLE saved AS SELECT 'old_key'::regclass::oid AS index_oid",
        "ALTER TABLE parents ADD PRIMARY KEY USING INDEX old_key",
        "SELECT index_oid::regclass::text, obj_description(index_oid, 'pg_class') FROM saved",
        expected=[("old_key", "codes")],
    )


def test_concurrent_drop_of_referenced_index(check_last_result):
    check_last_result(
        "CREATE TABLE parents (code int); CREATE UNIQUE INDEX old_key ON parents (code)",
        "CREATE TABLE children (code int REFERENCES parents (code))",
        "CREATE UNIQUE INDEX new_key ON parents (code)",
        "DROP INDEX CONCURRENTLY old_key",
        expected="2BP01",
    )


def test_citext_aggregate_in_mixed_list(check_last_result):
    check_last_result(
        "CREATE EXTENSION citext; CREATE TABLE users (login citext, alias text)",
        "INSERT INTO users VALUES ('joe', 'ann')",
        "SELECT max(login) IN ('JOE', max(alias)) FROM users",
        expected=[(True,)],
    )


@pytest.mark.parametrize("condition", ["'1.5' IN (max(n), 2, 3)", "2 IN ('1.5', max(n + 0.5))"])
def test_list_literal_needs_type_of_aggregate(database, condition):
    """DDL-6: a view that release 0.2 has accepted can be restored and read."""
    script = f"""
        CREATE TABLE amounts (n numeric);
        INSERT INTO amounts VALUES (1.5);
        CREATE VIEW matches AS SELECT {condition} AS is_found FROM amounts;
        TABLE matches"""
    check_equal(database.run_script(script, check=False), "t")


@known_bug
def test_set_returning_function_keeps_the_collation_of_its_body(check_last_result):
    check_last_result(
        """CREATE FUNCTION list_names() RETURNS TABLE (name text) LANGUAGE sql STABLE
           AS $$ SELECT name COLLATE "en-x-icu" FROM (VALUES ('a'), ('B')) AS names (name) $$""",
        "SELECT name FROM list_names() ORDER BY name",
        expected=[("a",), ("B",)],
    )


@known_bug
def test_old_snapshot_names_the_partition_that_had_the_row(check_last_result):
    check_last_result(
        "CREATE TABLE sales (month int) PARTITION BY LIST (month);"
        " CREATE TABLE other_sales PARTITION OF sales DEFAULT; INSERT INTO sales VALUES (1)",
        START_SNAPSHOT,
        InOtherSession("DELETE FROM sales"),
        InOtherSession("CREATE TABLE january PARTITION OF sales FOR VALUES IN (1)"),
        "SELECT tableoid::regclass::text FROM sales",
        expected=[("other_sales",)],
    )


@known_bug
def test_trigger_deletes_second_duplicate_of_deferrable_key(check_last_result):
    check_last_result(
        "ALTER TABLE items ADD code int UNIQUE DEFERRABLE; UPDATE items SET code = id",
        "CREATE FUNCTION delete_previous_item() RETURNS trigger LANGUAGE plpgsql AS"
        " 'BEGIN DELETE FROM items WHERE id = NEW.id - 1; RETURN NULL; END'",
        'CREATE TRIGGER "Cleanup" AFTER INSERT ON items'
        " FOR EACH ROW EXECUTE FUNCTION delete_previous_item()",
        "INSERT INTO items VALUES (12, 1, 10), (11, 1, 10)",
        expected="23505",
    )


@known_bug
@pytest.mark.parametrize("target", ["INDEX january_pkey", "CONSTRAINT january_pkey ON january"])
def test_comment_on_inherited_index(check_last_result, target):
    check_last_result(
        "CREATE TABLE sales (month int PRIMARY KEY) PARTITION BY LIST (month);"
        " CREATE TABLE january PARTITION OF sales FOR VALUES IN (1)",
        f"COMMENT ON {target} IS 'One month'",
        expected=[],
    )


@known_bug
def test_regtype_prints_row_type_of_catalog(check_last_result):
    check_last_result(
        "SELECT reltype::regtype::text FROM pg_class WHERE relname = 'pg_proc'",
        expected=[("pg_proc",)],
    )


@known_bug
@pytest.mark.parametrize("statement", [
    "INSERT INTO items (id) VALUES (1) ON CONFLICT ON CONSTRAINT items_pkey"
    " DO UPDATE SET quantity = 2",
    "CREATE TEMP VIEW stock AS SELECT id, quantity FROM items; UPDATE stock SET quantity = 2",
], ids=["constraint", "view"])
def test_column_privileges_suffice_for_write(check_last_result, statement):
    check_last_result(
        "BEGIN; CREATE ROLE stock_clerk; ALTER TABLE items ADD cost int;"
        " GRANT SELECT (id, quantity), INSERT (id), UPDATE (quantity) ON items TO stock_clerk;"
        " SET ROLE stock_clerk",
        statement,
        expected=[],
    )


@pytest.mark.parametrize(("body", "expected"), [
    ("AS $$ SELECT to_tsvector('plain_words', 'The') $$", []),
    ("RETURN to_tsvector('plain_words', 'The')", "0A000"),
], ids=["quoted", "unquoted"])
def test_only_quoted_body_uses_custom_search_configuration(database, body, expected):
    statements = [
        "CREATE TEXT SEARCH CONFIGURATION plain_words (COPY = simple)",
        f"CREATE FUNCTION get_words() RETURNS tsvector LANGUAGE sql {body}",
    ]
    check_equal(run_statements(database.open_connection, statements), expected)
