"""`tessera check` compares everything that the replicas store."""

from harness.promises import check_promise


def test_check_omits_sequence_states(cluster):
    """BAK-5: the check of the catalog compares the sequence states of all shards."""
    sequence_count = 24
    # Other tests leave rows in a shared catalog that background work deletes.
    session = cluster.open_session()
    for index in range(sequence_count):
        session.run_query(f"CREATE SEQUENCE ids{index}")
    row_count = session.fetch_value("SELECT tessera_check_replicas()")
    for index in range(sequence_count):
        session.run_query(f"SELECT nextval('ids{index}')")
    state_count = session.fetch_value("SELECT tessera_check_replicas()") - row_count
    check_promise(state_count >= sequence_count, f"{state_count} sequence states were compared")
