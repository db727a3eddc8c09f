"""Applies faults to a cluster of real processes, and undoes them."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, suppress
from functools import partial
from pathlib import Path

from faults.history import RECOVERY_TIMEOUT_SECONDS, Fault
from faults.shard_mover import ShardMover
from harness.concurrency import wait_until
from harness.cluster import Cluster
from harness.namespace_cluster import NamespaceCluster
from harness.programs import run_tessera
from harness.slow_nodes import hang_disk, throttle_process

MAX_OVERLAP_SECONDS = 2.5
# Enough for a failover or a catch-up, and for commits after it.
STALE_MAJORITY_STEP_SECONDS = 4


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.nodes = {node["name"]: node for node in cluster.get_nodes()}
        # Copies of data directories by worker name, taken while the worker was stopped.
        self.backups: dict[str, Path] = {}
        self.stopped_nodes: set[str] = set()
        self.has_restarted_nodes = False
        self.slowdowns = ExitStack()
        self.shard_mover = ShardMover(cluster, seed)

    def get_names(self, *roles: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def choose_nodes(self, role: str, count: int = 1) -> list[str]:
        return self.random.sample(self.get_names(role), count)

    def get_other_nodes(self, names: list[str]) -> list[str]:
        return [name for name in self.nodes if name not in names]

    def find_crashed_nodes(self) -> list[str]:
        return sorted(self.nodes.keys() - self.cluster.get_pids().keys() - self.stopped_nodes)

    def signal_nodes(self, names: list[str], *signal_numbers: int) -> list[int]:
        """Skips nodes that are not running, and returns the pids of the others."""
        pids = [pid for name, pid in self.cluster.get_pids().items() if name in names]
        for signal_number, pid in itertools.product(signal_numbers, pids):
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        return pids

    def stop_nodes(self, signal_number: int, names: list[str]) -> None:
        self.stopped_nodes.update(names)
        self.signal_nodes(names, signal_number, signal.SIGCONT)
        wait_until(lambda: self.cluster.get_pids().keys().isdisjoint(names))

    def kill_nodes(self, names: list[str]) -> None:
        self.stop_nodes(signal.SIGKILL, names)

    def terminate_nodes(self, names: list[str]) -> None:
        self.stop_nodes(signal.SIGTERM, names)

    def pause_nodes(self, names: list[str]) -> None:
        pids = self.signal_nodes(names, signal.SIGSTOP)
        wait_until(lambda: all(map(is_process_paused, pids)))

    def cause_wrong_suspicion(self, names: list[str]) -> None:
        """The nodes run again during their failover."""
        self.pause_nodes(names)
        time.sleep(self.random.uniform(0.1, 0.25))
        self.signal_nodes(names, signal.SIGCONT)

    def slow_nodes(
        self, names: list[str], slow_process: Callable[[int], AbstractContextManager[None]]
    ) -> None:
        for pid in self.signal_nodes(names):
            self.slowdowns.enter_context(slow_process(pid))

    def wipe_nodes(self, names: list[str]) -> None:
        self.kill_nodes(names)
        for name in names:
            shutil.rmtree(self.nodes[name]["data_dir"])

    def back_up_workers(self, names: list[str]) -> None:
        self.random.choice([self.kill_nodes, self.terminate_nodes])(names)
        for name in names:
            self.backups[name] = self.cluster.directory / f"{name}.backup"
            replace_directory(Path(self.nodes[name]["data_dir"]), self.backups[name])

    def restore_workers(self, names: list[str]) -> None:
        self.random.choice([self.kill_nodes, self.terminate_nodes])(names)
        for name in names:
            replace_directory(self.backups[name], Path(self.nodes[name]["data_dir"]))

    def drop_packets(self, sources: list[str], destinations: list[str]) -> None:
        assert isinstance(self.cluster, NamespaceCluster), "partitions need a NamespaceCluster"
        self.cluster.drop_packets(sources, destinations)

    def drop_outbound_packets(self, names: list[str]) -> None:
        self.drop_packets(names, self.get_other_nodes(names))

    def drop_inbound_packets(self, names: list[str]) -> None:
        self.drop_packets(self.get_other_nodes(names), names)

    def isolate_nodes(self, names: list[str]) -> None:
        self.drop_outbound_packets(names)
        self.drop_inbound_packets(names)

    def cut_links(self, names: list[str]) -> None:
        """Separates the first node from the other named nodes."""
        self.drop_packets(names[:1], names[1:])
        self.drop_packets(names[1:], names[:1])

    def step_wall_clocks(self, names: list[str]) -> None:
        assert isinstance(self.cluster, NamespaceCluster), "clock steps need a NamespaceCluster"
        for name in names:
            self.cluster.step_wall_clock(name)

    def create_stale_majority(
        self, names: list[str], lose_data: Callable[[list[str]], None]
    ) -> None:
        """Pauses the only one of three workers that still has their shards' latest commits."""
        assert isinstance(self.cluster, NamespaceCluster), "partitions need a NamespaceCluster"
        current_worker, lagging_worker, damaged_worker = names
        self.back_up_workers([damaged_worker])
        self.heal_cluster()
        self.wait_for_catch_up()
        time.sleep(STALE_MAJORITY_STEP_SECONDS)
        self.isolate_nodes([lagging_worker])
        time.sleep(STALE_MAJORITY_STEP_SECONDS)
        self.pause_nodes([current_worker])
        lose_data([damaged_worker])
        self.cluster.heal_network()
        self.cluster.start_nodes()

    def restart_without_one(self, names: list[str]) -> None:
        """Stops the workers cleanly, and starts them while the first one is unreachable."""
        self.terminate_nodes(names)
        self.isolate_nodes(names[:1])
        self.cluster.start_nodes()

    def heal_cluster(self) -> None:
        self.slowdowns.close()
        if isinstance(self.cluster, NamespaceCluster):
            self.cluster.heal_network()
        self.cluster.signal_nodes(signal.SIGCONT)
        self.cluster.start_nodes()
        self.has_restarted_nodes |= bool(self.stopped_nodes)
        self.stopped_nodes.clear()

    def wait_for_catch_up(self) -> None:
        """The documented last step of a restart. Until then, a fault is a second failure."""
        if not self.has_restarted_nodes:
            return
        if isinstance(self.cluster, NamespaceCluster):
            self.cluster.wait_for_replicas()
        else:
            run_tessera("admin", "wait", f"--timeout={RECOVERY_TIMEOUT_SECONDS:.0f}",
                        "--data-dir", self.cluster.directory)
        self.has_restarted_nodes = False

    def choose_targets(self, target: str) -> tuple[list[str], str]:
        """Returns the nodes for a target name, and the expectation while they are unreachable."""
        workers, coordinator = self.choose_nodes("worker", 2), self.choose_nodes("coordinator")
        control_plane = self.get_names("controller", "etcd")
        return {
            "worker": (workers[:1], "available"),
            "coordinator": (coordinator, "available"),
            "controller": (self.choose_nodes("controller"), "available"),
            "etcd_member": (self.choose_nodes("etcd"), "available"),
            "all_controllers": (self.get_names("controller"), "available"),
            "all_etcd": (self.get_names("etcd"), "available"),
            "worker_and_coordinator": (workers[:1] + coordinator, "available"),
            "worker_and_all_coordinators": (workers[:1] + self.get_names("coordinator"), ""),
            "worker_and_controller": (workers[:1] + self.choose_nodes("controller"), "available"),
            "worker_and_control_plane": (workers[:1] + control_plane, ""),
            "worker_and_peers": (workers[:1] + self.get_names("worker"), ""),
            "two_workers": (workers, "refusal"),
            "three_workers": (self.choose_nodes("worker", 3), "refusal"),
            "all_workers": (self.get_names("worker"), "refusal"),
            "all_nodes": (list(self.nodes), ""),
            "shards": ([], "available"),
        }[target]

    def inject_fault(self, fault_name: str) -> Fault:
        """`fault_name` has the form action:target."""
        action, target = fault_name.split(":")
        names, expectation = self.choose_targets(target)
        names = list(dict.fromkeys(names))
        if action == "restore" and not self.backups:
            action = "back_up"
        elif action == "restore":
            names = [self.random.choice(sorted(self.backups))]
        actions: dict[str, Callable[[list[str]], None]] = {
            "kill": self.kill_nodes,
            "terminate": self.terminate_nodes,
            "interrupt": partial(self.stop_nodes, signal.SIGINT),
            "restart_without_one": self.restart_without_one,
            "pause": self.pause_nodes,
            "suspect": self.cause_wrong_suspicion,
            "throttle": partial(self.slow_nodes, slow_process=throttle_process),
            "hang_disk": partial(self.slow_nodes, slow_process=hang_disk),
            "wipe": self.wipe_nodes,
            "back_up": self.back_up_workers,
            "restore": self.restore_workers,
            # The moves continue until ShardMover.restore_placement, across later faults.
            "move": lambda _: self.shard_mover.start_moves(),
            "isolate": self.isolate_nodes,
            "drop_outbound": self.drop_outbound_packets,
            "drop_inbound": self.drop_inbound_packets,
            "cut_links": self.cut_links,
            "step_clocks": self.step_wall_clocks,
            "wipe_to_stale_majority": partial(
                self.create_stale_majority, lose_data=self.wipe_nodes
            ),
            "restore_to_stale_majority": partial(
                self.create_stale_majority, lose_data=self.restore_workers
            ),
        }
        actions[action](names)
        unreachable_workers = [name for name in self.get_names("worker") if name in names]
        if action == "cut_links":
            # Every shard keeps a connected majority.
            expectation, unreachable_workers = "available", []
        elif action == "restart_without_one":
            expectation, unreachable_workers = "available", names[:1]
        elif action.endswith("stale_majority"):
            unreachable_workers = names[:1]
        elif action == "step_clocks":
            return Fault(fault_name, names, expectation="available")
        coordinators = self.get_names("coordinator")
        if target == "worker_and_all_coordinators" and action == "cut_links":
            coordinators = []  # The worker fails over, so each of them must make progress.
        return Fault(
            f"{action}:{target}", names, expectation, unreachable_workers,
            unreachable_endpoints=[
                index for index, name in enumerate(coordinators) if name in names
            ],
        )

    def inject_overlapping_faults(self, fault_names: list[str]) -> Fault:
        """Applies each fault before the cluster has recovered from the previous ones."""
        faults = []
        for fault_name in fault_names:
            faults.append(self.inject_fault(fault_name))
            time.sleep(self.random.uniform(0, MAX_OVERLAP_SECONDS))
            if self.random.random() < 0.6:
                self.heal_cluster()
                time.sleep(self.random.expovariate(3))
        return Fault(
            "+".join(fault.name for fault in faults), ["/".join(fault.nodes) for fault in faults]
        )


def is_process_paused(pid: int) -> bool:
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def replace_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)
