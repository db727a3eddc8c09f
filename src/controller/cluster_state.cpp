#include "controller/cluster_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "controller/controller_records.pb.h"
#include "metadata/admin_client.h"

namespace tessera {
namespace {

// Releases 0.1 and 0.2 have version 2, and 0.3 to 0.8 have 3. They would drop later fields.
constexpr uint32_t kMinFormatVersion = 2;
constexpr uint32_t kFormatVersion = 4;
// Records share a fixed number of keys, so that any change is one atomic write.
constexpr size_t kNodeBucketCount = 64;
constexpr size_t kShardsPerBucket = 256;
constexpr size_t kFirstMoveBucket = kNodeBucketCount + kMaxShardCount / kShardsPerBucket;
// Moves run roughly in the order of their ids, so a change touches few of their buckets.
constexpr size_t kMovesPerBucket = 128;
constexpr size_t kMoveBucketCount = 24;
constexpr size_t kOperationBucketCount = 4;
constexpr size_t kFirstOperationBucket = kFirstMoveBucket + kMoveBucketCount;
constexpr size_t kBucketCount = kFirstOperationBucket + kOperationBucketCount;
static_assert(kBucketCount + 2 <= kMaxMetadataWriteCount, "the header and leader keys must fit");

template <typename Message>
Message parse_record(const std::string& key, const std::string& record) {
  Message message;
  if (!message.ParseFromString(record)) {
    throw std::runtime_error(fmt::format("metadata record \"{}\" is malformed", key));
  }
  return message;
}

}  // namespace

RegistrationStatus get_registration_status(const ClusterState& state,
                                           const proto::NodeHeartbeatRequest& heartbeat) {
  const proto::ClusterNodeRecord& process = heartbeat.node();
  const auto entry = state.nodes.find(process.id());
  if (entry == state.nodes.end()) return RegistrationStatus::kRegistrable;
  const proto::ClusterNodeRecord& node = entry->second;
  if (node.process_token() == process.process_token()) {
    // After a loss of metadata, an old heartbeat can have given the process a second incarnation.
    const bool is_outdated =
        process.incarnation() != 0 && process.incarnation() != node.incarnation();
    return is_outdated ? RegistrationStatus::kRegistrable : RegistrationStatus::kRegistered;
  }
  if (process.incarnation() == 0) {
    return heartbeat.replaced_incarnation() == node.incarnation()
               ? RegistrationStatus::kRegistrable
               : RegistrationStatus::kIncarnationMismatch;
  }
  if (has_departed(state, process)) return RegistrationStatus::kReplaced;
  // The dead successor of any other coordinator is from restored metadata.
  if (get_node_role(node) == NodeRole::kCoordinator && !node.is_alive())
    return RegistrationStatus::kRegistrable;
  // An incarnation is the map version of its registration, and a replaced process gets no later
  // map. Without that evidence, the record is from metadata that was restored over this process's.
  const bool is_replaced = process.incarnation() < node.incarnation() &&
                           (heartbeat.map_version() < node.incarnation() ||
                            process.process_token() == node.replaced_process_token());
  return is_replaced ? RegistrationStatus::kReplaced : RegistrationStatus::kRegistrable;
}

proto::ClusterMapDelta build_map_delta(const ClusterState& state, uint64_t base_version) {
  proto::ClusterMapDelta delta;
  delta.set_base_version(base_version);
  delta.set_version(state.version);
  delta.set_skipped_id_block(state.skipped_id_block);
  delta.set_is_standby(state.is_standby);
  *delta.mutable_quorum() = state.quorum;
  delta.set_departure_version(state.departure_version);
  delta.set_shard_count(state.shards.size());
  delta.set_cluster_id(state.cluster_id);
  write_cluster_versions(state, delta);
  delta.set_term_token(state.term_token);
  for (const proto::LeaderTerm& term : state.history) {
    if (term.max_map_version() >= base_version) *delta.add_history() = term;
  }
  for (const auto& [id, node] : state.nodes) {
    if (node.version() > base_version) *delta.add_nodes() = node;
  }
  if (!delta.nodes().empty()) {
    delta.mutable_departed_process_tokens()->Add(state.departed_process_tokens.begin(),
                                                 state.departed_process_tokens.end());
  }
  for (const proto::ClusterShardRecord& shard : state.shards) {
    if (shard.version() > base_version) *delta.add_shards() = shard;
  }
  return delta;
}

MetadataRecords encode_state(const ClusterState& state, const std::string& key_prefix) {
  std::array<proto::ClusterRecordBucket, kBucketCount> buckets;
  for (const auto& [id, node] : state.nodes) *buckets[id % kNodeBucketCount].add_nodes() = node;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    *buckets[kNodeBucketCount + shard.id() / kShardsPerBucket].add_shards() = shard;
  }
  const auto add_move = [&buckets](const proto::ShardMove& move) {
    *buckets[kFirstMoveBucket + move.id() / kMovesPerBucket % kMoveBucketCount].add_moves() = move;
  };
  for (const auto& [shard_id, move] : state.active_moves) add_move(move);
  std::ranges::for_each(state.finished_moves, add_move);
  for (const auto& [token, operation] : state.operations) {
    *buckets[kFirstOperationBucket + token % kOperationBucketCount].add_operations() = operation;
  }

  proto::ClusterHeaderRecord header;
  header.set_format_version(kFormatVersion);
  header.set_map_version(state.version);
  header.set_term_token(state.term_token);
  *header.mutable_history() = state.history;
  header.set_max_epoch(state.max_epoch);
  header.set_max_id_block(state.max_id_block);
  header.set_skipped_id_block(state.skipped_id_block);
  header.set_is_standby(state.is_standby);
  *header.mutable_quorum() = state.quorum;
  header.set_shard_count(state.shards.size());
  header.set_cluster_id(state.cluster_id);
  write_cluster_versions(state, header);
  header.set_departure_version(state.departure_version);
  header.mutable_departed_process_tokens()->Add(state.departed_process_tokens.begin(),
                                                state.departed_process_tokens.end());
  header.set_is_balancing_paused(state.is_balancing_paused);
  header.set_max_move_id(state.max_move_id);
  header.set_max_operation_id(state.max_operation_id);
  MetadataRecords values = {{key_prefix + "header", header.SerializeAsString()}};
  for (size_t index = 0; index < kBucketCount; ++index) {
    values[fmt::format("{}bucket/{:03}", key_prefix, index)] = buckets[index].SerializeAsString();
  }
  return values;
}

ClusterState decode_state(const MetadataRecords& records, const std::string& key_prefix,
                          VersionRange supported_versions) {
  if (records.empty()) return {};
  const std::string header_key = key_prefix + "header";
  if (!records.contains(header_key)) {
    throw std::runtime_error(fmt::format("metadata record \"{}\" is missing", header_key));
  }
  const auto header = parse_record<proto::ClusterHeaderRecord>(header_key, records.at(header_key));
  const std::string conflict = describe_version_conflict(
      supported_versions, decode_cluster_version(header.required_cluster_version()));
  if (!conflict.empty()) throw std::runtime_error(conflict);
  if (header.format_version() < kMinFormatVersion || header.format_version() > kFormatVersion) {
    throw std::runtime_error(fmt::format("metadata format version is {}; expected {}",
                                         header.format_version(), kFormatVersion));
  }

  ClusterState state{.version = header.map_version(),
                     .term_token = header.term_token(),
                     .history = header.history(),
                     .max_epoch = header.max_epoch(),
                     .max_id_block = header.max_id_block(),
                     .skipped_id_block = header.skipped_id_block(),
                     .is_standby = header.is_standby(),
                     .cluster_id = header.cluster_id(),
                     .departure_version = header.departure_version(),
                     .departed_process_tokens = {header.departed_process_tokens().begin(),
                                                 header.departed_process_tokens().end()},
                     .failover_version = header.map_version(),
                     .max_move_id = header.max_move_id(),
                     .max_operation_id = header.max_operation_id(),
                     .is_balancing_paused = header.is_balancing_paused(),
                     .quorum = header.quorum()};
  adopt_cluster_versions(header, state);
  // Releases 0.1 and 0.2 stored no history.
  record_map(state.history, state.term_token, state.version);
  // Bucket keys sort by index, so the shards arrive in id order.
  for (const auto& [key, record] : records) {
    if (key == header_key) continue;
    const auto bucket = parse_record<proto::ClusterRecordBucket>(key, record);
    for (const proto::ClusterNodeRecord& node : bucket.nodes()) state.nodes[node.id()] = node;
    state.shards.insert(state.shards.end(), bucket.shards().begin(), bucket.shards().end());
    for (const proto::ShardMove& move : bucket.moves()) {
      (is_move_finished(move) ? state.finished_moves.emplace_back()
                              : state.active_moves[move.shard_id()]) = move;
    }
    for (const proto::AdminOperation& operation : bucket.operations()) {
      state.operations[operation.request().token()] = operation;
    }
  }
  // Releases 0.1 and 0.2 did not store the flag.
  if (header.history().empty()) {
    for (proto::ClusterShardRecord& shard : state.shards) shard.set_is_initialized(true);
  }
  std::ranges::sort(state.finished_moves, {}, &proto::ShardMove::end_time);
  if (state.shards.size() != header.shard_count()) {
    throw std::runtime_error(fmt::format("metadata has {} shard records; expected {}",
                                         state.shards.size(), header.shard_count()));
  }
  for (const proto::ClusterShardRecord& shard : state.shards) {
    for (const NodeId node_id : shard.replicas()) {
      if (state.nodes.contains(node_id)) continue;
      throw std::runtime_error(
          fmt::format("metadata has no record of node {} of shard {}", node_id, shard.id()));
    }
  }
  return state;
}

}  // namespace tessera
