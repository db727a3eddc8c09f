#pragma once

#include <absl/container/inlined_vector.h>

#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "metadata/cluster_view.h"

namespace tessera {

// Collects one `Group` per RPC peer, in the order of first use.
template <typename Group>
class PeerGroups {
 public:
  using Groups = absl::InlinedVector<std::pair<RpcPeer*, Group>, 2>;

  // The reference is valid until the next call.
  Group& open_group(RpcPeer& peer) {
    for (auto group = groups_.rbegin(); group != groups_.rend(); ++group) {
      if (group->first == &peer) return group->second;
    }
    return groups_.emplace_back(&peer, Group()).second;
  }
  Groups& get_groups() { return groups_; }

 private:
  Groups groups_;
};

inline std::vector<ShardId> list_all_shards(const ClusterView& view) {
  std::vector<ShardId> shard_ids(view.get_shard_count());
  std::iota(shard_ids.begin(), shard_ids.end(), 0);
  return shard_ids;
}

inline PeerGroups<std::vector<ShardId>> group_by_primary(ClusterView& view,
                                                         std::span<const ShardId> shard_ids) {
  PeerGroups<std::vector<ShardId>> groups;
  for (const ShardId shard_id : shard_ids) {
    groups.open_group(view.get_primary_peer(shard_id)).push_back(shard_id);
  }
  return groups;
}

// False if the controller has lost the shard's primary and could not replace it.
inline bool has_live_primary(const ClusterView& view, ShardId shard_id) {
  return view.get_map().nodes.at(view.get_map().shards[shard_id].primary).is_alive;
}

}  // namespace tessera
