"""Checks when the cluster must accept writes, refuse them, and give verdicts."""

from collections.abc import Iterator

from faults.history import (
    ABORTED,
    COMMITTED,
    RECOVERY_TIMEOUT_SECONDS,
    UNKNOWN,
    Fault,
    History,
    Transaction,
    Violation,
)
from faults.outcomes import APPEND_OPERATIONS, Outcomes, describe_transaction

# Longer than any lease, so that a later commit does not rely on state from before the fault.
LEASE_EXPIRY_SECONDS = 2.5


def find_probed_endpoints(
    probes: list[Transaction], start_time: float, end_time: float, sqlstate: str | None = None
) -> set[int]:
    """Returns the endpoints where a probe within the interval ended with `sqlstate`."""
    return {
        probe.endpoint_index
        for probe in probes
        if start_time <= probe.start_time
        and probe.end_time <= min(end_time, start_time + RECOVERY_TIMEOUT_SECONDS)
        and probe.statements[0].sqlstate == sqlstate
    }


def is_expectation_met(fault: Fault, probes: list[Transaction], endpoint_count: int) -> bool:
    """Returns whether each reachable endpoint has shown `fault.expectation` during the fault."""
    if fault.expectation == "available":
        start_time = fault.start_time + LEASE_EXPIRY_SECONDS
        endpoints = find_probed_endpoints(probes, start_time, fault.end_time)
    elif fault.expectation == "refusal":
        endpoints = find_probed_endpoints(probes, fault.start_time, fault.end_time, "40001")
    else:
        return True
    return len(endpoints.union(fault.unreachable_endpoints)) == endpoint_count


def has_recovered(healed_time: float, probes: list[Transaction], endpoint_count: int) -> bool:
    return len(find_probed_endpoints(probes, healed_time, float("inf"))) == endpoint_count


def check_progress(outcomes: Outcomes) -> Iterator[Violation]:
    history = outcomes.history
    probes = history.find_transactions("probe")
    for fault in history.faults:
        name = f"{fault.name} of {fault.nodes} at {fault.start_time:.3f}"
        if not is_expectation_met(fault, probes, history.setup.endpoint_count):
            anomaly = "no refusal" if fault.expectation == "refusal" else "no progress in a fault"
            yield Violation("P5", anomaly, f"expected {fault.expectation!r} during {name}")
        if not has_recovered(fault.healed_time, probes, history.setup.endpoint_count):
            yield Violation("P7", "no recovery", f"some shard or endpoint refuses after {name}")


def find_written_shards(history: History, transaction: Transaction) -> set[int]:
    if transaction.kind == "probe":
        return set(range(len(history.setup.shard_replicas)))
    keys = [
        key
        for statement in transaction.find_statements(*APPEND_OPERATIONS)
        for key in statement.parameters[1:]
    ] + [
        statement.parameters[0]
        for statement in transaction.find_statements("set_balance", "add_balance")
    ]
    return {history.setup.key_shards[key] for key in keys}


def check_minority_writes(outcomes: Outcomes) -> Iterator[Violation]:
    history = outcomes.history
    for fault in history.faults:
        minority_shards = {
            shard_id
            for shard_id, replicas in enumerate(history.setup.shard_replicas)
            if 2 * len(set(replicas) - set(fault.unreachable_workers)) <= len(replicas)
        }
        for transaction in history.transactions if minority_shards else []:
            if (
                transaction.outcome == COMMITTED
                and fault.start_time < transaction.statements[-1].start_time
                and transaction.end_time < fault.end_time
                and (shards := minority_shards & find_written_shards(history, transaction))
            ):
                yield Violation(
                    "P5", "write without a majority",
                    f"{describe_transaction(transaction)} committed on shards {sorted(shards)}"
                    f" while {fault.unreachable_workers} were unreachable",
                )


def get_longest_healthy_duration(faults: list[Fault], start_time: float, end_time: float) -> float:
    longest_duration = 0.0
    for fault in faults:
        longest_duration = max(longest_duration, min(fault.injection_time, end_time) - start_time)
        start_time = max(start_time, fault.healed_time)
    return max(longest_duration, end_time - start_time)


def check_verdict_delays(outcomes: Outcomes) -> Iterator[Violation]:
    """Without fault records, only the recorder's final 30 s are known to be free of faults."""
    faults = outcomes.history.faults
    for transaction in outcomes.history.transactions:
        if transaction.outcome != UNKNOWN or transaction.transaction_id is None:
            continue
        name = f"{describe_transaction(transaction)} with id {transaction.transaction_id}"
        lookups = outcomes.find_verdicts(transaction, COMMITTED, ABORTED)
        if not lookups:
            yield Violation("P3", "no verdict", f"{name} has no final verdict")
        elif faults:
            verdict_time = min(lookup.end_time for lookup in lookups)
            delay = get_longest_healthy_duration(faults, transaction.end_time, verdict_time)
            if delay > RECOVERY_TIMEOUT_SECONDS:
                yield Violation("P3", "late verdict", f"{name} took {delay:.1f} s without a fault")
