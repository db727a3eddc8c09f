#pragma once

#include <map>
#include <string>
#include <vector>

#include "metadata/heartbeat.h"
#include "metadata/metadata_store.h"

namespace tessera {

// The controller's durable state. A change increments `version` and stores it in each record that
// it modifies, which determines both the keys to write and the delta to send.
struct ClusterState {
  uint64_t version = 0;
  // Epochs come from one counter, so that one number per worker reveals outdated metadata.
  Epoch max_epoch = 0;
  uint64_t max_id_block = 0;
  std::map<NodeId, proto::ClusterNodeRecord> nodes;
  // Indexed by ShardId. Empty until the shards have been placed.
  std::vector<proto::ClusterShardRecord> shards;
};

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

// Returns the values to write for the change that produced state.version. They fit one
// MetadataTransaction. Keys start with `key_prefix`.
std::map<std::string, std::string> encode_state_change(const ClusterState& state,
                                                       const std::string& key_prefix);

// `records` are those below `key_prefix`. Throws std::runtime_error if they are malformed or have
// an unknown format version.
ClusterState decode_state(const MetadataRecords& records, const std::string& key_prefix);

}  // namespace tessera
