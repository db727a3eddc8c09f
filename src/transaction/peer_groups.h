#pragma once

#include <absl/container/flat_hash_map.h>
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
    if (groups_.size() < kMinIndexedCount) {
      for (auto& [known_peer, group] : groups_) {
        if (known_peer == &peer) return group;
      }
    } else {
      while (indexes_.size() < groups_.size()) {
        const size_t index = indexes_.size();
        indexes_.emplace(groups_[index].first, index);
      }
      if (const auto found = indexes_.find(&peer); found != indexes_.end())
        return groups_[found->second].second;
    }
    return groups_.emplace_back(&peer, Group()).second;
  }
  Groups& get_groups() { return groups_; }

 private:
  static constexpr size_t kMinIndexedCount = 6;

  Groups groups_;
  // In `groups_`.
  absl::flat_hash_map<RpcPeer*, size_t> indexes_;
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
