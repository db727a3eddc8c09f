// The transaction driver against scripted primaries.

#include <gtest/gtest.h>

#include "simulation/runtime/simulator.h"
#include "transaction/distributed_transaction.h"
#include "unit/transaction/scripted_quorum_client.h"
#include "unit/transaction/scripted_rpc_node.h"

namespace tessera {
namespace {

constexpr ShardId kShardCount = 3;

class SequentialIdAllocator final : public UniqueIdAllocator {
 public:
  uint64_t allocate_unique_id() override { return next_id_++; }
  [[nodiscard]] bool is_future_id(uint64_t id) const override { return id >= next_id_; }

 private:
  uint64_t next_id_ = uint64_t{1} << kIdBlockBitCount;
};

// "pending", "ok", the Boolean result or the SQLSTATE of a task.
using Outcome = std::shared_ptr<std::string>;

template <typename T>
Task<> store_outcome(Task<T> task, Outcome outcome) {
  try {
    if constexpr (std::is_same_v<T, bool>) {
      *outcome = co_await task ? "true" : "false";
    } else {
      co_await task;
      *outcome = "ok";
    }
  } catch (const SqlError& error) {
    *outcome = format_sqlstate(error.sqlstate);
  }
}

Task<> read_stream(DistributedTransaction& transaction, ShardRequest request) {
  const auto stream = transaction.start_request(std::move(request));
  std::string batch;
  while (co_await stream->read_batch(batch)) {
  }
}

// Each shard has a primary of its own.
class DriverTest : public testing::Test {
 protected:
  DriverTest() {
    auto map = std::make_shared<ClusterMap>();
    for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
      const NodeId node_id = shard_id + 1;
      map->nodes[node_id] = {
          .id = node_id, .rpc_address = std::to_string(shard_id), .is_alive = true};
      map->shards.push_back({.epoch = 1, .primary = node_id, .replicas = {node_id}});
    }
    view_.install_map(std::move(map), kShardCount + 1, 1);
    transaction_ = driver_->create_transaction();
  }
  ~DriverTest() override { simulator_.crash_all_processes(); }

  ScriptedPeer& get_primary(ShardId shard_id) {
    return node_.get_peer(std::to_string(shard_id), 0);
  }
  template <typename T>
  Outcome start_task(Task<T> task) {
    auto outcome = std::make_shared<std::string>("pending");
    node_.get_loop().spawn_task(store_outcome(std::move(task), outcome));
    return outcome;
  }
  std::string poll_outcome(const Outcome& outcome) {
    simulator_.run_for(100us);
    return *outcome;
  }
  template <typename Request = proto::ExecuteRequest>
  ScriptedPeer::Call<Request> take_call(ShardId shard_id) {
    ScriptedPeer& primary = get_primary(shard_id);
    std::ignore = simulator_.run_until([&] { return primary.count_calls<Request>() > 0; }, 1s);
    return primary.take_call<Request>();
  }
  static proto::ExecuteResponse make_response(Timestamp ceiling = kMaxTimestamp) {
    proto::ExecuteResponse response;
    response.set_ceiling(ceiling);
    return response;
  }
  void accept_request(ShardId shard_id) { take_call(shard_id).send_response(make_response()); }
  // Starts a statement that consists of one locking request.
  Outcome start_write(std::initializer_list<ShardId> shard_ids,
                      const StatementOptions& options = {}, bool is_keyed = false) {
    savepoint_id_ = transaction_->begin_attempt();
    transaction_->begin_statement(options);
    ShardRequest request{.program = "write",
                         .relation = {kFirstUserRelationId, 1},
                         .takes_locks = true,
                         .is_keyed = is_keyed,
                         .is_whole_statement = true};
    for (const ShardId shard_id : shard_ids) request.shards.push_back({.shard_id = shard_id});
    return start_task(read_stream(*transaction_, std::move(request)));
  }
  void run_write(ShardId shard_id) {
    const Outcome write = start_write({shard_id});
    accept_request(shard_id);
    ASSERT_EQ(poll_outcome(write), "ok");
  }
  Outcome start_undo(UndoReason reason = UndoReason::kDiscardedAttempt) {
    return start_task(transaction_->try_undo_statement(savepoint_id_, reason));
  }
  // Shard 1 rejects the plan of a write whose response from shard 0 is outstanding.
  void fail_write_halfway() {
    const Outcome write = start_write({0, 1});
    take_call(0);
    take_call(1).send_error(SqlState::kStalePlan);
    ASSERT_EQ(poll_outcome(write), "TS001");
  }

  Simulator simulator_{1};
  ScriptedRpcNode node_{simulator_.add_process("coordinator").get_loop(0)};
  ClusterView view_{node_, std::make_unique<ScriptedQuorumClient>(node_.get_loop())};
  ScriptedQuorumClient& quorum_ = static_cast<ScriptedQuorumClient&>(view_.get_quorum());
  SequentialIdAllocator id_allocator_;
  std::unique_ptr<TransactionDriver> driver_ =
      create_transaction_driver(node_, view_, id_allocator_);
  std::unique_ptr<DistributedTransaction> transaction_;
  uint32_t savepoint_id_ = 0;
};

TEST_F(DriverTest, CommittingWriteCarriesAFreshBound) {
  quorum_.set_paused(true);
  const Outcome write = start_write({0}, {.is_last_statement = true}, /*is_keyed=*/true);
  EXPECT_EQ(poll_outcome(write), "pending");
  EXPECT_EQ(get_primary(0).count_calls<proto::ExecuteRequest>(), 0);
  quorum_.values.timestamp = 100;
  quorum_.set_paused(false);
  const auto call = take_call(0);
  EXPECT_TRUE(call.request.run_program().commits());
  EXPECT_EQ(call.request.min_timestamp(), 100);
}

TEST_F(DriverTest, WriteCountsOnceItsPrimaryCoversTheBound) {
  quorum_.values.timestamp = 100;
  for (const bool is_primary : {true, false}) {
    const Outcome write = start_write({0});
    take_call(0).send_response(make_response(/*ceiling=*/99));
    auto check = take_call(0);
    EXPECT_EQ(check.request.min_timestamp(), 100);
    EXPECT_EQ(poll_outcome(write), "pending");
    is_primary ? check.send_response(make_response()) : check.send_error(SqlState::kNotPrimary);
    EXPECT_EQ(poll_outcome(write), is_primary ? "ok" : "40001");
  }
}

TEST_F(DriverTest, UndoWaitsForAShardThatHasNotRespondedToTheWrite) {
  fail_write_halfway();
  const Outcome undo = start_undo();
  accept_request(1);
  EXPECT_EQ(poll_outcome(undo), "pending");
  accept_request(0);
  EXPECT_EQ(poll_outcome(undo), "true");
}

TEST_F(DriverTest, ResumedStatementHasItsOwnCommandIdSnapshotAndOptions) {
  transaction_->begin_statement({.lock_timeout = 7s});
  ASSERT_EQ(poll_outcome(start_task(transaction_->acquire_snapshot(SnapshotKind::kStable))), "ok");
  const StatementRecord outer = transaction_->suspend_statement();
  const Outcome nested_write = start_write({0});
  auto nested_call = take_call(0);
  EXPECT_EQ(nested_call.request.command_id(), 2);
  EXPECT_EQ(nested_call.request.snapshot(), 0);
  nested_call.send_response(make_response());
  ASSERT_EQ(poll_outcome(nested_write), "ok");

  transaction_->resume_statement(outer);
  start_task(read_stream(*transaction_, {.program = "write", .shards = {{}}, .takes_locks = true}));
  const auto outer_call = take_call(0);
  EXPECT_EQ(outer_call.request.command_id(), 1);
  EXPECT_NE(outer_call.request.snapshot(), 0);
  EXPECT_EQ(Duration(outer_call.request.locking().lock_timeout_nanoseconds()), 7s);
  EXPECT_EQ(transaction_->get_savepoint_id(), 3);
}

TEST_F(DriverTest, StatementCannotBeSuspendedWhileItLocksRows) {
  start_write({0});
  take_call(0);
  EXPECT_THROW(transaction_->suspend_statement(), SqlError);
}

TEST_F(DriverTest, UndoWithoutAnAcknowledgementFailsTheTransaction) {
  fail_write_halfway();
  const Outcome undo = start_undo();
  accept_request(1);
  take_call(0).send_error(SqlState::kConnectionFailure, RpcStatus::kOutcomeUnknown);
  EXPECT_EQ(poll_outcome(undo), "40001");
}

TEST_F(DriverTest, RollbackAfterAFailedUndoReachesTheShardAgain) {
  fail_write_halfway();
  const Outcome undo = start_undo();
  accept_request(1);
  take_call(0).send_error(SqlState::kConnectionFailure, RpcStatus::kOutcomeUnknown);
  ASSERT_EQ(poll_outcome(undo), "40001");
  transaction_->start_rollback(savepoint_id_);
  EXPECT_EQ(get_primary(0).count_calls<proto::ExecuteRequest>(), 1);
}

TEST_F(DriverTest, UndoSucceedsIfAShardRefusesTheWriteAfterItsStatementHasFailed) {
  const Outcome write = start_write({0, 1});
  auto late_call = take_call(0);
  take_call(1).send_error(SqlState::kStalePlan);
  ASSERT_EQ(poll_outcome(write), "TS001");
  const Outcome undo = start_undo();
  accept_request(1);
  auto rollback_call = take_call(0);
  EXPECT_TRUE(rollback_call.request.is_pipelined());
  late_call.send_error(SqlState::kShardDraining);
  rollback_call.send_error(SqlState::kNotPrimary);
  simulator_.run_for(100ms);
  EXPECT_EQ(poll_outcome(undo), "true");
}

TEST_F(DriverTest, CancellationDoesNotInterruptAnUndo) {
  fail_write_halfway();
  const Outcome undo = start_undo();
  accept_request(1);
  transaction_->cancel_statement({SqlState::kQueryCanceled, "canceled"});
  EXPECT_EQ(poll_outcome(undo), "pending");
  accept_request(0);
  EXPECT_EQ(poll_outcome(undo), "true");
}

TEST_F(DriverTest, AcceptedRequestWithoutAnUndoMarkCannotBeUndone) {
  run_write(0);
  EXPECT_EQ(poll_outcome(start_undo()), "false");
}

TEST_F(DriverTest, DeadlockOfASingleShardStatementIsNotRetried) {
  const Outcome write = start_write({0});
  take_call(0).send_error(SqlState::kDeadlockDetected);
  ASSERT_EQ(poll_outcome(write), "40P01");
  EXPECT_EQ(poll_outcome(start_undo(UndoReason::kDeadlock)), "false");
}

TEST_F(DriverTest, RefusedWriteIsSentAgain) {
  const Outcome write = start_write({0});
  take_call(0).send_error(SqlState::kNotPrimary);
  accept_request(0);
  EXPECT_EQ(poll_outcome(write), "ok");
}

TEST_F(DriverTest, WriteWithAnUnknownOutcomeIsNotSentAgain) {
  const Outcome write = start_write({0});
  take_call(0).send_error(SqlState::kConnectionFailure, RpcStatus::kOutcomeUnknown);
  EXPECT_EQ(poll_outcome(write), "40001");
  EXPECT_EQ(get_primary(0).count_calls<proto::ExecuteRequest>(), 0);
}

TEST_F(DriverTest, HomeShardThatRefusedItsOnlyWriteJoinsBeforeAnyVote) {
  const Outcome write = start_write({0, 1});
  take_call(0).send_error(SqlState::kNotPrimary);
  transaction_->cancel_statement({SqlState::kQueryCanceled, "canceled"});
  ASSERT_EQ(poll_outcome(write), "57014");
  take_call(1);
  transaction_->start_rollback(savepoint_id_);
  const Outcome rollback = start_task(transaction_->finish_rollback());
  accept_request(1);
  ASSERT_EQ(poll_outcome(rollback), "ok");
  run_write(2);

  const Outcome commit = start_task(transaction_->commit_transaction());
  ASSERT_EQ(poll_outcome(commit), "pending");
  EXPECT_EQ(get_primary(2).count_calls<proto::PrepareRequest>(), 0);
  accept_request(0);
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    take_call<proto::PrepareRequest>(shard_id).send_response(proto::PrepareResponse());
  }
  EXPECT_EQ(poll_outcome(commit), "ok");
}

TEST_F(DriverTest, CancellationDoesNotHideTheCommitOfALastStatement) {
  const Outcome write = start_write({0}, {.is_last_statement = true});
  auto call = take_call(0);
  transaction_->cancel_statement({SqlState::kQueryCanceled, "canceled"});
  ASSERT_EQ(poll_outcome(write), "pending");
  proto::ExecuteResponse response;
  response.set_is_committed(true);
  call.send_response(response);
  EXPECT_EQ(poll_outcome(write), "ok");
  EXPECT_NE(transaction_->get_committed_id(), 0);
}

TEST_F(DriverTest, InternalTransactionLeavesTheReservedId) {
  const TransactionId reserved_id = transaction_->reserve_next_transaction_id(0);
  ASSERT_EQ(poll_outcome(start_task(transaction_->commit_transaction())), "ok");
  for (const bool is_internal : {true, false}) {
    if (is_internal) transaction_->mark_internal();
    run_write(0);
    transaction_->abort_transaction();
    EXPECT_EQ(take_call<proto::FinishRequest>(0).request.transaction_id() != reserved_id,
              is_internal);
  }
}

TEST_F(DriverTest, LookupOfAFutureIdDoesNotReachItsHomeShard) {
  const TransactionId id = make_transaction_id(id_allocator_.allocate_unique_id() + 1, 0);
  EXPECT_EQ(poll_outcome(start_task(transaction_->resolve_transaction(id, false))), "22023");
  EXPECT_EQ(get_primary(0).count_calls<proto::ResolveRequest>(), 0);
}

}  // namespace
}  // namespace tessera
