#pragma once

#include <map>
#include <optional>
#include <vector>

#include "metadata/cluster_view.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Deletes the commit barriers that no later commit of their id block would take along.
//
// All lower ids of the block expire too. So the retention period of a barrier starts only once
// the block's owner, or else every coordinator, has answered that it will not assign the id.
class BarrierExpiry {
 public:
  BarrierExpiry(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards, Duration retention)
      : rpc_node_(rpc_node), cluster_view_(cluster_view), shards_(shards), retention_(retention) {}

  // Call it for each primary in each round of expiry. The time since the previous call counts as
  // at most `round_interval`, so that an outage expires nothing.
  Task<> expire_barriers(ShardId shard_id, Duration round_interval);

 private:
  struct AgingBarriers {
    // The highest one of each block.
    std::vector<TransactionId> ids;
    TimePoint update_time;
    Duration age{};
  };

  // Returns whether `id` is known to have been assigned or skipped, or nothing if a node has not
  // responded.
  Task<std::optional<bool>> is_past_id(TransactionId id);

  RpcNode& rpc_node_;
  ClusterView& cluster_view_;
  ShardSet& shards_;
  Duration retention_;
  std::map<ShardId, AgingBarriers> aging_barriers_;
};

}  // namespace tessera
