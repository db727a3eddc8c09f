"""Checks the list-append transactions for isolation anomalies.

Each element is appended once, so the final lists give the version order of every key. The
dependency graph has a node for each commit and each snapshot: one snapshot per statement at READ
COMMITTED, and one per transaction at REPEATABLE READ. An edge means "is earlier than":

  ww     commit -> commit of the key's next writer
  wr     commit -> snapshot that contains it
  rw     snapshot -> commit of the first writer that it does not contain
  lock   commit -> later snapshots of the key's next writer, after a blind append
  order  snapshot -> next snapshot or commit of the same transaction

At REPEATABLE READ a write also reads the snapshot, because the first updater wins. Both levels
therefore require an acyclic graph, which still permits write skew at both levels, and read skew
between statements at READ COMMITTED. The graph must also stay acyclic with an edge from each node
to all nodes that were requested after its reply. That covers the four real-time orders: a commit
or a snapshot after a commit or a snapshot.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from faults.dependency_graph import Graph, GraphNode, Interval, add_real_time_edges, describe_cycle
from faults.history import COMMITTED, REPEATABLE_READ, Statement, Transaction, Violation
from faults.outcomes import APPEND_OPERATIONS, Outcomes, describe_transaction, parse_elements

LIST_OPERATIONS = ("read", "read_keys", "read_range", "lock", "share", *APPEND_OPERATIONS)


@dataclass
class Observation:
    """A statement saw `length` elements of other transactions in the list `key`."""

    transaction: Transaction
    statement: Statement
    snapshot: GraphNode
    snapshot_time: float
    key: int
    length: int
    is_locked: bool

    def describe_read(self) -> str:
        return (
            f"{self.statement.operation} of key {self.key}"
            f" in {describe_transaction(self.transaction)}"
        )


def make_commit_node(transaction: Transaction) -> GraphNode:
    return ("commit", transaction.number, 0)


def get_commit_statement(transaction: Transaction) -> Statement:
    return (transaction.find_statements("COMMIT") or transaction.statements)[-1]


def get_expected_keys(statement: Statement) -> list[int]:
    if statement.operation == "read_range":
        return list(range(statement.parameters[0], statement.parameters[1] + 1))
    return sorted(statement.parameters[statement.operation in APPEND_OPERATIONS:])


class ListChecker:
    def __init__(self, outcomes: Outcomes):
        self.outcomes = outcomes
        self.final_lists = outcomes.final_lists
        # By key and element.
        self.writers: dict[tuple[int, int], tuple[Transaction, Statement]] = {
            (key, statement.parameters[0]): (transaction, statement)
            for transaction in outcomes.history.transactions
            for statement in transaction.find_statements(*APPEND_OPERATIONS)
            for key in statement.parameters[1:]
        }
        self.observations: list[Observation] = []
        self.graph: Graph = defaultdict(dict)
        self.snapshot_intervals: dict[GraphNode, Interval] = {}

    def find_violations(self) -> Iterator[Violation]:
        if violations := list(self.check_final_lists()):
            yield from violations
            return
        for transaction in self.outcomes.history.transactions:
            yield from self.collect_observations(transaction)
        violations = [
            *self.check_real_time_order(), *self.check_locks(), *self.check_dependency_cycles()
        ]
        # Most of those violations are also real-time cycles, with a less specific description.
        yield from violations or self.check_real_time_cycles()

    def get_writer(self, key: int, index: int) -> Transaction:
        return self.writers[key, self.final_lists[key][index]][0]

    def find_predecessors(self, key: int, element: int) -> list[Transaction]:
        """Returns the writer of the element before `element`, if the final list has both."""
        elements = self.final_lists.get(key, [])
        if element not in elements[1:]:
            return []
        return [self.get_writer(key, elements.index(element) - 1)]

    def check_final_lists(self) -> Iterator[Violation]:
        for key, elements in self.final_lists.items():
            if len(set(elements)) != len(elements):
                yield Violation("P1", "duplicate write", f"list {key} is {elements}")
            if any((key, element) not in self.writers for element in elements):
                yield Violation("P1", "unknown element", f"list {key} is {elements}")

    def collect_observations(self, transaction: Transaction) -> Iterator[Violation]:
        """Checks that each result is a prefix of the final list, followed by the own appends."""
        own_elements: dict[int, list[int]] = defaultdict(list)
        snapshot: GraphNode | None = None
        snapshot_time = 0.0
        predecessors: list[Transaction] = []
        for index, statement in enumerate(transaction.statements):
            if statement.operation not in LIST_OPERATIONS or statement.sqlstate is not None:
                continue
            if transaction.isolation != REPEATABLE_READ or snapshot is None:
                previous_snapshot, snapshot = snapshot, ("snapshot", transaction.number, index)
                if previous_snapshot is not None:
                    self.graph[snapshot][previous_snapshot] = "order"
                snapshot_time = self.get_snapshot_time(transaction, statement)
                self.snapshot_intervals[snapshot] = (snapshot_time, statement.end_time)
                for predecessor in predecessors:
                    self.graph[snapshot][make_commit_node(predecessor)] = "lock"
            name = f"{statement.operation} in {describe_transaction(transaction)}"
            keys = sorted(row[0] for row in statement.rows)
            if keys != get_expected_keys(statement):
                yield Violation("P5", "wrong row set", f"{name} returned the keys {keys[:50]}")
            for key, text in statement.rows:
                if statement.operation in APPEND_OPERATIONS:
                    own_elements[key].append(statement.parameters[0])
                if statement.operation == "blind_append":
                    predecessors += self.find_predecessors(key, own_elements[key][0])
                    continue
                elements = parse_elements(text)
                length = len(elements) - len(own_elements[key])
                if length < 0 or elements[length:] != own_elements[key]:
                    yield Violation(
                        "P1", "missing own write",
                        f"{name} read {elements} from key {key} after {own_elements[key]}",
                    )
                elif elements[:length] != self.final_lists.get(key, [])[:length]:
                    yield Violation(
                        "P2", "uncommitted or lost version",
                        f"{name} read {elements} from key {key},"
                        f" which ends as {self.final_lists.get(key)}",
                    )
                else:
                    is_locked = statement.operation in ("lock", "share") or bool(own_elements[key])
                    self.observations.append(Observation(
                        transaction, statement, snapshot, snapshot_time, key, length, is_locked
                    ))
        if snapshot is not None:
            self.graph[make_commit_node(transaction)][snapshot] = "order"

    @staticmethod
    def get_snapshot_time(transaction: Transaction, statement: Statement) -> float:
        """Returns the earliest time at which the snapshot of `statement` can have been taken."""
        if transaction.isolation != REPEATABLE_READ:
            return statement.start_time
        first_query = transaction.find_statements(
            "get_current_id", "get_current_txid", *LIST_OPERATIONS
        )[0]
        return first_query.start_time

    def find_disclosure_times(self) -> dict[int, tuple[float, str]]:
        """Returns when and how a client first learned of each commit, by transaction number."""
        times: dict[int, tuple[float, str]] = defaultdict(lambda: (float("inf"), ""))
        for transaction in self.outcomes.history.transactions:
            events = [
                (lookup.end_time, "reported as committed")
                for lookup in self.outcomes.find_verdicts(transaction, COMMITTED)
            ]
            if transaction.outcome == COMMITTED:
                events.append((transaction.end_time, "acknowledged"))
            if events:
                times[transaction.number] = min(events)
        for observation in self.observations:
            if observation.length > 0:
                number = self.get_writer(observation.key, observation.length - 1).number
                times[number] = min(times[number], (observation.statement.end_time, "read"))
        return times

    def check_real_time_order(self) -> Iterator[Violation]:
        times = self.find_disclosure_times()
        # For each key and length, the earliest disclosure among the writers beyond that length.
        earliest_missing: dict[tuple[int, int], tuple[float, str, int]] = {}
        for key, elements in self.final_lists.items():
            earliest = (float("inf"), "", 0)
            for index in reversed(range(len(elements))):
                number = self.get_writer(key, index).number
                earliest = earliest_missing[key, index] = min(earliest, (*times[number], number))
        for observation in self.observations:
            missing = earliest_missing.get((observation.key, observation.length))
            if missing is not None and missing[0] < observation.snapshot_time:
                yield Violation(
                    "P6", "stale read",
                    f"{observation.describe_read()} misses transaction number {missing[2]}, which"
                    f" was {missing[1]} {observation.snapshot_time - missing[0]:.6f} s earlier",
                )
            if observation.length > 0:
                writer = self.get_writer(observation.key, observation.length - 1)
                if get_commit_statement(writer).start_time > observation.statement.end_time:
                    yield Violation(
                        "P2", "dirty read",
                        f"{observation.describe_read()} saw transaction number {writer.number}"
                        " before its commit was sent",
                    )

    def find_node_intervals(self) -> dict[GraphNode, Interval]:
        """Returns the times between which each snapshot and each commit of a write took effect."""
        intervals = dict(self.snapshot_intervals)
        disclosure_times = self.find_disclosure_times()
        for key, elements in self.final_lists.items():
            for element in elements:
                writer = self.writers[key, element][0]
                intervals[make_commit_node(writer)] = (
                    get_commit_statement(writer).start_time, disclosure_times[writer.number][0]
                )
        return intervals

    def check_real_time_cycles(self) -> Iterator[Violation]:
        """Follows check_dependency_cycles, which completes the graph."""
        # A blind append can return before its predecessor commits.
        graph: Graph = defaultdict(dict, {
            node: {source: label for source, label in edges.items() if label != "lock"}
            for node, edges in self.graph.items()
        })
        add_real_time_edges(graph, self.find_node_intervals())
        if cycle := describe_cycle(graph):
            yield Violation("P6", "real-time cycle", cycle)

    def check_locks(self) -> Iterator[Violation]:
        """A transaction that commits has held each of its row locks until it sent COMMIT."""
        for observation in self.observations:
            holder, key = observation.transaction, observation.key
            if not observation.is_locked or self.outcomes.get_true_outcome(holder) != COMMITTED:
                continue
            for element in self.final_lists[key][observation.length:observation.length + 1]:
                writer, append = self.writers[key, element]
                commit = get_commit_statement(holder)
                if writer is not holder and append.end_time < commit.start_time:
                    yield Violation(
                        holder.isolation, "lost lock",
                        f"transaction number {writer.number} wrote the row after"
                        f" {observation.describe_read()} and before that one's COMMIT",
                    )

    def check_dependency_cycles(self) -> Iterator[Violation]:
        for key, elements in self.final_lists.items():
            for index in range(1, len(elements)):
                earlier, later = self.get_writer(key, index - 1), self.get_writer(key, index)
                if earlier is not later:
                    self.graph[make_commit_node(later)][make_commit_node(earlier)] = f"ww {key}"
        for observation in self.observations:
            key, length, reader = observation.key, observation.length, observation.transaction
            if length > 0:
                commit = make_commit_node(self.get_writer(key, length - 1))
                # A READ COMMITTED statement that waits for a lock reads past its snapshot.
                is_reevaluated = observation.is_locked and reader.isolation != REPEATABLE_READ
                target = make_commit_node(reader) if is_reevaluated else observation.snapshot
                self.graph[target][commit] = f"wr {key}"
            if length < len(self.final_lists.get(key, [])):
                commit = make_commit_node(self.get_writer(key, length))
                self.graph[commit][observation.snapshot] = f"rw {key}"
        if cycle := describe_cycle(self.graph):
            yield Violation("P2", "dependency cycle", cycle)
