"""The verdict for an id of tessera_next_xact_id describes the write that it was reserved for."""

import asyncio
from contextlib import closing

import asyncpg

from harness.pgbouncer import run_pgbouncer
from harness.promises import check_equal
from harness.relay import Relay
from harness.wire_client import WireConnection


def test_discard_all_keeps_reserved_id(database):
    """P3, TX-4: behind PgBouncer, the next client's write does not use a reserved id."""
    connection = database.open_wire_connection()
    connection.run_query("CREATE TABLE orders (id bigint PRIMARY KEY)")
    connection.run_query("SELECT create_distributed_table('orders', 'id')")
    parameters = database.get_connection_parameters()
    with run_pgbouncer(parameters, pool_mode="session", default_pool_size=1) as pool_port:

        def run_on_new_client(query):
            client = WireConnection(pool_port, "tessera", database=parameters["dbname"])
            rows = client.run_query(query)
            client.close_connection()
            return rows

        [(transaction_id,)] = run_on_new_client("SELECT tessera_next_xact_id('orders', 42)")
        run_on_new_client("INSERT INTO orders VALUES (7)")
        [(verdict,)] = run_on_new_client(f"SELECT tessera_resolve_xact({transaction_id})")
    row_count = connection.fetch_value("SELECT count(*) FROM orders WHERE id = 42")
    check_equal((verdict, row_count), ("aborted", "0"))


INSERT = "INSERT INTO payments (account_id, cents) VALUES ($1, $2) RETURNING *"


async def pay_once(cluster, relay):
    """Follows docs/guide/retries.md for a lost reply, and returns the number of payments."""

    def drop_insert_reply(data):
        if b"INSERT 0 1" in data:
            relay.close()
        return data

    proxied = await asyncpg.connect(**cluster.get_asyncpg_options() | {"port": relay.port})
    direct = await asyncpg.connect(**cluster.get_asyncpg_options(1))
    await direct.execute("CREATE TABLE payments (account_id bigint, cents bigint)")
    await direct.execute("SELECT create_distributed_table('payments', 'account_id')")
    await proxied.fetch(INSERT, 1, 100)
    await direct.execute("ALTER TABLE payments ADD COLUMN note text")

    transaction_id = await proxied.fetchval("SELECT tessera_next_xact_id('payments', 42)")
    relay.replies.filter_data = drop_insert_reply
    try:
        await proxied.fetch(INSERT, 42, 500)
        raise RuntimeError("the relay did not drop the INSERT's reply")
    except (asyncpg.PostgresError, OSError):
        verdict = await direct.fetchval(f"SELECT tessera_resolve_xact({transaction_id})")
    if verdict == "aborted":
        await direct.fetch(INSERT, 42, 500)
    payment_count = await direct.fetchval("SELECT count(*) FROM payments WHERE account_id = 42")
    await direct.close()
    print(f"the verdict of transaction {transaction_id} was {verdict}")
    return payment_count


def test_reprepared_write_loses_reserved_id(database):
    """P3, TX-1, TX-5: a write that the driver prepares again after DDL commits under its reserved
    id or not at all.
    """
    with closing(Relay(("127.0.0.1", database.port))) as relay:
        check_equal(asyncio.run(pay_once(database, relay)), 1)
