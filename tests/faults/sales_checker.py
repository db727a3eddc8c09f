"""Checks that guarded increments of hot rows give results that a serial order could give."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from faults.counter_checker import check_counter
from faults.history import UNKNOWN, Statement, Violation
from faults.outcomes import Outcomes
from faults.schema_checker import check_final_rows
from faults.schema_statements import LISTING_COUNT

SALE_OPERATIONS = ("sell", "sell_as_mutex")


def find_successful_statements(outcomes: Outcomes, *operations: str) -> list[Statement]:
    return [
        statement
        for transaction in outcomes.history.transactions
        for statement in transaction.find_statements(*operations)
        if statement.sqlstate is None
    ]


def is_refused(sale: Statement) -> bool:
    return sale.rows == ([[False]] if sale.operation == "call_sale" else [])


def list_stored_calls(outcomes: Outcomes) -> list[tuple[Statement, tuple[float, float]]]:
    """Returns the calls that have sold, with their commit intervals.

    A call has no transaction id, so its order decides an unknown outcome.
    """
    final_ids = {row[0] for row in outcomes.history.find_final_rows("read_orders") or []}
    return [
        (call, (call.start_time, math.inf if call.sqlstate else call.end_time))
        for transaction in outcomes.history.transactions
        for call in transaction.find_statements("call_sale")
        if (transaction.outcome == UNKNOWN and call.parameters[2] in final_ids)
        or (call.sqlstate is None and not is_refused(call))
    ]


def list_unit_intervals(
    outcomes: Outcomes, listing_id: int, *operations: str
) -> list[tuple[float, float]]:
    """Repeats the commit interval of each statement once for each unit of its quantity."""
    return [
        commit_interval
        for statement, commit_interval in outcomes.find_committed_statements(*operations)
        if statement.parameters[0] == listing_id and (statement.rows or "restock" in operations)
        for _ in range(statement.parameters[1])
    ]


def check_listing(outcomes: Outcomes, listing_id: int) -> Iterator[Violation]:
    sales = list_unit_intervals(outcomes, listing_id, *SALE_OPERATIONS) + [
        commit_interval
        for call, commit_interval in list_stored_calls(outcomes)
        if call.parameters[0] == listing_id
        for _ in range(call.parameters[1])
    ]
    restocks = list_unit_intervals(outcomes, listing_id, "restock")
    reads = find_successful_statements(outcomes, "read_listings")
    for column, column_index, intervals in (("sold", 2, sales), ("stocked", 3, restocks)):
        yield from check_counter((column, listing_id), intervals, [
            (read, row[column_index]) for read in reads for row in read.rows if row[0] == listing_id
        ])
    sale_start_times = sorted(start_time for start_time, _ in sales)
    restock_end_times = sorted(end_time for _, end_time in restocks)
    for sale in find_successful_statements(outcomes, *SALE_OPERATIONS, "call_sale"):
        min_stocked = bisect.bisect(restock_end_times, sale.start_time)
        min_available = min_stocked - bisect.bisect(sale_start_times, sale.end_time)
        sale_listing_id, quantity = sale.parameters[:2]
        if sale_listing_id == listing_id and is_refused(sale) and min_available >= quantity:
            yield Violation("hot rows", "wrong refusal", f"{sale}; available: {min_available}")


def check_sales(outcomes: Outcomes) -> Iterator[Violation]:
    for listing_id in range(LISTING_COUNT):
        yield from check_listing(outcomes, listing_id)
    for read in find_successful_statements(outcomes, "read_listings"):
        if len(read.rows) != LISTING_COUNT or not all(
            0 <= available == stocked - sold for _, available, sold, stocked in read.rows
        ):
            yield Violation("hot rows", "wrong stock", str(read))
    for read in find_successful_statements(outcomes, "sum_sales"):
        if len(set(read.rows[0])) != 1:
            yield Violation("P2", "partial sale", str(read))
    mutex_reads = Counter(
        (statement.parameters[0], statement.rows[0][0])
        for statement, _ in outcomes.find_committed_statements("read_sold")
    )
    for (listing_id, sold), read_count in mutex_reads.items():
        if read_count > 1:
            description = f"{read_count} sales of listing {listing_id} read sold = {sold}"
            yield Violation("hot rows", "no mutual exclusion", description)
    yield from check_final_rows(outcomes, "read_orders", [
        tuple(statement.parameters)
        for statement, _ in outcomes.find_committed_statements("insert_order")
    ] + [(call.parameters[2], call.parameters[1]) for call, _ in list_stored_calls(outcomes)])


def count_speculative_sales(outcomes: Outcomes) -> int:
    """Counts the committed sales whose UPDATE returned before an earlier one's COMMIT was sent."""
    last_commit_times: dict[int, float] = defaultdict(float)
    speculative_count = 0
    sales = outcomes.find_committed_statements(*SALE_OPERATIONS)
    for sale, (commit_time, _) in sorted(sales, key=lambda item: item[0].end_time):
        if sale.rows:
            listing_id = sale.parameters[0]
            speculative_count += sale.end_time < last_commit_times[listing_id]
            last_commit_times[listing_id] = max(last_commit_times[listing_id], commit_time)
    return speculative_count
