"""The records of a history file, one JSON object per line. Times are time.monotonic() values."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

HISTORY_FORMAT_VERSION = 1
# The limit of P3. It also bounds each wait for progress.
RECOVERY_TIMEOUT_SECONDS = 30.0
ACCOUNT_COUNT = 40
INITIAL_BALANCE = 1000
STOCK_COUNT = 4
INITIAL_STOCK = 40
BLOBS_PER_BUCKET = 100
BLOB_SIZE = 1000

READ_COMMITTED = "READ COMMITTED"
REPEATABLE_READ = "REPEATABLE READ"
SERIALIZABLE = "SERIALIZABLE"
COMMITTED = "committed"
ABORTED = "aborted"
IN_PROGRESS = "in progress"
UNKNOWN = "unknown"
# Takes the place of a SQLSTATE if the connection closed or timed out before the reply.
NO_REPLY = "no reply"


@dataclass
class Setup:
    """The first record. Statement.operation is a key of `sql_by_operation`."""

    endpoint_count: int
    sql_by_operation: dict[str, str]
    # Indexed by shard id.
    shard_replicas: list[list[str]]
    # Indexed by list key or account id.
    key_shards: list[int]
    version: int = HISTORY_FORMAT_VERSION


@dataclass
class Statement:
    operation: str
    parameters: list[Any]
    start_time: float
    end_time: float
    rows: list[list[Any]] = field(default_factory=list)
    sqlstate: str | None = None
    # The error message, or the command tag of a transaction control statement.
    message: str = ""


@dataclass
class Transaction:
    """A transaction block or one autocommit statement. `outcome` is what the replies imply."""

    number: int
    kind: str
    endpoint_index: int
    isolation: str = READ_COMMITTED
    outcome: str = ABORTED
    transaction_id: int | None = None
    statements: list[Statement] = field(default_factory=list)

    @property
    def start_time(self) -> float:
        return self.statements[0].start_time

    @property
    def end_time(self) -> float:
        return self.statements[-1].end_time

    def find_statements(self, *operations: str) -> list[Statement]:
        return [statement for statement in self.statements if statement.operation in operations]


@dataclass
class Fault:
    """The fault was fully in effect from `start_time` to `end_time`, and undone by `healed_time`.

    `expectation` is "available" if all shards must accept writes during the fault, "refusal" if
    some must refuse them, and otherwise empty.
    """

    name: str
    nodes: list[str]
    expectation: str = ""
    unreachable_workers: list[str] = field(default_factory=list)
    unreachable_endpoints: list[int] = field(default_factory=list)
    injection_time: float = 0.0
    start_time: float = 0.0
    end_time: float = 0.0
    healed_time: float = 0.0


Record = Setup | Transaction | Fault


@dataclass
class History:
    setup: Setup
    transactions: list[Transaction]
    # Empty if the faults came from outside.
    faults: list[Fault] = field(default_factory=list)

    def find_transactions(self, kind: str) -> list[Transaction]:
        return [transaction for transaction in self.transactions if transaction.kind == kind]

    def find_final_rows(self, operation: str) -> list[list[Any]] | None:
        """Returns the rows that `operation` read after the load had stopped."""
        for transaction in self.find_transactions("final_read"):
            if transaction.outcome == COMMITTED and transaction.find_statements(operation):
                return transaction.find_statements(operation)[0].rows
        return None


@dataclass(frozen=True)
class Violation:
    promise: str
    anomaly: str
    description: str


def write_record(output_file: IO[str], record: Record) -> None:
    fields = {"type": type(record).__name__, **vars(record)}
    output_file.write(json.dumps(fields, default=vars, separators=(",", ":")) + "\n")
    output_file.flush()


def parse_record(line: str) -> Record:
    fields = json.loads(line)
    record_type = fields.pop("type")
    if record_type == "Transaction":
        fields["statements"] = [Statement(**statement) for statement in fields["statements"]]
        return Transaction(**fields)
    if record_type == "Fault":
        return Fault(**fields)
    if record_type != "Setup" or fields["version"] != HISTORY_FORMAT_VERSION:
        raise ValueError(f"unsupported history record: {line[:200]}")
    return Setup(**fields)


def read_history(paths: Iterable[Path]) -> History:
    records = [parse_record(line) for path in paths for line in path.read_text().splitlines()]
    setups = [record for record in records if isinstance(record, Setup)]
    if len(setups) != 1:
        raise ValueError(f"the history has {len(setups)} Setup records; expected 1")
    return History(
        setups[0],
        [record for record in records if isinstance(record, Transaction)],
        [record for record in records if isinstance(record, Fault)],
    )
