"""Runs the side recorder, backups and `tessera bench tpcc` beside the faults of a FaultRunner."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from psycopg.conninfo import make_conninfo

from faults.checker import format_report
from faults.history import COMMITTED, Transaction, Violation, write_record
from faults.side.checker import check_side_history, find_committed, read_side_history
from faults.side.client import PipelineClient, SharedHistoryWriter
from faults.side.workload import FINAL_READS
from harness.local_cluster import LocalCluster
from harness.programs import TESSERA_BINARY, run_tessera

if TYPE_CHECKING:
    from faults.runner import FaultRunner

TPCC_LOAD_FLAGS = ["--warehouses=4", "--items=2000", "--customers=100", "--threads=2"]
TPCC_RUN_FLAGS = ["--clients=6", "--threads=1", "--rate=30", "--warmup=0", "--progress=60"]
# The checks of a TPC-C run follow its end, which must be after the last fault.
TPCC_EXTRA_SECONDS = 40


class SideLoad:
    def __init__(self, runner: "FaultRunner", bulk_mib: int):
        self.runner = runner
        self.directory = runner.cluster.directory
        self.history_path = self.directory / "side_history.jsonl"
        self.flags = [f"--bulk-mib={bulk_mib}", f"--backup-directory={self.directory}/backups"]
        self.violations: list[Violation] = []

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        with (self.directory / f"{arguments[0]}.log").open("a") as log_file:
            return subprocess.Popen(
                [*self.runner.command_prefix, TESSERA_BINARY, *arguments], text=True,
                env=self.runner.cluster.get_environment(), stdout=log_file, stderr=log_file,
            )

    def wait_for_command(self, process: subprocess.Popen[str], name: str) -> None:
        if process.wait() != 0:
            output = (self.directory / f"{name}.log").read_text()[-1500:]
            self.violations.append(Violation("P1", f"tessera {name} failed", output))

    @contextmanager
    def run_load(self, fault_seconds: float) -> Iterator[None]:
        loader = self.start_command("bench", "tpcc", "load", *TPCC_LOAD_FLAGS)
        self.wait_for_command(loader, "bench")
        with self.runner.run_recorder("faults.side.recorder", self.history_path, self.flags):
            benchmark = self.start_command(
                "bench", "tpcc", "run", *TPCC_RUN_FLAGS, *self.runner.list_connection_flags(),
                f"--duration={fault_seconds + TPCC_EXTRA_SECONDS:.0f}",
            )
            try:
                yield
                self.wait_for_command(benchmark, "bench")
            finally:
                benchmark.kill()
        self.wait_for_command(self.start_command("check"), "check")

    def read_backup(self, backup: Transaction) -> None:
        """Restores `backup`, and appends a read of it with the backup's times to the history."""
        cluster = LocalCluster(self.directory / "restored", workers=3, shards=8, threads=1)
        try:
            cluster.start_nodes()
            run_tessera("restore", "--jobs=2", *backup.statements[0].parameters,
                        env=cluster.get_environment())
            with self.history_path.open("a") as history_file:
                connection_string = make_conninfo(**cluster.get_connection_parameters())
                client = PipelineClient(SharedHistoryWriter(history_file), [connection_string], 0)
                client.ensure_connection()
                statements = client.send_requests(*FINAL_READS)
                for statement in statements:
                    statement.start_time, statement.end_time = backup.start_time, backup.end_time
                write_record(history_file, Transaction(
                    backup.number, "restored_backup", 0, outcome=COMMITTED, statements=statements
                ))
        finally:
            cluster.kill_nodes()
        shutil.rmtree(cluster.directory)

    def check_load(self) -> list[Violation]:
        """Prints the report. Restores the longest backup, which is most likely to span a fault."""
        backups = find_committed(read_side_history(self.history_path), "backup")
        if backups:
            self.read_backup(max(backups, key=lambda backup: backup.end_time - backup.start_time))
        history = read_side_history(self.history_path)
        violations = self.violations + check_side_history(history)
        print(f"{time.strftime('%X')} Side recorder\n{format_report(history, violations)}")
        print((self.directory / "bench.log").read_text()[-1500:])
        return violations
