"""After a lock wait, a READ COMMITTED statement has the result that it has in PostgreSQL, or
that of running entirely after the awaited commit."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.concurrency import wait_until
from harness.promises import check_equal, known_bug
from harness.statements import get_sqlstate

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, cents int);
    CREATE TABLE payments (id int PRIMARY KEY, cents int);
    CREATE TABLE fees (cents int PRIMARY KEY, fee int);
    INSERT INTO orders SELECT generate_series(1, 8), 100;
    INSERT INTO payments TABLE orders;
    INSERT INTO fees VALUES (70, 7), (100, 10)"""
DISTRIBUTE = """
    SELECT create_distributed_table('orders', 'id');
    SELECT create_distributed_table('payments', 'id')"""
CHANGE_ORDER = "UPDATE orders SET cents = 70 WHERE id = 6"
CHANGE_BOTH = f"{CHANGE_ORDER}; UPDATE payments SET cents = 70 WHERE id = 6"
CHANGE_KEY = "UPDATE orders SET id = 106 WHERE id = 6"
CHANGE_MANY_KEYS = (
    "INSERT INTO orders SELECT generate_series(1000, 1999), 0; COMMIT; BEGIN;"
    f"UPDATE orders SET id = id + 1000 WHERE id >= 1000; {CHANGE_ORDER}"
)
JOIN = "SELECT * FROM orders o JOIN payments p USING (id) WHERE p.cents <= o.cents"
FEE = "(SELECT fee FROM fees WHERE fees.cents = orders.cents)"
SEVERAL_MATCHES = "(VALUES (80), (10), (90), (20)) p (cents) WHERE o.cents >= p.cents"
CHANGE_FEE = f"{CHANGE_ORDER}; UPDATE fees SET fee = 99 WHERE cents = 70"
IN_FEES = "IN (SELECT cents FROM fees WHERE fee < 50)"
CHANGE_AND_INSERT = f"{CHANGE_ORDER}; INSERT INTO orders VALUES (20, 100)"
SELF_JOIN = "DELETE FROM orders o USING orders p WHERE"
DELETE_DUPLICATES = f"{SELF_JOIN} o.id > p.id AND o.cents = p.cents"
CASES = {
    "update_matches": (
        CHANGE_ORDER, f"UPDATE orders o SET cents = o.cents + 1 FROM {SEVERAL_MATCHES}"
    ),
    "update_key_matches": (
        CHANGE_ORDER, f"UPDATE orders o SET id = id + 100 FROM {SEVERAL_MATCHES}"
    ),
    "delete_matches": (CHANGE_ORDER, f"DELETE FROM orders o USING {SEVERAL_MATCHES}"),
    "delete_self_join_matches": (
        CHANGE_ORDER,
        "DELETE FROM orders o USING orders p WHERE o.cents >= 100 - p.id * 20",
    ),
    "self_join_target_filter": (CHANGE_AND_INSERT, f"{SELF_JOIN} o.id > p.id AND o.cents = 100"),
    "self_join_changed_column": (CHANGE_AND_INSERT, DELETE_DUPLICATES),
    "self_join_session_change": (
        CHANGE_ORDER, f"{DELETE_DUPLICATES} AND set_config('app.id', p.id::text, false) <> ''"
    ),
    "self_join_lower_bound": (CHANGE_AND_INSERT, f"{SELF_JOIN} o.cents - 69 >= p.id"),
    "self_join_left_lower_bound": (CHANGE_AND_INSERT, f"{SELF_JOIN} p.id < o.cents - 68"),
    "self_join_upper_bound": (CHANGE_AND_INSERT, f"{SELF_JOIN} 78 - o.cents <= p.id"),
    "self_join_left_upper_bound": (CHANGE_AND_INSERT, f"{SELF_JOIN} p.id > 77 - o.cents"),
    "self_join_two_bounds": (
        CHANGE_AND_INSERT, f"{SELF_JOIN} p.id > o.cents / 10 - 7 AND p.id < o.cents / 10 - 2"
    ),
    "join": (CHANGE_BOTH, f"{JOIN} FOR UPDATE"),
    "join_mismatch": (CHANGE_ORDER, f"{JOIN} ORDER BY id LIMIT 6 FOR UPDATE"),
    "join_of_one_table": (CHANGE_BOTH, f"{JOIN} FOR UPDATE OF o"),
    "volatile_join": (CHANGE_BOTH, f"{JOIN} + random() FOR SHARE"),
    "subquery": (CHANGE_BOTH, f"SELECT id FROM ({JOIN} FOR UPDATE) locked"),
    "update_from": (
        CHANGE_BOTH,
        "UPDATE orders o SET cents = 0 FROM payments p WHERE p.id = o.id AND p.cents <= o.cents",
    ),
    "delete_using": (
        CHANGE_BOTH,
        "DELETE FROM orders o USING payments p WHERE p.id = o.id AND p.cents <= o.cents",
    ),
    "assigned_subquery": (CHANGE_ORDER, f"UPDATE orders SET cents = cents + {FEE} RETURNING *"),
    "deletion": (CHANGE_ORDER, f"DELETE FROM orders WHERE {FEE} = 10"),
    "outer_join": (
        CHANGE_ORDER,
        "SELECT * FROM orders LEFT JOIN fees ON fee = 10 AND orders.cents = fees.cents"
        " ORDER BY id FOR UPDATE OF orders",
    ),
    "moved_row": (CHANGE_KEY, "UPDATE orders SET cents = cents + 1"),
    "moved_row_by_key": (CHANGE_KEY, "UPDATE orders SET cents = cents + 1 WHERE id = 6"),
    "many_key_changes": (CHANGE_MANY_KEYS, "UPDATE orders SET cents = cents + 1 WHERE id = 6"),
}
# The awaited transaction changes the operand of a comparison with a subquery.
SUBQUERY_CASES = {
    "in_delete": (CHANGE_FEE, f"DELETE FROM orders WHERE cents {IN_FEES}"),
    "in_update": (CHANGE_FEE, f"UPDATE orders SET cents = 1 WHERE id = 6 AND cents {IN_FEES}"),
    "in_lock": (CHANGE_FEE, f"SELECT id FROM orders WHERE cents {IN_FEES} FOR UPDATE"),
    "in_create_table": (
        CHANGE_FEE,
        f"CREATE TEMP TABLE ids AS SELECT id FROM orders WHERE cents {IN_FEES} FOR UPDATE",
    ),
    "in_ordered_lock": (
        CHANGE_FEE, f"SELECT id FROM orders WHERE cents {IN_FEES} ORDER BY id LIMIT 6 FOR SHARE"
    ),
    "in_join": (CHANGE_FEE, f"{JOIN} + 30 AND o.cents {IN_FEES} FOR UPDATE"),
    "in_several_locked_tables": (
        CHANGE_FEE, f"{JOIN} + 30 AND least(o.cents, p.cents) {IN_FEES} FOR UPDATE"
    ),
    "in_as_any": (
        CHANGE_FEE, "DELETE FROM orders WHERE cents = ANY (SELECT cents FROM fees WHERE fee < 50)"
    ),
    "in_unchanged_operand": (
        CHANGE_FEE, f"DELETE FROM orders WHERE greatest(cents, 100) {IN_FEES}"
    ),
    "in_union_all": (
        CHANGE_ORDER,
        "UPDATE orders SET cents = 1 WHERE cents IN (SELECT cents FROM fees UNION ALL SELECT 5)",
    ),
    "in_derived_column": (
        CHANGE_ORDER,
        f"SELECT id FROM (SELECT id, cents {IN_FEES} AS is_found FROM orders) o"
        " WHERE id = 6 AND is_found FOR UPDATE",
    ),
    "in_disjunction": (CHANGE_FEE, f"DELETE FROM orders WHERE id = 1 OR cents {IN_FEES}"),
    "in_negated": (CHANGE_FEE, f"DELETE FROM orders WHERE cents + 1 NOT {IN_FEES}"),
}
SUBQUERY_CONDITIONS = {
    "nested_union_all": "cents IN (SELECT * FROM (SELECT cents FROM fees UNION ALL SELECT 5) u)",
    "volatile": "cents IN (SELECT cents FROM fees WHERE random() < 2)",
    "limited": "cents IN (SELECT cents FROM fees ORDER BY 1 LIMIT 5)",
    "without_table": "cents IN (SELECT unnest('{70,100}'::int[]))",
    "any": "-cents <= ANY (SELECT -cents FROM fees)",
    "all": "cents >= ALL (SELECT fee FROM fees)",
    "row": "(cents, 1) IN (SELECT cents, 1 FROM fees)",
    "exists": "EXISTS (SELECT FROM fees WHERE fees.cents = orders.cents)",
}
SUBQUERY_STATEMENTS = {
    "update": "UPDATE orders SET cents = cents + 1 WHERE {} RETURNING *",
    "cte": "WITH deleted AS (DELETE FROM orders WHERE {} RETURNING *) TABLE deleted",
    "lock": "SELECT * FROM orders WHERE {} ORDER BY id FOR UPDATE",
}
SUBQUERY_CASES |= {
    f"{condition_name}_{statement_name}": (
        f"{CHANGE_AND_INSERT}; DELETE FROM fees WHERE cents = 70", statement.format(condition)
    )
    for condition_name, condition in SUBQUERY_CONDITIONS.items()
    for statement_name, statement in SUBQUERY_STATEMENTS.items()
}


def run_after_wait(server, setup, write, statement):
    """Returns the rows of `statement`, which waits for `write`, and then those of the table."""
    with server.open_connection() as blocker, server.open_connection() as waiter:
        blocker.execute(setup)
        query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
        with ThreadPoolExecutor() as executor:
            blocker.execute(f"BEGIN; {write}")
            future = executor.submit(waiter.execute, statement)
            try:
                wait_until(lambda: future.done() or blocker.execute(query).fetchone()[0])
            finally:
                blocker.execute("COMMIT")
        table_rows = blocker.execute("TABLE orders ORDER BY id").fetchall()
        blocker.execute("DROP TABLE orders, payments, fees CASCADE")
        cursor = future.result()
        return sorted(cursor.fetchall()) if cursor.description else cursor.rowcount, table_rows


@pytest.mark.parametrize("distribution", ["", DISTRIBUTE], ids=["one_shard", "distributed"])
@pytest.mark.parametrize("case", CASES)
def test_result_after_lock_wait(database, postgres, case, distribution):
    """ISO-1, SQL-1: no row is lost or changed twice, and there is no 40001."""
    expected = run_after_wait(postgres, SCHEMA, *CASES[case])
    check_equal(run_after_wait(database, f"{SCHEMA}; {distribution}", *CASES[case]), expected)


@pytest.mark.parametrize("case", SUBQUERY_CASES)
def test_changed_subquery_operand(database, postgres, case):
    """ISO-1, SQL-1: the result is PostgreSQL's or the serial one, and never a mixture or 40001."""
    write, statement = SUBQUERY_CASES[case]
    allowed_results = [
        run_after_wait(postgres, SCHEMA, write, statement),
        run_after_wait(postgres, f"{SCHEMA}; {write}", "", statement),
    ]
    for setup in SCHEMA, f"{SCHEMA}; {DISTRIBUTE}":
        assert run_after_wait(database, setup, write, statement) in allowed_results


@pytest.mark.parametrize(
    "condition",
    [f"cents + 1 NOT {IN_FEES}", f"id = 1 OR cents {IN_FEES}",
     "cents > ALL (SELECT fee FROM fees)"],
    ids=["not_in", "disjunction", "all"],
)
def test_cursor_rechecks_subquery_that_cannot_be_a_join(database, postgres, condition):
    """ISO-1: where PostgreSQL's result is the same with every plan, a cursor gets no 40001."""
    for server in postgres, database:
        with server.open_connection() as writer, server.open_connection() as reader:
            writer.execute(SCHEMA)
            reader.execute(
                f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM orders WHERE {condition} FOR UPDATE")
            writer.execute(CHANGE_FEE)
            rows = reader.execute("FETCH ALL c").fetchall()
            reader.execute("COMMIT; DROP TABLE orders, payments, fees")
            check_equal(sorted(rows), [(key, 70 if key == 6 else 100) for key in range(1, 9)])


def check_cursor_rows(database, postgres, query, write):
    """Compares the rows of a locking cursor with PostgreSQL's, if `write` precedes its FETCH."""
    results = []
    for server, setup in (postgres, ""), (database, ""), (database, DISTRIBUTE):
        with server.open_connection() as writer, server.open_connection() as reader:
            writer.execute(f"{SCHEMA}; {setup}")
            reader.execute(f"BEGIN; DECLARE c CURSOR FOR {query} FOR UPDATE")
            writer.execute(write)
            results.append(sorted(reader.execute("FETCH ALL c").fetchall()))
            reader.execute("COMMIT; DROP TABLE orders, payments, fees")
    check_equal(results[1:], [results[0]] * 2)


@pytest.mark.parametrize("query", [
    f"SELECT * FROM orders WHERE cents {IN_FEES}",
    f"SELECT * FROM orders WHERE id > 2 AND cents + 0 {IN_FEES} ORDER BY id",
    "SELECT * FROM orders WHERE cents IN (SELECT f.cents FROM fees f JOIN payments ON id < fee)",
    f"SELECT o.* FROM orders o JOIN payments p USING (id) WHERE o.cents {IN_FEES}",
], ids=["table", "sorted", "joined_subquery", "join"])
def test_cursor_skips_row_with_changed_join_operand(database, postgres, query):
    """ISO-1: the row no longer matches the subquery's row, and the cursor gets no 40001."""
    write = f"{CHANGE_ORDER}; UPDATE orders SET cents = 100 WHERE id = 7"
    check_cursor_rows(database, postgres, query, write)


@pytest.mark.parametrize("subquery", [
    "SELECT cents FROM fees UNION ALL SELECT 5",
    "SELECT cents FROM fees WHERE fee = 7 UNION ALL SELECT cents FROM payments UNION ALL SELECT 1",
    "SELECT cents FROM fees UNION SELECT 5",
    "SELECT cents FROM fees EXCEPT ALL SELECT 5",
    "SELECT DISTINCT cents FROM fees",
    "SELECT max(cents) FROM fees GROUP BY fee",
    "SELECT cents FROM fees ORDER BY fee LIMIT 5",
    "SELECT unnest(ARRAY[5, 70, 100])",
    "VALUES (5), (70), (100)",
])
def test_cursor_rechecks_operand_of_union(database, postgres, subquery):
    """ISO-1: a changed operand can match another row of a UNION ALL, but of no other subquery."""
    for source in "orders", "orders JOIN payments USING (id)":
        query = f"SELECT orders.* FROM {source} WHERE orders.cents IN ({subquery})"
        write = f"""{CHANGE_ORDER}; UPDATE orders SET cents = id - 2 WHERE id IN (4, 7);
            UPDATE orders SET cents = 100 WHERE id = 8"""
        check_cursor_rows(database, postgres, query, write)


@known_bug
def test_cursor_rechecks_operand_of_any(database):
    writer, reader = database.open_connection(), database.open_connection()
    writer.execute(SCHEMA)
    reader.execute("""BEGIN; DECLARE c CURSOR FOR SELECT * FROM orders
        WHERE cents <= ANY (SELECT cents FROM fees) FOR UPDATE""")
    writer.execute(CHANGE_ORDER)
    check_equal(get_sqlstate(reader, "FETCH ALL c"), "00000")


def test_unrepeatable_statement_gets_40001(database):
    """ISO-1: a statement that has changed the session does not run a second time."""
    blocker, waiter = database.open_session(), database.open_session()
    blocker.run_query(SCHEMA)
    blocker.run_query(f"BEGIN; {CHANGE_ORDER}")
    future = waiter.start_blocked_query(
        f"DELETE FROM orders WHERE cents {IN_FEES} AND (SELECT pg_try_advisory_lock(1))")
    blocker.run_query("COMMIT")
    check_equal(future.result(), "ERROR 40001")


@pytest.mark.parametrize("distribution", ["", DISTRIBUTE], ids=["one_shard", "distributed"])
@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE orders SET cents = 1 WHERE cents {IN_FEES} RETURNING id, repeat('x', 100)",
        f"UPDATE orders SET cents = {FEE} RETURNING id, repeat('x', 100)",
        f"SELECT id, repeat('x', 100) FROM orders WHERE cents {IN_FEES} FOR UPDATE",
    ],
    ids=["in", "correlated", "lock"],
)
def test_large_result_is_repeatable(database, statement, distribution):
    """ISO-1: rows are withheld, beyond work_mem too, until the last one has been locked."""
    row_count = 20000
    blocker, waiter = database.open_session(), database.open_session()
    blocker.run_query(f"{SCHEMA}; {distribution}")
    blocker.run_query(f"INSERT INTO orders SELECT generate_series(9, {row_count}), 100")
    waiter.run_query("SET work_mem = '256kB'")
    blocker.run_query(f"BEGIN; UPDATE orders SET cents = 70 WHERE id = {row_count}")
    future = waiter.start_blocked_query(statement)
    blocker.run_query("COMMIT")
    check_equal(sorted(row[0] for row in future.result()), list(range(1, row_count + 1)))


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE jobs SET claim_count = claim_count + 1 WHERE id IN ({}) RETURNING id",
        "UPDATE jobs SET claim_count = claim_count + 1 FROM ({}) next WHERE next.id = jobs.id"
        " RETURNING jobs.id",
        "WITH next AS ({}), claimed AS (UPDATE jobs SET claim_count = claim_count + 1"
        " WHERE id IN (TABLE next) RETURNING id) TABLE claimed",
    ],
    ids=["in", "from", "cte"],
)
def test_job_is_claimed_once(database, statement):
    """ISO-1: concurrent consumers of a queue get each job once, and no error."""
    consumer_count, job_count = 6, 300
    statement = statement.format(
        "SELECT id FROM jobs WHERE claim_count = 0 ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED")

    def claim_jobs(connection):
        job_ids = []
        while rows := connection.execute(statement).fetchall():
            job_ids += [job_id for job_id, in rows]
        return job_ids

    connections = [database.open_connection() for _ in range(consumer_count)]
    connections[0].execute(f"""
        CREATE TABLE jobs (id int PRIMARY KEY, claim_count int);
        SELECT create_distributed_table('jobs', 'id');
        INSERT INTO jobs SELECT generate_series(1, {job_count}), 0""")
    with ThreadPoolExecutor(consumer_count) as executor:
        job_ids = sum(executor.map(claim_jobs, connections), [])
    check_equal(sorted(job_ids), list(range(1, job_count + 1)))


@pytest.mark.parametrize("condition", ["id = 1", "id <= 4"])
def test_repeated_statements_do_not_starve(database, condition):
    """ISO-1: concurrent increments through a correlated subquery all succeed, exactly once."""
    session_count, update_count = 4, 20
    statement = f"""
        UPDATE orders SET cents = (SELECT orders.cents + count(*) FROM fees WHERE fee = 7)
        WHERE {condition}"""

    def run_updates(connection):
        for _ in range(update_count):
            connection.execute(statement)

    connections = [database.open_connection() for _ in range(session_count)]
    connections[0].execute(f"{SCHEMA}; {DISTRIBUTE}")
    with ThreadPoolExecutor(session_count) as executor:
        list(executor.map(run_updates, connections))
    rows = connections[0].execute(f"SELECT DISTINCT cents FROM orders WHERE {condition}").fetchall()
    check_equal(rows, [(100 + session_count * update_count,)])


def test_rollback_releases_locks_of_all_attempts(database):
    """ROLLBACK TO releases the locks that a repeated statement has kept from its first attempt."""
    blocker, waiter = database.open_session(), database.open_session()
    blocker.run_query(f"{SCHEMA}; {DISTRIBUTE}")
    blocker.run_query(f"BEGIN; {CHANGE_ORDER}")
    future = waiter.start_blocked_query(f"BEGIN; SAVEPOINT s; UPDATE orders SET cents = {FEE}")
    blocker.run_query("COMMIT")
    check_equal(future.result(), "UPDATE 8")
    waiter.run_query("ROLLBACK TO s")
    check_equal(len(blocker.run_query("SELECT id FROM orders FOR UPDATE SKIP LOCKED")), 8)


def test_repeated_statement_keeps_lastval(database):
    """SQL-1: the nextval of an undone attempt changes neither lastval nor currval."""
    blocker, waiter = database.open_session(), database.open_session()
    blocker.run_query(f"{SCHEMA}; CREATE TABLE lines (order_id int, previous_id int, id serial)")
    blocker.run_query("CREATE SEQUENCE order_ids START 500")
    waiter.run_query("SELECT nextval('lines_id_seq'); SELECT nextval('order_ids')")
    blocker.run_query(f"BEGIN; {CHANGE_ORDER}")
    future = waiter.start_blocked_query(f"""
        WITH line AS (INSERT INTO lines VALUES (lastval(), currval('lines_id_seq')) RETURNING id)
        UPDATE orders SET cents = {FEE} + line.id FROM line WHERE orders.id = 6""")
    blocker.run_query("COMMIT")
    check_equal(future.result(), "UPDATE 1")
    check_equal(waiter.run_query("SELECT order_id, previous_id FROM lines"), [(500, 1)])


@pytest.mark.parametrize("distribution", ["", DISTRIBUTE], ids=["one_shard", "distributed"])
@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE orders SET cents = {FEE} WHERE {{}}",
        f"DELETE FROM orders WHERE cents {IN_FEES} AND {{}}",
        f"SELECT FROM orders WHERE cents {IN_FEES} AND {{}} ORDER BY id FOR UPDATE",
        f"SELECT FROM orders WHERE {FEE} > 0 AND {{}} ORDER BY id FOR UPDATE",
    ],
    ids=["update", "delete", "ordered_in", "ordered_correlated"],
)
def test_first_attempt_locks_all_rows(database, statement, distribution):
    """ISO-1: a statement that waits for a change of each of its rows needs only two attempts."""
    waiter, *blockers = (database.open_connection() for _ in range(9))
    waiter.execute(f"{SCHEMA}; CREATE SEQUENCE attempts CACHE 1; {distribution}")
    for order_id, blocker in enumerate(blockers, 1):
        blocker.execute(f"BEGIN; UPDATE orders SET cents = 70 WHERE id = {order_id}")
    query = f"SELECT pg_backend_pid() = ANY (pg_blocking_pids({waiter.info.backend_pid}))"

    def commit_awaited_blockers():
        for blocker in blockers:
            if blocker.execute(query).fetchone()[0]:
                blocker.execute("COMMIT")
        return future.done()

    statement = "WITH attempt AS (SELECT nextval('attempts')) " + statement.format(
        "id > (SELECT -nextval FROM attempt)")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(waiter.execute, statement)
        wait_until(commit_awaited_blockers)
    check_equal(future.result().rowcount, 8)
    check_equal(waiter.execute("SELECT currval('attempts')").fetchall(), [(2,)])


def test_slow_repetitions_end(database):
    """A statement whose every attempt is slow and meets a new changed row gives 40001."""
    waiter, inserter, *blockers = (database.open_connection() for _ in range(4))
    waiter.execute(SCHEMA)
    blockers[0].execute(f"BEGIN; {CHANGE_ORDER}")
    query = f"SELECT pg_backend_pid() = ANY (pg_blocking_pids({waiter.info.backend_pid}))"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(get_sqlstate, waiter, f"UPDATE orders SET cents = {FEE}")
        for order_id in range(10, 20):
            wait_until(lambda: future.done() or blockers[0].execute(query).fetchone()[0])
            inserter.execute(f"INSERT INTO orders VALUES ({order_id}, 100)")
            blockers[1].execute(f"BEGIN; UPDATE orders SET cents = 70 WHERE id = {order_id}")
            blockers[0].execute("SELECT pg_sleep(0.3); COMMIT")
            blockers.reverse()
        blockers[0].execute("COMMIT")
    check_equal(future.result(), "40001")


def test_repeated_statement_breaks_lock_order(database):
    """LOCK-4: two queries that lock rows in key order do not deadlock."""
    blocker, first, second = (database.open_session() for _ in range(3))
    blocker.run_query(SCHEMA)
    blocker.run_query(f"BEGIN; {CHANGE_ORDER}")
    query = "SELECT id FROM orders WHERE {} > 0 ORDER BY id FOR UPDATE"
    futures = [first.start_blocked_query(query.format(FEE))]
    second.run_query("INSERT INTO orders VALUES (0, 100)")
    futures.append(second.start_blocked_query(query.format("cents")))
    blocker.run_query("COMMIT")
    check_equal([future.result() for future in futures].count("ERROR 40P01"), 0)


def test_recheck_guard_ignores_equal_values(database):
    """ISO-1: a waiting update does not restore a value that equals the committed one."""
    holder, waiter = database.open_session(), database.open_session()
    holder.run_query(f"{SCHEMA}; ALTER TABLE orders ADD validity interval DEFAULT '1 mon'")
    holder.run_query("BEGIN; UPDATE orders SET validity = '30 days'")
    future = waiter.start_blocked_query(
        f"UPDATE orders SET validity = CASE WHEN {FEE} > 0 THEN validity END")
    holder.run_query("COMMIT")
    future.result()
    with database.open_connection() as connection:
        rows = connection.execute("SELECT DISTINCT validity::text FROM orders").fetchall()
    check_equal(rows, [("30 days",)])
