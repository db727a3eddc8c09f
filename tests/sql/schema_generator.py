"""Generates the tables, indexes, views and rows that query_generator.py works on.

Every table has the same column names. Their types and order, the keys and the indexes vary.
"""

import json
import random
from dataclasses import dataclass, field

TABLE_NAMES = ["t1", "t2", "t3", "t4"]
VIEW_NAMES = ["v1", "v2"]
DISTRIBUTIONS = ["undistributed", "colocated", "other", "mixed", "partitioned"]
KEY_VALUE_COUNT = 7
INTEGER_TYPES = ["int", "int", "bigint", "smallint"]
COLUMN_TYPES = {
    "k": INTEGER_TYPES, "j": INTEGER_TYPES, "a": INTEGER_TYPES, "n": ["numeric(6, 1)", "numeric"],
    "s": ["text", "varchar(9)"], "b": ["boolean"], "d": ["date", "timestamp"], "e": ["level"],
    "r": ["int[]"], "o": ["jsonb"],
}
LEVELS = ["low", "middle", "high"]
PRIMARY_KEYS = ["k, j", "k, j", "j, k", "k, j, s", ""]
INDEX_KEYS = ["k", "j", "a", "a", "n", "s", "d", "e", "(a + 1)", "upper(s)"]
INDEX_PREDICATES = ["a > 2", "s IS NOT NULL", "b", "s = 'b'"]


@dataclass
class Schema:
    # These run on both servers, before and after `distribution_calls`.
    table_statements: list[str] = field(default_factory=list)
    final_statements: list[str] = field(default_factory=list)
    distribution_calls: list[str] = field(default_factory=list)


def generate_values(generator: random.Random, k: int, j: int, required: str) -> str:
    """Returns one row for the columns of COLUMN_TYPES. The columns in `required` are not NULL."""
    def draw_number() -> int:
        return generator.randrange(KEY_VALUE_COUNT)

    letter = generator.choice("abcd")
    document = {"x": draw_number(), "s": generator.choice("abcd"), "l": [draw_number(), None]}
    document.pop(generator.choice("xsl--"), None)
    values = [
        k, j, draw_number(), generator.randrange(12) / 2, f"'{letter}'",
        generator.choice(["true", "false"]), f"'2020-01-0{1 + draw_number()}'",
        f"'{generator.choice(LEVELS)}'",
        f"'{{{','.join(str(draw_number()) for _ in range(generator.randrange(4)))}}}'",
        f"'{json.dumps(document)}'",
    ]
    return "(" + ", ".join(
        "NULL" if name not in required and generator.random() < 0.15 else str(value)
        for name, value in zip(COLUMN_TYPES, values)
    ) + ")"


def generate_insert(generator: random.Random, table: str, primary_key: str) -> str:
    """The rows have duplicate join keys, keys without a match, and NULLs."""
    keys = [(k, j) for k in range(KEY_VALUE_COUNT) for j in range(KEY_VALUE_COUNT)]
    rows = [generate_values(generator, k, j, primary_key)
            for k, j in generator.sample(keys, generator.randrange(4, 20))]
    return f"INSERT INTO {table} ({', '.join(COLUMN_TYPES)}) VALUES {', '.join(rows)}"


def generate_index(generator: random.Random, table: str) -> str:
    if generator.random() < 0.15:
        return f"CREATE UNIQUE INDEX ON {table} (j, k)"
    keys = [key + generator.choice(["", "", "", " DESC", " NULLS FIRST"])
            for key in generator.sample(INDEX_KEYS, generator.choice([1, 1, 2, 3]))]
    predicate = f" WHERE {generator.choice(INDEX_PREDICATES)}" * (generator.random() < 0.2)
    return f"CREATE INDEX ON {table} ({', '.join(keys)}){predicate}"


def generate_distribution_call(generator: random.Random, table: str, distribution: str) -> str:
    """Returns "" for a table that stays on one shard."""
    choices = {"undistributed": "-", "colocated": "k", "other": "jjjaks", "mixed": "kkj-**",
               "partitioned": "kkja-*"}
    column = generator.choice(choices[distribution])
    if column == "*":
        return f"SELECT create_reference_table('{table}')"
    return f"SELECT create_distributed_table('{table}', '{column}')" * (column != "-")


def generate_partitions(generator: random.Random, table: str, depth: int = 0) -> list[str]:
    """Returns the PARTITION BY clause of `table`, and the statements that partition all keys."""
    bounds = {
        "LIST (k)": ["FOR VALUES IN (0, 3, NULL)", "FOR VALUES IN (5)", "DEFAULT"],
        "RANGE (j)": ["FOR VALUES FROM (4) TO (6)", "FOR VALUES FROM (MINVALUE) TO (2)", "DEFAULT"],
        "RANGE (k, j)": ["FOR VALUES FROM (1, 3) TO (4, MINVALUE)",
                         "FOR VALUES FROM (4, 2) TO (5, MAXVALUE)", "DEFAULT"],
        "HASH (j)": [f"FOR VALUES WITH (MODULUS 2, REMAINDER {index})" for index in range(2)],
    }
    key = generator.choice(list(bounds))
    statements = [f" PARTITION BY {key}"]
    for index, bound in enumerate(bounds[key]):
        name = f"{table}_{index}"
        is_leaf = depth > 0 or generator.random() < 0.7
        clause, *children = [""] if is_leaf else generate_partitions(generator, name, depth + 1)
        statements += [f"CREATE TABLE {name} PARTITION OF {table} {bound}{clause}", *children]
    return statements


def generate_schema(seed: int, distribution: str) -> Schema:
    generator = random.Random(seed)
    schema = Schema([
        f"DROP TABLE IF EXISTS {', '.join(TABLE_NAMES)} CASCADE",
        "DROP TYPE IF EXISTS level",
        f"CREATE TYPE level AS ENUM ({str(LEVELS)[1:-1]})",
    ])
    for table in TABLE_NAMES:
        columns = [f"{name} {generator.choice(types)}" for name, types in COLUMN_TYPES.items()]
        columns.append("dropped text DEFAULT 'x'")
        generator.shuffle(columns)
        primary_key = generator.choice(PRIMARY_KEYS)
        columns += [f"PRIMARY KEY ({primary_key})"] * bool(primary_key)
        is_partitioned = distribution == "partitioned"
        clause, *partitions = generate_partitions(generator, table) if is_partitioned else [""]
        schema.table_statements.append(f"CREATE TABLE {table} ({', '.join(columns)}){clause}")
        schema.table_statements += partitions
        steps = [generate_index(generator, table) for _ in range(generator.choice([0, 0, 1, 3]))]
        steps += [generate_insert(generator, table, primary_key),
                  f"ALTER TABLE {table} DROP COLUMN dropped"]
        generator.shuffle(steps)
        split_index = generator.randrange(len(steps) + 1)
        schema.table_statements += steps[:split_index]
        schema.final_statements += steps[split_index:]
        if is_partitioned:
            schema.final_statements.append(f"TRUNCATE {table}_1")
        if call := generate_distribution_call(generator, table, distribution):
            schema.distribution_calls.append(call)
    return schema
