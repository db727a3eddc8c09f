"""What a slot sends for a transaction that changes partitions."""

import pytest

from harness.promises import check_equal

SCHEMA = """
    CREATE TABLE sales (id int, year int, month int, PRIMARY KEY (id, year, month))
        PARTITION BY LIST (year);
    SELECT create_distributed_table('sales', 'id');
    CREATE TABLE year_1 PARTITION OF sales FOR VALUES IN (1) PARTITION BY LIST (month);
    CREATE TABLE month_1 PARTITION OF year_1 FOR VALUES IN (1);
    CREATE TABLE year_2 (dropped int, LIKE sales INCLUDING ALL);
    ALTER TABLE year_2 DROP dropped;
    INSERT INTO sales VALUES (1, 1, 1);
    INSERT INTO year_2 VALUES (1, 2, 1);
    DROP PUBLICATION changes"""
VIA_ROOT = "WITH (publish_via_partition_root)"
ATTACH = "ALTER TABLE sales ATTACH PARTITION year_2 FOR VALUES IN (2)"
DETACH = "ALTER TABLE year_1 DETACH PARTITION month_1"
INSERT = "INSERT INTO month_1 VALUES (2, 1, 1)"
ROW = ("2", "1", "1")
# The members of the publication, the statements, and the changes.
TRANSACTIONS = {
    "truncation_before_detach": ("ALL TABLES", f"TRUNCATE month_1; {DETACH}", [("T", "month_1")]),
    "truncation_before_attach": ("ALL TABLES", f"TRUNCATE year_2; {ATTACH}", [("T", "year_2")]),
    "truncation_after_attach": ("ALL TABLES", f"{ATTACH}; TRUNCATE year_2", [("T", "year_2")]),
    "truncation_of_subtree": (f"TABLE year_1 {VIA_ROOT}", "TRUNCATE year_1", [("T", "year_1")]),
    "truncation_above_subtree": (f"TABLE year_1 {VIA_ROOT}", "TRUNCATE sales", [("T", "year_1")]),
    "truncation_within_subtree": (
        f"TABLE year_1 {VIA_ROOT}", f"{INSERT}; TRUNCATE month_1", [("I", "year_1", ROW)]),
    "truncation_of_former_root": (
        "ALL TABLES", f"{INSERT}; {DETACH}; TRUNCATE sales", [("I", "month_1", ROW)]),
    "write_before_drop": ("TABLE sales", f"{INSERT}; DROP TABLE year_1", [("I", "month_1", ROW)]),
    "write_after_detach": (
        f"ALL TABLES {VIA_ROOT}", f"{DETACH}; {INSERT}", [("I", "month_1", ROW)]),
    "filter_of_attached_table": (
        "TABLE year_2 (id, month) WHERE (month > 1)",
        f"{ATTACH}; INSERT INTO sales VALUES (2, 2, 1), (3, 2, 5)",
        [("I", "year_2", ("3", "5"))],
    ),
    "filter_of_root": (
        f"TABLE sales WHERE (id > 1), month_1 WHERE (false) {VIA_ROOT}",
        f"DELETE FROM sales; {INSERT}",
        [("I", "sales", ROW)],
    ),
}


@pytest.mark.parametrize("name", TRANSACTIONS)
def test_partition_changes(session, request, name):
    """FEED-1, FEED-7: the expected changes are those that PostgreSQL sends."""
    members, statements, expected_changes = TRANSACTIONS[name]
    session.run_query(f"{SCHEMA}; CREATE PUBLICATION changes FOR {members}")
    consumer = request.getfixturevalue("consumer")
    session.run_query(statements)
    check_equal(consumer.read_transaction(), expected_changes)


def test_load_of_partitions(session, request):
    """FEED-1: a large COPY after TRUNCATE loads a new relation, whose rows keep their leaves."""
    session.run_query(f"{SCHEMA}; {ATTACH}; CREATE PUBLICATION changes FOR TABLE year_2")
    consumer = request.getfixturevalue("consumer")
    session.run_query("BEGIN; TRUNCATE sales")
    with session.connection.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write("".join(f"{number}\t1\t1\n" for number in range(70000)) + "1\t2\t3\n")
    session.run_query("DELETE FROM year_2; COMMIT")
    row = ("1", "2", "3")
    expected_changes = [("T", "year_2"), ("I", "year_2", row), ("D", "year_2", row)]
    check_equal(consumer.read_transaction(), expected_changes)


def test_partition_subset_commands(check_sql_case):
    """They have PostgreSQL's catalogs and errors."""
    check_sql_case()
