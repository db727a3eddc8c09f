#pragma once

#include <memory>
#include <vector>

#include "transaction/peer_groups.h"

namespace tessera {

// The shards whose primaries are on one worker event loop, as in an ExecuteRequest.
struct LoopShards {
  std::vector<ShardId> shard_ids;
  std::vector<Epoch> epochs;
};

// Divides all shards among the loops once for each cluster map.
class LoopShardsCache {
 public:
  // The reference is valid until the caller suspends.
  const std::vector<std::shared_ptr<const LoopShards>>& list_loops(ClusterView& view) {
    if (map_.get() == &view.get_map()) return loops_;
    map_ = view.share_map();
    loops_.clear();
    auto groups = group_by_primary(view, list_all_shards(view));
    for (auto& [peer, shard_ids] : groups.get_groups()) {
      const auto loop = std::make_shared<LoopShards>(std::move(shard_ids));
      for (const ShardId id : loop->shard_ids) loop->epochs.push_back(map_->shards[id].epoch);
      loops_.push_back(loop);
    }
    return loops_;
  }

 private:
  std::shared_ptr<const ClusterMap> map_;
  std::vector<std::shared_ptr<const LoopShards>> loops_;
};

}  // namespace tessera
