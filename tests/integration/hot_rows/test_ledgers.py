"""Increments in triggers, functions, WITH, upserts and subtransactions take claims, and every
result is one of PostgreSQL's."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.concurrency import start_thread, wait_until
from harness.session import Session
from harness.wire_client import SYNC, encode_statement, extract_rows

CLIENT_COUNT = 8
CALL_COUNT_PER_CLIENT = 25
TABLES = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0),
        updated_at timestamptz);
    CREATE TABLE entries (id bigserial, account_id int, amount int, PRIMARY KEY (account_id, id));
    CREATE TABLE batches (account_id int, amount int);
    CREATE TABLE gates (id int PRIMARY KEY, is_passed bool);
    CREATE TABLE numbers (id bigserial PRIMARY KEY, number bigint)"""
DISTRIBUTION = """
    SELECT create_distributed_table('accounts', 'id'), create_distributed_table('gates', 'id'),
        create_distributed_table('entries', 'account_id')"""
# The amount selects the row of `gates` that a transaction updates after its increment.
ROUTINES = """
    ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts;
    CREATE SEQUENCE cached_numbers CACHE 32;
    INSERT INTO accounts SELECT generate_series(1, 9), 0;
    INSERT INTO gates SELECT generate_series(1, 9);
    CREATE FUNCTION pass_gate(gate_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE gates SET is_passed = true WHERE id = gate_id; RETURN gate_id;
    END $$;
    CREATE FUNCTION deposit(account_id int, amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance + amount WHERE id = account_id; RETURN amount;
    END $$;
    CREATE FUNCTION apply_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id;
        PERFORM pass_gate(abs(NEW.amount));
        RETURN NEW;
    END $$;
    CREATE TRIGGER apply_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION apply_entry();
    CREATE FUNCTION apply_batch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO accounts SELECT account_id, sum(amount) FROM new_rows GROUP BY 1
        ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance;
        PERFORM pass_gate(max(amount)) FROM new_rows;
        RETURN NULL;
    END $$;
    CREATE TRIGGER apply_batch AFTER INSERT ON batches REFERENCING NEW TABLE AS new_rows
    EXECUTE FUNCTION apply_batch()"""
INCREMENT = "UPDATE accounts SET balance = balance + {amount} WHERE id = 1"
PASS_GATE = "UPDATE gates SET is_passed = true WHERE id = {amount}"
UPSERT = """INSERT INTO accounts VALUES (1, {amount})
    ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance"""
SHARING_FORMS = {
    "row_trigger": "INSERT INTO entries (account_id, amount) VALUES (1, {amount})",
    "row_trigger_of_a_query":
        "INSERT INTO entries (account_id, amount) SELECT id, {amount} FROM accounts WHERE id = 1",
    "statement_trigger": "INSERT INTO batches VALUES (1, {amount})",
    "nested_functions": "DO $$ DECLARE n int; BEGIN n := pass_gate(deposit(1, {amount})); END $$",
    "function_of_a_query": "SELECT pass_gate(deposit(id, {amount})) FROM accounts WHERE id = 1",
    "with": f"""WITH account AS ({INCREMENT} RETURNING id)
        {PASS_GATE} AND EXISTS (SELECT FROM account)""",
    "upsert": f"{UPSERT}; {PASS_GATE}",
    "time_assignment": INCREMENT.replace("WHERE", ", updated_at = now() WHERE") + f"; {PASS_GATE}",
    "exception_block":
        f"DO $$ BEGIN {INCREMENT}; {PASS_GATE}; EXCEPTION WHEN others THEN RAISE; END $$",
    "after_a_handled_error": f"""DO $$ BEGIN
        BEGIN {INCREMENT}; RAISE 'undone'; EXCEPTION WHEN raise_exception THEN NULL; END;
        PERFORM count(*) FROM gates; {INCREMENT}; {PASS_GATE}; END $$""",
    "after_commit": f"DO $$ BEGIN COMMIT; {INCREMENT}; {PASS_GATE}; COMMIT; END $$",
    "after_the_last_commit": f"DO $$ BEGIN COMMIT; {INCREMENT}; {PASS_GATE}; END $$",
    "cached_sequence":
        f"{INCREMENT}; INSERT INTO numbers VALUES (nextval('cached_numbers')); {PASS_GATE}",
}
NUMBER = "INSERT INTO numbers (number) SELECT balance FROM accounts WHERE id = 1"
DEPOSIT = INCREMENT.format(amount=1)
# Each numbers a row under the mutex of the account.
MUTEX_FORMS = {
    "trigger": f"INSERT INTO entries (account_id, amount) VALUES (1, 1); {NUMBER}",
    "upsert": f"{UPSERT.format(amount=1)}; {NUMBER}",
    "with": f"WITH account AS ({DEPOSIT} RETURNING id) SELECT count(*) FROM account; {NUMBER}",
    "function": "SELECT deposit(1, 1), take_number()",
    "handler": f"""DO $$ BEGIN {DEPOSIT};
        BEGIN RAISE 'undone'; EXCEPTION WHEN raise_exception THEN {NUMBER}; END; END $$""",
    "after_commit": f"DO $$ BEGIN COMMIT; {DEPOSIT}; {NUMBER}; COMMIT; END $$",
}
SCRIPTS = [
    "INSERT INTO entries (account_id, amount) VALUES (1, 5), (2, 3), (1, -2) RETURNING id",
    "INSERT INTO entries (account_id, amount) VALUES (1, 1), (2, -9)",
    "INSERT INTO entries (account_id, amount) VALUES (1, 1), (99, 1)",
    "INSERT INTO batches VALUES (1, 1), (2, 2), (20, 3), (1, 4)",
    f"{UPSERT.format(amount=2)} RETURNING id; SELECT balance FROM accounts WHERE id = 1",
    UPSERT.format(amount=0) + " - 1000",
    UPSERT.format(amount=2).replace("(1, 2)", "(1, 2), (1, 3)"),
    f"{DEPOSIT}; {UPSERT.format(amount=1).replace('+', '* 2 +')}",
    f"{DEPOSIT}; INSERT INTO accounts VALUES (1, 0) ON CONFLICT DO NOTHING",
    f"WITH first AS ({DEPOSIT} RETURNING id), second AS ({DEPOSIT} RETURNING id)"
    " SELECT count(*) FROM (TABLE first UNION ALL TABLE second) AS changed",
    f"WITH account AS ({DEPOSIT} RETURNING id) SELECT balance FROM accounts, account WHERE"
    " accounts.id = account.id",
    f"WITH debit AS (UPDATE accounts SET balance = balance - 1000 WHERE id = 2 AND balance >= 1000"
    f" RETURNING id) {DEPOSIT} AND EXISTS (SELECT FROM debit)",
    f"DO $$ BEGIN {DEPOSIT}; PERFORM deposit(2, -1000);"
    " EXCEPTION WHEN check_violation THEN UPDATE accounts SET balance = balance * 2 WHERE id = 1;"
    " END $$",
    f"DO $$ BEGIN {DEPOSIT}; BEGIN {DEPOSIT}; PERFORM deposit(2, -1000);"
    " EXCEPTION WHEN check_violation THEN NULL; END; END $$",
    f"""{DEPOSIT.replace("WHERE", ", updated_at = '2030-01-02' WHERE")};
        {DEPOSIT.replace("WHERE", ", updated_at = '2030-01-01' WHERE")}; {DEPOSIT}""",
    f"{UPSERT.format(amount=1)}, updated_at = excluded.updated_at",
    f"{UPSERT.format(amount=1)}, updated_at = '2030-01-03'; {DEPOSIT} RETURNING updated_at",
    # The variables and the sequence return to their state at the last COMMIT.
    f"""DO $$ DECLARE total int := 0; steps int[] := '{{}}'; BEGIN FOR step IN 1..4 LOOP
        total := total + step; steps[step] := coalesce(steps[step], 0) + 1;
        INSERT INTO numbers (number) VALUES (total * steps[step]); {DEPOSIT};
        IF step = 3 THEN {NUMBER}; END IF;
        COMMIT; END LOOP; {DEPOSIT}; END $$""",
    f"INSERT INTO numbers (number) VALUES (1), (2); {DEPOSIT}; {NUMBER}; SELECT lastval()",
]


@pytest.fixture(name="ledger")
def create_ledger(database):
    database.open_session().run_query(f"{TABLES}; {DISTRIBUTION}; {ROUTINES}")
    return database


def sum_metric(cluster, metric_name):
    return sum(cluster.read_metric(name, metric_name)
               for role in ("coordinator", "worker") for name in cluster.list_nodes(role))


def start_blocked_transaction(ledger, send_transaction):
    """Returns a session that locks gate 1, and the future of the transaction that waits for it."""
    blocker = ledger.open_session()
    blocker.run_query(f"BEGIN; {PASS_GATE.format(amount=1)}")
    future = start_thread(send_transaction)
    observer = ledger.open_session()
    wait_until(lambda: future.done() or observer.run_query("SELECT FROM tessera_lock_waits"))
    assert not future.done(), future.result()
    return blocker, future


def check_shared_lock(ledger, send_transaction):
    """Runs `send_transaction(amount)` beside another one that has incremented the same row."""
    initial_count = sum_metric(ledger, "exclusive_increments_total")
    blocker, future = start_blocked_transaction(ledger, lambda: send_transaction(1))
    start_thread(send_transaction, 2).result(timeout=60)
    assert blocker.fetch_value("SELECT balance FROM accounts WHERE id = 1") == 2
    blocker.run_query("ROLLBACK")
    future.result()
    assert blocker.fetch_value("SELECT balance FROM accounts WHERE id = 1") == 3
    assert sum_metric(ledger, "exclusive_increments_total") == initial_count


@pytest.mark.parametrize("form", SHARING_FORMS)
def test_form_shares_the_lock(ledger, form):
    check_shared_lock(ledger, lambda amount: ledger.open_session().run_query(
        SHARING_FORMS[form].format(amount=amount)))


def test_last_commit_sets_the_time(ledger):
    def deposit(amount):
        ledger.open_session().run_query(
            SHARING_FORMS["time_assignment"].format(amount=amount).replace(
                "now()", f"'2030-01-0{amount}'"))

    # The deposit of 1 starts first, and commits last.
    check_shared_lock(ledger, deposit)
    assert ledger.open_session().fetch_value(
        "SELECT updated_at::date::text FROM accounts WHERE id = 1") == "2030-01-01"


def test_statement_group_shares_the_lock(ledger):
    def send_pipeline(amount):
        connection = ledger.open_wire_connection()
        statements = [INCREMENT.format(amount=amount)]
        statements += [f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}"
                       for account_id in range(2, 10)]
        statements.append(f"SELECT pass_gate({amount})")
        extract_rows(connection.exchange_messages(*map(encode_statement, statements), SYNC))

    check_shared_lock(ledger, send_pipeline)


def test_statement_after_a_committing_routine_has_the_mutex(ledger):
    messages = [encode_statement(text) for text in (
        f"DO $$ BEGIN {DEPOSIT}; COMMIT; {DEPOSIT}; END $$",
        "SELECT balance FROM accounts WHERE id = 1")]
    connection = ledger.open_wire_connection()
    assert extract_rows(connection.exchange_messages(*messages, SYNC)) == [("2",)]


def test_reserved_id_shares_the_lock_and_outlasts_a_rerun(ledger):
    def run_with_reserved_id(text):
        session = ledger.open_session()
        transaction_id = session.fetch_value("SELECT tessera_next_xact_id()")
        session.run_query(text)
        assert session.fetch_value(f"SELECT pg_xact_status('{transaction_id}')") == "committed"

    check_shared_lock(ledger, lambda amount: run_with_reserved_id(
        SHARING_FORMS["row_trigger"].format(amount=amount)))
    rerun_count = sum_metric(ledger, "speculation_reruns_total")
    run_with_reserved_id(MUTEX_FORMS["trigger"])
    assert sum_metric(ledger, "speculation_reruns_total") == rerun_count + 1
    assert ledger.open_session().run_query(
        "SELECT number, (SELECT count(*) FROM entries) FROM numbers") == [(4, 3)]


@pytest.mark.parametrize("form", MUTEX_FORMS)
def test_read_after_the_increment_has_the_mutex(ledger, form):
    ledger.open_session().run_query(f"""
        CREATE FUNCTION take_number() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {NUMBER}; END $$""")

    def run_client(client_index):
        session = ledger.open_session(client_index % 2)
        for _ in range(CALL_COUNT_PER_CLIENT):
            session.run_query(MUTEX_FORMS[form])

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(CLIENT_COUNT)))
    numbers = ledger.open_session().run_query("SELECT number FROM numbers ORDER BY 1")
    assert numbers == [(number + 1,) for number in range(CLIENT_COUNT * CALL_COUNT_PER_CLIENT)]


@pytest.mark.parametrize("text, expected_rows", [
    (f"{DEPOSIT}; UPDATE numbers SET number = number + sign(random() + 1)::int WHERE id = 1",
     [(1, 1)]),
    ("INSERT INTO numbers VALUES (choose_id(), 0)", [(1, 1), (2, 0)]),
], ids=["volatile_increment", "function_of_an_insert"])
def test_unmatched_write_has_the_mutex(ledger, text, expected_rows):
    """`text` updates a row that an earlier transaction inserts after its increment."""
    observer = ledger.open_session()
    observer.run_query(f"""CREATE FUNCTION choose_id() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        {DEPOSIT}; UPDATE numbers SET number = 1 WHERE id = 1; RETURN 1 + FOUND::int; END $$""")
    blocker, insertion = start_blocked_transaction(ledger, lambda: ledger.open_session().run_query(
        f"{DEPOSIT}; INSERT INTO numbers VALUES (1, 0); {PASS_GATE.format(amount=1)}"))
    update = start_thread(ledger.open_session().run_query, text)
    wait_until(lambda: update.done() or observer.fetch_value(
        "SELECT count(*) FROM pg_stat_activity"
        " WHERE datname = current_database() AND wait_event_type = 'Lock'") == 2)
    blocker.run_query("ROLLBACK")
    insertion.result()
    update.result()
    assert observer.run_query("SELECT * FROM numbers ORDER BY id") == expected_rows


def run_script(session, script):
    """Returns the results of the statements or the SQLSTATE, and the rows that they leave."""
    results = []
    try:
        cursor = session.connection.execute(script)
        for _ in itertools.takewhile(bool, itertools.chain([True], iter(cursor.nextset, None))):
            results.append((cursor.statusmessage, cursor.description and cursor.fetchall()))
    except psycopg.Error as error:
        results.append(error.sqlstate)
    return results, [session.run_query(f"SELECT * FROM {table_name} ORDER BY 1, 2")
                     for table_name in ("accounts", "entries", "numbers")]


def test_results_equal_those_of_postgres(ledger, postgres):
    oracle = Session(postgres.uri)
    oracle.run_query(f"{TABLES}; {ROUTINES}")
    for script in SCRIPTS:
        # A new session speculates in each statement.
        assert run_script(ledger.open_session(), script) == run_script(oracle, script), script


@pytest.mark.parametrize("text, reason", [
    (f"BEGIN ISOLATION LEVEL REPEATABLE READ; {UPSERT.format(amount=1)}; COMMIT",
     "isolation_level"),
    ("SET work_mem = '8MB'; INSERT INTO entries (account_id, amount) VALUES (1, 1)", "interactive"),
    ("SELECT deposit(1, 1) FROM gates WHERE id = 1 FOR UPDATE", "order_dependence"),
    (f"{DEPOSIT} RETURNING balance", "statement_form"),
    ("UPDATE accounts SET balance = balance + 1 FROM gates WHERE gates.id = 1 AND accounts.id = 1",
     "statement_form"),
])
def test_metric_has_the_reason(ledger, text, reason):
    series = f'exclusive_increments_total{{reason="{reason}"}}'
    initial_counts = [sum_metric(ledger, name) for name in (series, "exclusive_increments_total")]
    ledger.open_session().run_query(text)
    assert [sum_metric(ledger, name) - 1
            for name in (series, "exclusive_increments_total")] == initial_counts
