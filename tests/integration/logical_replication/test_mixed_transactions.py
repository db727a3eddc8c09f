"""Transactions that mix schema changes, loads, savepoints and spilled writes."""

import random

import pytest

from integration.logical_replication.mirror import Mirror

PAYLOAD = "x" * 500
# {start} and {end} delimit unused keys. Alternative column types have the same text.
STATEMENTS = [
    "COPY items (id, amount, payload) FROM STDIN",
    "TRUNCATE items; COPY items (id, amount, payload) FROM STDIN",
    "DELETE FROM items; COPY items (id, amount, payload) FROM STDIN",
    f"INSERT INTO items SELECT generate_series({{start}}, {{end}}), 0, '{PAYLOAD}'",
    "INSERT INTO items SELECT * FROM items ON CONFLICT (id) DO UPDATE SET amount = {start}",
    "UPDATE items SET amount = amount + 1",
    "UPDATE items SET id = -id WHERE id % 3 = 0",
    "DELETE FROM items WHERE id % 2 = 0",
    "DELETE FROM items",
    "TRUNCATE items",
    "ALTER TABLE items ALTER amount TYPE numeric",
    "ALTER TABLE items ALTER amount TYPE int8",
    "ALTER TABLE items DROP CONSTRAINT items_pkey; ALTER TABLE items ADD PRIMARY KEY (id)",
    "DROP INDEX IF EXISTS extra; CREATE UNIQUE INDEX extra ON items (amount, id)",
    "DROP INDEX IF EXISTS extra; CREATE INDEX extra ON items (amount)",
    "SELECT undistribute_table('items'); SELECT create_distributed_table('items', 'id')",
]


def run_statements(connection, text, keys):
    for statement in text.format(start=keys[0], end=keys[-1]).split("; "):
        if statement.startswith("COPY"):
            with connection.cursor().copy(statement) as copy:
                copy.write("".join(f"{key}\t0\t{PAYLOAD}\n" for key in keys))
        else:
            connection.execute(statement)


@pytest.mark.parametrize("row_count, transaction_count", [(10, 100), (20000, 6)])
def test_mixed_transactions(start_cluster, row_count, transaction_count):
    """The stream reproduces the table after each transaction."""
    cluster = start_cluster(workers=3, shards=2, threads=1, cache_mib=None, memory_mib=256)
    connection = cluster.open_connection(prepare_threshold=None)
    connection.execute("""
        CREATE TABLE items (id int PRIMARY KEY, amount int8, payload text);
        SELECT create_distributed_table('items', 'id');
        ALTER TABLE items REPLICA IDENTITY FULL;
        CREATE TABLE markers (id int);
        CREATE PUBLICATION changes FOR ALL TABLES""")
    mirror = Mirror(cluster, ["items"])
    generator = random.Random(1)
    keys = range(1)
    for _ in range(transaction_count):
        with connection.transaction():
            for text in generator.choices(STATEMENTS, k=generator.randint(1, 4)):
                if generator.random() < 0.15:
                    text = f"SAVEPOINT s; {text}; ROLLBACK TO s"
                print(text[:100])
                keys = range(keys.stop, keys.stop + row_count)
                run_statements(connection, text, keys)
            connection.execute("INSERT INTO markers VALUES (1)")
        print("COMMIT")
        mirror.apply_until_marker()
        mirror.check_table(connection, "items")
