"""Starts, stops and destroys the hosts of a cluster in three zones, through scripts/start-nodes."""

import secrets
import shlex
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path

from psycopg.conninfo import make_conninfo

from harness.certificates import create_certificates
from harness.concurrency import wait_until
from harness.programs import REPOSITORY_ROOT, TESSERA_BINARY
from production.hosts import Host

SQL_PORT = 5433
HTTP_PORTS = {"coordinator": 7411, "worker": 7421}
START_TIMEOUT_SECONDS = 120
CATCH_UP_TIMEOUT_SECONDS = 1800


def fetch_page(host: Host, path: str) -> bytes | None:
    """Returns None unless the node answers with status 200."""
    try:
        with closing(HTTPConnection(host.address, HTTP_PORTS[host.role], timeout=5)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
    except OSError:
        return None


def has_started(host: Host) -> bool:
    """Is always true for the roles without HTTP_PORTS, which `admin wait` covers."""
    return host.role not in HTTP_PORTS or fetch_page(host, "/health") is not None


class Fleet:
    """Controls nodes only through run_command, which uses `remote_shell` unless that is empty.

    The machines have the repository and the binaries under the same paths as this one. The nodes
    start with `previous_binary`, or else with this build at cluster version 1.
    """

    def __init__(self, directory: Path, hosts: list[Host], spare_hosts: list[Host],
                 role_flags: dict[str, str], previous_binary: Path | None, remote_shell: list[str]):
        self.directory = directory
        self.hosts = hosts
        self.spare_hosts = spare_hosts
        self.role_flags = role_flags
        self.previous_binary = previous_binary
        self.remote_shell = remote_shell
        # One host for each address.
        self.machines = list({host.address: host for host in hosts + spare_hosts}.values())
        self.password = secrets.token_hex(16)
        self.version_variables = {"TESSERA_CLUSTER_VERSIONS": "1-1"}

    def get_machine_directory(self, host: Host) -> str:
        return f"{self.directory}-{host.address}"

    def run_command(self, host: Host, script: str, input_bytes: bytes = b"") -> bytes:
        """Runs `script` in bash on the machine of `host`, and returns its standard output."""
        command = ["bash", "-euc", script]
        if self.remote_shell:
            command = [*self.remote_shell, host.address, shlex.join(command)]
        result = subprocess.run(command, input=input_bytes, capture_output=True)
        assert result.returncode == 0, (
            f"`{script}` failed on {host}: {result.stderr.decode(errors='replace')}")
        return result.stdout

    def run_script(self, hosts: list[Host], script: str, input_bytes: bytes = b"") -> list[bytes]:
        """Runs `script` on `hosts` in parallel, in their directory, with $address and $name set."""

        def run_on_host(host: Host) -> bytes:
            variables = {"address": host.address, "name": host.get_name()} | self.version_variables
            return self.run_command(host, "\n".join([
                shlex.join(["cd", self.get_machine_directory(host)]),
                shlex.join(["export", *(f"{name}={value}" for name, value in variables.items())]),
                f"PATH=$PWD:{shlex.quote(str(REPOSITORY_ROOT / 'scripts'))}:$PATH", script,
            ]), input_bytes)

        with ThreadPoolExecutor(len(hosts)) as pool:
            return list(pool.map(run_on_host, hosts))

    @contextmanager
    def prepare_machines(self) -> Iterator[None]:
        """Gives each machine a temporary directory with all that start-nodes needs."""
        create_certificates(self.directory / "tls", [host.address for host in self.machines])
        with ExitStack() as cleanup:
            for host in self.machines:
                directory = shlex.quote(self.get_machine_directory(host))
                self.run_command(host, f"mkdir --mode=700 {directory}")
                cleanup.callback(self.run_command, host, f"rm -r {directory}")
                certificates = subprocess.check_output(["tar", "-c", f"tls/{host.address}"],
                                                       cwd=self.directory)
                self.run_script([host], "tar -x --no-same-owner", certificates)
            self.run_script(self.machines, "umask 077; cat >password", self.password.encode())
            self.link_binary(self.previous_binary or TESSERA_BINARY)
            self.write_hosts_file()
            yield

    def link_binary(self, binary: Path) -> None:
        path = shlex.quote(str(binary.resolve()))
        self.run_script(self.machines, f"{path} --version; ln -sf {path} tessera")

    def install_new_binary(self) -> None:
        """Each node uses it from its next start."""
        self.version_variables = {"TESSERA_CLUSTER_VERSIONS": "1-2"}
        self.link_binary(TESSERA_BINARY)

    def write_hosts_file(self) -> None:
        self.run_script(self.machines, "cat >hosts", "".join(
            f"{host.role} {host.address} {self.role_flags.get(host.role, '')}"
            + (f" --zone={host.zone}\n" if host.role in ("coordinator", "worker") else "\n")
            for host in self.hosts).encode())

    def copy_logs(self, output_directory: Path) -> None:
        logs = self.run_script(self.hosts, "touch $name.log; cat $name.log")
        for host, log in zip(self.hosts, logs):
            (output_directory / f"{host.get_name()}.log").write_bytes(log)

    def save_metrics(self, output_directory: Path) -> None:
        """Writes a file for each running worker and coordinator."""
        output_directory.mkdir(parents=True, exist_ok=True)
        hosts = [host for host in self.hosts if host.role in HTTP_PORTS]
        with ThreadPoolExecutor(len(hosts)) as pool:
            pages = pool.map(lambda host: fetch_page(host, "/metrics"), hosts)
        for host, metrics in zip(hosts, pages):
            if metrics:
                (output_directory / f"{host.get_name()}.txt").write_bytes(metrics)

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
        self.run_script(hosts, "rm -rf $name")

    def replace_cluster(self) -> None:
        """Destroys all nodes and their data, and starts an empty cluster on the same hosts."""
        self.check_running(self.hosts)
        self.stop_hosts(self.hosts)
        self.erase_hosts(self.hosts)
        self.start_hosts(self.hosts)
        self.wait_for_catch_up()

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
        return [make_conninfo(host=",".join(addresses[index:] + addresses[:index]), port=SQL_PORT,
                              user="tessera", password=self.password, dbname="tessera")
                for index in range(len(addresses))]


@contextmanager
def run_fleet(fleet: Fleet, output_directory: Path | None) -> Iterator[None]:
    """Copies the nodes' logs to `output_directory`, also after a failure."""
    with fleet.prepare_machines(), ExitStack() as cleanup:
        if output_directory:
            cleanup.callback(fleet.copy_logs, output_directory)
        cleanup.callback(lambda: fleet.stop_hosts(fleet.hosts))
        fleet.start_hosts(fleet.hosts)
        fleet.wait_for_catch_up()
        yield
        fleet.check_running(fleet.hosts)
