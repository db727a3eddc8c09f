"""Measures the memory of nodes and the latency of sessions in background threads."""

import os
import threading
import time
from pathlib import Path

from harness.concurrency import start_thread
from harness.statements import run_statement


def read_resident_mib(pid):
    """Returns 0 for a process that has exited."""
    try:
        page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    except (OSError, IndexError):
        return 0
    return page_count * os.sysconf("SC_PAGE_SIZE") >> 20


class MemoryMonitor:
    """Kills a node that exceeds `kill_limit_mib`, as a memory limit would. Ends with the nodes."""

    def __init__(self, cluster, kill_limit_mib=3500):
        self.peak_mib = dict.fromkeys(cluster.list_nodes(), 0)
        self.killed_nodes = set()
        self.sampling = start_thread(self.sample_nodes, cluster, kill_limit_mib)

    def sample_nodes(self, cluster, kill_limit_mib):
        while pids := cluster.get_pids():
            for name, pid in pids.items():
                self.peak_mib[name] = max(self.peak_mib[name], read_resident_mib(pid))
                if self.peak_mib[name] > kill_limit_mib:
                    self.killed_nodes.add(name)
                    cluster.kill_nodes(name)
            time.sleep(0.01)

    def get_peak_node(self):
        """Returns the name and the peak resident MiB of the node that has used the most memory."""
        if self.sampling.done():
            self.sampling.result()
        return max(self.peak_mib.items(), key=lambda item: item[1])


class LatencyProbe:
    """Runs SELECT 1 repeatedly on four sessions of coordinator-1, which cover both event loops."""

    def __init__(self, cluster):
        self.stop_event = threading.Event()
        self.probes = [start_thread(self.run_queries, cluster.open_connection()) for _ in range(4)]

    def run_queries(self, connection):
        max_seconds = 0
        while not self.stop_event.is_set() and not connection.closed:
            start_time = time.monotonic()
            run_statement(connection, "SELECT 1")
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.05)
        return max_seconds

    def finish_measurement(self):
        """Returns the longest latency in seconds."""
        self.stop_event.set()
        return max(probe.result(60) for probe in self.probes)
