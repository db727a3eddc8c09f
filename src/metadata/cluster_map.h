#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/cluster_version.h"
#include "common/ids.h"

namespace tessera {

namespace proto {
class QuorumState;
}  // namespace proto

enum class NodeRole : uint8_t { kWorker, kCoordinator, kController };

struct NodeInfo {
  bool operator==(const NodeInfo&) const = default;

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
  // The worker is slow or partly unreachable, so its primaries go to other replicas.
  bool is_suspected = false;
  // The worker gets no new replicas, and its replicas are moved to other workers.
  bool is_draining = false;
  // The process has recovered every frame that its predecessor acknowledged.
  bool has_verified_log = false;
  // The proof of that is its RestartRecord, not a clean stop.
  bool has_restart_proof = false;
  // An operator has declared the worker's data lost, so replication ignores it.
  bool is_abandoned = false;
  // Transactions with ids up to this block can have been lost in the worker's last abandonment.
  uint64_t lost_id_block = 0;
  // No snapshot that was reported to the controller before that abandonment is above this.
  Timestamp lost_timestamp_ceiling = 0;
  // The map version of that abandonment, or 0.
  uint64_t abandonment_version = 0;
  VersionRange supported_versions{};
};

struct ShardPlacement {
  bool operator==(const ShardPlacement&) const = default;
  // False if the acknowledgements and leases of `node_id` count toward no majority.
  [[nodiscard]] bool counts_toward_majority(NodeId node_id) const {
    return std::ranges::count(outdated_replicas, node_id) == 0 &&
           std::ranges::count(unannounced_replicas, node_id) == 0;
  }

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
  // That transfer only returns the shard to its preferred primary, so it delays no writer.
  bool is_failback = false;
  // That transfer is from a primary that is about to exit, so it pauses writers for longer.
  bool is_handover = false;
  // The number of replicas, at the end of `replicas`, that an unfinished move has added.
  uint32_t added_replica_count = 0;
  // The map version at which `replicas` last changed.
  uint64_t replicas_version = 0;
  // The placement can come from outdated metadata, so no takeover starts.
  bool is_unconfirmed = false;
  // It has been unconfirmed in every map of this process, so an earlier process of this worker can
  // have accepted a higher epoch than `epoch`, and `primary` can be an abandoned worker.
  bool is_epoch_unverified = false;
  // The shard has served with all of its replicas caught up, so an empty replica has lost data.
  bool is_initialized = false;
  // The shard is not served, and too few of its live replicas are current for a takeover.
  bool lacks_eligible_majority = false;
  // The replicas whose workers have started with an empty or an older directory, and that have not
  // reported a catch-up since.
  std::vector<NodeId> outdated_replicas{};
  // The replicas whose replaced process can still exist, unknown to another replica.
  std::vector<NodeId> unannounced_replicas{};
  // The replicas that the added ones are to replace.
  std::vector<NodeId> leaving_replicas{};
};

// The schema changes that one worker's replicas can lack. An abandonment does not rely on these
// replicas (docs/internals/replication.md).
struct SchemaLag {
  // A list of this size can be incomplete.
  static constexpr size_t kMaxObjectCount = 100;

  bool operator==(const SchemaLag&) const = default;
  [[nodiscard]] bool contains_shard(ShardId shard_id) const {
    return log_indexes.contains(shard_id) || outdated_shard_ids.contains(shard_id);
  }

  // By shard, the entry up to which its replica must catch up.
  std::map<ShardId, LogIndex> log_indexes{};
  // The ShardPlacement::outdated_replicas that an abandonment has cleared.
  std::set<ShardId> outdated_shard_ids{};
  // The changed objects, for messages.
  std::set<std::string> object_names{};
};

// An immutable version of the cluster's metadata.
struct ClusterMap {
  uint64_t version = 0;
  // Indexed by ShardId. The size is fixed when the cluster is created.
  std::vector<ShardPlacement> shards;
  std::map<NodeId, NodeInfo> nodes;
  // Has only the workers that can lack a schema change.
  std::map<NodeId, SchemaLag> schema_lags;
  // The highest NodeInfo::abandonment_version that this process has received.
  uint64_t abandonment_version = 0;
  // The same for NodeInfo::lost_id_block.
  uint64_t lost_id_block = 0;
  // The version of the last map that lost a coordinator's process, or 0 once the controller knows
  // that the membership lease of that process has expired.
  uint64_t departure_version = 0;
  // After a restore, the ids up to this block can be those of the backup's source.
  uint64_t skipped_id_block = 0;
  // The cluster follows an archive, and refuses writes. Each change raises `skipped_id_block`.
  bool is_standby = false;
  // Every node reads the formats up to this version. It never decreases.
  ClusterVersion cluster_version = ClusterVersion::kUnassigned;
  // A process must support this version. It exceeds `cluster_version` during a finalization.
  ClusterVersion required_version = ClusterVersion::kUnassigned;
  // The record of the timestamp quorum. Null before the first map.
  std::shared_ptr<const proto::QuorumState> quorum{};
};

// False if so many replicas of the shard are down or not current that no failover can restore it.
inline bool has_live_majority(const ClusterMap& map, ShardId shard_id) {
  const ShardPlacement& shard = map.shards[shard_id];
  if (shard.lacks_eligible_majority) return false;
  const auto is_majority_alive = [&](size_t replica_count) {
    size_t member_count = 0;
    size_t live_count = 0;
    for (size_t index = 0; index < replica_count; ++index) {
      const NodeInfo& node = map.nodes.at(shard.replicas[index]);
      if (node.is_abandoned) continue;
      ++member_count;
      if (node.is_alive) ++live_count;
    }
    return live_count > member_count / 2;
  };
  return is_majority_alive(shard.replicas.size()) ||
         is_majority_alive(shard.replicas.size() - shard.added_replica_count);
}

// Returns the index of the event loop that owns `shard_id` on a worker with `loop_count` loops.
constexpr uint32_t get_owning_loop(ShardId shard_id, size_t shard_count, size_t loop_count) {
  return static_cast<uint32_t>(shard_id * loop_count / shard_count);
}

}  // namespace tessera
