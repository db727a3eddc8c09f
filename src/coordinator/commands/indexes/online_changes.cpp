#include "coordinator/commands/indexes/online_changes.h"

#include <exception>

#include "coordinator/commands/ddl/table_storage.h"

namespace tessera {
namespace {

// Together they outlast a failover.
constexpr int kMaxAttemptCount = 100;
constexpr Duration kRetryDelayStep = 5ms;
constexpr Duration kResolutionInterval = 100ms;

class OnlineChange {
 public:
  OnlineChange(SessionContext& session, DescriptorPtr table)
      : session_(session), table_(std::move(table)) {}

  // The first wait lets the statements that were planned for the old version finish, because one
  // that a shard rejects halfway cannot be planned again. Only the second is needed for safety.
  Task<DescriptorPtr> run_steps(absl::FunctionRef<Task<>(RelationDescriptor&)> change) {
    co_await run_own_transaction(session_, [&] { return add_version(change); });
    co_await run_own_transaction(session_, [&] { return wait_for_writers(); });
    co_await run_own_transaction(session_, [&] { return reject_old_version(); });
    co_await run_own_transaction(session_, [&] { return wait_for_writers(); });
    co_return table_;
  }

 private:
  Task<> lock_table() {
    DescriptorPtr current = co_await session_.catalog.lock_entry(get_oid_key(*table_));
    if (!current) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(table "{}" was dropped during the statement)", table_->name);
    }
    table_ = std::move(current);
  }

  Task<> change_version(uint64_t new_version) {
    return change_table_storage(session_, *table_,
                                {table_->id, table_->version, new_version, kOnlineChangeLock});
  }

  Task<> add_version(absl::FunctionRef<Task<>(RelationDescriptor&)> change) {
    co_await lock_table();
    RelationDescriptor changed = *table_;
    co_await change(changed);
    co_await bind_table_expressions(session_, changed);
    ++changed.version;
    co_await change_version(changed.version | kAcceptsPreviousVersion);
    const DescriptorPtr old_table = table_;
    table_ = co_await session_.catalog.replace_entry(*old_table, std::move(changed));
  }

  Task<> reject_old_version() {
    co_await lock_table();
    co_await change_version(table_->version);
  }

  // This is a lock wait, because a writer can be waiting for a session-level advisory lock.
  Task<> wait_for_writers() {
    ShardRequest request{.takes_locks = true, .waits_for_writers_of = table_->id};
    for (const ShardId shard_id :
         list_relation_shards(*table_, session_.loop.cluster_view.get_shard_count())) {
      request.shards.push_back({.shard_id = shard_id});
    }
    session_.transaction.begin_statement();
    auto stream =
        session_.transaction.get_distributed_transaction().start_request(std::move(request));
    std::string batch;
    co_await stream->read_batch(batch);
    stream.reset();
    // There is nothing to commit.
    session_.transaction.abort_transaction();
  }

  SessionContext& session_;
  DescriptorPtr table_;
};

// Waits until the home shard of `id` is available, or the statement is canceled.
Task<TransactionStatus> resolve_step(SessionContext& session, TransactionId id) {
  while (true) {
    try {
      co_return co_await session.transaction.get_distributed_transaction().resolve_transaction(
          id, /*force_abort=*/true);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kSerializationFailure) throw;
    }
    co_await session.transaction.sleep_for(kResolutionInterval);
  }
}

// Never throws 08007, whose transaction id would not tell the client the outcome of its statement.
Task<> commit_step(SessionContext& session) {
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  TransactionId id = 0;
  if (transaction.has_transaction_id()) id = co_await transaction.acquire_transaction_id();
  try {
    co_return co_await session.transaction.commit_transaction();
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kTransactionResolutionUnknown) throw;
  }
  const TransactionStatus status = co_await resolve_step(session, id);
  if (status == TransactionStatus::kCommitted) co_return;
  throw SqlError(status == TransactionStatus::kAborted ? SqlState::kSerializationFailure
                                                       : SqlState::kObjectNotInPrerequisiteState,
                 "could not complete the concurrent index operation: shard {} was unavailable",
                 get_home_shard(id))
      .with_hint("Check pg_index.indisvalid, and drop or reindex an invalid index.");
}

}  // namespace

Task<> run_own_transaction(SessionContext& session, absl::FunctionRef<Task<>()> work) {
  for (int attempt_count = 1;; ++attempt_count) {
    std::exception_ptr error;
    bool is_retryable = false;
    try {
      session.transaction.get_distributed_transaction().mark_internal();
      co_await work();
      co_await commit_step(session);
    } catch (const SqlError& failure) {
      error = std::current_exception();
      is_retryable = failure.sqlstate == SqlState::kSerializationFailure ||
                     failure.sqlstate == SqlState::kDeadlockDetected;
    }
    session.transaction.abort_transaction();
    // The statement's ACCESS SHARE lock spans its transactions, unless a failover has lost it.
    if (is_retryable && session.access_share_locks.has_transferred_lock())
      session.access_share_locks.release_locks();
    // After an error, the outcome can be unknown.
    if (session.catalog.has_changes()) session.catalog.finish_changes();
    if (!error) co_return;
    if (!is_retryable || attempt_count == kMaxAttemptCount) std::rethrow_exception(error);
    co_await session.transaction.sleep_for(attempt_count * kRetryDelayStep);
  }
}

Task<DescriptorPtr> change_table_online(SessionContext& session, DescriptorPtr table,
                                        absl::FunctionRef<Task<>(RelationDescriptor&)> change) {
  OnlineChange steps(session, std::move(table));
  co_return co_await steps.run_steps(change);
}

}  // namespace tessera
