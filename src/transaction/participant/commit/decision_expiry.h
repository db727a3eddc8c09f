#pragma once

#include "metadata/cluster_view.h"
#include "transaction/participant/commit/barrier_expiry.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Deletes commit decisions that are past the retention period and that no participant needs.
//
// A participant needs a decision while the transaction is prepared there, and a prepare timestamp
// is at most the commit timestamp. So a decision is unneeded once it is below the prepare watermark
// of every shard. The primary of shard 0 collects that minimum periodically, and passes it on in
// its next round. While any shard is unavailable, nothing newer expires.
class DecisionExpiry {
 public:
  DecisionExpiry(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards,
                 Duration retention);

 private:
  Task<> run_rounds();
  Task<> serve_request(proto::PrepareWatermarkRequest request, RpcCaller caller);

  RpcNode& rpc_node_;
  ClusterView& cluster_view_;
  ShardSet& shards_;
  Duration retention_;
  BarrierExpiry barrier_expiry_{rpc_node_, cluster_view_, shards_, retention_};
};

}  // namespace tessera
