#pragma once

#include <optional>
#include <vector>

#include "metadata/cluster_view.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Resolves the prepared transactions of one worker event loop whose coordinator has disconnected or
// is slow, by asking their home shards. It also serves such requests for this loop's shards. For
// a parallel commit, the home shard derives the response from the votes of its participants.
class TransactionRecovery {
 public:
  TransactionRecovery(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards);

  // Looks for transactions to resolve without waiting for the next periodic pass.
  void request_pass() { shards_.get_recovery_queue().notify_all(); }

 private:
  struct InDoubt {
    std::shared_ptr<ShardParticipant> primary;
    ShardTransactionPointer transaction;
  };

  Task<> run_passes();
  void start_pass();
  // The transactions of `batch` have home shards with the same primary loop.
  Task<> ask_home_shards(std::vector<InDoubt> batch);
  // Returns nothing if `shard_id` gets another primary before the call ends.
  template <typename Response, typename Request>
  Task<std::optional<RpcResult<Response>>> call_until_failover(RpcPeer& peer, ShardId shard_id,
                                                               const Request& request);
  // Repeats a failed call through a relay. Returns an empty response if that fails too, or if the
  // shard gets another primary meanwhile.
  template <typename Response, typename Request>
  Task<Response> call_primary(ShardId shard_id, Request request);
  Task<> serve_request(proto::ResolveRequest request, RpcCaller caller);
  Task<proto::TransactionStatus> resolve_and_notify(std::shared_ptr<ShardParticipant> home,
                                                    TransactionId id, bool force_abort,
                                                    Timestamp bound);
  // `home` has voted for the transaction. Finishes it there if the result is final.
  Task<proto::TransactionStatus> count_votes(ShardParticipant& home, TransactionId id,
                                             bool force_abort, Timestamp bound,
                                             proto::TransactionStatus home_vote);
  Task<> serve_vote_request(proto::CommitVoteRequest request, RpcCaller caller);

  RpcNode& rpc_node_;
  ClusterView& cluster_view_;
  ShardSet& shards_;
  // Some shard has no live majority, so no failover will end its transactions.
  bool has_unavailable_shard_ = false;
  bool is_retry_scheduled_ = false;
  // The argument of find_relay_peer. It advances when a relayed call fails.
  size_t relay_index_ = 0;
};

}  // namespace tessera
