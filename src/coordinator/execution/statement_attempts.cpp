#include "coordinator/execution/statement_attempts.h"

#include "coordinator/execution/portal_plan.h"
#include "coordinator/schema/locks/target_locks.h"

namespace tessera {
namespace {

// Each further attempt needs another concurrent change of a table's definition.
constexpr int kMaxPlanAttemptCount = 8;
// A recheck error repeats its statement this often, and more often only shortly after the first.
// A shard on which the statement has spilled releases its locks with the undo, so a large statement
// could meet another changed row in every attempt.
constexpr int kMinRecheckRetryCount = 8;
constexpr Duration kRecheckRetryPeriod = 2s;

void invalidate_plan(SessionContext& session, PreparedStatement& statement) {
  for (const DescriptorPtr& relation : statement.compiled->relations) {
    session.loop.descriptor_cache.invalidate_descriptor(relation);
  }
  statement.catalog_generation = 0;
  session.access_share_locks.record_wait();
}

}  // namespace

void StatementAttempts::begin_attempt(bool needs_undo_mark) {
  StatementDriver& driver = session_.transaction.get_distributed_transaction();
  const uint32_t savepoint_id =
      session_.statement->is_within_plan ? driver.get_savepoint_id() : driver.begin_attempt();
  if (!keeps_locks_) savepoint_id_ = savepoint_id;
  irreversible_call_count_ = session_.get_irreversible_call_count();
  increment_count_ = session_.transaction.get_speculation().count_increments();
  const StatementPlan& plan = *portal_.statement->compiled->plan;
  if (checkpoint_) {
    checkpoint_->restore_session();
  } else if (plan.has_session_calls || plan.changes_references) {
    checkpoint_.emplace(session_);
  }
  const bool has_nested_writes = plan.has_triggers || (plan.takes_locks && plan.has_user_calls &&
                                                       plan.has_volatile_session_calls);
  if ((has_nested_writes || needs_undo_mark) && !undo_scope_)
    undo_scope_.emplace(session_.transaction);
}

bool StatementAttempts::is_retryable(const SqlError& error) const {
  const TransactionSpeculation& speculation = session_.transaction.get_speculation();
  if (speculation.has_failed_revalidation()) return false;
  if (error.cause == ErrorCause::kChangedRow)
    return !portal_.snapshot && !portal_.argument_snapshot && !speculation.has_increments();
  if (error.sqlstate == SqlState::kDeadlockDetected) return !session_.statement->is_within_plan;
  return error.sqlstate == SqlState::kStalePlan;
}

Task<> StatementAttempts::undo_attempt(const SqlError& error, bool has_returned_rows) {
  portal_.execution.reset();
  const bool is_continuation = savepoint_id_ == 0;
  const bool is_stale_plan = error.sqlstate == SqlState::kStalePlan;
  if (is_stale_plan) {
    invalidate_plan(session_, *portal_.statement);
    // A retry of the transaction would repeat its own DDL.
    if (is_continuation) reject_changed_relations(session_.catalog, *portal_.statement->compiled);
  }
  const bool has_visible_effect =
      is_continuation || has_returned_rows ||
      session_.get_irreversible_call_count() != irreversible_call_count_;
  const UndoReason reason = get_undo_reason(error);
  StatementDriver& driver = session_.transaction.get_distributed_transaction();
  TransactionSpeculation& speculation = session_.transaction.get_speculation();
  if (speculation.has_hidden_increments() && speculation.count_increments() != increment_count_)
    speculation.rerun_after_conflict();
  if (has_visible_effect || !try_count_failure(error) ||
      !co_await driver.try_undo_statement(savepoint_id_, reason)) {
    throw SqlError(error);
  }
  if (error.cause == ErrorCause::kBlockedRevalidation)
    co_await speculation.require_exclusive_locks();
  keeps_locks_ = reason == UndoReason::kChangedRow;
  if (is_stale_plan)
    session_.access_share_locks.release_fast_path_locks(locks_.get_earlier_lock_count());
}

bool StatementAttempts::try_count_failure(const SqlError& error) {
  if (error.sqlstate == SqlState::kStalePlan) return ++stale_plan_count_ < kMaxPlanAttemptCount;
  // RetryPolicy limits the retries after a deadlock.
  if (error.cause != ErrorCause::kChangedRow) return true;
  if (++changed_row_count_ == 1) changed_row_deadline_ = session_.get_time() + kRecheckRetryPeriod;
  return changed_row_count_ <= kMinRecheckRetryCount || session_.get_time() < changed_row_deadline_;
}

}  // namespace tessera
