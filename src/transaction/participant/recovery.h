#pragma once

#include <vector>

#include "metadata/cluster_view.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Settles the prepared transactions of one worker event loop whose coordinator has disconnected or
// is slow, by asking their home shards. It also answers such questions for this loop's shards.
class TransactionRecovery {
 public:
  TransactionRecovery(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards);

  // Looks for transactions to settle without waiting for the next periodic pass.
  void request_pass() { shards_.get_recovery_queue().notify_all(); }

 private:
  struct InDoubt {
    std::shared_ptr<ShardParticipant> primary;
    ShardTransactionPointer transaction;
  };

  Task<> run_passes();
  void start_pass();
  static Task<> ask_home_shards(RpcPeer& peer, std::vector<InDoubt> batch);
  Task<> answer_request(proto::ResolveRequest request, RpcCaller caller);
  Task<proto::Verdict> resolve_and_notify(ShardParticipant& home, TransactionId id,
                                          bool force_abort);

  RpcNode& rpc_node_;
  ClusterView& cluster_view_;
  ShardSet& shards_;
};

}  // namespace tessera
