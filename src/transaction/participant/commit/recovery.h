#pragma once

#include <vector>

#include "metadata/cluster_view.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Settles the prepared transactions of one worker event loop whose coordinator has disconnected or
// is slow, by asking their home shards. It also answers such questions for this loop's shards. For
// a parallel commit, the home shard derives the answer from the votes of its participants.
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
  Task<proto::Verdict> resolve_and_notify(std::shared_ptr<ShardParticipant> home, TransactionId id,
                                          bool force_abort);
  // `home` has voted for the transaction. Finishes it there if the result is final.
  Task<proto::Verdict> count_votes(ShardParticipant& home, TransactionId id, bool force_abort,
                                   proto::Verdict home_vote);
  Task<proto::Verdict> fetch_vote(proto::VoteRequest request);
  Task<> answer_vote_request(proto::VoteRequest request, RpcCaller caller);

  RpcNode& rpc_node_;
  ClusterView& cluster_view_;
  ShardSet& shards_;
};

}  // namespace tessera
