"""Compares with PostgreSQL the reads that merge shards in the order of an index."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from harness.seeds import list_seeds

SHARD_COUNT = 128
SCHEMA = """
DROP TABLE IF EXISTS events, labels;
CREATE TABLE events (id int PRIMARY KEY, owner_id int, day int, code text, score int, body text);
CREATE TABLE labels (event_id int, position int, PRIMARY KEY (event_id, position));
"""
# Each day has about 8 rows, each tenth row has the same owner, and some rows exceed the buffer
# that a merge has for one shard.
ROWS = """
INSERT INTO events
SELECT n, CASE WHEN n % 10 = 0 THEN 0 ELSE n % 700 END, nullif(n * 7919 % 751, 7),
       'c' || nullif(n * 31 % 6007, 9), nullif(n * 13 % 17, 0),
       repeat('x', CASE WHEN n % 40 = 0 THEN 9000 ELSE 3 END)
FROM generate_series(1, 6000) AS n;
INSERT INTO labels SELECT n / 3, n % 3 FROM generate_series(3, 18000) AS n WHERE n % 7 > 2;
CREATE INDEX ON events (day);
CREATE INDEX ON events (owner_id DESC NULLS LAST, score);
CREATE INDEX ON events (upper(code));
ANALYZE events, labels;
"""
# It raises an error in a plan that reads the whole table.
FAILING_FILTER = "1 / (id - 3001) <> 2"


@pytest.fixture(name="distribution_column")
def get_distribution_column():
    return "id"


@pytest.fixture(name="servers")
def load_servers(get_module_cluster, postgres, distribution_column):
    database = get_module_cluster(SHARD_COUNT).create_database()
    with postgres.open_connection() as oracle, database.open_connection() as connection:
        oracle.execute(SCHEMA + ROWS)
        connection.execute(SCHEMA)
        for table, column in (("events", distribution_column), ("labels", "event_id")):
            connection.execute(f"SELECT create_distributed_table('{table}', '{column}')")
        for statement in ROWS.split(";")[:-1]:
            connection.execute(statement)
    yield postgres, database
    database.close_connections()


@pytest.fixture(name="connections")
def open_connections(servers):
    with servers[0].open_connection() as oracle, servers[1].open_connection() as connection:
        oracle.execute("SET jit = off")
        yield oracle, connection


def generate_query(seed):
    """Returns a query whose tied rows are equal."""
    random = Random(seed)

    def format_order(keys):
        directions = ["", "", "DESC", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
        return "ORDER BY " + ", ".join(f"{key} {random.choice(directions)}" for key in keys)

    keys = random.choice([
        ["day"], ["day", "score"], ["day", "id"], ["id"], ["upper(code)"], ["owner_id"],
        ["owner_id", "score"], ["owner_id", "score", "day"],
    ])
    columns = ", ".join(keys)
    order = format_order(keys)
    condition = random.choice([
        "true", "true", "true", "score = 3", "day > 700", "day IN (3, 7, 500, 90)", "day IS NULL",
        "owner_id = 0", "owner_id IN (0, 1, 2)", "id IN (1, 40, 77, 5000)", "id < 900", "score < 0",
    ])
    source = f"FROM events WHERE {condition}"
    offset = random.choice(["", "", "OFFSET 3", "OFFSET 150"])
    count = random.choice([0, 1, 2, 20, 20, 70, 1500])
    limit = f"{offset} FETCH FIRST {count} ROWS {random.choice(['ONLY', 'ONLY', 'WITH TIES'])}"
    return random.choice([
        f"SELECT {columns} {source} {order} {limit}",
        f"SELECT id, code, length(body) {source} {format_order([*keys, 'id'])} {limit}",
        f"SELECT id {source} {format_order([*keys, 'id'])} LIMIT {min(count, 5)} FOR SHARE",
        f"SELECT DISTINCT {columns} {source} {order} {limit}",
        f"SELECT count(*) FROM (SELECT DISTINCT {columns} {source} LIMIT {count} {offset}) AS page",
        f"SELECT DISTINCT ON ({keys[0]}) id {source} {format_order([*keys, 'id'])} {limit}",
        f"SELECT {columns}, 100 / count(*), sum(score) {source} GROUP BY {columns} {order} {limit}",
        f"SELECT {keys[0]}, count(DISTINCT score) {source} GROUP BY {columns}"
        f" {format_order([1, 2])} {limit}",
        f"SELECT {columns} {source} UNION {random.choice(['', 'ALL'])} SELECT {columns}"
        f" FROM events WHERE score > 9 {format_order(range(1, len(keys) + 1))} {limit}",
        f"SELECT {columns}, position FROM events {random.choice(['', 'LEFT'])} JOIN labels"
        f" ON event_id = id WHERE {condition} {format_order([*keys, 'position'])} {limit}",
        f"SELECT {columns} FROM events JOIN labels ON event_id = id {order} {limit}",
        f"SELECT {random.choice(['min', 'max'])}({keys[0]}) {source}",
    ])


def compare_query(connections, query):
    expected, actual = (connection.execute(query).fetchall() for connection in connections)
    assert actual == expected, query


def execute_on_both(connections, statement):
    for connection in connections:
        connection.execute(statement)


@pytest.mark.parametrize("distribution_column", ["id", "owner_id"])
def test_random_reads_equal_postgres(connections):
    for seed in list_seeds(400):
        compare_query(connections, generate_query(seed))


def test_reads_merge_own_writes(connections):
    for seed in list_seeds(200):
        if seed % 50 == 20:
            execute_on_both(connections, f"""
                ROLLBACK; BEGIN; DELETE FROM events WHERE day IN (0, 750) OR id IN (2, 5999);
                UPDATE events SET day = 750 - day, owner_id = 699 WHERE day = {seed};
                INSERT INTO events (id, owner_id, day) VALUES (-1, -1, -1), (7000, 800, 800)""")
        compare_query(connections, generate_query(seed))


def test_old_snapshot_keeps_its_first_rows(servers, connections):
    queries = [query for query in map(generate_query, range(150)) if "FOR SHARE" not in query]
    execute_on_both(connections, "BEGIN ISOLATION LEVEL REPEATABLE READ")
    for query in queries:
        compare_query(connections, query)
    for server in servers:
        with server.open_connection() as writer:
            writer.execute("""
                DELETE FROM events WHERE id IN (1, 3, 6000) OR day IN (0, 750);
                INSERT INTO events (id, day) SELECT n, n FROM generate_series(7000, 8000) AS n""")
    for query in queries:
        compare_query(connections, query)
    # The snapshot still has the deleted rows with these keys.
    execute_on_both(connections, "INSERT INTO events (id, day) VALUES (3, -5), (6000, 900)")
    for order in ("id", "id DESC", "day", "day DESC"):
        compare_query(
            connections, f"SELECT {order.split()[0]} FROM events ORDER BY {order} LIMIT 30"
        )


def test_limit_ends_the_scan(connections):
    source = f"FROM events WHERE {FAILING_FILTER}"
    join = f"FROM events LEFT JOIN labels ON event_id = id WHERE {FAILING_FILTER}"
    for query in (
        f"SELECT id {source} ORDER BY day DESC, score, id LIMIT 5",
        f"SELECT day {source} ORDER BY day FETCH FIRST 5 ROWS WITH TIES",
        f"SELECT DISTINCT day {source} ORDER BY day LIMIT 5",
        f"SELECT DISTINCT ON (day) id {source} ORDER BY day, id DESC LIMIT 5",
        f"SELECT day, count(*) {source} GROUP BY day ORDER BY day LIMIT 5",
        f"SELECT id {source} UNION ALL SELECT event_id FROM labels ORDER BY id DESC LIMIT 5",
        f"SELECT id, position {join} ORDER BY day, position, id LIMIT 5",
        f"SELECT day {join} ORDER BY day FETCH FIRST 5 ROWS WITH TIES",
    ):
        expected = connections[0].execute(query.replace(FAILING_FILTER, "true")).fetchall()
        assert connections[1].execute(query).fetchall() == expected, query


def test_reads_see_whole_concurrent_transactions(servers, connections):
    """P2: each transaction replaces one of the 3 latest rows by a row on another shard."""
    def replace_rows():
        with servers[1].open_connection() as writer:
            for day in range(7003, 7300):
                writer.execute(f"""DELETE FROM events WHERE id = {day - 3};
                                   INSERT INTO events (id, day) VALUES ({day}, {day})""")

    reader = connections[1]
    reader.execute("INSERT INTO events (id, day) SELECT n, n FROM generate_series(7000, 7002) AS n")
    with ThreadPoolExecutor(1) as pool:
        writes = pool.submit(replace_rows)
        while not writes.done():
            rows = reader.execute("SELECT day FROM events WHERE day > 0 ORDER BY day DESC LIMIT 4")
            days = [day for (day,) in rows]
            assert days == [days[0], days[0] - 1, days[0] - 2, 750]
        writes.result()


def test_index_is_not_used_if_most_rows_tie_for_first(connections):
    connection = connections[1]
    connection.execute("UPDATE events SET day = CASE WHEN id % 20 = 0 THEN id ELSE 0 END")
    connection.execute("ANALYZE events")
    for direction, uses_index in (("ASC", False), ("DESC", True)):
        plan = connection.execute(
            f"EXPLAIN SELECT id FROM events ORDER BY day {direction}, code LIMIT 1"
        ).fetchall()
        assert ("events_day_idx" in str(plan)) == uses_index, plan


def move_shards(database, shard_ids):
    """Moves each shard to a worker that is not its primary."""
    with database.open_connection() as connection:
        for shard_id in shard_ids:
            (target,) = connection.execute(
                "SELECT name FROM tessera_nodes, tessera_shards"
                " WHERE shard_id = %s AND role = 'worker' AND name <> primary_worker", [shard_id]
            ).fetchone()
            connection.execute("SELECT tessera_move_shard(%s, %s)", [shard_id, target])


def test_reads_during_moves(servers, connections):
    with ThreadPoolExecutor(1) as pool:
        moves = pool.submit(move_shards, servers[1], range(1, SHARD_COUNT, 4))
        seed = 0
        while not moves.done():
            if "FOR SHARE" not in (query := generate_query(seed := seed + 1)):
                compare_query(connections, query)
        moves.result()


def test_cursor_starts_without_a_scan(connections):
    connections[1].execute(
        f"BEGIN; DECLARE page CURSOR FOR SELECT id FROM events WHERE {FAILING_FILTER} ORDER BY id"
    )
    assert connections[1].execute("FETCH 3 FROM page").fetchall() == [(1,), (2,), (3,)]


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_cursor_pages_ignore_later_own_writes(connections, isolation_level):
    execute_on_both(connections, f"""
        BEGIN ISOLATION LEVEL {isolation_level}; UPDATE events SET day = 300 WHERE id % 100 = 1;
        DECLARE page SCROLL CURSOR FOR SELECT day, score FROM events ORDER BY day DESC, score""")
    for statement in (
        "UPDATE events SET day = day - 290 WHERE id % 50 = 1",
        "SAVEPOINT start; DELETE FROM events WHERE id % 3 = 0",
        "ROLLBACK TO start; INSERT INTO events (id, day) VALUES (-1, 1), (-2, 9999)",
    ):
        compare_query(connections, "FETCH 20 FROM page")
        execute_on_both(connections, statement)
        compare_query(connections, "FETCH 1400 FROM page")
    compare_query(connections, "FETCH ALL FROM page")
    compare_query(connections, "FETCH BACKWARD ALL FROM page")


def test_cursor_pages_survive_writes_moves_and_schema_changes(servers, connections):
    execute_on_both(
        connections, "BEGIN; DECLARE page CURSOR FOR SELECT id, day FROM events ORDER BY day, id"
    )
    compare_query(connections, "FETCH 10 FROM page")
    for server in servers:
        with server.open_connection() as writer:
            writer.execute("UPDATE events SET day = 750 - day WHERE id % 5 = 0")
            writer.execute("DELETE FROM events WHERE id % 7 = 0")
            writer.execute("CREATE INDEX ON events (score)")
    move_shards(servers[1], range(2, SHARD_COUNT, 32))
    compare_query(connections, "FETCH 1000 FROM page")
    move_shards(servers[1], range(3, SHARD_COUNT, 32))
    compare_query(connections, "FETCH ALL FROM page")


@pytest.mark.parametrize("order", ["id DESC", "day DESC, score, id", "day, id"])
def test_last_cursor_page_has_all_remaining_rows(connections, order):
    """A small `work_mem` makes the second page the last, which the workers do not sort."""
    execute_on_both(connections, f"""
        BEGIN; SET LOCAL work_mem = '64kB';
        DECLARE page CURSOR FOR SELECT id, day FROM events ORDER BY {order}""")
    compare_query(connections, "FETCH ALL FROM page")


def test_cursor_of_one_shard_starts_without_a_sort(connections):
    """The filter fails for a row in the middle of the index."""
    execute_on_both(connections, """
        CREATE TABLE visits (id int PRIMARY KEY, day int);
        CREATE INDEX ON visits (day);
        INSERT INTO visits SELECT n, n * 7919 % 100000 FROM generate_series(1, 100000) AS n;
        ANALYZE visits""")
    for direction in ("ASC", "DESC"):
        execute_on_both(connections, f"""
            BEGIN; DECLARE page CURSOR FOR SELECT *, repeat('x', 100) FROM visits
            WHERE 1 / (day - 50000) IS NOT NULL ORDER BY day {direction}""")
        compare_query(connections, "FETCH 3 FROM page")
        execute_on_both(connections, "ROLLBACK")
