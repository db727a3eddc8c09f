"""Compares the order of triggers, key checks and referential actions with PostgreSQL.

Each seed gives one schema. Each trigger and function call logs the tables as it sees them. All rows
of a table are on one shard, and both servers scan them in the order of the primary key. A table
can have partitions, between which an update of its key moves rows, and a policy.
"""

import random
from typing import Any

import psycopg
import pytest

from harness.local_cluster import LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds

STATEMENT_COUNT = 25
TABLES = ["parents", "children"]
TIMINGS = ["", "DEFERRABLE", "INITIALLY DEFERRED"]
DROP_OBJECTS = "DROP SCHEMA IF EXISTS events CASCADE; DROP ROLE IF EXISTS event_user"
SCHEMA = DROP_OBJECTS + """;
    CREATE SCHEMA events; SET search_path = events;
    {tables};
    CREATE INDEX ON children (parent_id, id);
    CREATE TABLE calls (number int PRIMARY KEY, description text);
    INSERT INTO parents SELECT n, n, n FROM generate_series(1, 4) n;
    INSERT INTO children SELECT n, n, n FROM generate_series(2, 4) n;
    CREATE FUNCTION is_other_number(int, int) RETURNS bool STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN $1 IS DISTINCT FROM $2; END';
    CREATE FUNCTION log_call(caller text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO calls SELECT count(*), concat_ws(' ', caller,
            ARRAY(SELECT p FROM parents p ORDER BY id), ARRAY(SELECT c FROM children c ORDER BY id))
        FROM calls;
        RETURN (SELECT count(*) < 40 FROM calls);
    END $$"""
CREATE_TABLE = "CREATE TABLE {0} (id int PRIMARY KEY, parent_id int, code int)"
ADD_PARTITIONS = """ PARTITION BY RANGE (id);
    CREATE TABLE low_{0} PARTITION OF {0} FOR VALUES FROM (MINVALUE) TO (7);
    CREATE TABLE high_{0} PARTITION OF {0} FOR VALUES FROM (7) TO (MAXVALUE)"""
# Unlike PostgreSQL, an exclusion constraint that is not deferrable accepts a transient conflict.
CODE_CONSTRAINTS = [
    *(f"UNIQUE (code) {timing}" for timing in TIMINGS),
    *(f"EXCLUDE (code WITH =) {timing}" for timing in TIMINGS[1:]),
    *(f"EXCLUDE USING gist (int4range(code, code + 1) WITH &&) {timing}" for timing in TIMINGS[1:]),
]
# Workers evaluate the first policy, and the coordinator the second one.
POLICIES = [
    "USING (id <> 3) WITH CHECK (code IS DISTINCT FROM 9)",
    "USING (is_other_number(id, 3)) WITH CHECK (is_other_number(code, 9))",
]
RESTRICT_SESSION = """
    ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY numbers ON {table} {policy};
    CREATE ROLE event_user;
    GRANT ALL ON SCHEMA events TO PUBLIC; GRANT ALL ON ALL TABLES IN SCHEMA events TO PUBLIC;
    SET ROLE event_user"""
# `changed` is the row of the event.
TRIGGER_ACTIONS = [
    "NULL",
    "NULL",
    "INSERT INTO parents VALUES (changed.id + 1) ON CONFLICT DO NOTHING",
    "INSERT INTO parents SELECT changed.parent_id WHERE changed.parent_id > 0"
    " ON CONFLICT DO NOTHING",
    "DELETE FROM children WHERE id = changed.id + 1",
    "DELETE FROM children WHERE parent_id = changed.id + 1",
    "INSERT INTO children VALUES (changed.id + 10, changed.id, changed.id + 10)"
    " ON CONFLICT (id) DO NOTHING",
    "SET CONSTRAINTS ALL DEFERRED",
    "SET CONSTRAINTS ALL IMMEDIATE",
]
CONTROL_STATEMENTS = [
    "BEGIN", "BEGIN", "BEGIN", "COMMIT", "COMMIT", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s",
    "SET CONSTRAINTS ALL DEFERRED", "SET CONSTRAINTS ALL IMMEDIATE",
]
READ_TABLES = """
    SELECT ARRAY(SELECT p::text FROM parents p ORDER BY id),
           ARRAY(SELECT c::text FROM children c ORDER BY id),
           ARRAY(SELECT description FROM calls ORDER BY number)"""
# These depend on which of several violations is found first.
VIOLATION_STATES = {"23503", "23505", "23P01", "42501"}


def draw_trigger(
    generator: random.Random, number: int, has_action: bool, partitioned_tables: list[str]
) -> list[str]:
    table = generator.choice(TABLES)
    events = generator.sample(["INSERT", "UPDATE", "DELETE"], generator.randint(1, 3))
    # The rows of a cascade for several parents have no defined order.
    if has_action and table == "children":
        events = ["INSERT"]
    # PostgreSQL's keys are triggers whose names sort between these.
    name = f'"{generator.choice(["Audit", "Store", "update", "update"])}{number}"'
    kind = generator.choice(["BEFORE", "AFTER", "AFTER", "CONSTRAINT", "CONSTRAINT", "STATEMENT"])
    action = "NULL" if kind in ("BEFORE", "STATEMENT") else generator.choice(TRIGGER_ACTIONS)
    prefix = generator.choice(["", "", "low_", "high_"]) if table in partitioned_tables else ""
    target = f"{' OR '.join(events)} ON {prefix}{table}"
    definition = {
        "BEFORE": f"TRIGGER {name} BEFORE {target} FOR EACH ROW",
        "AFTER": f"TRIGGER {name} AFTER {target} FOR EACH ROW",
        "CONSTRAINT": f"CONSTRAINT TRIGGER {name} AFTER {target} {generator.choice(TIMINGS[1:])}"
                      " FOR EACH ROW",
        "STATEMENT": f"TRIGGER {name} AFTER {target} FOR EACH STATEMENT",
    }[kind]
    return [
        f"""CREATE FUNCTION run_trigger_{number}() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE changed {table};
            BEGIN
                IF TG_OP = 'DELETE' THEN changed := OLD; ELSE changed := NEW; END IF;
                IF log_call(concat_ws(' ', TG_NAME, TG_OP, changed.id)) THEN
                    {action};
                END IF;
                RETURN changed;
            END $$""",
        f"CREATE {definition} EXECUTE FUNCTION run_trigger_{number}()",
    ]


def draw_schema(generator: random.Random) -> list[str]:
    rule = generator.choice(["NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "SET NULL"])
    partitioned_tables = [table for table in TABLES if generator.random() < 0.35]
    tables = [
        (CREATE_TABLE + ADD_PARTITIONS * (table in partitioned_tables)).format(table)
        for table in TABLES
    ]
    code_table = "low_children" if "children" in partitioned_tables else "children"
    statements = [
        SCHEMA.format(tables=";".join(tables)),
        "ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents"
        f" ON DELETE {rule} ON UPDATE {rule} {generator.choice(TIMINGS)}",
        f"ALTER TABLE {code_table} ADD {generator.choice(CODE_CONSTRAINTS)}",
    ]
    for number in range(generator.randint(1, 4)):
        has_action = rule in ("CASCADE", "SET NULL")
        statements += draw_trigger(generator, number, has_action, partitioned_tables)
    if generator.random() < 0.25:
        statements.append(RESTRICT_SESSION.format(
            table=generator.choice(TABLES), policy=generator.choice(POLICIES)))
    return statements


def draw_modification(generator: random.Random, table: str) -> str:
    first = generator.randint(1, 8)
    condition = f"id BETWEEN {first} AND {first + generator.randint(0, 2)}"
    rows = ", ".join(
        f"({row_id}, {generator.choice([row_id, row_id - 1, 1])}, {generator.randint(4, 12)})"
        for row_id in range(first, first + generator.randint(1, 3)))
    if generator.random() < 0.15:
        condition += " AND log_call('where ' || id)"
    return generator.choice([
        f"INSERT INTO {table} VALUES {rows} ON CONFLICT (id) DO NOTHING",
        f"INSERT INTO {table} VALUES {rows} ON CONFLICT (id) DO NOTHING",
        f"INSERT INTO {table} VALUES {rows} ON CONFLICT (id) DO UPDATE SET code = excluded.code",
        f"UPDATE {table} SET {generator.choice(['parent_id = id + 1', 'code = code + 1'])}"
        f" WHERE {condition}",
        f"UPDATE {table} SET id = id + 20 WHERE {condition}",
        f"DELETE FROM {table} WHERE {condition}",
    ])


def draw_merge(generator: random.Random, table: str) -> str:
    first = generator.randint(1, 7)
    # Any join method keeps this order. Without a stored function or a trigger, MERGE would group
    # its rows by their actions.
    source = (f"(SELECT n FROM generate_series({first}, {first + 2}) n WHERE is_other_number(n, 0)"
              f" ORDER BY n NOT IN (SELECT id FROM {table}), n)")
    assignment = generator.choice(["id = t.id + 20", "code = code + 1", "parent_id = t.id + 1"])
    clauses = [
        f"MATCHED AND s.id % 2 = {generator.randint(0, 1)} THEN DELETE",
        f"MATCHED THEN UPDATE SET {assignment}",
        f"NOT MATCHED THEN INSERT VALUES (s.id, s.id - 1, s.id + {generator.randint(0, 3)})",
    ]
    indexes = sorted(generator.sample(range(len(clauses)), generator.randint(1, len(clauses))))
    return f"MERGE INTO {table} t USING {source} s (id) ON t.id = s.id" + "".join(
        f" WHEN {clauses[index]}" for index in indexes)


def draw_statement(generator: random.Random) -> str:
    if generator.random() < 0.3:
        return generator.choice(CONTROL_STATEMENTS)
    table, other_table = generator.sample(TABLES, 2)
    modification = draw_modification(generator, table)
    merge = draw_merge(generator, other_table)
    return generator.choice([
        merge,
        f"WITH changed AS ({modification}) {merge}",
        modification,
        modification,
        modification,
        f"{modification} RETURNING id, log_call('returning ' || id)",
        f"WITH changed AS ({modification} RETURNING id) SELECT log_call('row ' || id) FROM changed",
        f"WITH changed AS ({modification} RETURNING id) INSERT INTO {other_table}"
        " SELECT id + 4, id, id + 20 FROM changed ON CONFLICT (id) DO NOTHING",
        f"WITH changed AS ({modification}) {draw_modification(generator, other_table)}",
    ])


def run_statement(connection: psycopg.Connection[Any], statement: str) -> Any:
    try:
        cursor = connection.execute(statement, prepare=False)
    except psycopg.Error as error:
        return "violation" if error.sqlstate in VIOLATION_STATES else error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


@pytest.mark.parametrize("seed", list_seeds(10))
def test_events_equal_postgres(
    shared_cluster: LocalCluster, postgres: PostgresServer, seed: int
) -> None:
    generator = random.Random(seed)
    parameters = shared_cluster.get_connection_parameters(0)
    with postgres.open_connection() as oracle, \
            psycopg.connect(autocommit=True, **parameters) as connection:
        oracle.execute("SET enable_seqscan = off; SET enable_bitmapscan = off;"
                       " SET enable_hashjoin = off; SET enable_mergejoin = off; SET jit = off")
        history = draw_schema(generator)
        for statement in history:
            oracle.execute(statement)
            connection.execute(statement)
        for _ in range(STATEMENT_COUNT):
            statements = [draw_statement(generator), READ_TABLES, "DELETE FROM calls"]
            if oracle.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
                statements[0] = generator.choice(["ROLLBACK", "ROLLBACK TO s"])
            history.append(statements[0])
            for statement in statements:
                expected = run_statement(oracle, statement)
                assert run_statement(connection, statement) == expected, ";\n".join(history)
        for server in (oracle, connection):
            server.execute(f"ROLLBACK; RESET ROLE; {DROP_OBJECTS}")
