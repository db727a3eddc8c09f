"""Compares random transactions with triggers, functions, handlers and savepoints with PostgreSQL.

Each seed gives one schema, which can have partitions, an exclusion constraint, a GIN index and a
policy. The rows of every other seed are so large that its statements spill, and a second session
makes some statements start again. No result depends on the order of a statement's rows, except for
which error it gets.
"""

import random
from collections.abc import Iterator
from typing import Any

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until
from harness.local_cluster import ClusterFactory, LocalCluster
from harness.postgres_server import PostgresServer
from harness.seeds import list_seeds
from harness.statements import fetch_value, run_statement

Connection = psycopg.Connection[Any]

STEP_COUNT = 25
ITEM_COUNT = 24
# A worker with 256 MiB spills a transaction after a few such rows.
SPILLING_PADDING_SIZE = 250_000
DROP_OBJECTS = "DROP SCHEMA IF EXISTS nested CASCADE; DROP ROLE IF EXISTS nested_user"
SCHEMA = DROP_OBJECTS + """;
    CREATE SCHEMA nested; SET search_path = nested;
    CREATE TABLE items (id int PRIMARY KEY, code int, amount int CHECK (amount < 40),
                        padding text DEFAULT repeat('x', {padding_size})) {layout};
    CREATE TABLE lines (id int PRIMARY KEY, item_id int REFERENCES items {key_options});
    CREATE TABLE totals (id int PRIMARY KEY, total int DEFAULT 0);
    CREATE TABLE audit (id int, source text, amount int);
    CREATE TABLE gates (id int PRIMARY KEY, revision int DEFAULT 0, pass_count int DEFAULT 0);
    CREATE MATERIALIZED VIEW amounts AS SELECT amount, count(*) FROM items GROUP BY 1;
    CREATE UNIQUE INDEX ON amounts (amount);
    CREATE FUNCTION get_total(int) RETURNS int STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT total FROM totals WHERE id = $1 % 4); END';
    CREATE FUNCTION record_call(int) RETURNS int LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO audit VALUES ($1, 'function', 0); RETURN $1 % 3; END $$;
    CREATE FUNCTION try_statement(text) RETURNS bool LANGUAGE plpgsql AS
        'BEGIN EXECUTE $1; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END';"""
ITEM_LAYOUTS = [
    "; ALTER TABLE items ADD UNIQUE (code)",
    "; ALTER TABLE items ADD EXCLUDE USING gist (int4range(code, code + 1) WITH &&)",
    """PARTITION BY RANGE (id); CREATE INDEX ON items (code);
       CREATE TABLE negative_items PARTITION OF items FOR VALUES FROM (MINVALUE) TO (0);
       CREATE TABLE low_items PARTITION OF items FOR VALUES FROM (0) TO (12);
       CREATE TABLE other_items PARTITION OF items DEFAULT""",
]
CREATE_GIN_INDEX = "CREATE INDEX ON items USING gin ((ARRAY[amount, id + 100]))"
# Workers evaluate the first policy, and the coordinator the second one.
POLICIES = [
    "USING (id <> 5) WITH CHECK (amount <> 11)",
    "USING (get_total(abs(id)) >= 0 AND id <> 5) WITH CHECK (amount <> 11 OR get_total(id) < 0)",
]
RESTRICT_SESSION = """
    ALTER TABLE items ENABLE ROW LEVEL SECURITY; CREATE POLICY numbers ON items {policy};
    CREATE ROLE nested_user;
    GRANT ALL ON SCHEMA nested TO PUBLIC; GRANT ALL ON ALL TABLES IN SCHEMA nested TO PUBLIC;
    ALTER MATERIALIZED VIEW amounts OWNER TO nested_user; SET ROLE nested_user"""
DISTRIBUTION_COLUMNS = {
    "items": ["id", "id", "code", None], "lines": ["id", "item_id", None],
    "totals": ["id", None], "audit": ["id", "id", None], "gates": ["id"],
}
ROWS = f"""
    INSERT INTO items SELECT n, n, n % 5 FROM generate_series(1, {ITEM_COUNT}) n;
    INSERT INTO lines SELECT n, 3 * n FROM generate_series(1, 4) n;
    INSERT INTO totals SELECT generate_series(0, 3);
    INSERT INTO gates SELECT generate_series(0, {STEP_COUNT});"""
EVENTS = "INSERT OR UPDATE OR DELETE ON items"
WRITE_AUDIT = "INSERT INTO audit SELECT n, TG_NAME, 0 FROM generate_series(1, 12) n;"
ADD_TO_TOTAL = "UPDATE totals SET total = total + 1 WHERE id = coalesce(NEW.id, OLD.id, 0) % 4;"
AUDIT_ROW = "INSERT INTO audit VALUES (coalesce(NEW.id, OLD.id), TG_NAME, NEW.amount);"
# The definition with {} for the name, the function's volatility, and its statements.
TRIGGERS = {
    "before_statement": (f"TRIGGER {{}} BEFORE {EVENTS}", "VOLATILE", WRITE_AUDIT),
    "before_handler": (
        f"TRIGGER {{}} BEFORE {EVENTS}", "VOLATILE",
        f"BEGIN {WRITE_AUDIT} RAISE 'undone'; EXCEPTION WHEN OTHERS THEN END; {ADD_TO_TOTAL}"),
    "before_command": (
        "TRIGGER {} BEFORE DELETE ON items", "VOLATILE",
        "IF current_setting('app.is_audited', true) IS DISTINCT FROM 'yes' THEN"
        f" SET LOCAL app.is_audited = 'yes'; {WRITE_AUDIT} END IF;"),
    "before_row": (f"TRIGGER {{}} BEFORE {EVENTS} FOR EACH ROW", "VOLATILE", AUDIT_ROW),
    "before_stable": (
        "TRIGGER {} BEFORE UPDATE ON items FOR EACH ROW", "STABLE",
        "NEW.amount := NEW.amount + get_total(NEW.id) % 2;"),
    "after_row": (
        f"TRIGGER {{}} AFTER {EVENTS} FOR EACH ROW", "VOLATILE",
        f"BEGIN {ADD_TO_TOTAL} ASSERT NEW.amount % 3 > 0; EXCEPTION WHEN assert_failure THEN END;"),
    "after_statement": (
        "TRIGGER {} AFTER UPDATE ON items REFERENCING NEW TABLE AS changed", "VOLATILE",
        "INSERT INTO audit SELECT count(*), TG_NAME, sum(amount) FROM changed;"),
    "deferred_row": (
        f"CONSTRAINT TRIGGER {{}} AFTER {EVENTS} INITIALLY DEFERRED FOR EACH ROW", "VOLATILE",
        f"{AUDIT_ROW} ASSERT NEW.amount IS DISTINCT FROM 17;"),
    # The random suffix keeps the notifications of one transaction distinct.
    "notify_row": (
        f"TRIGGER {{}} BEFORE {EVENTS} FOR EACH ROW", "VOLATILE",
        "PERFORM pg_notify('items', concat(TG_OP, OLD.id, ',', NEW.id, ' ', gen_random_uuid()));"),
    "cascade_row": (
        "TRIGGER {} BEFORE UPDATE OR DELETE ON lines FOR EACH ROW", "VOLATILE",
        "INSERT INTO audit VALUES (OLD.id, TG_NAME, 0);"),
}
CONTROL_STATEMENTS = [
    "BEGIN", "BEGIN", "COMMIT", "SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO b",
    "RELEASE b",
]
# The second and third queries of `items` can use its indexes.
READ_TABLES = """
    SELECT 'items', id, code::text, amount FROM items
    UNION ALL SELECT 'codes', id, '', 0 FROM items WHERE code = ANY (ARRAY(SELECT code FROM items))
    UNION ALL SELECT 'tokens', id, '', amount FROM items WHERE ARRAY[amount, id + 100] && '{1,104}'
    UNION ALL SELECT 'amounts', amount, '', count FROM amounts
    UNION ALL SELECT 'lines', id, '', item_id FROM lines
    UNION ALL SELECT 'totals', id, '', total FROM totals
    UNION ALL SELECT 'gates', id, '', pass_count FROM gates WHERE pass_count > 0
    UNION ALL SELECT 'audit', count(*), source, sum(id + coalesce(amount, 0)) FROM audit GROUP BY 3
    ORDER BY 1, 2, 3"""


@pytest.fixture(name="small_cluster", scope="module")
def start_small_cluster(create_shared_cluster: ClusterFactory) -> LocalCluster:
    return create_shared_cluster(shards=8, memory_mib=256)


def draw_triggers(generator: random.Random) -> Iterator[str]:
    for name, (definition, volatility, body) in TRIGGERS.items():
        if generator.random() < 0.45:
            yield (
                f"CREATE FUNCTION {name}() RETURNS trigger {volatility} LANGUAGE plpgsql AS"
                f" $$ BEGIN {body} RETURN coalesce(NEW, OLD); END $$;"
                f" CREATE {definition.format(name)} EXECUTE FUNCTION {name}()"
            )


def draw_write(generator: random.Random) -> str:
    number = generator.randint(1, ITEM_COUNT)
    rows = generator.choice(["true", "true", "id % 2 = 0", f"id > {number}", f"id = {number}"])
    amount = generator.choice(["1", "2", "id % 7", "get_total(id) % 3", "record_call(id)"])
    new_rows = f"SELECT n, n, {amount.replace('id', 'n')} FROM generate_series(1, {number + 6}) n"
    token = generator.choice([number % 5, number + 100])
    merge = (
        f"MERGE INTO items USING generate_series(1, {number + 6}) n ON abs(id) = n"
        f" WHEN MATCHED AND {rows} AND id % 4 = 1 THEN DELETE"
    )
    return generator.choice([
        f"{merge} WHEN MATCHED THEN UPDATE SET amount = amount + {amount}"
        f" WHEN NOT MATCHED THEN INSERT VALUES (n, n, {amount.replace('id', 'n')})",
        f"{merge} WHEN MATCHED AND code > 0 THEN UPDATE SET id = -id",
        f"UPDATE items SET amount = amount + 1 WHERE ARRAY[amount, id + 100] @> ARRAY[{token}]",
        f"UPDATE items SET amount = amount + {amount} WHERE {rows}",
        f"UPDATE items SET amount = {amount} WHERE {rows}",
        f"UPDATE items SET code = -code WHERE {rows} AND id > 0",
        f"UPDATE items SET id = -id WHERE {rows} AND code > 0",
        f"DELETE FROM items WHERE {rows} AND id % 3 > 0",
        f"DELETE FROM items WHERE id = {number}",
        f"INSERT INTO items {new_rows} WHERE NOT EXISTS (SELECT FROM items WHERE abs(id) = n)",
        f"INSERT INTO items {new_rows} ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1",
        f"INSERT INTO lines VALUES ({number}, {number}) ON CONFLICT DO NOTHING",
    ])


def draw_command(generator: random.Random) -> str:
    if generator.random() < 0.85:
        return draw_write(generator)
    return generator.choice([
        "REFRESH MATERIALIZED VIEW amounts", "REFRESH MATERIALIZED VIEW CONCURRENTLY amounts",
        "NOTIFY items",
    ])


def draw_block(generator: random.Random, depth: int = 0) -> str:
    """Returns a PL/pgSQL block whose handler can undo its statements."""
    statements = [
        draw_block(generator, depth + 1) if depth < 2 and generator.random() < 0.3
        else f"{draw_command(generator)};"
        for _ in range(generator.randint(1, 2))
    ]
    ending = generator.choice(["", "RAISE 'undone';"])
    handler = generator.choice(["", f"{draw_write(generator)};"])
    return f"BEGIN {' '.join(statements)} {ending} EXCEPTION WHEN OTHERS THEN {handler} END;"


def add_gate(statement: str, gate_id: int) -> str:
    """Returns `statement` with a last update that cannot be evaluated again for a changed row."""
    return (
        "WITH gate AS (UPDATE gates g SET pass_count = pass_count + 1"
        f" WHERE id = {gate_id} AND (SELECT g.revision + random() >= 0)) {statement}"
    )


def draw_statement(generator: random.Random, step: int) -> str:
    write = draw_write(generator)
    command = draw_command(generator)
    return generator.choice([
        generator.choice(CONTROL_STATEMENTS),
        generator.choice(CONTROL_STATEMENTS),
        command,
        f"SAVEPOINT c; {command}; ROLLBACK TO c",
        add_gate(write, step),
        add_gate(write, step),
        f"DO $$ {draw_block(generator)} $$",
        f"SELECT try_statement('{command}') FROM generate_series(1, 2)",
    ])


def run_with_restart(
    connection: Connection, holder: Connection, statement: str, gate_id: int
) -> Any:
    """Runs a result of add_gate, whose first attempt finds the gate changed if it gets that far."""
    holder.execute(f"BEGIN; UPDATE nested.gates SET revision = 1 WHERE id = {gate_id}")
    result = start_thread(run_statement, connection, statement)
    wait_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: result.done() or fetch_value(holder, wait_query))
    holder.execute("COMMIT")
    return result.result()


def hide_error_code(result: Any) -> Any:
    """Replaces the SQLSTATEs that depend on the order of rows."""
    states = ("23503", "23505", "23514", "23P01", "42501", "P0004")
    return "violation" if result in states else result


def start_listening(connection: Connection) -> list[str]:
    """Returns the list that receives the payloads of the notifications, without their suffixes."""
    payloads: list[str] = []
    connection.add_notify_handler(lambda message: payloads.append(message.payload.split(" ")[0]))
    connection.execute("LISTEN items")
    return payloads


def wait_for_notifications(connection: Connection, payloads: list[str]) -> list[str]:
    connection.execute("NOTIFY items, 'last'")
    wait_until(lambda: connection.execute("SELECT") and "last" in payloads)
    return sorted(payloads)


@pytest.mark.parametrize("seed", list_seeds(4))
def test_results_equal_postgres(
    small_cluster: LocalCluster, postgres: PostgresServer, seed: int
) -> None:
    generator = random.Random(seed)
    key_options = generator.choice(
        ["", "INITIALLY DEFERRED", "ON DELETE CASCADE ON UPDATE CASCADE"]
    )
    padding_size = SPILLING_PADDING_SIZE if seed % 2 == 0 else 0
    triggers = list(draw_triggers(generator))
    layout = generator.choice(ITEM_LAYOUTS)
    history = [SCHEMA.format(padding_size=padding_size, key_options=key_options, layout=layout)]
    definitions = [ROWS, *triggers]
    if generator.random() < 0.5:
        definitions.append(CREATE_GIN_INDEX)
    if generator.random() < 0.3:
        definitions.append(RESTRICT_SESSION.format(policy=generator.choice(POLICIES)))
    with postgres.open_connection(prepare_threshold=None) as oracle, \
            small_cluster.open_connection(prepare_threshold=None) as connection, \
            small_cluster.open_connection(1) as holder:
        oracle.execute(";".join([*history, *definitions]))
        for table, columns in DISTRIBUTION_COLUMNS.items():
            if column := generator.choice(columns):
                history.append(f"SELECT create_distributed_table('{table}', '{column}')")
        history += definitions
        connection.execute(";".join(history))
        expected_payloads, payloads = start_listening(oracle), start_listening(connection)
        for step in range(STEP_COUNT + 1):
            statement = draw_statement(generator, step) if step < STEP_COUNT else "COMMIT"
            if oracle.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
                statement = generator.choice(["ROLLBACK", "ROLLBACK TO a", "ROLLBACK TO b"])
            elif oracle.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
                statement = statement.replace("SAVEPOINT", "BEGIN; SAVEPOINT")
            history.append(statement)
            if statement.startswith("WITH gate"):
                actual = run_with_restart(connection, holder, statement, step)
                # A trigger's command forbids the restart.
                has_command = "DELETE" in statement and "before_command" in "".join(triggers)
                if actual == "40001" and has_command:
                    statement = "DO 'BEGIN RAISE serialization_failure; END'"
            else:
                actual = run_statement(connection, statement)
            expected = run_statement(oracle, statement)
            assert hide_error_code(actual) == hide_error_code(expected), ";\n".join(history)
            expected = run_statement(oracle, READ_TABLES)
            assert run_statement(connection, READ_TABLES) == expected, ";\n".join(history)
        for server in (oracle, connection):
            server.execute("ROLLBACK; RESET ROLE")
        assert run_statement(connection, READ_TABLES) == run_statement(oracle, READ_TABLES)
        expected = wait_for_notifications(oracle, expected_payloads)
        assert wait_for_notifications(connection, payloads) == expected, ";\n".join(history)
        for server in (oracle, connection):
            server.execute(DROP_OBJECTS)
