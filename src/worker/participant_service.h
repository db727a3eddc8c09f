#pragma once

#include "metadata/cluster_client.h"
#include "transaction/id_block.pb.h"
#include "transaction/participant/commit/decision_expiry.h"
#include "transaction/participant/commit/recovery.h"
#include "transaction/participant/commit/replica_barrier.h"
#include "transaction/participant/early_release/receipts.h"
#include "worker/execution_service.h"

namespace tessera {

// The transaction layer of one worker event loop. It serves the messages of
// two-phase commit, and owns the services for statements and recovery.
class ParticipantService {
 public:
  ParticipantService(RpcNode& rpc_node, ClusterView& cluster_view, MvccStore& store,
                     HybridClock& clock, ProgramRunner& program_runner,
                     Duration decision_retention);

  ShardSet& get_shards() { return shards_; }
  void fill_report(LoopReport& report, bool has_map);

 private:
  // Registers `method` as the handler of `Request`. Its result or SqlError is the response.
  template <typename Request, typename Response>
  void register_method(Task<Response> (ParticipantService::*method)(Request));
  template <typename Response>
  Task<> send_result(Task<Response> task, RpcCaller caller);

  // Throws 40001 unless this loop is the shard's primary.
  std::shared_ptr<ShardParticipant> get_primary(ShardId shard_id);
  Task<proto::IdAssignmentResponse> report_id_assignment(proto::IdAssignmentRequest request);
  Task<proto::IdRangeResponse> record_id_range(proto::IdRangeRequest request);
  Task<> update_load_rates();
  Task<proto::ShardLoadResponse> report_load(proto::ShardLoadRequest request);
  // Returns null unless this loop has the shard's primary, and that has transaction `id`.
  ShardTransactionPointer find_transaction(TransactionId id, ShardId shard_id);
  TimeSlice::Mode choose_slice_mode(TransactionId id, absl::Span<const ShardId> shard_ids);
  Task<proto::PrepareResponse> prepare_shards(proto::PrepareRequest request);
  // Appends the primary to `barrier_primaries` if it has logged a schema change.
  Task<> prepare_shard(const proto::PrepareRequest& request, ShardId shard_id,
                       proto::PrepareResponse& response,
                       std::vector<std::shared_ptr<ShardParticipant>>& barrier_primaries);
  Task<proto::CommitResponse> commit_on_home(proto::CommitRequest request);
  Task<> finish_shards(proto::FinishRequest request, RpcCaller caller);
  // Returns true if handle_disconnect would affect an execution or a transaction.
  bool is_connection_in_use(ConnectionId connection_id);
  void handle_disconnect(ConnectionId connection_id);
  proto::ActivityResponse list_activity();

  RpcNode& rpc_node_;
  ShardSet shards_;
  ReplicaBarrier replica_barrier_;
  ExecutionService executions_;
  ReceiptExchange receipts_;
  TransactionRecovery recovery_;
  DecisionExpiry decision_expiry_;
};

}  // namespace tessera
