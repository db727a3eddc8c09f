"""Each anomaly is detected in a minimal history, and what the guarantees permit is accepted."""

from pathlib import Path

import pytest

from faults.checker import check_history
from faults.history import (
    ABORTED,
    COMMITTED,
    IN_PROGRESS,
    NO_REPLY,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE,
    UNKNOWN,
    Fault,
    Transaction,
    read_history,
    write_record,
)
from faults.history_builder import HistoryBuilder

CYCLE = {"dependency cycle"}
REAL_TIME_CYCLE = {"real-time cycle"}
NO_ANOMALY: set[str] = set()


@pytest.fixture
def builder() -> HistoryBuilder:
    return HistoryBuilder()


def find_anomalies(builder: HistoryBuilder, final_lists: dict[int, list[int]]) -> set[str]:
    builder.add_final_read(final_lists)
    return {violation.anomaly for violation in check_history(builder.history)}


def delay_acknowledgement(transaction: Transaction) -> None:
    """Makes the commit concurrent with the statements that follow."""
    transaction.statements[-1].end_time += 100


def test_serial_history_round_trips_through_a_file(builder: HistoryBuilder, tmp_path: Path) -> None:
    writer = builder.add_writer({0: [1], 1: [2]})
    builder.add_reader({0: [1], 1: [2]})
    builder.add_writer({0: [1, 3]}, ABORTED, sqlstate="40001")
    builder.add_lookup(writer, COMMITTED)
    assert find_anomalies(builder, {0: [1], 1: [2]}) == NO_ANOMALY
    path = tmp_path / "history.jsonl"
    with path.open("w") as output_file:
        write_record(output_file, builder.history.setup)
        for transaction in builder.history.transactions:
            write_record(output_file, transaction)
    assert read_history([path]) == builder.history


@pytest.mark.parametrize(
    "outcome, sqlstate, final_lists, expected_anomalies",
    [
        (COMMITTED, None, {}, {"lost commit"}),
        (COMMITTED, None, {0: [1]}, {"lost commit", "partial commit"}),
        (COMMITTED, None, {0: [1, 1], 1: [2]}, {"duplicate write"}),
        (COMMITTED, None, {0: [1, 9], 1: [2]}, {"unknown element"}),
        (UNKNOWN, NO_REPLY, {}, NO_ANOMALY),
        (UNKNOWN, NO_REPLY, {0: [1], 1: [2]}, NO_ANOMALY),
        (UNKNOWN, NO_REPLY, {1: [2]}, {"partial commit"}),
        (ABORTED, "40001", {0: [1], 1: [2]}, {"hidden commit"}),
        (ABORTED, "40P01", {0: [1], 1: [2]}, {"hidden commit"}),
        (ABORTED, "XX000", {}, {"unexpected SQLSTATE"}),
        (UNKNOWN, "08007", {}, {"wrong id in 08007"}),
    ],
)
def test_outcome_against_final_state(
    builder: HistoryBuilder, outcome: str, sqlstate: str | None,
    final_lists: dict[int, list[int]], expected_anomalies: set[str],
) -> None:
    builder.add_writer({0: [1], 1: [2]}, outcome, sqlstate=sqlstate).transaction_id = None
    assert find_anomalies(builder, final_lists) == expected_anomalies


def test_aborted_read(builder: HistoryBuilder) -> None:
    builder.add_writer({0: [1]}, ABORTED, sqlstate="40001")
    builder.add_reader({0: [1]})
    assert find_anomalies(builder, {}) == {"uncommitted or lost version"}


def test_dirty_read(builder: HistoryBuilder) -> None:
    writer = builder.begin_transaction()
    builder.add_append(writer, 0, [1])
    builder.add_reader({0: [1]})
    builder.add_commit(writer)
    assert find_anomalies(builder, {0: [1]}) == {"dirty read"}


def test_intermediate_read(builder: HistoryBuilder) -> None:
    writer = builder.begin_transaction()
    builder.add_append(writer, 0, [1])
    builder.add_append(writer, 0, [1, 2])
    builder.add_commit(writer)
    delay_acknowledgement(writer)
    builder.add_reader({0: [1]})
    assert find_anomalies(builder, {0: [1, 2]}) == CYCLE


def test_missing_own_write(builder: HistoryBuilder) -> None:
    writer = builder.begin_transaction()
    builder.add_append(writer, 0, [1])
    builder.add_read(writer, {0: []})
    assert find_anomalies(builder, {}) == {"missing own write"}


def test_write_cycle(builder: HistoryBuilder) -> None:
    first, second = builder.begin_transaction(), builder.begin_transaction()
    builder.add_append(first, 0, [1])
    builder.add_append(second, 1, [2])
    builder.add_append(first, 1, [2, 3])
    builder.add_append(second, 0, [1, 4])
    builder.add_commit(first)
    builder.add_commit(second)
    assert CYCLE < find_anomalies(builder, {0: [1, 4], 1: [2, 3]})


def test_circular_information_flow(builder: HistoryBuilder) -> None:
    first, second = builder.begin_transaction(), builder.begin_transaction()
    builder.add_append(first, 0, [1])
    builder.add_append(second, 1, [2])
    builder.add_read(first, {1: [2]})
    builder.add_read(second, {0: [1]})
    builder.add_commit(first)
    builder.add_commit(second)
    assert CYCLE < find_anomalies(builder, {0: [1], 1: [2]})


def test_fractured_read_in_one_statement(builder: HistoryBuilder) -> None:
    delay_acknowledgement(builder.add_writer({0: [1], 1: [2]}))
    builder.add_reader({0: [1], 1: []})
    assert find_anomalies(builder, {0: [1], 1: [2]}) == CYCLE


def test_long_fork(builder: HistoryBuilder) -> None:
    delay_acknowledgement(builder.add_writer({0: [1]}))
    delay_acknowledgement(builder.add_writer({1: [2]}))
    builder.add_reader({0: [1], 1: []}).end_time += 10
    builder.add_reader({0: [], 1: [2]})
    assert find_anomalies(builder, {0: [1], 1: [2]}) == CYCLE


ISOLATION_CASES = [(READ_COMMITTED, NO_ANOMALY), (REPEATABLE_READ, CYCLE)]


@pytest.mark.parametrize("isolation, expected_anomalies", ISOLATION_CASES)
def test_read_skew(builder: HistoryBuilder, isolation: str, expected_anomalies: set[str]) -> None:
    reader = builder.begin_transaction(isolation)
    builder.add_read(reader, {0: []})
    builder.add_writer({0: [1], 1: [2]})
    builder.add_read(reader, {1: [2]})
    assert find_anomalies(builder, {0: [1], 1: [2]}) == expected_anomalies


@pytest.mark.parametrize("isolation, expected_anomalies", ISOLATION_CASES)
def test_lost_update(builder: HistoryBuilder, isolation: str, expected_anomalies: set[str]) -> None:
    updater = builder.begin_transaction(isolation)
    builder.add_read(updater, {0: []})
    builder.add_writer({0: [1]})
    builder.add_append(updater, 0, [1, 2])
    builder.add_commit(updater)
    assert find_anomalies(builder, {0: [1, 2]}) == expected_anomalies


@pytest.mark.parametrize("isolation", [READ_COMMITTED, REPEATABLE_READ])
def test_write_skew_is_permitted(builder: HistoryBuilder, isolation: str) -> None:
    first, second = builder.begin_transaction(isolation), builder.begin_transaction(isolation)
    builder.add_read(first, {1: []})
    builder.add_read(second, {0: []})
    builder.add_append(first, 0, [1])
    builder.add_append(second, 1, [2])
    builder.add_commit(first)
    builder.add_commit(second)
    assert find_anomalies(builder, {0: [1], 1: [2]}) == NO_ANOMALY


@pytest.mark.parametrize(
    "isolation, expected_anomalies",
    [(READ_COMMITTED, {"stale read"}), (REPEATABLE_READ, NO_ANOMALY)],
)
def test_snapshot_lifetime(
    builder: HistoryBuilder, isolation: str, expected_anomalies: set[str]
) -> None:
    reader = builder.begin_transaction(isolation)
    builder.add_statement(reader, "get_current_id")
    builder.add_writer({0: [1]})
    builder.add_read(reader, {0: []})
    assert find_anomalies(builder, {0: [1]}) == expected_anomalies


@pytest.mark.parametrize("disclosure", ["acknowledgement", "verdict", "read", None])
def test_stale_read(builder: HistoryBuilder, disclosure: str | None) -> None:
    writer = builder.add_writer({0: [1], 1: [2]})
    if disclosure != "acknowledgement":
        delay_acknowledgement(writer)
    if disclosure == "verdict":
        builder.add_lookup(writer, COMMITTED)
    if disclosure == "read":
        builder.add_reader({1: [2]})
    builder.add_reader({0: []})
    assert find_anomalies(builder, {0: [1], 1: [2]}) == ({"stale read"} if disclosure else set())


@pytest.mark.parametrize(
    "outcome, expected_anomalies", [(COMMITTED, {"lost lock"}), (ABORTED, NO_ANOMALY)]
)
def test_lost_row_lock(builder: HistoryBuilder, outcome: str, expected_anomalies: set[str]) -> None:
    holder = builder.begin_transaction()
    builder.add_read(holder, {0: []}, "lock")
    builder.add_writer({0: [1]})
    builder.add_commit(holder, outcome)
    assert find_anomalies(builder, {0: [1]}) == expected_anomalies


def test_serialization_failure_at_read_committed(builder: HistoryBuilder) -> None:
    message = "could not serialize access due to concurrent update"
    builder.add_writer({0: [1]}, ABORTED, sqlstate="40001", message=message)
    assert find_anomalies(builder, {}) == {"serialization failure"}


def test_scan_omits_a_shard(builder: HistoryBuilder) -> None:
    builder.add_reader({0: [], 1: []}).rows.pop()
    assert find_anomalies(builder, {}) == {"wrong row set"}


@pytest.mark.parametrize(
    "second_row, expected_anomalies",
    [([39, 39000], NO_ANOMALY), ([39, 39001], {"wrong total"}), ([38, 39000], {"wrong row set"})],
)
def test_audit(
    builder: HistoryBuilder, second_row: list[int], expected_anomalies: set[str]
) -> None:
    audit = builder.begin_transaction(REPEATABLE_READ)
    builder.add_statement(audit, "sum_balances", 0, 0, rows=[[1, 1000]])
    builder.add_statement(audit, "sum_balances", 1, 39, rows=[second_row])
    assert find_anomalies(builder, {}) == expected_anomalies


@pytest.mark.parametrize(
    "balances, transfers, expected_anomalies",
    [
        ({0: 995, 1: 1005}, [[1, 0, 1, 5]], NO_ANOMALY),
        ({0: 990, 1: 1010}, [[1, 0, 1, 5]], {"wrong balance"}),
        ({}, [], {"lost commit"}),
        ({0: 995, 1: 1005}, [[1, 0, 1, 5], [7, 0, 1, 5]], {"unknown transfer"}),
    ],
)
def test_ledger(
    builder: HistoryBuilder, balances: dict[int, int], transfers: list[list[int]],
    expected_anomalies: set[str],
) -> None:
    transfer = builder.begin_transaction()
    builder.add_statement(transfer, "insert_transfer", transfer.number, 0, 1, 5)
    builder.add_commit(transfer)
    builder.add_final_read({}, balances, transfers)
    assert {violation.anomaly for violation in check_history(builder.history)} == expected_anomalies


@pytest.mark.parametrize(
    "verdicts, final_lists, expected_anomalies",
    [
        ([IN_PROGRESS, COMMITTED], {0: [1]}, NO_ANOMALY),
        ([ABORTED], {}, NO_ANOMALY),
        ([ABORTED], {0: [1]}, {"wrong verdict"}),
        ([COMMITTED], {}, {"wrong verdict"}),
        ([ABORTED, COMMITTED], {0: [1]}, {"wrong verdict"}),
        ([ABORTED, IN_PROGRESS], {}, {"reverted verdict"}),
        ([None, ABORTED], {}, {"null verdict"}),
        ([IN_PROGRESS], {}, {"no verdict"}),
    ],
)
def test_verdicts(
    builder: HistoryBuilder, verdicts: list[str | None], final_lists: dict[int, list[int]],
    expected_anomalies: set[str],
) -> None:
    writer = builder.add_writer({0: [1]}, UNKNOWN, sqlstate=NO_REPLY)
    for verdict in verdicts:
        builder.add_lookup(writer, verdict)
    assert find_anomalies(builder, final_lists) == expected_anomalies


def test_forced_verdict_is_not_final(builder: HistoryBuilder) -> None:
    writer = builder.begin_transaction()
    builder.add_append(writer, 0, [1])
    builder.add_lookup(writer, IN_PROGRESS, "resolve")
    assert find_anomalies(builder, {}) == {"unresolved verdict"}


def test_reused_id(builder: HistoryBuilder) -> None:
    builder.add_writer({0: [1]}).transaction_id = builder.add_writer({1: [2]}).transaction_id
    assert find_anomalies(builder, {0: [1], 1: [2]}) == {"reused id"}


def end_fault(builder: HistoryBuilder, fault: Fault) -> None:
    """Ends a fault that began at time 0."""
    fault.end_time = fault.healed_time = builder.time + 0.75
    builder.history.faults.append(fault)


@pytest.mark.parametrize("delay, expected_anomalies", [(25, NO_ANOMALY), (35, {"late verdict"})])
def test_verdict_delay(builder: HistoryBuilder, delay: int, expected_anomalies: set[str]) -> None:
    writer = builder.add_writer({0: [1]}, UNKNOWN, sqlstate=NO_REPLY)
    builder.time += 100
    end_fault(builder, Fault("kill", []))
    builder.add_probe()
    builder.time += delay
    builder.add_lookup(writer, ABORTED)
    assert find_anomalies(builder, {}) == expected_anomalies


@pytest.mark.parametrize(
    "expectation, sqlstate, expected_anomalies",
    [
        ("available", None, NO_ANOMALY),
        ("available", "40001", {"no progress in a fault"}),
        ("refusal", "40001", NO_ANOMALY),
        ("refusal", NO_REPLY, {"no refusal"}),
    ],
)
def test_behavior_during_a_fault(
    builder: HistoryBuilder, expectation: str, sqlstate: str | None, expected_anomalies: set[str]
) -> None:
    builder.time += 5
    builder.add_probe(sqlstate)
    end_fault(builder, Fault("kill", [], expectation))
    builder.add_probe()
    assert find_anomalies(builder, {}) == expected_anomalies


def test_no_recovery_after_healing(builder: HistoryBuilder) -> None:
    end_fault(builder, Fault("kill", []))
    builder.time += 31
    builder.add_probe()
    assert find_anomalies(builder, {}) == {"no recovery"}


@pytest.mark.parametrize(
    "key, expected_anomalies", [(0, {"write without a majority"}), (1, NO_ANOMALY)]
)
def test_write_with_two_workers_down(
    builder: HistoryBuilder, key: int, expected_anomalies: set[str]
) -> None:
    builder.add_writer({key: [1]})
    end_fault(builder, Fault("kill", [], unreachable_workers=["a", "b"]))
    builder.add_probe()
    assert find_anomalies(builder, {key: [1]}) == expected_anomalies


def test_missing_final_state(builder: HistoryBuilder) -> None:
    builder.add_writer({0: [1]})
    assert [violation.anomaly for violation in check_history(builder.history)] == ["no final state"]


@pytest.mark.parametrize("operation, second_total, outcome, expected", [
    ("count_marks", 0, COMMITTED, {"phantom"}),
    ("sum_counters", 0, COMMITTED, {"write skew"}),
    ("sum_counters", 0, ABORTED, NO_ANOMALY),
    ("sum_counters", 1, COMMITTED, NO_ANOMALY),
])
def test_serializable_transactions_read_distinct_totals(
    builder: HistoryBuilder, operation: str, second_total: int, outcome: str, expected: set[str]
) -> None:
    for total, transaction_outcome in ((0, COMMITTED), (second_total, outcome)):
        transaction = builder.begin_transaction(SERIALIZABLE, "counting")
        builder.add_statement(transaction, operation, rows=[[total]])
        builder.add_commit(transaction, transaction_outcome)
    assert find_anomalies(builder, {}) == expected


@pytest.mark.parametrize("are_concurrent", [False, True])
def test_snapshot_with_later_commit_needs_earlier_one(
    builder: HistoryBuilder, are_concurrent: bool
) -> None:
    builder.add_reader({0: [], 1: [2]}).end_time += 100
    earlier = builder.add_writer({0: [1]})
    if are_concurrent:
        delay_acknowledgement(earlier)
    builder.add_writer({1: [2]})
    expected = NO_ANOMALY if are_concurrent else REAL_TIME_CYCLE
    assert find_anomalies(builder, {0: [1], 1: [2]}) == expected


def test_commit_is_ordered_by_its_commit_request(builder: HistoryBuilder) -> None:
    builder.add_reader({0: [], 1: [2]}).end_time += 100
    later = builder.begin_transaction()
    builder.add_append(later, 1, [2])
    builder.add_writer({0: [1]})
    builder.add_commit(later)
    assert find_anomalies(builder, {0: [1], 1: [2]}) == REAL_TIME_CYCLE


@pytest.mark.parametrize("are_concurrent", [False, True])
def test_commit_after_read(builder: HistoryBuilder, are_concurrent: bool) -> None:
    builder.add_reader({0: [], 1: [2]}).end_time += 100
    delay_acknowledgement(builder.add_writer({0: [1]}))
    builder.add_reader({0: [1]}).end_time += 100 * are_concurrent
    builder.add_writer({1: [2]})
    expected = NO_ANOMALY if are_concurrent else REAL_TIME_CYCLE
    assert find_anomalies(builder, {0: [1], 1: [2]}) == expected


def test_commit_after_read_that_misses_it(builder: HistoryBuilder) -> None:
    """The read of key 1 orders the pending commit after the acknowledged one."""
    builder.add_reader({0: [], 1: [2]}).end_time += 100
    delay_acknowledgement(builder.add_writer({1: [2]}))
    builder.add_writer({0: [1]})
    builder.add_reader({1: []})
    assert find_anomalies(builder, {0: [1], 1: [2]}) == REAL_TIME_CYCLE


@pytest.mark.parametrize("are_concurrent", [False, True])
def test_read_after_read(builder: HistoryBuilder, are_concurrent: bool) -> None:
    """The first read orders the two pending commits, and the others see only the second."""
    builder.add_reader({0: [1], 1: []}).end_time += 100
    delay_acknowledgement(builder.add_writer({0: [1]}))
    delay_acknowledgement(builder.add_writer({1: [2]}))
    builder.add_reader({1: [2]}).end_time += 100 * are_concurrent
    builder.add_reader({0: []})
    expected = NO_ANOMALY if are_concurrent else REAL_TIME_CYCLE
    assert find_anomalies(builder, {0: [1], 1: [2]}) == expected
