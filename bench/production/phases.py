"""The events of the production day, in their order."""

import signal
import time
from collections.abc import Callable
from dataclasses import dataclass

import psycopg

from common.mix_run import MixRun
from production.feed import Feed
from production.fleet import Fleet
from production.hosts import ZONES, Host
from production.load import Load

SPIKE_FACTOR = 4
# The shares of a segment's duration that a phase includes before and, at least, after its event.
LEAD_SHARE = 0.1
RECOVERY_SHARE = 0.4


@dataclass
class Phase:
    name: str
    event_start_time: float
    event_seconds: float
    segments: list[MixRun]
    # The load that the event has added to the mix.
    extra_run: MixRun | None


@dataclass
class Schedule:
    fleet: Fleet
    load: Load
    feed: Feed

    def execute_statement(self, statement: str) -> None:
        with psycopg.connect(self.fleet.list_endpoints()[0], autocommit=True) as connection:
            connection.execute(statement)

    def stop_hosts(self, hosts: list[Host], signal_number: int = signal.SIGKILL) -> None:
        """Fails if any node has crashed, which a restart would hide."""
        self.fleet.check_running(self.fleet.hosts)
        self.fleet.stop_hosts(hosts, signal_number)

    def restart_hosts(self, hosts: list[Host]) -> None:
        self.fleet.start_hosts(hosts)
        self.fleet.wait_for_catch_up()

    def run_spike(self) -> MixRun:
        """Multiplies the rate by SPIKE_FACTOR. All added checkouts are for listing 1."""
        run = self.load.start_run((SPIKE_FACTOR - 1) * self.load.arguments.rate, listing_count=1)
        time.sleep(self.load.arguments.seconds)
        return run

    def build_index(self) -> None:
        self.execute_statement("CREATE INDEX CONCURRENTLY ON orders (listing_id)")

    def add_column(self) -> None:
        statement = "ALTER TABLE orders ADD COLUMN channel text NOT NULL DEFAULT 'web'"
        self.feed.subscriber.execute(statement)
        self.execute_statement(statement)

    def add_workers(self) -> None:
        self.fleet.start_spare_hosts()
        self.fleet.wait_for_catch_up()
        self.fleet.run_admin("rebalance")

    def upgrade_all_nodes(self) -> None:
        self.fleet.install_new_binary()
        for role in ("controller", "worker", "coordinator"):
            self.load.is_restart_in_progress = role == "coordinator"
            for host in self.fleet.list_hosts(role):
                self.stop_hosts([host], signal.SIGTERM)
                self.restart_hosts([host])
        self.load.is_restart_in_progress = False
        self.fleet.run_admin("finalize-upgrade")

    def kill_coordinator(self) -> None:
        hosts = self.fleet.list_hosts("coordinator")[:1]
        self.stop_hosts(hosts)
        time.sleep(RECOVERY_SHARE * self.load.arguments.seconds)
        self.restart_hosts(hosts)

    def destroy_worker(self) -> None:
        """The replacement has the same name and an empty disk."""
        hosts = self.fleet.list_hosts("worker", ZONES[1])[:1]
        self.stop_hosts(hosts)
        self.fleet.erase_hosts(hosts)
        self.restart_hosts(hosts)

    def kill_zone(self) -> None:
        self.stop_hosts(self.fleet.list_hosts(zone=ZONES[0]))

    def restart_zone(self) -> None:
        self.restart_hosts(self.fleet.list_hosts(zone=ZONES[0]))

    def save_metrics(self, phase_count: int) -> None:
        if output_directory := self.load.arguments.output:
            self.fleet.save_metrics(output_directory / "metrics" / str(phase_count))

    def run_phases(self) -> list[Phase]:
        """Each phase consists of whole segments of the load."""
        phases: list[Phase] = []
        first_index = self.load.wait_for_next_segment()
        for name, cause_event in EVENTS.items():
            self.save_metrics(len(phases))
            time.sleep(LEAD_SHARE * self.load.arguments.seconds)
            start_time = time.monotonic()
            extra_run = cause_event(self)
            seconds = time.monotonic() - start_time
            print(f"{time.strftime('%T')} {name}: ended after {seconds:.1f} s", flush=True)
            time.sleep(RECOVERY_SHARE * self.load.arguments.seconds)
            end_index = self.load.wait_for_next_segment()
            segments = self.load.segments[first_index:end_index]
            phases.append(Phase(name, start_time, seconds, segments, extra_run))
            first_index = end_index
        self.save_metrics(len(phases))
        self.load.stop_event.set()
        return phases


EVENTS: dict[str, Callable[[Schedule], MixRun | None]] = {
    "steady": lambda schedule: None,
    "spike": Schedule.run_spike,
    "index build": Schedule.build_index,
    "column addition": Schedule.add_column,
    "new workers": Schedule.add_workers,
    "rolling upgrade": Schedule.upgrade_all_nodes,
    "killed coordinator": Schedule.kill_coordinator,
    "destroyed worker": Schedule.destroy_worker,
    "zone loss": Schedule.kill_zone,
    "zone return": Schedule.restart_zone,
}
