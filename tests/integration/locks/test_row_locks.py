"""Row locks give PostgreSQL's results after waits, rollbacks and commits that are in doubt."""

import time
from contextlib import ExitStack, contextmanager

import pytest

from harness.placements import locate_keys
from harness.promises import check_equal, intermittent_bug

pytestmark = pytest.mark.cluster_options(shards=16, memory_mib=1024, cache_mib=None)


@contextmanager
def hold_row_in_doubt(cluster, reader):
    """Yields a row id, the future of a COMMIT that sets the row's price from 10 to 999, and a
    function that resumes the controllers. The other participant of the COMMIT is paused, and cannot
    fail over until then. It can hold the catalog, so `reader` loads the table first."""
    writer = cluster.open_session()
    writer.run_query("""
        CREATE TABLE products (id int PRIMARY KEY, price int, charge int,
                               total int GENERATED ALWAYS AS (charge * 2) STORED);
        SELECT create_distributed_table('products', 'id');
        INSERT INTO products SELECT n, 10, 0 FROM generate_series(1, 50) n""")
    reader.run_query("TABLE products")
    placements = locate_keys(writer, "products", range(1, 51))
    row, paused_row, *_ = {placement.primary: placement for placement in placements}.values()
    writer.run_query(
        f"BEGIN; UPDATE products SET price = 999 WHERE id IN ({row.key}, {paused_row.key})"
    )
    with ExitStack() as controller_pauses:
        for name in ("controller-1", "controller-2"):
            controller_pauses.enter_context(cluster.pause_node(name))
        with cluster.pause_node(paused_row.primary):
            yield row.key, writer.start_query("COMMIT", delay_seconds=0.2), controller_pauses.close


def test_returning_generated_column_is_not_dirty_read(cluster):
    """While a COMMIT that later aborts is in doubt, an UPDATE copies the column that it wrote, and
    returns a generated column that depends on the copy.
    """
    reader = cluster.open_session()
    with hold_row_in_doubt(cluster, reader) as (row_id, commit, resume_controllers):
        update = reader.start_query(
            f"BEGIN; UPDATE products SET charge = price WHERE id = {row_id} RETURNING total",
            delay_seconds=0.2,
        )
        resume_controllers()
        result = update.result()
        reader.run_query("ROLLBACK")
        commit.result()
    committed_price = reader.fetch_value(f"SELECT price FROM products WHERE id = {row_id}")
    if result.sqlstate != "40001":
        assert result.rows == [(2 * committed_price,)], result


def test_nowait_does_not_wait_for_row_in_doubt(cluster):
    """Runs FOR UPDATE NOWAIT, with a lock_timeout of 100 ms, on a row whose COMMIT is in doubt.
    """
    session = cluster.open_session()
    session.run_query("SET lock_timeout = '100ms'")
    with hold_row_in_doubt(cluster, session) as (row_id, _, _):
        query = f"SELECT price FROM products WHERE id = {row_id} FOR UPDATE NOWAIT"
        results = [session.try_query(query) for _ in range(3)]
    assert {result.sqlstate for result in results} == {"55P03"}
    # The minimum tolerates scheduling delays.
    assert min(result.elapsed_seconds for result in results) < 0.5


def test_nowait_join_waits_for_row_in_doubt(cluster):
    """A join needs a snapshot, which must not make NOWAIT wait for a COMMIT that is in doubt."""
    session = cluster.open_session()
    with hold_row_in_doubt(cluster, session) as (row_id, _, _):
        result = session.try_query(f"""SET statement_timeout = '20s';
            SELECT FROM products JOIN products AS other USING (id) WHERE id = {row_id}
            FOR UPDATE NOWAIT""")
    check_equal(result.sqlstate, "55P03")


def test_waiting_delete_skips_reinserted_row(server):
    """A DELETE of expired tokens waits for a transaction that deletes an expired token and inserts
    a valid one with the same primary key.
    """
    first, second = server.open_sessions(2)
    first.run_query("""
        CREATE TABLE tokens (id int PRIMARY KEY, is_expired bool);
        INSERT INTO tokens VALUES (1, true)""")
    first.run_query("BEGIN; DELETE FROM tokens WHERE id = 1; INSERT INTO tokens VALUES (1, false)")
    delete = second.start_query(
        "DELETE FROM tokens WHERE id IN (SELECT id FROM tokens WHERE is_expired LIMIT 100)"
    )
    first.run_query("COMMIT")
    assert delete.result().sqlstate in (None, "40001")
    assert first.run_query("TABLE tokens") == [(1, False)]


def test_update_reevaluates_nextval_after_lock_wait(server):
    """An UPDATE with nextval waits for a row lock, whose holder then runs the same UPDATE.
    """
    holder, waiter = server.open_sessions(2)
    holder.run_query("""
        CREATE SEQUENCE revisions;
        CREATE TABLE documents (id int PRIMARY KEY, revision bigint);
        INSERT INTO documents VALUES (1, 0)""")
    sql = "UPDATE documents SET revision = nextval('revisions') WHERE id = 1 RETURNING revision"
    holder.run_query("BEGIN; SELECT revision FROM documents WHERE id = 1 FOR UPDATE")
    update = waiter.start_query(sql)
    holder_revision = holder.fetch_value(sql)
    holder.run_query("COMMIT")
    assert update.result().sqlstate is None
    [(waiter_revision,)] = update.result().rows
    assert waiter_revision > holder_revision


def test_key_share_returns_snapshot_version(server):
    """A non-key UPDATE commits between the snapshot and the row lock of SELECT ... FOR KEY SHARE.
    """
    writer, reader = server.open_sessions(2)
    writer.run_query("""
        CREATE TABLE products (sku int PRIMARY KEY, cents int);
        INSERT INTO products VALUES (1, 100)""")
    writer.run_query("SELECT pg_advisory_lock(77)")
    reader.run_query("BEGIN ISOLATION LEVEL READ COMMITTED")
    select = reader.start_query("""
        SELECT cents FROM products
        WHERE (SELECT true FROM pg_advisory_xact_lock(77)) FOR KEY SHARE""")
    writer.run_query("UPDATE products SET cents = 120")
    writer.run_query("SELECT pg_advisory_unlock(77)")
    assert select.result().rows == [(100,)], select.result()


def test_rollback_to_after_skipped_insert_keeps_worker_running(server):
    """After a savepoint, a session locks a row that is deleted meanwhile, inserts the same key with
    ON CONFLICT DO NOTHING and a conflict on another unique column, and rolls back to the savepoint.
    """
    deleter, session = server.open_sessions(2)
    session.run_query("""
        CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE);
        INSERT INTO users VALUES (1, 'a'), (2, 'b')""")
    deleter.run_query("BEGIN; DELETE FROM users WHERE id = 1")
    session.run_query("BEGIN; SAVEPOINT nested")
    select = session.start_query("SELECT * FROM users WHERE id = 1 FOR UPDATE")
    deleter.run_query("COMMIT")
    assert select.result().rows == []
    session.run_query("INSERT INTO users VALUES (1, 'b') ON CONFLICT DO NOTHING")
    result = session.try_query("ROLLBACK TO nested; COMMIT; TABLE users")
    time.sleep(0.5)
    assert server.list_exited_nodes() == [], result
    assert result.rows == [(2, "b")], result


@pytest.mark.cluster_options(memory_mib=2048)
def test_large_escrow_increments_keep_worker_running(cluster):
    """One UPDATE adds a numeric of 131,000 digits to an escrow column in 1,300 rows.
    """
    session = cluster.open_session()
    session.run_query("""
        CREATE TABLE counters (id int PRIMARY KEY, amount numeric);
        ALTER TABLE counters ALTER amount SET (escrow = true);
        INSERT INTO counters SELECT n, 0 FROM generate_series(1, 1300) n""")
    result = session.try_query("UPDATE counters SET amount = amount + %s::numeric", ["9" * 131000])
    time.sleep(0.5)
    assert cluster.list_exited_nodes() == [], result
    row_count = session.fetch_value("SELECT count(*) FROM counters WHERE amount > 0")
    assert (result.sqlstate, row_count) in [(None, 1300), ("53200", 0), ("54000", 0)]


def test_multi_row_update_yields_to_equally_ordered_updates(server):
    bulk, single = server.open_sessions(2)
    bulk.run_query("""
        CREATE TABLE counters (id int PRIMARY KEY, total int);
        SELECT create_distributed_table('counters', 'id');
        INSERT INTO counters SELECT generate_series(0, 5), 0""")
    bulk.run_query("BEGIN; UPDATE counters SET total = 1 WHERE id = 0")
    single.run_query("BEGIN; UPDATE counters SET total = total + 1 WHERE id = 1")
    update = bulk.start_query("UPDATE counters SET total = total * 10 WHERE id > 0; COMMIT")
    for row_id in range(2, 6):
        single.run_query(f"UPDATE counters SET total = total + 1 WHERE id = {row_id}")
    single.run_query("COMMIT")
    assert update.result().sqlstate is None
    assert bulk.fetch_value("SELECT sum(total) FROM counters") == 51


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_locks_of_a_large_transaction_are_free_after_its_end(cluster, ending):
    """The shard releases them in steps, starting with the last row."""
    holder, successor = cluster.open_session(), cluster.open_session()
    holder.run_query("""
        CREATE TABLE jobs (id int PRIMARY KEY);
        INSERT INTO jobs SELECT generate_series(1, 50000)""")
    for request in (
        "SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT",
        "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    ):
        holder.run_query("BEGIN; SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE) AS locked")
        holder.run_query(ending)
        assert successor.fetch_value(request) == 1


def run_beside_ddl_in_doubt(cluster, ddl, query):
    """Returns the result of `query`. The catalog's shard is available."""
    migrator, caller = cluster.open_session(0), cluster.open_session(1)
    migrator.run_query("""
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        CREATE TABLE entries (id int); SELECT create_distributed_table('entries', 'id')""")
    catalog_primary = migrator.fetch_value(
        "SELECT primary_worker FROM tessera_shards WHERE shard_id = 0")
    row = next(placement for placement in locate_keys(migrator, "entries", range(1, 51))
               if placement.primary != catalog_primary)
    migrator.run_query(f"BEGIN; INSERT INTO entries VALUES ({row.key}); {ddl}")
    caller.run_query("SET statement_timeout = '1s'")
    with ExitStack() as pauses:
        for name in ("controller-1", "controller-2", row.primary):
            pauses.enter_context(cluster.pause_node(name))
        commit = migrator.start_query("COMMIT", delay_seconds=1.2)
        result = caller.try_query(query)
    commit.result()
    return result


@pytest.mark.exclusive
@pytest.mark.parametrize("ddl", ["CREATE TYPE x AS ENUM ()", "CREATE ROLE x"], ids=["type", "role"])
def test_ddl_in_doubt_blocks_unrelated_function(cluster, ddl):
    """REP-3: the migration does not involve the function."""
    check_equal(run_beside_ddl_in_doubt(cluster, ddl, "SELECT get_fee()").rows, [(1,)])


@pytest.mark.exclusive
@intermittent_bug
def test_role_change_in_doubt_blocks_set_role(cluster):
    """REP-3: the migration does not involve that role."""
    result = run_beside_ddl_in_doubt(cluster, "CREATE ROLE y", "SET ROLE pg_read_all_data")
    check_equal(result.sqlstate, None)
