#pragma once

#include <absl/container/inlined_vector.h>

#include <list>
#include <memory>

#include "transaction/driver/driver_session.h"
#include "transaction/driver/read_position.h"
#include "transaction/messages.pb.h"

namespace tessera {

// Sends one ShardRequest to the primaries of its shards and collects the result batches. A part
// that certainly had no effect is sent again when its shards have a primary.
//
// The session's transaction and statement must be set up for the request. The stream must be
// destroyed before the session.
class RequestStream final : public ShardStream {
 public:
  // Unless `rollback_savepoint_id` is 0, the request undoes the commands from that one on.
  RequestStream(DriverSession& session, ShardRequest request,
                std::optional<uint64_t> new_relation_version, uint32_t rollback_savepoint_id = 0);
  RequestStream(const RequestStream&) = delete;
  RequestStream& operator=(const RequestStream&) = delete;
  ~RequestStream() override;

  Task<bool> read_batch(std::string& batch) override;
  [[nodiscard]] size_t count_open_calls() const override { return calls_.size(); }
  [[nodiscard]] bool is_locking_rows() const {
    return request_.takes_locks && !request_.program.empty() && !calls_.empty();
  }
  [[nodiscard]] bool has_call_without_response() const;
  [[nodiscard]] bool can_commit() const { return can_commit_; }
  [[nodiscard]] bool takes_locks() const { return request_.takes_locks; }
  // Sends `probe` to the workers where this request can be waiting for a lock.
  void forward_probe(const proto::DeadlockProbe& probe) const;

 private:
  struct CallShard {
    ShardId id = 0;
    uint32_t prior_request_count = 0;
    Epoch epoch = 0;
    std::string input;
  };
  // The part of the request for one worker event loop.
  struct Call {
    RpcPeer& peer;
    // Null once the stream has dropped this call.
    RequestStream* stream = nullptr;
    // Set if the call counts there. It expires when the transaction starts to end.
    std::weak_ptr<DetachedCalls> detached_calls;
    uint64_t execution_id = 0;
    // Ascending.
    absl::InlinedVector<CallShard, 1> shards;
    // In a read of all shards, it replaces `shards` until expand_shards.
    std::shared_ptr<const LoopShards> loop_shards;
    bool can_commit = false;
    bool has_received_batch = false;
    // For a read with several batches. It passes on to the call that continues the read.
    std::unique_ptr<ReadPosition> position;
    // It certainly had no effect, and no longer counts in the transaction's participants.
    bool is_refused = false;
    // The stream's `retry_delay_count_` when the call was sent.
    uint32_t retry_delay_count = 0;
    // Empty while an RPC is outstanding.
    std::optional<RpcResult<proto::ExecuteResponse>> result;

    // Precedes the uses of `shards` in a read. The results have no `prior_request_count`.
    void expand_shards();
    [[nodiscard]] std::vector<ShardInput> list_inputs() const;
  };
  using CallPointer = std::shared_ptr<Call>;

  void choose_undo_mark();
  // Sets `round_` and `waits_for_bound_`.
  void request_round();
  // Whether the request to `shard_id` can commit, if it has a fresh bound.
  [[nodiscard]] bool can_commit_on_shard(ShardId shard_id) const;
  [[nodiscard]] std::optional<QuorumValues> find_bound() const;
  // Whether `response` has the result of a read at the worker's snapshot, rather than of a write.
  [[nodiscard]] bool is_keyed_read(const proto::ExecuteResponse& response) const;
  // Returns whether `response` follows `round_` without further messages.
  [[nodiscard]] bool is_confirmed(const proto::ExecuteResponse& response) const;
  // Waits for `round_`. Returns false after sending `call` again, because `response` has found no
  // row at a snapshot below the bound.
  Task<bool> confirm_response(const Call& call, const proto::ExecuteResponse& response);
  // Throws 40001 unless the primaries of `call`, which have reported `ceiling`, reach the bound.
  Task<> confirm_primaries(const Call& call, Timestamp ceiling);
  Task<bool> receive_batch(std::string& batch);
  // For a session whose connection does not withhold the results.
  Task<bool> receive_stable_batch(std::string& batch);
  [[nodiscard]] uint64_t get_victim_rank() const;
  [[nodiscard]] Duration get_transaction_age(const proto::ExecuteRequest& request) const;
  // With `position`, all of `shards` have one primary.
  void send_calls(std::vector<ShardInput> shards, std::unique_ptr<ReadPosition> position = nullptr);
  // Like send_calls for a read of all shards, without work for each. Returns false if a participant
  // differs from the cluster map.
  bool try_send_to_all_loops();
  void add_loop_shards(const LoopShards& loop, proto::ExecuteRequest& request) const;
  // Waits for the round that runs beside a read, and repeats the calls at a hint below its bound.
  Task<> confirm_read();
  // Repeats `call` if the worker has taken a snapshot below the bound. Returns false otherwise.
  bool try_repeat_read(Call& call, const RpcResult<proto::ExecuteResponse>& result);
  void record_reads(Call& call, const proto::ExecuteResponse& response);
  // Removes the rows that the read has delivered before a failure, and starts its next call.
  void advance_read(Call& call, proto::ExecuteResponse& response);
  void continue_read(std::unique_ptr<ReadPosition> position);
  void send_call(const CallPointer& call, bool holds_other_locks);
  void fill_request(proto::ExecuteRequest& request, bool holds_other_locks);
  void fill_operation(proto::ExecuteRequest& request) const;
  template <typename Request>
  static void send_rpc(const CallPointer& call, const Request& request);
  // Runs when the result arrives, because a pipelined stream is read only much later.
  void record_result(Call& call, RpcResult<proto::ExecuteResponse> result);
  // Nobody reads the stream of a watch, so a timer sends it again.
  void schedule_watch();
  // Sets `call.is_refused`. If it is true, the call no longer counts in `transaction`, which is
  // null if it does not count anyway.
  static void record_refusal(Call& call, const RpcResult<proto::ExecuteResponse>& result,
                             TransactionRecord* transaction);
  // These two are true if another locking request has such a call.
  [[nodiscard]] bool follows_call_without_response() const;
  [[nodiscard]] bool follows_refused_call() const;
  // An error can reveal any row that the call could read.
  void record_failed_reads(const Call& call);
  static void cancel_call(const Call& call);
  // Returns null if no call has a result yet. Passes on or throws a cancellation.
  CallPointer take_finished_call();
  // Sends the call's shards again, or throws.
  Task<> handle_failure(Call& call, RpcStatus status, const SqlError& error);
  [[nodiscard]] bool has_same_primaries(const Call& call) const;
  // Calls that fail together share one delay. Returns false if `call` must not be retried.
  Task<bool> wait_before_retry(const Call& call);
  [[nodiscard]] bool can_resend(const Call& call, RpcStatus status) const;
  // For a read without a response. Returns true if it is the second one of this request during
  // which the primary of one shard was replaced: the read itself can be the cause.
  bool record_lost_read(const Call& call);

  DriverSession& session_;
  ShardRequest request_;
  std::optional<uint64_t> new_relation_version_;
  uint64_t transaction_number_;
  uint32_t command_id_;
  uint32_t snapshot_command_id_;
  Timestamp snapshot_;
  // Until confirm_read: the source of `snapshot_` if that is a hint, and the round for a read whose
  // worker takes the snapshot.
  std::shared_ptr<HintedSnapshot> hinted_snapshot_;
  RoundNumber read_round_ = 0;
  // The bound of that round.
  Timestamp min_worker_snapshot_ = 0;
  bool reads_all_shards_;
  size_t shard_count_;
  // The undo mark that the shards record before the request, or roll back to. 0 means none.
  uint32_t savepoint_id_;
  bool is_rollback_;
  // The request has effects that only an abort can undo.
  bool is_unmarked_ = false;
  bool reports_reads_;
  // A statement that has returned rows cannot run again, so a locking request to several shards
  // withholds this many more bytes of results until it has completed.
  size_t withholding_budget_ = 0;
  std::list<std::string> withheld_batches_;
  // It is thrown once the other calls have locked their rows, which then cannot fail the next
  // attempt.
  std::unique_ptr<SqlError> recheck_error_;
  // A request that can commit is outstanding, so only its answer may end the stream.
  bool can_commit_ = false;
  // The transaction's snapshot must be taken before the request is sent.
  bool needs_snapshot_ = false;
  // For a request that takes or verifies locks, or is not at a snapshot for another reason: the
  // round whose bound the primaries' ceilings must reach. Otherwise 0.
  RoundNumber round_ = 0;
  // The request must carry that bound.
  bool waits_for_bound_ = false;
  absl::InlinedVector<CallPointer, 1> calls_;
  // Those whose primary was replaced while it had this read.
  std::vector<ShardId> failed_shard_ids_;
  std::vector<proto::InterruptedLockWait> interrupted_waits_;
  RetryPacer retry_pacer_;
  uint32_t retry_delay_count_ = 0;
};

// True if `member` of the lock group of `session` holds a lock for it. A member whose request is
// still running does not, and its shard can have refused that request.
bool is_lock_holder(const DriverSession& session, const DriverSession& member);

}  // namespace tessera
