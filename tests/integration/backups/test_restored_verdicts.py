"""A restored cluster does not mistake the source's transaction ids for its own."""

import time

from harness.promises import check_equal, check_promise
from harness.statements import run_statement

PAYMENT = "INSERT INTO payments VALUES (txid_current()) RETURNING id"


def test_restored_cluster_gives_wrong_verdicts(start_cluster, tmp_path):
    """TX-2, TX-3: the ids from before and after a backup have no status, and are not reused."""
    source, target = (start_cluster(workers=3, threads=1, coordinators=2) for _ in range(2))
    sessions = [source.open_session(index) for index in range(2)]
    source.run_script("CREATE TABLE payments (id bigint)")
    source_ids = [session.fetch_value(PAYMENT) for session in sessions]
    source.run_tool("backup", tmp_path / "backup")
    source_ids += [session.fetch_value(PAYMENT) for session in sessions]
    target.run_tool("restore", tmp_path / "backup")

    connection = target.open_connection()
    for source_id in source_ids:
        query = f"SELECT txid_status({source_id}), tessera_resolve_xact({source_id})"
        check_equal(run_statement(connection, query), [(None, None)])
    # Three abandonments advance the source by 3072 blocks of 2^41 ids, and the restore by fewer.
    later_id = max(source_ids) + (3100 << 41)
    check_equal(run_statement(connection, f"SELECT txid_status({later_id})"), [(None,)])
    [(new_id,)] = run_statement(connection, PAYMENT)
    check_promise(new_id > max(source_ids), f"the restored cluster assigned {new_id}")
    check_equal(run_statement(connection, f"SELECT txid_status({new_id})"), [("committed",)])
    assert run_statement(connection, "SELECT tessera_skip_xact_ids(-1)") == "22023"
    target.create_role("client")
    client = target.open_role_connection("client")
    assert run_statement(client, "SELECT tessera_skip_xact_ids(0)") == "42501"


def test_etcd_loss_forgets_skipped_ids(start_cluster, tmp_path):
    """TX-3, REP-7: the source's ids have no status after a crash that also loses etcd."""
    source, target = (start_cluster(workers=3, threads=1) for _ in range(2))
    source.run_script("CREATE TABLE payments (id bigint)")
    source_id = source.open_session().fetch_value(PAYMENT)
    source.run_tool("backup", tmp_path / "backup")
    # The node records of a new cluster change during its first seconds, which saves the map.
    time.sleep(5)
    target.run_tool("restore", tmp_path / "backup")
    target.kill_nodes()
    for name in target.list_nodes("etcd"):
        target.wipe_node(name)
    time.sleep(3)
    target.start_nodes()
    query = f"SELECT tessera_resolve_xact({source_id}), (SELECT count(*) FROM payments)"
    check_equal(run_statement(target.open_connection(), query), [(None, 1)])


def test_new_cluster_gives_verdict_for_foreign_id(start_cluster):
    """TX-3: before a restore, a new cluster has no verdict for the source's committed payment."""
    source, target = (start_cluster(workers=3, threads=1, coordinators=1) for _ in range(2))
    source.run_script("CREATE TABLE payments (id bigint)")
    source_id = source.open_session().fetch_value(PAYMENT)
    connection = target.open_connection()
    for _ in range(200):
        connection.execute("BEGIN; SELECT txid_current(); ROLLBACK")
    result = run_statement(connection, f"SELECT txid_status({source_id})")
    check_promise(result in ([(None,)], "22023"), f"expected no verdict; got {result}")
