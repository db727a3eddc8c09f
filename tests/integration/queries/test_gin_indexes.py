"""GIN searches read only their candidates, and are right beside writers, moves and failovers."""

import psycopg
import pytest

from harness.placements import move_to_spare_worker
from harness.promises import check_equal

# The division fails for any row with another tag, so a scan of the table gives 22012.
GUARDED_SEARCH = ("SELECT array_agg(id ORDER BY id) FROM tagged"
                  " WHERE 1 / (%(tag)s = ANY (tags))::int = 1 AND tags @> ARRAY[%(tag)s::int]")


def create_tagged_table(connection):
    connection.execute("CREATE TABLE tagged (id int PRIMARY KEY, tags int[])")
    connection.execute("SELECT create_distributed_table('tagged', 'id')")
    connection.execute("INSERT INTO tagged SELECT n, ARRAY[n, 0] FROM generate_series(1, 3000) n")
    connection.execute("CREATE INDEX ON tagged USING gin (tags)")


def find_tagged_ids(connection, tag):
    return connection.execute(GUARDED_SEARCH, {"tag": tag}).fetchone()[0]


def test_searches_see_each_commit_and_keep_their_snapshot(database):
    """The many searches make the workers skip shards by their key directories."""
    writer, reader = database.open_connection(), database.open_connection()
    create_tagged_table(writer)
    for tag in range(1, 400):
        writer.execute("INSERT INTO tagged VALUES (%s, ARRAY[%s::int])", [-tag, tag])
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        check_equal(find_tagged_ids(reader, tag), [-tag, tag])
        writer.execute("DELETE FROM tagged WHERE id IN (%s, %s)", [-tag, tag])
        check_equal(find_tagged_ids(writer, tag), None)
        reader.execute("INSERT INTO tagged VALUES (%s, ARRAY[%s::int])", [tag + 5000, tag])
        check_equal(find_tagged_ids(reader, tag), [-tag, tag, tag + 5000])
        reader.execute("ROLLBACK")


@pytest.mark.parametrize("write", [
    "INSERT INTO tagged VALUES (-%s, '{-7}')", "UPDATE tagged SET tags = '{0,-7}' WHERE id = %s",
])
def test_serializable_searches_conflict_with_new_matches(database, write):
    sessions = [database.open_connection() for _ in range(2)]
    create_tagged_table(sessions[0])
    for session in sessions:
        session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        check_equal(find_tagged_ids(session, -7), None)
    with pytest.raises(psycopg.errors.SerializationFailure):
        for row_id, session in enumerate(sessions, 1):
            session.execute(write % row_id)
            session.execute("COMMIT")


def test_index_survives_a_move_and_a_failover(start_cluster):
    cluster = start_cluster(shards=4, workers=4, threads=1)
    connection = cluster.open_connection()
    create_tagged_table(connection)
    connection.execute("UPDATE tagged SET tags = tags || 9 WHERE id > 2980")
    move_to_spare_worker(cluster, connection, 1)
    cluster.kill_nodes("worker-1")
    check_equal(find_tagged_ids(connection, 9), [9, *range(2981, 3001)])
    check_equal(connection.execute("SELECT tessera_check_indexes('tagged')").fetchone(), (6020,))


def test_first_rows_use_the_index_only_for_a_rare_value(database):
    connection = database.open_connection()
    create_tagged_table(connection)
    connection.execute("ANALYZE tagged")
    plans = [str(list(connection.execute(
        f"EXPLAIN SELECT * FROM tagged WHERE tags @> '{{{tag}}}' ORDER BY id LIMIT 1")))
        for tag in (-1, 0)]
    check_equal(["Inverted Index Scan" in plan for plan in plans], [True, False])
