"""Reads that take their keys from the key directories return exactly the rows of their snapshot."""

import random

from harness.seeds import list_seeds

KEY_COUNT = 400
SCORE_COUNT = 60


def make_row(generator, key):
    """The labels are longer than the part of a key that a directory stores inline."""
    score = generator.randrange(SCORE_COUNT)
    return key, score, f"a common prefix of all labels {score % 7}"


def change_rows(connection, rows, generator, keys):
    for key in generator.sample(keys, 12):
        if generator.random() < 0.3:
            connection.execute("DELETE FROM scores WHERE id = %s", [key])
            rows.pop(key, None)
            continue
        rows[key] = make_row(generator, key)
        connection.execute(
            """INSERT INTO scores VALUES (%s, %s, %s) ON CONFLICT (id)
               DO UPDATE SET score = excluded.score, label = excluded.label""", rows[key])


def check_reads(connection, rows, generator):
    key, score, label = make_row(generator, generator.randrange(KEY_COUNT))
    limit = generator.choice([1, 5, 40, 300])
    keys = generator.sample(range(KEY_COUNT), 30)
    conditions = {
        "true": lambda row: True,
        f"score = {score}": lambda row: row[1] == score,
        f"score IN ({score}, 3, 50)": lambda row: row[1] in (score, 3, 50),
        f"score > {score}": lambda row: row[1] > score,
        f"label = '{label}'": lambda row: row[2] == label,
        f"id BETWEEN {key} AND {key + 40}": lambda row: key <= row[0] <= key + 40,
        f"id < {key} AND id % 9 = 0": lambda row: row[0] < key and row[0] % 9 == 0,
        f"id IN {tuple(keys)}": lambda row: row[0] in keys,
    }
    for condition, is_matching in conditions.items():
        query = f"SELECT * FROM scores WHERE {condition}"
        expected = sorted(filter(is_matching, rows.values()))
        assert sorted(connection.execute(query).fetchall()) == expected, query
        index, direction = generator.randrange(3), generator.choice(["ASC", "DESC"])
        query += f" ORDER BY {index + 1} {direction}, id {direction} LIMIT {limit}"
        expected.sort(key=lambda row: (row[index], row[0]), reverse=direction == "DESC")
        assert connection.execute(query).fetchall() == expected[:limit], query


def test_reads_match_their_snapshot(database):
    """The reader's transaction has an old snapshot, and changes the even keys itself."""
    writer, reader = database.open_connection(0), database.open_connection(1)
    writer.execute("""
        CREATE TABLE scores (id int PRIMARY KEY, score int, label text);
        SELECT create_distributed_table('scores', 'id');
        CREATE INDEX ON scores (score);
        CREATE INDEX ON scores (label)""")
    rows = {}
    even_keys, odd_keys = range(0, KEY_COUNT, 2), range(1, KEY_COUNT, 2)
    for seed in list_seeds(25):
        generator = random.Random(seed)
        change_rows(writer, rows, generator, even_keys)
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        snapshot_rows = dict(rows)
        check_reads(reader, snapshot_rows, generator)
        change_rows(writer, rows, generator, odd_keys)
        check_reads(reader, snapshot_rows, generator)
        change_rows(reader, snapshot_rows, generator, even_keys)
        check_reads(reader, snapshot_rows, generator)
        check_reads(writer, rows, generator)
        reader.execute("ROLLBACK")
        # An UPDATE first reads which shards have a match.
        score = generator.randrange(SCORE_COUNT)
        updated_rows = writer.execute(
            "UPDATE scores SET label = label WHERE score > %s AND id %% 3 = 0 RETURNING *", [score])
        assert sorted(updated_rows) == sorted(
            row for row in rows.values() if row[1] > score and row[0] % 3 == 0)
