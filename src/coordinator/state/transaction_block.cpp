#include "coordinator/state/transaction_block.h"

#include "coordinator/execution/command_runner.h"
#include "coordinator/routines/sequences/retired_states.h"
#include "coordinator/routines/sequences/uncommitted_states.h"
#include "coordinator/state/membership_lease.h"

namespace tessera {
namespace {

using Kind = ast::TransactionStatement::Kind;

bool can_run_after_error(const ast::Statement& syntax) {
  const auto* statement = std::get_if<ast::TransactionStatement>(&syntax.node);
  return statement != nullptr &&
         (statement->kind == Kind::kCommit || statement->kind == Kind::kRollback ||
          statement->kind == Kind::kRollbackTo);
}

SqlError make_no_block_error(std::string_view command) {
  return {SqlState::kNoActiveSqlTransaction, "{} can only be used in transaction blocks", command};
}

}  // namespace

void TransactionBlock::admit_statement(const ast::Statement* syntax) {
  if (status_ == BlockStatus::kFailed && syntax != nullptr && !can_run_after_error(*syntax)) {
    throw SqlError(
        SqlState::kInFailedSqlTransaction,
        "current transaction is aborted, commands ignored until end of transaction block");
  }
  if (session_.advisory_locks.has_lost_lock()) throw AdvisoryLocks::make_lost_lock_error();
  is_open_ = true;
  session_.transaction.update_timestamps();
}

void TransactionBlock::warn_outside_block(std::string_view command) {
  if (has_single_statement()) {
    session_.send_notice(NoticeSeverity::kWarning, make_no_block_error(command));
  }
}

void TransactionBlock::reject_outside_block(std::string_view command) const {
  if (has_single_statement()) throw make_no_block_error(command);
}

void TransactionBlock::reject_if_restricted(std::string_view action) const {
  if (!is_security_restricted_) return;
  throw SqlError(SqlState::kInsufficientPrivilege, "cannot {} within security-restricted operation",
                 action);
}

void TransactionBlock::reject_inside_block(std::string_view command) {
  if (!has_single_statement()) {
    throw SqlError(SqlState::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                   command);
  }
  needs_immediate_commit_ = true;
}

Task<std::string_view> TransactionBlock::run_statement(const ast::TransactionStatement& statement) {
  if (statement.kind == Kind::kBegin || statement.kind == Kind::kStartTransaction) {
    if (status_ != BlockStatus::kIdle) {
      session_.send_notice(
          NoticeSeverity::kWarning,
          {SqlState::kActiveSqlTransaction, "there is already a transaction in progress"});
    }
    session_.settings.apply_statement(ast::SetTransactionStatement{.modes = statement.modes});
    status_ = BlockStatus::kInBlock;
    co_return statement.kind == Kind::kBegin ? "BEGIN" : "START TRANSACTION";
  }

  if (!statement.savepoint_name.empty()) co_return co_await run_savepoint_statement(statement);

  const bool is_commit = statement.kind == Kind::kCommit && status_ != BlockStatus::kFailed;
  if (status_ == BlockStatus::kIdle) {
    if (statement.is_chained) {
      throw make_no_block_error(is_commit ? "COMMIT AND CHAIN" : "ROLLBACK AND CHAIN");
    }
    session_.send_notice(NoticeSeverity::kWarning, {SqlState::kNoActiveSqlTransaction,
                                                    "there is no transaction in progress"});
  }
  if (std::exchange(has_failed_rollback_, false) && statement.kind == Kind::kCommit) {
    abort_transaction(/*keeps_modes=*/false);
    throw SqlError(SqlState::kSerializationFailure,
                   "could not commit: a rollback to a savepoint has failed")
        .with_hint("The transaction did not commit and can be retried.");
  }
  if (is_commit) {
    co_await commit_transaction(statement.is_chained);
  } else {
    abort_transaction(statement.is_chained);
    // The client can tell another session at once, whose NOWAIT must not find the locks.
    co_await session_.transaction.get_distributed_transaction().wait_for_releases();
  }
  if (statement.is_chained) reset_state(BlockStatus::kInBlock);
  co_return is_commit ? "COMMIT" : "ROLLBACK";
}

Task<std::string_view> TransactionBlock::run_savepoint_statement(
    const ast::TransactionStatement& statement) {
  if (status_ == BlockStatus::kIdle) {
    throw make_no_block_error(statement.kind == Kind::kSavepoint ? "SAVEPOINT"
                              : statement.kind == Kind::kRelease ? "RELEASE SAVEPOINT"
                                                                 : "ROLLBACK TO SAVEPOINT");
  }
  if (statement.kind == Kind::kSavepoint) {
    savepoints_.create_savepoint(statement.savepoint_name);
    co_return "SAVEPOINT";
  }
  if (statement.kind == Kind::kRelease) {
    savepoints_.release_savepoint(statement.savepoint_name);
    co_return "RELEASE";
  }
  try {
    co_await savepoints_.roll_back_to_savepoint(statement.savepoint_name);
  } catch (const SqlError& error) {
    has_failed_rollback_ |= error.sqlstate != SqlState::kInvalidSavepointSpecification;
    throw;
  }
  is_recoverable_ = false;
  session_.activity.record_recovery();
  status_ = BlockStatus::kInBlock;
  co_return "ROLLBACK";
}

// Only commit_transaction invalidates the caches.
bool TransactionBlock::can_commit_in_statement() const {
  return !has_precommit_work() && !session_.catalog.has_changes();
}

bool TransactionBlock::has_precommit_work() const {
  return session_.deferred_events.has_events() || session_.access.has_role_changes() ||
         session_.cursors.find_unread_holdable_cursor() ||
         session_.notifications.get_command_count() > 0 ||
         !session_.catalog.get_temporary_schema().commit_actions.empty();
}

Task<CommitActionKeys> TransactionBlock::run_precommit_work() {
  // An implicit transaction commits within its last statement.
  session_.transaction.restore_isolation_level();
  co_await session_.transaction.get_speculation().require_exclusive_locks();
  co_await session_.deferred_events.run_all_events();
  // The functions of a cursor can defer further events, whose triggers can declare further cursors.
  while (session_.cursors.find_unread_holdable_cursor()) {
    co_await session_.commands->fill_holdable_cursors();
    co_await session_.deferred_events.run_all_events();
  }
  CommitActionKeys obsolete_actions = co_await run_commit_actions(session_);
  if (session_.access.has_role_changes()) co_await session_.access.store_role_changes();
  if (session_.notifications.get_command_count() > 0)
    co_await session_.notifications.prepare_commit();
  co_return obsolete_actions;
}

Task<> TransactionBlock::commit_transaction(bool is_chained) {
  // These errors must not reach the abort below, which would forbid the rerun.
  session_.transaction.get_speculation().close_window();
  if (has_precommit_work()) session_.transaction.get_speculation().require_interactive();
  savepoints_.remove_all_savepoints();
  portals_.remove_all_portals();
  CommitActionKeys obsolete_actions;
  // A transaction without an id has no commit that would notice the loss of a table lock.
  DistributedTransaction& transaction = session_.transaction.get_distributed_transaction();
  const bool verifies_locks = status_ == BlockStatus::kInBlock &&
                              !transaction.has_transaction_id() &&
                              session_.access_share_locks.has_transferred_lock();
  const auto lacks_lease = [&] {
    return transaction.has_transaction_id() && transaction.get_committed_id() == 0 &&
           !check_membership_lease(session_.loop);
  };
  if (verifies_locks || has_precommit_work() || lacks_lease()) {
    try {
      if (verifies_locks) co_await transaction.verify_advisory_locks();
      if (has_precommit_work())
        obsolete_actions = co_await session_.transaction.verify_violations(run_precommit_work());
      if (lacks_lease()) co_await acquire_membership_lease(session_);
    } catch (const SqlError&) {
      abort_transaction(/*keeps_modes=*/false);
      throw;
    }
  }
  session_.deferred_events.end_transaction();
  reset_state(BlockStatus::kIdle);
  UncommittedStates sequence_states = start_undone_state_removal(session_, /*is_commit=*/true);
  std::exception_ptr error;
  TransactionStatus outcome = TransactionStatus::kCommitted;
  if (session_.transaction.has_started()) {
    try {
      co_await session_.transaction.commit_transaction();
    } catch (const SqlError& failure) {
      error = std::current_exception();
      outcome = failure.sqlstate == SqlState::kSerializationFailure
                    ? TransactionStatus::kAborted
                    : TransactionStatus::kInProgress;
    }
  } else {
    session_.transaction.abort_transaction();
  }
  start_state_cleanup(session_.loop, std::move(sequence_states), outcome);
  // Their holders are group members, which end with an abort.
  const bool has_separate_locks = session_.access_share_locks.has_transferred_lock() ||
                                  session_.advisory_locks.has_portal_locks();
  session_.access_share_locks.end_transaction(/*is_outcome_known=*/!error,
                                              session_.catalog.list_changed_keys());
  session_.advisory_locks.release_portal_locks(/*savepoint_number=*/0);
  session_.cursors.end_transaction(!error);
  session_.system_catalog.end_transaction();
  // After an error, the outcome can be unknown.
  if (session_.catalog.has_changes()) session_.catalog.finish_changes();
  if (std::exchange(session_.sequence_values.has_retired_state, false))
    start_retired_state_removal(session_.loop);
  session_.activity.record_transaction_end(!error);
  session_.settings.end_transaction(!error, is_chained && !error);
  if (session_.notifications.get_command_count() > 0)
    co_await session_.notifications.finish_commit(error);
  if (error) std::rethrow_exception(error);
  if (has_separate_locks) co_await transaction.wait_for_releases();
  for (const auto& key : obsolete_actions) {
    session_.catalog.get_temporary_schema().commit_actions.erase(key);
  }
}

Task<> TransactionBlock::restart_transaction(bool is_commit, bool is_chained) {
  if (session_.transaction.get_id_reservation().is_active()) {
    throw SqlError(SqlState::kInvalidTransactionTermination,
                   "cannot {} in a routine after tessera_next_xact_id",
                   is_commit ? "commit" : "roll back")
        .with_detail("The reserved id gives the outcome of only one transaction.");
  }
  if (is_commit) {
    const bool can_have_written =
        session_.transaction.get_distributed_transaction().has_transaction_id();
    try {
      co_await commit_transaction(is_chained);
    } catch (const SqlError& error) {
      has_partial_commit_ |= error.sqlstate == SqlState::kTransactionResolutionUnknown;
      throw;
    }
    has_partial_commit_ |= can_have_written;
  } else {
    session_.transaction.get_speculation().close_window();
    abort_transaction(is_chained);
    co_await session_.transaction.get_distributed_transaction().wait_for_releases();
  }
  admit_statement(/*syntax=*/nullptr);
  mark_several_statements();
}

// The code is not 40003, because frameworks retry the whole class 40.
void TransactionBlock::report_partial_commit(SqlError& error) const {
  const bool can_cause_retry = error.sqlstate == SqlState::kSerializationFailure ||
                               error.sqlstate == SqlState::kDeadlockDetected ||
                               error.sqlstate == SqlState::kTransactionResolutionUnknown;
  if (!has_partial_commit_ || !can_cause_retry) return;
  error.message = fmt::format("could not complete the routine after its COMMIT: {} (SQLSTATE {})",
                              error.message, format_sqlstate(error.sqlstate));
  error.hint = "Repeat the routine only if it skips the work that it has committed.";
  error.sqlstate = SqlState::kInvalidTransactionState;
}

void TransactionBlock::fail_transaction() {
  if (savepoints_.is_empty()) return fail_whole_transaction();
  if (!std::exchange(is_recoverable_, true)) savepoints_.start_rollback();
  reset_state(BlockStatus::kFailed);
}

void TransactionBlock::fail_whole_transaction() {
  const bool is_in_block = status_ != BlockStatus::kIdle;
  if (status_ != BlockStatus::kFailed) {
    session_.transaction.get_id_reservation().fail_transaction();
  }
  abort_transaction(is_in_block);
  if (is_in_block) reset_state(BlockStatus::kFailed);
}

void TransactionBlock::abort_transaction(bool keeps_modes) {
  if (status_ != BlockStatus::kFailed || is_recoverable_)
    session_.activity.record_transaction_end(/*is_committed=*/false);
  if (std::exchange(is_recoverable_, false)) {
    session_.transaction.get_id_reservation().fail_transaction();
  }
  savepoints_.restore_outermost_modes();
  savepoints_.remove_all_savepoints();
  portals_.remove_all_portals();
  reset_state(BlockStatus::kIdle);
  start_undone_state_removal(session_, /*is_commit=*/false);
  session_.transaction.abort_transaction();
  session_.deferred_events.end_transaction();
  session_.access_share_locks.end_transaction(/*is_outcome_known=*/true);
  session_.advisory_locks.release_portal_locks(/*savepoint_number=*/0);
  session_.cursors.end_transaction(/*is_committed=*/false);
  session_.settings.end_transaction(false, keeps_modes);
  session_.notifications.abort_transaction();
  session_.catalog.discard_changes();
  session_.system_catalog.end_transaction();
}

void TransactionBlock::reset_state(BlockStatus status) {
  status_ = status;
  is_open_ = status != BlockStatus::kIdle;
  other_statements_ = OtherStatements::kNone;
  needs_immediate_commit_ = false;
}

}  // namespace tessera
