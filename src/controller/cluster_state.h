#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "metadata/admin.pb.h"
#include "metadata/heartbeat.h"
#include "metadata/map_history.h"
#include "metadata/metadata_store.h"

namespace tessera {

// The controller's durable state. A change increments `version` and stores it in each node and
// shard record that it modifies, which determines the delta to send.
struct ClusterState {
  uint64_t version = 0;
  // The term that wrote `version`.
  uint64_t term_token = 0;
  MapHistory history;
  // Epochs come from one counter, so that one number per worker reveals outdated metadata.
  Epoch max_epoch = 0;
  // The last id block that release 0.1 allocated here. A shard allocates the later ones.
  uint64_t max_id_block = 0;
  // See ClusterMap::skipped_id_block.
  uint64_t skipped_id_block = 0;
  // See ClusterMap::is_standby.
  bool is_standby = false;
  std::map<NodeId, proto::ClusterNodeRecord> nodes;
  // Indexed by ShardId. Empty until the shards have been placed.
  std::vector<proto::ClusterShardRecord> shards;
  uint64_t cluster_id = 0;
  // See ClusterMap::departure_version.
  uint64_t departure_version = 0;
  // Of the coordinators that were most recently removed or replaced, oldest first.
  std::vector<uint64_t> departed_process_tokens;
  // No node or primary has changed since this version, except by planned transfers. Not stored.
  uint64_t failover_version = 0;
  // The wall time of the last periodic update of the log positions. Not stored.
  uint64_t log_position_time = 0;

  std::map<ShardId, proto::ShardMove> active_moves;
  // The most recent ones, in the order in which they finished.
  std::deque<proto::ShardMove> finished_moves;
  uint64_t max_move_id = 0;
  // By token: the unfinished and the most recent ones.
  std::map<uint64_t, proto::AdminOperation> operations;
  uint64_t max_operation_id = 0;
  bool is_balancing_paused = false;
  // See ClusterMap.
  ClusterVersion cluster_version = ClusterVersion::kUnassigned;
  ClusterVersion required_version = ClusterVersion::kUnassigned;
  proto::QuorumState quorum{};
};

template <typename Message>
void write_cluster_versions(const ClusterState& state, Message& message) {
  message.set_cluster_version(encode_cluster_version(state.cluster_version));
  message.set_required_cluster_version(encode_cluster_version(state.required_version));
}

// Neither version decreases.
template <typename Message>
void adopt_cluster_versions(const Message& message, ClusterState& state) {
  state.cluster_version =
      std::max(state.cluster_version, decode_cluster_version(message.cluster_version()));
  state.required_version =
      std::max(state.required_version, decode_cluster_version(message.required_cluster_version()));
}

inline std::span<const NodeId> get_replicas(const proto::ClusterShardRecord& shard) {
  return {shard.replicas().data(), static_cast<size_t>(shard.replicas_size())};
}

// Returns the replicas without those that an unfinished move has added.
inline std::span<const NodeId> get_old_replicas(const proto::ClusterShardRecord& shard) {
  return get_replicas(shard).first(shard.replicas_size() - shard.added_replica_count());
}

inline bool has_replica(const proto::ClusterShardRecord& shard, NodeId node_id) {
  return std::ranges::count(shard.replicas(), node_id) > 0;
}

// True if the SchemaLag of `node` has the shard.
inline bool has_schema_lag(const proto::ClusterNodeRecord& node, ShardId shard_id) {
  const proto::SchemaLagRecord& lag = node.schema_lag();
  return std::ranges::binary_search(lag.shards(), shard_id, {},
                                    &proto::SchemaLagRecord::Shard::id) ||
         std::ranges::binary_search(lag.outdated_shard_ids(), shard_id);
}

inline bool has_missing_log(const proto::ClusterShardRecord& shard, NodeId node_id) {
  return std::ranges::count(shard.missing_logs(), node_id, &proto::MissingLog::node_id) > 0;
}

// The sessions of such a process have lost their table locks, so it cannot register again.
inline bool has_departed(const ClusterState& state, const proto::ClusterNodeRecord& process) {
  return std::ranges::count(state.departed_process_tokens, process.process_token()) > 0;
}

enum class RegistrationStatus : uint8_t {
  // The state records this process.
  kRegistered,
  // It may replace the recorded process of its name, if there is one.
  kRegistrable,
  // It is starting, and has to learn the recorded incarnation first.
  kIncarnationMismatch,
  // A newer process has registered its name.
  kReplaced,
};

// Classifies the sender of `heartbeat`.
RegistrationStatus get_registration_status(const ClusterState& state,
                                           const proto::NodeHeartbeatRequest& heartbeat);

// Returns the records of `state` that changed after `base_version`.
proto::ClusterMapDelta build_map_delta(const ClusterState& state, uint64_t base_version);

// Returns the stored form of `state`, which has few enough keys for one MetadataTransaction. They
// start with `key_prefix`, and are the same for every state.
MetadataRecords encode_state(const ClusterState& state, const std::string& key_prefix);

// `records` are those below `key_prefix`. Throws std::runtime_error if they are malformed, or need
// a version outside `supported_versions`.
ClusterState decode_state(const MetadataRecords& records, const std::string& key_prefix,
                          VersionRange supported_versions = {});

}  // namespace tessera
