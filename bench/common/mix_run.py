"""Runs `tessera bench run` in the background."""

import json
import subprocess
import threading
import time
from collections.abc import Collection, Sequence
from typing import Any

from harness.concurrency import start_thread
from harness.programs import TESSERA_BINARY

SAMPLE_SECONDS = 0.1


class MixRun:
    def __init__(self, endpoints: list[str], flags: list[str], command_prefix: Sequence[str] = ()):
        self.process = subprocess.Popen(
            [*command_prefix, str(TESSERA_BINARY), "bench", "run", "--json", *flags,
             f"--progress={SAMPLE_SECONDS}", *(f"--connection={name}" for name in endpoints)],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        # The time.monotonic() at which the clients started, after the initial checks.
        self.start_time = 0.0
        self.start_event = threading.Event()
        self.messages: list[str] = []
        assert self.process.stdout
        self.output = start_thread(self.process.stdout.read)
        self.progress_reader = start_thread(self.read_progress)

    def read_progress(self) -> None:
        assert self.process.stderr
        for line in self.process.stderr:
            if " tps " not in line:
                self.messages.append(line)
            elif not self.start_time:
                self.start_time = time.monotonic() - SAMPLE_SECONDS
                self.start_event.set()
        self.start_event.set()

    def wait_for_start(self) -> None:
        self.start_event.wait()
        assert self.start_time, f"`bench run` exited before its first sample: {self.messages}"

    def wait_for_report(self) -> Any:
        """Returns the JSON report, also if the run's checks have failed."""
        self.process.wait()
        self.progress_reader.result()
        assert self.output.result(), f"`bench run` printed no report: {self.messages}"
        return json.loads(self.output.result())

    def list_failures(self, expected_sqlstates: Collection[str] = ()) -> list[str]:
        report = self.wait_for_report()
        has_only_expected_errors = (
            report["errors"] and report["errors"].keys() <= set(expected_sqlstates)
            and report["audit"] and not any(report["audit"].values())
            and not report["audits_during_run"]["inexact"]
            and all(orders["exact"] for orders in report["orders"].values()))
        if report["passed"] or has_only_expected_errors:
            return []
        checks = {key: report[key] for key in ("errors", "audits_during_run", "audit", "orders")}
        return [f"`bench run` failed: {checks}, {self.messages}"]
