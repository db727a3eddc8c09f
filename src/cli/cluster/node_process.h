#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

// A node's process inherits a lock on its pid file, and counts as running exactly while the lock is
// held. A zombie, a reused pid and a pid from before a reboot therefore all count as stopped.

// Returns the pid of `node` if it is running.
std::optional<pid_t> find_running_pid(const ClusterLayout& layout, const LocalNode& node);

// Runs `command` as a child in a new session, with its output appended to the node's log file.
// command[0] is the path of the program. Throws std::runtime_error if the node is running.
pid_t spawn_node(const ClusterLayout& layout, const LocalNode& node,
                 std::vector<std::string> command);

// Stops those of `nodes` that are running, clients before the nodes that they use, and returns
// their number. A node that ignores SIGTERM is killed after a timeout.
size_t stop_nodes(const ClusterLayout& layout, const std::vector<LocalNode>& nodes);

// Lets `node` finish or hand over its work, and returns when it has exited.
void stop_node_gracefully(const ClusterLayout& layout, const LocalNode& node);

}  // namespace tessera
