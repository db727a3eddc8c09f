"""Starts, stops and destroys the hosts of a cluster in three zones, through scripts/start-nodes."""

import os
import random
import secrets
import shlex
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from psycopg.conninfo import make_conninfo

from harness.certificates import create_certificates
from harness.concurrency import wait_until
from harness.programs import REPOSITORY_ROOT, TESSERA_BINARY

ZONES = ("a", "b", "c")
HTTP_PORTS = {"coordinator": 7411, "worker": 7421}
START_TIMEOUT_SECONDS = 120
CATCH_UP_TIMEOUT_SECONDS = 1800


@dataclass(frozen=True)
class Host:
    """A machine that runs one node."""

    role: str
    address: str
    zone: str


def create_loopback_hosts(host_counts: dict[str, int]) -> list[Host]:
    """Returns `host_counts[role]` hosts for each role, in a random network of this machine."""
    network = f"127.{random.SystemRandom().randint(1, 250)}.{os.getpid() % 250}"
    addresses = (f"{network}.{index}" for index in range(1, 255))
    return [Host(role, next(addresses), ZONES[index % len(ZONES)])
            for role, host_count in host_counts.items() for index in range(host_count)]


def has_started(host: Host) -> bool:
    """Is always true for the roles without HTTP_PORTS, which `admin wait` covers."""
    if host.role not in HTTP_PORTS:
        return True
    try:
        with closing(HTTPConnection(host.address, HTTP_PORTS[host.role], timeout=5)) as connection:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
    except OSError:
        return False


class Fleet:
    """Controls nodes only through run_script. All hosts are local, and share `directory`."""

    def __init__(self, directory: Path, hosts: list[Host], spare_hosts: list[Host],
                 role_flags: dict[str, str]):
        self.directory = directory
        self.hosts = hosts
        self.spare_hosts = spare_hosts
        self.role_flags = role_flags
        self.password = secrets.token_hex(16)
        (directory / "tessera").symlink_to(TESSERA_BINARY.resolve())
        (directory / "password").touch(mode=0o600)
        (directory / "password").write_text(self.password)
        create_certificates(directory / "tls", [host.address for host in hosts + spare_hosts])
        self.write_hosts_file()

    def write_hosts_file(self) -> None:
        (self.directory / "hosts").write_text("".join(
            f"{host.role} {host.address} {self.role_flags.get(host.role, '')}"
            + (f" --zone={host.zone}\n" if host.role in ("coordinator", "worker") else "\n")
            for host in self.hosts))

    def run_script(self, hosts: list[Host], script: str) -> None:
        """Runs `script` on `hosts` in parallel, in `directory`, with $address and $name set."""
        search_path = f"{self.directory}:{REPOSITORY_ROOT / 'scripts'}"

        def run_on_host(host: Host) -> None:
            variables = {"address": host.address, "name": f"{host.role}-{host.address}",
                         "PATH": f"{search_path}:{os.environ['PATH']}"}
            result = subprocess.run(["bash", "-euc", script], cwd=self.directory, text=True,
                                    env=os.environ | variables, capture_output=True)
            assert result.returncode == 0, f"`{script}` failed on {host}: {result.stderr}"

        with ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(run_on_host, hosts))

    def list_hosts(self, role: str | None = None, zone: str | None = None) -> list[Host]:
        return [host for host in self.hosts
                if role in (None, host.role) and zone in (None, host.zone)]

    def start_hosts(self, hosts: list[Host]) -> None:
        self.run_script(hosts, 'start-nodes hosts $address "$PWD"')
        wait_until(lambda: all(map(has_started, hosts)), START_TIMEOUT_SECONDS)

    def start_spare_hosts(self) -> None:
        self.hosts = self.hosts + self.spare_hosts
        self.write_hosts_file()
        self.start_hosts(self.spare_hosts)

    def stop_hosts(self, hosts: list[Host], signal_number: int = signal.SIGKILL) -> None:
        """Waits for the nodes' exit. A node holds the lock of its pid file while it runs."""
        self.run_script(hosts, f"flock -n $name.pid true || kill -{signal_number:d} $(<$name.pid)\n"
                               "flock $name.pid true")

    def erase_hosts(self, hosts: list[Host]) -> None:
        self.run_script(hosts, "rm -r $name")

    def check_running(self, hosts: list[Host]) -> None:
        self.run_script(hosts, "if flock -n $name.pid true; then tail $name.log >&2; exit 1; fi")

    def run_admin(self, *arguments: str) -> None:
        controllers = self.list_hosts("controller")
        addresses = ",".join(f"{host.address}:7400" for host in controllers)
        self.run_script(controllers[:1], f"tessera admin {shlex.join(arguments)}"
                                         f" --controllers={addresses} --tls-dir=tls/$address")

    def wait_for_catch_up(self) -> None:
        self.run_admin("wait", f"--timeout={CATCH_UP_TIMEOUT_SECONDS}")

    def list_endpoints(self) -> list[str]:
        """Returns a connection string for each coordinator, with the others as its fallbacks."""
        addresses = [host.address for host in self.list_hosts("coordinator")]
        return [make_conninfo(host=",".join(addresses[index:] + addresses[:index]), port=5433,
                              user="tessera", password=self.password, dbname="tessera")
                for index in range(len(addresses))]


@contextmanager
def run_fleet(fleet: Fleet) -> Iterator[None]:
    try:
        fleet.start_hosts(fleet.hosts)
        fleet.wait_for_catch_up()
        yield
        fleet.check_running(fleet.hosts)
    finally:
        fleet.stop_hosts(fleet.hosts)
