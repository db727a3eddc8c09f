#include "coordinator/execution/speculation/transaction_speculation.h"

#include <algorithm>

#include "common/exclusive_increments.h"
#include "coordinator/state/session_transaction.h"

namespace tessera {
namespace {

// A stream of lock probes must not starve a transaction.
constexpr int kMaxYieldCount = 3;
// A cycle through a session's advisory lock outlasts every abort, and must end in 40P01. A rerun
// keeps its age, so other deadlocks do not repeat this often.
constexpr int kMaxConflictCount = 32;
constexpr size_t kMaxExclusiveStatementCount = 1024;

bool reject_speculation(ExclusiveReason reason) {
  count_exclusive_increment(reason);
  return false;
}

}  // namespace

void TransactionSpeculation::require_interactive() {
  if (!run_.is_non_interactive) return;
  if (has_hidden_increments()) throw make_rerun_error();
  for (const Candidate& candidate : candidates_) {
    if (candidate.is_hidden) add_exclusive_statement(candidate.statement_hash);
  }
  candidates_.erase(std::ranges::remove_if(candidates_, &Candidate::is_hidden).begin(),
                    candidates_.end());
  has_unmatched_write_ &= has_candidates();
  forbid_rerun();
}

void TransactionSpeculation::yield_to_probe() {
  if (!has_hidden_increments() || run_.is_window_closed || run_.yield_count == kMaxYieldCount)
    return;
  run_.is_yielding = true;
  transaction_.cancel_statement(make_rerun_error());
}

void TransactionSpeculation::throw_if_yielding() const {
  if (run_.is_yielding) throw make_rerun_error();
}

void TransactionSpeculation::close_window() {
  throw_if_yielding();
  if (has_unmatched_write_) require_interactive();
  run_.is_window_closed = true;
}

// A transaction with increments has sent no commit. Other errors are not caused by the speculation,
// and a rerun would double the time until a refusal.
bool TransactionSpeculation::allows_rerun(const SqlError& error) const {
  if (error.cause == ErrorCause::kRerun) return run_.is_cycle_held;
  return has_hidden_increments() &&
         (error.cause == ErrorCause::kChangedRow || error.sqlstate == SqlState::kDeadlockDetected);
}

void TransactionSpeculation::begin_rerun(const SqlError& error,
                                         absl::FunctionRef<void()> abort_transaction) {
  const bool is_conflict = error.cause != ErrorCause::kRerun;
  const bool needs_exclusive_locks = !is_conflict && !run_.is_yielding;
  if (needs_exclusive_locks) {
    for (const Candidate& candidate : candidates_)
      add_exclusive_statement(candidate.statement_hash);
  }
  const Run next_run{
      .is_non_interactive = !needs_exclusive_locks && run_.conflict_count < kMaxConflictCount,
      .yield_count = run_.yield_count + (run_.is_yielding ? 1 : 0),
      .conflict_count = run_.conflict_count + (is_conflict ? 1 : 0),
      .first_run_time = run_.first_run_time};
  abort_transaction();
  run_ = next_run;
}

void TransactionSpeculation::forbid_rerun() {
  if (std::exchange(run_, {}).is_cycle_held) client_.release_cycle();
}

bool TransactionSpeculation::is_hidden(const StatementPlan& plan, bool is_nested) const {
  return run_.is_cycle_held || !plan.speculation.has_table_option || is_nested;
}

bool TransactionSpeculation::try_speculate(const StatementPlan& plan, bool is_nested,
                                           bool is_last_statement) {
  if (plan.speculation.role != SpeculationRole::kIncrement) return false;
  if (transaction_.is_repeatable_read())
    return reject_speculation(ExclusiveReason::kIsolationLevel);
  if (transaction_.has_savepoint()) return reject_speculation(ExclusiveReason::kSavepoint);
  // Only the commit follows, and no deadlock can involve the transaction, so it never runs again.
  if (is_last_statement && !transaction_.get_distributed_transaction().has_transaction_id())
    return true;
  if (exclusive_statement_hashes_.contains(plan.speculation.statement_hash))
    return reject_speculation(ExclusiveReason::kOrderDependence);
  if (run_.is_cycle_held || !is_hidden(plan, is_nested)) return true;
  // A rerun could not have the reserved id.
  if (!run_.is_non_interactive || transaction_.get_id_reservation().is_active() ||
      !client_.try_hold_cycle()) {
    return reject_speculation(ExclusiveReason::kInteractive);
  }
  run_.is_cycle_held = true;
  if (run_.first_run_time == 0) run_.first_run_time = loop_.get_wall_time();
  return true;
}

bool TransactionSpeculation::allows_statement_group() const {
  return !has_increments() && !has_unmatched_write_ &&
         std::ranges::none_of(candidates_, &Candidate::has_table_option);
}

void TransactionSpeculation::record_results(const std::shared_ptr<const StatementPlan>& plan,
                                            const Row& parameters, const RowBatch& batch) {
  const size_t count = transaction_.get_distributed_transaction().count_speculative_increments();
  if (std::exchange(increment_count_, count) == count || run_.is_cycle_held) return;
  // The row arrives in the response that reports the increment.
  increments_.push_back({plan, parameters});
  if (batch.get_row_count() > 0) {
    increments_.back().returned_row.emplace(batch.get_row(0).begin(), batch.get_row(0).end());
  }
}

void TransactionSpeculation::record_locked_write(const StatementPlan& plan, bool is_nested) {
  const SpeculationTraits& traits = plan.speculation;
  if (traits.role != SpeculationRole::kIncrement ||
      !(traits.has_table_option || run_.is_non_interactive || has_increments())) {
    return;
  }
  const Candidate candidate{traits.statement_hash, traits.has_table_option,
                            run_.is_non_interactive && is_hidden(plan, is_nested)};
  if (std::ranges::count(candidates_, candidate) == 0) candidates_.push_back(candidate);
}

bool TransactionSpeculation::try_defer_unmatched_write() {
  if (!has_candidates()) return true;
  // An increment that is not hidden stays when the transaction becomes interactive.
  has_unmatched_write_ =
      run_.is_cycle_held || std::ranges::all_of(candidates_, &Candidate::is_hidden);
  return has_unmatched_write_;
}

void TransactionSpeculation::add_exclusive_statement(uint64_t statement_hash) {
  if (exclusive_statement_hashes_.size() > kMaxExclusiveStatementCount)
    exclusive_statement_hashes_.clear();
  exclusive_statement_hashes_.insert(statement_hash);
}

Task<> TransactionSpeculation::require_exclusive_locks() {
  for (const Candidate& candidate : candidates_) add_exclusive_statement(candidate.statement_hash);
  candidates_.clear();
  has_unmatched_write_ = false;
  if (run_.is_cycle_held) require_interactive();
  if (!has_increments()) co_return;
  get_exclusive_increment_counter(ExclusiveReason::kOrderDependence)
      .Increment(static_cast<double>(increment_count_));
  co_await revalidate_increments();
  increments_.clear();
  increment_count_ = 0;
}

Task<> TransactionSpeculation::revalidate_increments() {
  transaction_.begin_statement();
  co_await transaction_.get_distributed_transaction().withdraw_speculative_increments();
  for (const SpeculativeIncrement& increment : increments_) {
    if (co_await repeat_statement(increment)) continue;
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

void TransactionSpeculation::end_transaction(bool is_commit) {
  if (is_commit && !exclusive_statement_hashes_.empty()) {
    for (const Candidate& candidate : candidates_)
      exclusive_statement_hashes_.erase(candidate.statement_hash);
  }
  forbid_rerun();
  increments_.clear();
  increment_count_ = 0;
  candidates_.clear();
  has_unmatched_write_ = false;
}

}  // namespace tessera
