#include "coordinator/execution/speculation/transaction_speculation.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "coordinator/state/session_transaction.h"

namespace tessera {
namespace {

// A transaction runs again unless its commit starts this soon after its first hidden increment.
// NOWAIT and SKIP LOCKED, which wait for its rows, therefore do not reach kMaxSpeculativeLockWait.
constexpr Duration kHiddenWindowTimeout = 500ms;
// A slow machine lets many windows expire at once. If their transactions took exclusive locks then,
// the increments that queue behind those would let further windows expire, without end.
constexpr int kMaxHiddenRerunCount = 2;
// Those reruns delay a timeout of this length by a fifth.
constexpr Duration kMinTimeoutForHiddenReruns = 5 * kMaxHiddenRerunCount * kHiddenWindowTimeout;

}  // namespace

void TransactionSpeculation::begin_non_interactive(Duration statement_timeout,
                                                   Duration lock_timeout) {
  const auto is_short = [](Duration timeout) {
    return timeout != Duration::zero() && timeout < kMinTimeoutForHiddenReruns;
  };
  is_non_interactive_ = true;
  hidden_rerun_budget_ =
      is_short(statement_timeout) || is_short(lock_timeout) ? 0 : kMaxHiddenRerunCount;
}

void TransactionSpeculation::require_interactive() {
  if (!is_non_interactive_) return;
  const auto needs_hiding = [this](const LockedWrite& write) {
    return is_cycle_held_ || !write.traits.has_table_option;
  };
  for (const LockedWrite& write : writes_) {
    if (write.traits.role == SpeculationRole::kIncrement && needs_hiding(write))
      policy_.record_revalidation(write.traits.statement_hash);
  }
  if (has_hidden_increments()) throw make_rerun_error();
  if (std::ranges::all_of(writes_, needs_hiding)) writes_.clear();
  forbid_rerun();
}

// A transaction with increments has sent no commit. Other errors are not caused by the speculation,
// and a rerun would double the time until a refusal.
bool TransactionSpeculation::allows_rerun(const SqlError& error) const {
  if (error.cause == ErrorCause::kRerun) return is_cycle_held_;
  return has_hidden_increments() &&
         (error.cause == ErrorCause::kChangedRow || error.sqlstate == SqlState::kDeadlockDetected ||
          error.sqlstate == SqlState::kLockNotAvailable);
}

void TransactionSpeculation::expire_window() {
  window_timer_id_ = 0;
  is_window_expired_ = true;
  if (!allows_hidden_rerun()) {
    for (const SpeculativeIncrement& increment : increments_)
      policy_.record_revalidation(increment.plan->speculation.statement_hash);
  }
  transaction_.cancel_statement(make_rerun_error());
}

void TransactionSpeculation::throw_if_window_expired() const {
  if (is_window_expired_) throw make_rerun_error();
}

void TransactionSpeculation::close_window() {
  throw_if_window_expired();
  cancel_window_timer();
}

void TransactionSpeculation::cancel_window_timer() {
  if (window_timer_id_ != 0) loop_.cancel_timer(std::exchange(window_timer_id_, 0));
}

void TransactionSpeculation::forbid_rerun() {
  cancel_window_timer();
  is_window_expired_ = false;
  is_non_interactive_ = false;
  if (std::exchange(is_cycle_held_, false)) client_.release_cycle();
}

bool TransactionSpeculation::try_speculate(const StatementPlan& plan, bool is_nested,
                                           bool is_last_statement) {
  const bool is_hidden = is_cycle_held_ || !plan.speculation.has_table_option || is_nested;
  if (plan.speculation.role != SpeculationRole::kIncrement || transaction_.is_repeatable_read() ||
      transaction_.has_savepoint() ||
      !policy_.allows_speculation(plan.speculation.statement_hash, is_hidden)) {
    return false;
  }
  if (is_cycle_held_ || !is_hidden) return true;
  // An UPDATE that commits in its own request releases its lock early anyway. A rerun could not
  // have the reserved id.
  is_cycle_held_ =
      is_non_interactive_ &&
      (!is_last_statement || transaction_.get_distributed_transaction().has_transaction_id()) &&
      !transaction_.get_id_reservation().is_active() && client_.try_hold_cycle();
  return is_cycle_held_;
}

bool TransactionSpeculation::allows_statement_group() const {
  return !has_increments() && std::ranges::none_of(writes_, [](const LockedWrite& write) {
    return write.traits.has_table_option;
  });
}

void TransactionSpeculation::record_results(const std::shared_ptr<const StatementPlan>& plan,
                                            const Row& parameters, const RowBatch& batch) {
  if (transaction_.get_distributed_transaction().count_speculative_increments() ==
      increments_.size()) {
    return;
  }
  if (is_cycle_held_ && window_timer_id_ == 0) {
    window_timer_id_ =
        loop_.start_timer(loop_.get_time() + kHiddenWindowTimeout, [this] { expire_window(); });
  }
  // The row arrives in the response that reports the increment.
  increments_.push_back({plan, parameters});
  if (batch.get_row_count() > 0) {
    increments_.back().returned_row.emplace(batch.get_row(0).begin(), batch.get_row(0).end());
  }
}

void TransactionSpeculation::record_locked_write(const StatementPlan& plan) {
  const bool is_candidate = plan.speculation.role == SpeculationRole::kIncrement &&
                            (plan.speculation.has_table_option || is_non_interactive_);
  if (writes_.empty() && !is_candidate) return;
  writes_.push_back(
      {plan.speculation, plan.relations[0]->id, plan.command == CommandKind::kInsert});
}

Task<> TransactionSpeculation::require_exclusive_locks() {
  for (const LockedWrite& write : writes_) {
    if (write.traits.role != SpeculationRole::kIncrement) continue;
    // The transaction would wait for the row while it holds locks that it has taken afterwards.
    if (&write != &writes_.back() && write.traits.has_table_option)
      policy_.record_error_risk(write.traits.statement_hash);
    policy_.record_revalidation(write.traits.statement_hash);
  }
  writes_.clear();
  if (is_cycle_held_) require_interactive();
  if (increments_.empty()) co_return;
  try {
    co_await revalidate_increments();
  } catch (const SqlError& error) {
    if (error.sqlstate == SqlState::kDeadlockDetected) record_error();
    throw;
  }
  increments_.clear();
}

Task<> TransactionSpeculation::revalidate_increments() {
  transaction_.begin_statement();
  co_await transaction_.get_distributed_transaction().withdraw_speculative_increments();
  for (const SpeculativeIncrement& increment : increments_) {
    if (co_await repeat_statement(increment)) continue;
    record_error();
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent update")
        .with_detail(fmt::format(R"(The result of an earlier UPDATE of table "{}" has changed.)",
                                 increment.plan->relations[0]->name))
        .with_hint("The transaction did not commit and can be retried.");
  }
}

Task<bool> TransactionSpeculation::repeat_statement(const SpeculativeIncrement& increment) {
  const auto execution = transaction_.start_plan(increment.plan, increment.parameters);
  try {
    const std::optional<Row> returned_row = co_await read_first_row(*execution);
    co_return execution->get_affected_row_count() == 1 && returned_row == increment.returned_row;
  } catch (const SqlError& error) {
    // Classes 22 and 23 are data exceptions and constraint violations.
    const std::string code(format_sqlstate(error.sqlstate));
    if (!code.starts_with("22") && !code.starts_with("23")) throw;
  }
  co_return false;
}

// A cycle that the exclusive lock would have prevented has a member that waits while it holds a
// lock that it has taken after the increment.
void TransactionSpeculation::record_deadlock() {
  if (writes_.size() > 1 && !is_cycle_held_) record_error();
}

void TransactionSpeculation::record_error() {
  for (const SpeculativeIncrement& increment : increments_) {
    policy_.record_error(increment.plan->speculation.statement_hash);
  }
}

// An application that changes several rows of a table after an increment can rely on that
// increment, instead of a lock order, to prevent deadlocks. A loop over the increment's own
// statement does not.
void TransactionSpeculation::record_commit() {
  struct LaterChanges {
    RelationId relation_id = 0;
    // 0 unless all are the same increment.
    uint64_t statement_hash = 0;
    bool has_several_rows = false;
  };
  absl::InlinedVector<LaterChanges, 4> tables;
  for (auto write = writes_.rbegin(); write != writes_.rend(); ++write) {
    const uint64_t hash = write->traits.statement_hash;
    if (write->traits.role == SpeculationRole::kIncrement) {
      if (std::ranges::any_of(tables, [hash](const LaterChanges& table) {
            return table.has_several_rows && table.statement_hash != hash;
          })) {
        policy_.record_error_risk(hash);
      } else {
        policy_.record_commit(hash);
      }
    }
    if (write->is_insert) continue;
    auto* table = std::ranges::find(tables, write->relation_id, &LaterChanges::relation_id);
    if (table == tables.end()) {
      tables.push_back({write->relation_id, hash});
    } else {
      table->has_several_rows = true;
      if (table->statement_hash != hash) table->statement_hash = 0;
    }
  }
}

void TransactionSpeculation::end_transaction(bool is_commit) {
  if (is_commit) record_commit();
  forbid_rerun();
  increments_.clear();
  writes_.clear();
}

}  // namespace tessera
