"""A graph of commits and snapshots, whose edges mean "is earlier than"."""

import bisect
import graphlib

# ("commit" or "snapshot", transaction number, statement index), or ("time", ordinal, 0).
GraphNode = tuple[str, int, int]
# Maps each node to its predecessors and the labels of those edges.
Graph = dict[GraphNode, dict[GraphNode, str]]
# The time of a request, and that of the first reply that shows its effect.
Interval = tuple[float, float]


def add_real_time_edges(graph: Graph, intervals: dict[GraphNode, Interval]) -> None:
    """Adds a path from each node to all nodes whose intervals start after the end of its own.

    The paths share a chain with one "time" node per end time, so the edge count is linear.
    """
    nodes = sorted(intervals, key=lambda node: intervals[node][1])
    end_times = [intervals[node][1] for node in nodes]
    for index, node in enumerate(nodes):
        graph["time", index, 0] = {node: "real time", ("time", index - 1, 0): "real time"}
        ended_count = bisect.bisect_left(end_times, intervals[node][0])
        graph.setdefault(node, {})["time", ended_count - 1, 0] = "real time"


def describe_cycle(graph: Graph) -> str | None:
    """Returns one cycle without its "time" nodes, or None if `graph` is acyclic."""
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1]
        return "".join(
            f"{source} -[{graph[target][source]}]-> "
            for source, target in zip(cycle, cycle[1:])
            if source[0] != "time"
        ) + "the first node"
    return None
