"""The tables and statements of SchemaWorkload."""

GROUP_COUNT = 12
GROUP_SIZE = 8
# More rows than a worker updates without yielding, on each of two shards.
BATCH_SIZE = 3000
ENTRIES_PER_INSERT = 6
LISTING_COUNT = 2
SELLER_COUNT = 2
KEY_COUNT = 16
# A lower name violates the CHECK and the foreign key that DDL adds to fault_keys.
MIN_VALID_NAME = 8
NAME_COUNT = 300

# Each table also has the column `generation`, which only DDL changes.
SCHEMA_TABLES = {
    "fault_cells": (
        "id bigint PRIMARY KEY, group_id int, version int, checksum bigint, code bigint,"
        " padding text"
    ),
    "fault_batches": (
        "part int, code bigint, group_id int, version int, PRIMARY KEY (part, code)"
    ),
    # Without a primary key, an INSERT that is applied twice succeeds.
    "fault_entries": "code bigint, token bigint",
    "fault_listings": "id bigint PRIMARY KEY, available int, sold int, stocked int, code bigint",
    "fault_sellers": "id bigint PRIMARY KEY, balance bigint, code bigint",
    "fault_orders": "id bigint PRIMARY KEY, quantity int, code bigint",
}

_FIRST_ID = f"$2::int * {GROUP_SIZE}"
_LAST_ID = f"{_FIRST_ID} + {GROUP_SIZE - 1}"
_IN_GROUP = f"id BETWEEN {_FIRST_ID} AND {_LAST_ID}"
_GROUP_IDS = f"generate_series({_FIRST_ID}, {_LAST_ID}) AS cell_id"
_ASSIGNMENTS = (
    "version = cell.version + 1, checksum = cell.checksum + $1::bigint,"
    " code = $1::bigint * 1000 + cell.id"
)
_UPDATE = f"UPDATE fault_cells AS cell SET {_ASSIGNMENTS}"
# Each adds 1 to the versions, and the token $1 to the checksums, of all rows in group $2.
GROUP_WRITES = {
    "update_group": f"{_UPDATE} WHERE {_IN_GROUP}",
    "update_group_returning": f"{_UPDATE} WHERE {_IN_GROUP} RETURNING version",
    "update_group_by_index": f"{_UPDATE} WHERE group_id = $2 AND id >= 0",
    "update_group_by_join": f"{_UPDATE} FROM {_GROUP_IDS} WHERE id = cell_id AND id >= 0",
    "update_group_in_cte": (
        f"WITH changed AS ({_UPDATE} WHERE {_IN_GROUP} RETURNING version) TABLE changed"
    ),
    "upsert_group": (
        f"INSERT INTO fault_cells AS cell (id) SELECT cell_id FROM {_GROUP_IDS}"
        f" ON CONFLICT (id) DO UPDATE SET {_ASSIGNMENTS}"
    ),
}
_READ_CELLS = "SELECT group_id, version, checksum, count(*) FROM fault_cells WHERE id >= 0"
_SELL = (
    "UPDATE fault_listings SET available = available - $2, sold = sold + $2"
    " WHERE id = $1 AND available >= $2 RETURNING "
)
SCHEMA_SQL_BY_OPERATION = {
    "DDL": "{}",
    "ADD CONSTRAINT": "{}",
    "SAVEPOINT": "SAVEPOINT undo",
    "ROLLBACK TO": "ROLLBACK TO undo",
    **GROUP_WRITES,
    "update_group_in_savepoint": GROUP_WRITES["update_group"],
    "read_group": _READ_CELLS + " AND group_id = $1 GROUP BY 1, 2, 3",
    "read_groups": _READ_CELLS + " GROUP BY 1, 2, 3 ORDER BY 1",
    "update_batch": "UPDATE fault_batches SET version = version + 1 WHERE group_id = 0",
    "read_batch": "SELECT version, count(*) FROM fault_batches GROUP BY version",
    "sum_padding": "SELECT count(*), sum(code)::bigint FROM fault_cells WHERE id BETWEEN $1 AND -1",
    "insert_entries": (
        "INSERT INTO fault_entries (code, token) SELECT $1::bigint * 10 + position, $1::bigint"
        f" FROM generate_series(1, {ENTRIES_PER_INSERT}) AS position"
    ),
    "count_entries": "SELECT token, count(*) FROM fault_entries GROUP BY token",
    "sell": _SELL + "code",
    # A separate statement, because one that is used as a mutex stops speculating.
    "sell_as_mutex": _SELL + "id",
    # The next four belong to SalesWorkload.
    "call_sale": "CALL fault_sell($1, $2, $3, $4, NULL)",
    "change_price": "UPDATE fault_listings SET code = code + 1 WHERE id = $1",
    "lock_listing": "SELECT id FROM fault_listings WHERE id = $1 FOR UPDATE",
    "lock_seller": "SELECT id FROM fault_sellers WHERE id = $1 FOR UPDATE",
    "read_sold": "SELECT sold FROM fault_listings WHERE id = $1",
    "restock": (
        "UPDATE fault_listings SET available = available + $2, stocked = stocked + $2 WHERE id = $1"
    ),
    "insert_order": "INSERT INTO fault_orders (id, quantity, code) VALUES ($1, $2, $1)",
    "pay_seller": "UPDATE fault_sellers SET balance = balance + $2 WHERE id = $1",
    "read_listings": "SELECT id, available, sold, stocked FROM fault_listings ORDER BY id",
    "read_orders": "SELECT id, quantity FROM fault_orders",
    "sum_sales": (
        "SELECT (SELECT sum(sold) FROM fault_listings), (SELECT sum(balance)::bigint FROM"
        " fault_sellers), (SELECT coalesce(sum(quantity), 0) FROM fault_orders)"
    ),
    "set_generation": "UPDATE fault_generations SET generation = $2 WHERE table_name = $1",
    "rename_keys": "UPDATE fault_keys SET name = $3 + id WHERE id IN ($1, $2)",
    "count_duplicate_names": "SELECT count(*) - count(DISTINCT name) FROM fault_keys",
    "count_invalid_names": f"SELECT count(*) FROM fault_keys WHERE name + 0 < {MIN_VALID_NAME}",
    "check_table_indexes": "SELECT tessera_check_indexes($1::text::regclass)",
    **{
        f"count_stale_rows:{table}": (
            f"SELECT count(*) FROM {table} WHERE generation IS DISTINCT FROM"
            f" (SELECT generation FROM fault_generations WHERE table_name = '{table}')"
        )
        for table in SCHEMA_TABLES
    },
}
