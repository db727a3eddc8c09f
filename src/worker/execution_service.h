#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "runtime/admission_queue.h"
#include "transaction/participant/access/execution.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Serves ExecuteRequest, FetchRequest and CancelRequest on one worker event loop.
class ExecutionService {
 public:
  ExecutionService(RpcNode& rpc_node, ShardSet& shards, ProgramRunner& program_runner);

  void cancel_connection(ConnectionId connection_id);
  [[nodiscard]] bool has_execution(ConnectionId connection_id) const;
  // Returns a lower bound of the snapshots that requests use now or take later.
  Timestamp find_oldest_snapshot();
  [[nodiscard]] bool has_running_request() const { return !streams_.empty(); }

 private:
  // A running request.
  struct Stream {
    Execution& execution;
    // The call that the next batch responds to; request_id is 0 if there is none.
    RpcCaller caller;
    WaitQueue fetch_arrived;
    bool has_started_program = false;
  };
  // A connection and an execution id.
  using StreamId = std::pair<ConnectionId, uint64_t>;

  Task<> serve_request(proto::ExecuteRequest request, RpcCaller caller);
  // Sends all batches but the last one, which it leaves in `response`.
  Task<> stream_batches(const proto::ExecuteRequest& request, Stream& stream,
                        proto::ExecuteResponse& response);
  Task<> wait_for_earlier_requests(const proto::ExecuteRequest& request, Stream& stream);
  static Task<> wait_for_caller(Stream& stream);
  // Ends the request's part in its transaction, which a `failure` can abort. That can be null.
  static void end_locking_request(const Stream& stream, const SqlError* failure);
  void send_batch(Stream& stream, const proto::ExecuteResponse& response);
  void handle_fetch(const proto::FetchRequest& request, RpcCaller caller);

  RpcNode& rpc_node_;
  ShardSet& shards_;
  ProgramRunner& program_runner_;
  DeadlockDetector deadlock_detector_;
  AdmissionQueue admission_queue_;
  absl::btree_map<StreamId, Stream*> streams_;
  WaitQueue sequential_request_ended_;
};

}  // namespace tessera
