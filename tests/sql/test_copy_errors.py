"""COPY of inputs with several invalid lines reports the same error as PostgreSQL."""

import random
import re

import psycopg
import pytest

CREATE_TABLE = """
    DROP TABLE IF EXISTS copied_rows;
    CREATE TABLE copied_rows (id int PRIMARY KEY, code int {code_constraint},
        amount int NOT NULL CHECK (amount > 0), note text, token float8 DEFAULT {token_default})"""
COPY_ROWS = "COPY copied_rows (id, code, amount, note) FROM STDIN"
# Each gets the line's own number and that of an earlier line.
INVALID_LINES = [
    "{earlier}\t{own}\t1\t", "{own}\t{earlier}\t1\t", "{own}\t{own}\t\\N\t", "{own}\t{own}\t0\t",
    "{own}\t{own}\tmany\t", "{own}\t{own}", "{own}\t{own}\t1\ta\rb",
]


def generate_input(generator, line_count):
    note = "n" * generator.choice([0, 100])
    lines = [f"{number}\t{number}\t1\t{note}" for number in range(line_count)]
    spread = min(generator.choice([10, 1500, line_count]), line_count - 1)
    start = generator.randint(1, line_count - spread)
    invalid_lines = INVALID_LINES[: generator.choice([2, len(INVALID_LINES)])]
    for number in generator.sample(range(start, start + spread), 5):
        earlier = generator.randrange(number)
        lines[number] = generator.choice(invalid_lines).format(own=number, earlier=earlier)
    # A duplicate of a line that has been replaced is valid, so the first line is repeated too.
    return "\n".join([*lines, lines[0], ""])


def get_copy_error(connection, text, truncates=False):
    with pytest.raises(psycopg.Error) as failure, connection.transaction():
        if truncates:
            connection.execute("TRUNCATE copied_rows")
        with connection.cursor().copy(COPY_ROWS) as copy:
            copy.write(text)
    diagnostic = failure.value.diag
    position = (diagnostic.context or "").split(":")[0]
    return diagnostic.sqlstate, diagnostic.message_detail, position


@pytest.mark.parametrize("is_distributed", [False, True])
@pytest.mark.parametrize(
    "code_constraint, token_default", [("", "0"), ("UNIQUE", "0"), ("UNIQUE", "floor(random())")]
)
def test_first_error(shared_cluster, postgres, is_distributed, code_constraint, token_default):
    generator = random.Random(f"{is_distributed}{code_constraint}{token_default}")
    definition = CREATE_TABLE.format(code_constraint=code_constraint, token_default=token_default)
    with postgres.open_connection() as reference, shared_cluster.open_connection() as connection:
        reference.execute(definition)
        connection.execute(definition)
        if is_distributed:
            connection.execute("SELECT create_distributed_table('copied_rows', 'id')")
        # The last two exceed one request, and the size from which an empty table is loaded.
        for line_count, truncates in [*[(3000, False)] * 20, (80_000, False), (80_000, True)]:
            text = generate_input(generator, line_count)
            expected = get_copy_error(reference, text, truncates)
            assert get_copy_error(connection, text, truncates) == expected
        connection.execute("DROP TABLE copied_rows")


@pytest.mark.parametrize("invalid_value", [0, 1, 2, 3, 4])
def test_line_of_domain_or_trigger_error(shared_cluster, postgres, invalid_value):
    """The values fail in a domain, a trigger, its statement, its result and a generated column."""
    values = [invalid_value if number == 2500 else 5 + number % 2 for number in range(3000)]
    text = "".join(f"{number}\t{value}\n" for number, value in enumerate(values))
    # Without a trigger, the rows pass in batches.
    events = "UPDATE" if invalid_value in (0, 4) else "INSERT"
    results = []
    for server in (postgres, shared_cluster):
        with server.open_connection() as connection, connection.transaction(force_rollback=True):
            connection.execute(f"""
                CREATE DOMAIN positive AS int CHECK (VALUE > 0);
                CREATE TABLE notes (note text NOT NULL);
                CREATE TABLE amounts (id int PRIMARY KEY, amount positive,
                    ratio int GENERATED ALWAYS AS (1 / (amount - 4)) STORED);
                CREATE FUNCTION check_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    IF NEW.amount = 1 THEN RAISE 'too small'; END IF;
                    IF NEW.amount = 2 THEN INSERT INTO notes VALUES ('a'), (NULL); END IF;
                    IF NEW.amount = 3 THEN NEW.id = NULL; END IF;
                    RETURN CASE WHEN NEW.amount <> 6 THEN NEW END; END $$;
                CREATE TRIGGER check_amount BEFORE {events} ON amounts
                    FOR EACH ROW EXECUTE FUNCTION check_amount()""")
            statement = "COPY amounts (id, amount) FROM STDIN"
            cursor = connection.cursor()
            with pytest.raises(psycopg.Error) as failure, cursor.copy(statement) as copy:
                copy.write(text)
        context = failure.value.diag.context
        line = re.match(r"COPY amounts, line \d+", context.splitlines()[-1])
        results.append((failure.value.sqlstate, "check_amount" in context, line and line[0]))
    assert results[1] == results[0]


@pytest.mark.parametrize("line_count", [12, 150_000])
def test_first_foreign_key_violation(shared_cluster, postgres, line_count):
    """The values of the larger input are checked in several batches."""
    generator = random.Random(line_count)
    values = [[number, number] for number in reversed(range(line_count))]
    for number in generator.sample(range(line_count), 6):
        values[number][generator.randrange(2)] = -1 - generator.randrange(100)
    text = "".join(f"{id}\t{code}\t1\t\n" for id, code in values)
    with postgres.open_connection() as reference, shared_cluster.open_connection() as connection:
        for server in (reference, connection):
            server.execute(f"""
                DROP TABLE IF EXISTS copied_rows, codes;
                CREATE TABLE codes (code int PRIMARY KEY);
                INSERT INTO codes SELECT generate_series(0, {line_count});
                CREATE TABLE copied_rows (
                    id int REFERENCES codes, code int REFERENCES codes, amount int, note text)""")
        connection.execute("SELECT create_distributed_table('copied_rows', 'id')")
        assert get_copy_error(connection, text) == get_copy_error(reference, text)
        for server in (reference, connection):
            server.execute("DROP TABLE copied_rows, codes")
