"""Statement statistics, the slow-query log, locks and hot keys, across two coordinators."""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import wait_until


@pytest.fixture(scope="module")
def admin(shared_cluster):
    with shared_cluster.open_connection(0) as connection:
        connection.execute(
            "CREATE TABLE seats (venue text, id int, price int, PRIMARY KEY (venue, id));"
            "SELECT create_distributed_table('seats', 'id');"
            "INSERT INTO seats SELECT 'hall', n, 0 FROM generate_series(-20, 20) n;"
            "CREATE USER clerk PASSWORD 'clerk secret'"
        )
        yield connection


@pytest.fixture
def clerk(shared_cluster, admin):
    with shared_cluster.open_connection(1, user="clerk", password="clerk secret") as connection:
        yield connection


def read_slow_statements(cluster, node_name):
    records = [json.loads(line) for line in cluster.read_log(node_name).splitlines()]
    assert all(record["node"] == node_name and record["time"] for record in records)
    return [record for record in records if record["message"] == "slow statement"]


def test_statistics_add_up_all_coordinators_and_protocols(shared_cluster, admin):
    admin.execute("SELECT pg_stat_statements_reset()")
    for index in range(4):
        with shared_cluster.open_connection(index % 2) as connection:
            for number in range(-3, 2):
                connection.execute(f"SELECT price FROM seats WHERE id = {number}")
                connection.execute("select price from seats where id=%s", [number], prepare=True)
            connection.execute("SELECT 1; SELECT price FROM seats WHERE id = 999")
    query = (
        "SELECT calls, rows, 0 < min_exec_time AND min_exec_time <= mean_exec_time"
        " AND mean_exec_time <= max_exec_time AND max_exec_time < total_exec_time, query"
        " FROM pg_stat_statements WHERE query LIKE '% price %'"
    )
    assert admin.execute(query).fetchall() == [
        (44, 40, True, "SELECT price FROM seats WHERE id = $1")
    ]
    admin.execute(
        "SELECT pg_stat_statements_reset(queryid => queryid) FROM pg_stat_statements"
        " WHERE query LIKE '% price %'"
    )
    assert admin.execute(query).fetchall() == []
    remaining = admin.execute("SELECT calls FROM pg_stat_statements WHERE query = 'SELECT $1'")
    assert remaining.fetchall() == [(4,)]


def test_statistics_hide_other_roles_text(admin, clerk):
    admin.execute("SELECT pg_stat_statements_reset()")
    clerk.execute("SELECT 1 AS own")
    query = "SELECT DISTINCT query, queryid IS NULL FROM pg_stat_statements"
    assert set(clerk.execute(query)) == {
        ("<insufficient privilege>", True), ("SELECT $1 AS own", False)
    }
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        clerk.execute("SELECT pg_stat_statements_reset()")
    admin.execute("GRANT pg_read_all_stats TO clerk")
    assert ("SELECT pg_stat_statements_reset()", False) in set(clerk.execute(query))
    admin.execute("REVOKE pg_read_all_stats FROM clerk")


def test_slow_query_log_has_one_line_per_statement_and_no_password(shared_cluster, admin):
    with shared_cluster.open_connection(1, application_name="logged") as connection:
        connection.execute("SELECT pg_sleep(1.01)")
        connection.execute("SET log_min_duration_statement = 0")
        connection.execute("CREATE USER logged PASSWORD 'hunter2' /* hunter2 */")
        connection.execute('SELECT %s::text AS "a""}\n{\x1b\u2028"', ["hunter2"])
        connection.execute("SET log_min_duration_statement = -1")
        connection.execute("SELECT pg_sleep(1.01), 'not logged'")
    records = [
        record for record in read_slow_statements(shared_cluster, "coordinator-2")
        if record["application_name"] == "logged"
    ]
    assert [record["query"] for record in records] == [
        "SELECT pg_sleep($1)",
        "SET log_min_duration_statement = $1",
        "CREATE USER logged PASSWORD $1",
        'SELECT $1::text AS "a""}\n{\x1b\u2028"',
    ]
    assert records[0]["duration_ms"] >= 1010 and records[0]["user"] == "tessera"
    statistics = str(admin.execute("SELECT query FROM pg_stat_statements").fetchall())
    assert "hunter2" not in shared_cluster.read_log("coordinator-2") + statistics


def test_only_superusers_configure_the_slow_query_log(shared_cluster, admin, clerk):
    admin.execute("ALTER ROLE clerk SET log_min_duration_statement = '2s'")
    for statement in (
        "SET log_min_duration_statement = -1",
        "SELECT set_config('log_min_duration_statement', '-1', false)",
        "ALTER ROLE clerk SET log_min_duration_statement = -1",
        "ALTER ROLE clerk RESET log_min_duration_statement",
    ):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            clerk.execute(statement)
    clerk.execute("ALTER ROLE clerk RESET ALL")
    login = {"user": "clerk", "password": "clerk secret"}
    with pytest.raises(psycopg.OperationalError, match="permission denied to set parameter"):
        shared_cluster.open_connection(options="-c log_min_duration_statement=-1", **login)
    with shared_cluster.open_connection(**login) as connection:
        assert connection.execute("SHOW log_min_duration_statement").fetchall() == [("2s",)]


def test_slow_query_log_follows_the_current_superuser_attribute(admin, clerk):
    statements = ["SET log_min_duration_statement = '3s'",
                  "SELECT set_config('log_min_duration_statement', '3s', false)"]
    admin.execute("ALTER ROLE clerk SUPERUSER")
    for statement in statements:
        clerk.execute(statement)
    clerk.execute("SET ROLE clerk")
    admin.execute("ALTER ROLE clerk NOSUPERUSER")
    for statement in statements:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            clerk.execute(statement)


def test_throughput_counts_each_transaction(shared_cluster, admin):
    def count_transactions():
        return admin.execute(
            "SELECT sum(xact_count), count(*), bool_and(p50_ms <= p99_ms) FROM tessera_throughput"
        ).fetchone()

    with shared_cluster.open_connection(1) as connection:
        for _ in range(5000):
            connection.execute("SELECT 1")
    wait_until(lambda: count_transactions()[0] >= 5000, 20)
    assert count_transactions()[1:] == (300, True)


# The join of PostgreSQL's wiki page "Lock Monitoring".
BLOCKER_QUERY = (
    "SELECT DISTINCT waiter.locktype, waiter.mode, holder.pid FROM pg_locks waiter"
    " JOIN pg_locks holder ON holder.granted AND holder.pid <> waiter.pid AND "
    + " AND ".join(
        f"holder.{column} IS NOT DISTINCT FROM waiter.{column}"
        for column in "locktype database relation transactionid classid objid objsubid".split()
    )
    + " WHERE NOT waiter.granted AND waiter.waitstart IS NOT NULL AND waiter.pid = %s"
)
ROW_UPDATE = "UPDATE seats SET price = 1 WHERE venue = 'hall' AND id = -7"


@pytest.mark.parametrize(
    "holder_statement, waiter_statement, lock_type, mode, target",
    [
        (ROW_UPDATE, ROW_UPDATE, "transactionid", "ShareLock", ("seats", "(venue, id)=(hall, -7)")),
        ("LOCK seats IN SHARE MODE", ROW_UPDATE, "relation", "RowExclusiveLock", ("seats", None)),
        ("TABLE seats", "LOCK seats", "relation", "AccessExclusiveLock", ("seats", None)),
        ("LOCK seats", "TABLE seats", "relation", "AccessShareLock", ("seats", None)),
        ("SELECT pg_advisory_lock(5)", "SELECT pg_advisory_lock_shared(5)", "advisory", "ShareLock",
         (None, None)),
    ],
)
def test_traces_a_waiter_to_its_blocker(
    shared_cluster, admin, holder_statement, waiter_statement, lock_type, mode, target
):
    holder, waiter = (shared_cluster.open_connection(index, autocommit=False) for index in (0, 1))
    holder_pid, waiter_pid = holder.info.backend_pid, waiter.info.backend_pid
    with waiter, ThreadPoolExecutor() as executor, holder:
        holder.execute(holder_statement)
        executor.submit(waiter.execute, waiter_statement)
        wait_until(lambda: admin.execute("TABLE tessera_lock_waits").rowcount)
        assert admin.execute(
            "SELECT pid, pg_blocking_pids(pid), wait_event_type, wait_event FROM pg_stat_activity"
            " WHERE cardinality(pg_blocking_pids(pid)) > 0"
        ).fetchall() == [(waiter_pid, [holder_pid], "Lock", lock_type)]
        assert admin.execute(BLOCKER_QUERY, [waiter_pid]).fetchall() == [
            (lock_type, mode, holder_pid)
        ]
        assert admin.execute(
            "SELECT DISTINCT pid, blocking_pid, relation::regclass::text, key"
            " FROM tessera_lock_waits"
        ).fetchall() == [(waiter_pid, holder_pid, *target)]
    wait_until(lambda: admin.execute("TABLE pg_locks").fetchall() == [])


def test_lists_advisory_locks_like_postgres(admin, postgres):
    def list_locks(connection):
        with connection.transaction():
            connection.execute(
                "SELECT pg_advisory_xact_lock(-5000000000), pg_advisory_xact_lock_shared(-1, 2)"
            )
            return connection.execute(
                "SELECT classid, objid, objsubid, mode, granted, pid = pg_backend_pid()"
                " FROM pg_locks WHERE locktype = 'advisory' ORDER BY objsubid"
            ).fetchall()

    with postgres.open_connection() as oracle:
        assert list_locks(admin) == list_locks(oracle)


def test_transaction_locks_its_own_id(admin):
    with admin.transaction():
        admin.execute(ROW_UPDATE)
        assert admin.execute(
            "SELECT mode, pid FROM pg_locks WHERE transactionid = pg_current_xact_id()::xid"
        ).fetchall() == [("ExclusiveLock", admin.info.backend_pid)]


def test_hot_keys_need_the_select_privilege(shared_cluster, admin, clerk):
    for _ in range(300):
        admin.execute("UPDATE seats SET price = price + 1 WHERE venue = 'hall' AND id = 3")
    for _ in range(100):
        admin.execute("SELECT price FROM seats WHERE venue = 'hall' AND id = -4")
    query = (
        "SELECT relname, key, locks_per_second > reads_per_second,"
        " shard_id = get_shard_id_for_distribution_column('seats', 3) FROM tessera_hot_keys"
    )
    rows = admin.execute(query).fetchall()
    assert ("seats", "(venue, id)=(hall, 3)", True, True) in rows
    assert ("seats", "(venue, id)=(hall, -4)", False, False) in rows
    assert {row[:2] for row in clerk.execute(query)} == {("seats", None)}


def test_throughput_counts_only_unrecovered_errors_as_failures(shared_cluster, admin):
    def get_next_second():
        query = "SELECT date_trunc('second', clock_timestamp()) + interval '1 s'"
        (second,) = admin.execute(query).fetchone()
        wait_until(lambda: admin.execute("SELECT clock_timestamp() > %s", [second]).fetchone()[0])
        return second

    start_time = get_next_second()
    with shared_cluster.open_connection(1) as connection:
        for ending in ("ROLLBACK TO a; COMMIT", "COMMIT"):
            with pytest.raises(psycopg.errors.DivisionByZero):
                connection.execute("BEGIN; SAVEPOINT a; SELECT 1 / 0")
            connection.execute(ending)
    get_next_second()
    query = "SELECT sum(failed_count) FROM tessera_throughput WHERE started_at >= %s"
    wait_until(lambda: admin.execute(query, [start_time]).fetchone() == (1,), 20)
