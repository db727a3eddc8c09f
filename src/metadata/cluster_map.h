#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"

namespace tessera {

enum class NodeRole : uint8_t { kWorker, kCoordinator, kController };

struct NodeInfo {
  // Never 0. Stable for a node name.
  NodeId id = 0;
  std::string name;
  NodeRole role = NodeRole::kWorker;
  std::string rpc_address;
  std::string zone;
  uint32_t loop_count = 1;
  // Increases each time that a process with this name starts.
  uint64_t incarnation = 0;
  // The controller's opinion, from heartbeats. Safety never depends on it.
  bool is_alive = false;
  // The worker gets no new replicas, and its replicas are moved to other workers.
  bool is_draining = false;
};

struct ShardPlacement {
  // Raised whenever `primary` changes or its process restarts. The first epoch is 1.
  Epoch epoch = 0;
  NodeId primary = 0;
  // The incarnation of `primary` that this epoch was given to.
  uint64_t primary_incarnation = 0;
  // The workers that should hold a replica, including `primary`. The first one is the preferred
  // primary. The shard's log, not this list, defines the voting membership.
  std::vector<NodeId> replicas;
  // If not 0, a planned transfer: the primary drains the shard once this replica has caught up, and
  // then reports ShardProgress::is_drained so that the controller appoints it.
  NodeId transfer_target = 0;
};

// An immutable version of the cluster's metadata.
struct ClusterMap {
  uint64_t version = 0;
  // Indexed by ShardId. The size is fixed when the cluster is created.
  std::vector<ShardPlacement> shards;
  std::map<NodeId, NodeInfo> nodes;
};

// Returns the index of the event loop that owns `shard_id` on a worker with `loop_count` loops.
constexpr uint32_t get_owning_loop(ShardId shard_id, size_t shard_count, size_t loop_count) {
  return static_cast<uint32_t>(shard_id * loop_count / shard_count);
}

}  // namespace tessera
