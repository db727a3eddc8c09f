"""A transaction without a client gets a verdict and releases its locks."""

import os
import signal
import socket
import subprocess
import time

import pytest

from harness.placements import find_key, find_keys, read_placements, read_replica_roles
from harness.promises import check_promise, require_timing
from harness.session import retry_query
from harness.statements import fetch_value, get_sqlstate, receive_sqlstate, send_statement

LOCK_TIMEOUT_SECONDS = 30


def drop_connection_packets(session):
    with socket.socket(fileno=os.dup(session.connection.fileno())) as duplicate:
        client_port = duplicate.getsockname()[1]
    subprocess.run(
        f"ip rule add iif lo ipproto tcp sport {client_port} blackhole priority 1".split(),
        check=True,
    )


@pytest.mark.namespaces
def test_resolved_transaction_keeps_locks(start_partitioned_cluster):
    """TX-4, P3: the verdict `aborted` frees the locks of a half-open session on all shards, also
    after a failover of the home shard.
    """
    cluster = start_partitioned_cluster(workers=3, shards=4)
    lost_session, session = cluster.open_session(), cluster.open_session(1)
    session.run_query(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance int);"
        "SELECT create_distributed_table('accounts', 'id')"
    )
    keys = [find_keys(session.connection, "accounts", shard_id, 1)[0] for shard_id in (1, 2)]
    session.run_query(f"INSERT INTO accounts VALUES ({keys[0]}, 0), ({keys[1]}, 0)")
    updates = ";".join(
        f"UPDATE accounts SET balance = balance + 1 WHERE id = {key}" for key in keys
    )
    lost_session.run_query(f"BEGIN; {updates}")
    transaction_id = lost_session.fetch_value("SELECT txid_current()")
    drop_connection_packets(lost_session)
    cluster.kill_nodes(read_replica_roles(session.connection, 1)[0])
    time.sleep(2)
    [(status,)] = retry_query(session, f"SELECT tessera_resolve_xact({transaction_id})", 30).rows
    assert status == "aborted", f"the status is {status}; expected aborted"
    print(f"transaction {transaction_id} is aborted")
    session.run_query(f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
    result = session.try_query(updates)
    check_promise(
        result.sqlstate is None, f"expected that the repeated updates succeed; got {result}"
    )


# More than 1,024 row locks on one shard need two PREPARE entries.
TICKET_COUNT = 1100
VERDICT_TIMEOUT_SECONDS = 40
SCHEMA = """
CREATE TABLE orders (buyer_id int, order_id int, PRIMARY KEY (buyer_id, order_id));
CREATE TABLE events (event_id int PRIMARY KEY, note text) WITH (speculative_increments = true);
CREATE TABLE tickets (event_id int, seat int, PRIMARY KEY (event_id, seat));
SELECT create_distributed_table('orders', 'buyer_id');
SELECT create_distributed_table('events', 'event_id');
SELECT create_distributed_table('tickets', 'event_id');
"""


def choose_shards(connection):
    """Returns (home_shard_id, other_shard_id, follower_names).

    The shards have one primary. Without the home shard's followers, shard 0 and the other shard
    have a majority.
    """
    shards = {
        shard_id: (primary, set(replicas) - {primary})
        for shard_id, (primary, replicas) in read_placements(connection).items()
    }
    primary, followers = shards[0]
    siblings = [
        shard_id for shard_id in sorted(shards) if shard_id != 0 and shards[shard_id][0] == primary
    ]
    home_shard_id = next(shard_id for shard_id in siblings if shards[shard_id][1] != followers)
    other_shard_id = next(
        shard_id for shard_id in siblings if shards[shard_id][1] != shards[home_shard_id][1]
    )
    return home_shard_id, other_shard_id, shards[home_shard_id][1]


def test_unknown_outcome_keeps_locks_forever(start_cluster):
    """P3, TX-14: a commit that gets 08007 during its home shard's outage has a verdict and no locks
    once that shard is back.
    """
    cluster = start_cluster(workers=4, shards=16, threads=1)
    first, second = cluster.open_connection(), cluster.open_connection()
    observer = cluster.open_connection(1)
    observer.execute(SCHEMA)
    home_shard_id, other_shard_id, follower_names = choose_shards(observer)
    buyer_id = find_key(observer, "orders", home_shard_id)
    event_id = find_key(observer, "events", other_shard_id)
    observer.execute(f"INSERT INTO events VALUES ({event_id}, '')")
    update = f"UPDATE events SET note = 'changed' WHERE event_id = {event_id}"

    first.execute(f"BEGIN; INSERT INTO orders VALUES ({buyer_id}, 1); {update}")
    second.execute("BEGIN")
    second.execute(
        f"INSERT INTO orders VALUES ({buyer_id}, 2);"
        f" INSERT INTO tickets SELECT {event_id}, generate_series(1, {TICKET_COUNT})"
    )
    transaction_id = fetch_value(second, "SELECT txid_current()")
    send_statement(second, update)
    assert receive_sqlstate(second, 0.3) is None, "the second UPDATE did not wait for the row lock"

    cluster.pause_nodes(*follower_names)
    send_statement(first, "COMMIT")
    require_timing(
        receive_sqlstate(second, 1) == "00000",
        "the first transaction did not release its row lock early",
    )
    send_statement(second, "COMMIT")
    sqlstates = [receive_sqlstate(connection, 20) for connection in (first, second)]
    print(f"the two COMMITs gave {sqlstates}")
    assert sqlstates[0] != "00000", "the home shard committed although its followers were paused"
    cluster.signal_nodes(signal.SIGCONT, *follower_names)
    first.close()
    second.close()
    cluster.start_nodes()

    observer.execute("SET statement_timeout = '2s'")
    deadline = time.monotonic() + VERDICT_TIMEOUT_SECONDS
    while True:
        status = fetch_value(observer, f"SELECT txid_status('{transaction_id}')")
        write_sqlstate = get_sqlstate(observer, update)
        read_sqlstate = get_sqlstate(observer, "SELECT count(*) FROM orders")
        has_held = status in ("committed", "aborted") and write_sqlstate == read_sqlstate == "00000"
        if has_held or time.monotonic() > deadline:
            check_promise(
                has_held,
                f"expected a verdict and no locks within {VERDICT_TIMEOUT_SECONDS} s of the"
                f" cluster's recovery; got '{status}', {write_sqlstate} from an UPDATE of the"
                f" event, and {read_sqlstate} from a SELECT of the orders (57014 is a timeout"
                " of 2 s)",
            )
            return
        time.sleep(0.5)
