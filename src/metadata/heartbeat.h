#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "metadata/cluster_map.h"
#include "metadata/heartbeat.pb.h"
#include "runtime/event_loop.h"

namespace tessera {

inline constexpr Duration kHeartbeatInterval = 200ms;
// The leader's promise that no controller abandons a worker for this long. A worker with that lease
// therefore knows that it is not abandoned, even if the metadata store has been restored.
inline constexpr Duration kRegistrationLeaseDuration = 16s;
inline constexpr const char* kRemovalReason = "it has been removed from the cluster";
inline constexpr const char* kAbandonmentReason =
    "its data has been abandoned; start it with an empty data directory";

// Returns a hash of `name`. Shard logs store node ids, so an id must not change even if the
// metadata store loses its contents. The controller rejects a name whose id is in use.
NodeId derive_node_id(std::string_view name);

inline NodeRole get_node_role(const proto::ClusterNodeRecord& node) {
  return static_cast<NodeRole>(node.role());
}

// Returns the message with which an earlier process of `successor` exits.
std::string describe_replacement(const proto::ClusterNodeRecord& successor);

// True if the sender has no requests, and nothing that the controller may have to act on.
bool is_idle_heartbeat(const proto::NodeHeartbeatRequest& heartbeat);

// Requires delta.base_version() <= map.version.
void apply_map_delta(const proto::ClusterMapDelta& delta, ClusterMap& map);
// The same for the stored form.
void merge_map_delta(const proto::ClusterMapDelta& delta, proto::SavedClusterMap& saved_map);

}  // namespace tessera
