#pragma once

#include "metadata/cluster_view.h"
#include "rpc/rpc_node.h"
#include "transaction/messages.pb.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Passes the proto::Receipts of parallel commits between the loops of workers.
class ReceiptExchange {
 public:
  ReceiptExchange(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards);

  // Sends the receipt for `request` once its shards have appended their votes.
  Task<> send_receipt(proto::PrepareRequest request);

 private:
  Task<Timestamp> wait_for_appended_votes(const proto::PrepareRequest& request);
  void handle_receipt(const proto::Receipt& receipt);
  ShardTransactionPointer find_voter(ShardId shard_id, TransactionId id);

  EventLoop& loop_;
  ClusterView& cluster_view_;
  ShardSet& shards_;
};

// For the first UPDATE that queues for `row`. Without receipts, it would wait for a log sync.
void request_receipts_of_holder(RpcNode& rpc_node, ShardId shard_id, const RowEntry& row);

}  // namespace tessera
