#include "coordinator/execution/speculation/transaction_speculation.h"

#include <algorithm>

#include "common/metrics.h"
#include "coordinator/execution/statement_context.h"
#include "coordinator/state/session_transaction.h"

namespace tessera {
namespace {

// A stream of lock probes must not starve a transaction. It then takes locks that they can report.
constexpr int kMaxYieldCount = 3;
// A cycle through a session's advisory lock outlasts every abort, and must end in 40P01. A rerun
// keeps its age, so other deadlocks do not repeat this often.
constexpr int kMaxConflictCount = 32;
constexpr size_t kMaxExclusiveStatementCount = 1024;

void count_exclusive_increments(ExclusiveReason reason, size_t count) {
  if (count > 0) get_exclusive_increment_counter(reason).Increment(static_cast<double>(count));
}

// `reason` is that of the writes which could have taken a claim.
void count_exclusive_writes(const SpeculationTraits& traits,
                            std::optional<ExclusiveReason> reason) {
  count_exclusive_increments(ExclusiveReason::kStatementForm, traits.exclusive_increment_count);
  if (reason) count_exclusive_increments(*reason, traits.increment_count);
}

}  // namespace

size_t TransactionSpeculation::count_increments() const {
  return transaction_.get_distributed_transaction().count_speculative_increments();
}

void TransactionSpeculation::begin_non_interactive() {
  run_ = {.is_non_interactive = true};
  if (transaction_.get_id_reservation().is_active())
    run_.savepoint_id = transaction_.get_distributed_transaction().get_savepoint_id();
}

uint64_t TransactionSpeculation::try_set_rerun_point() {
  if (!run_.is_in_routine || run_.rerun_point != 0 ||
      transaction_.get_distributed_transaction().has_transaction_id())
    return 0;
  return run_.rerun_point = ++last_rerun_point_;
}

void TransactionSpeculation::remove_rerun_point(uint64_t number) {
  if (!is_rerun_point(number)) return;
  throw_if_yielding();
  if (transaction_.get_distributed_transaction().has_transaction_id()) return require_interactive();
  // A later statement of the routine can become the rerun point.
  run_ = {.is_non_interactive = run_.is_non_interactive, .is_in_routine = run_.is_non_interactive};
}

void TransactionSpeculation::require_interactive() {
  if (!run_.is_non_interactive) return;
  if (has_hidden_increments()) throw make_rerun_error();
  for (const Candidate& candidate : candidates_) {
    if (candidate.is_hidden) add_exclusive_statement(candidate.statement_hash);
  }
  candidates_.erase(std::ranges::remove_if(candidates_, &Candidate::is_hidden).begin(),
                    candidates_.end());
  has_unmatched_write_ &= has_window();
  // The running statement can have further increments.
  if (run_.hides_increments) transaction_.get_distributed_transaction().allow_speculation(false);
  forbid_rerun();
}

void TransactionSpeculation::yield_to_probe() {
  if (!has_hidden_increments() || run_.is_window_closed) return;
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

void TransactionSpeculation::rerun_after_conflict() {
  run_.has_conflict = true;
  throw make_rerun_error();
}

// A transaction with increments has sent no commit. Other errors are not caused by the speculation,
// and a rerun would double the time until a refusal.
bool TransactionSpeculation::allows_rerun(const SqlError& error) const {
  if (error.cause == ErrorCause::kRerun) return run_.hides_increments;
  return has_hidden_increments() &&
         (error.cause == ErrorCause::kChangedRow || error.sqlstate == SqlState::kDeadlockDetected);
}

void TransactionSpeculation::begin_rerun(const SqlError& error,
                                         absl::FunctionRef<void()> abort_transaction) {
  get_counter("speculation_reruns_total", "Runs that followed an aborted speculation.").Increment();
  const bool is_conflict = error.cause != ErrorCause::kRerun || run_.has_conflict;
  const bool needs_exclusive_locks =
      !is_conflict && (!run_.is_yielding || run_.yield_count >= kMaxYieldCount);
  if (needs_exclusive_locks) add_exclusive_statements();
  const bool is_non_interactive = !needs_exclusive_locks && run_.conflict_count < kMaxConflictCount;
  Run next_run{.is_non_interactive = is_non_interactive,
               .yield_count = run_.yield_count + (run_.is_yielding ? 1 : 0),
               .conflict_count = run_.conflict_count + (is_conflict ? 1 : 0),
               .first_run_time = run_.first_run_time};
  if (is_non_interactive) {
    next_run.is_in_routine = run_.is_in_routine;
    next_run.savepoint_id = run_.savepoint_id;
    next_run.rerun_point = run_.rerun_point;
  }
  is_beginning_rerun_ = true;
  abort_transaction();
  is_beginning_rerun_ = false;
  run_ = next_run;
}

void TransactionSpeculation::forbid_rerun() {
  const Run run = std::exchange(run_, {});
  if (run.hides_increments && !run.is_in_routine) client_.release_cycle();
}

bool TransactionSpeculation::is_hidden(const StatementPlan& plan, bool is_nested) const {
  return run_.hides_increments || !plan.speculation.has_table_option || is_nested;
}

bool TransactionSpeculation::allows_plan(const SpeculationTraits& traits) const {
  if (traits.role == SpeculationRole::kOrderDependent) return false;
  if (traits.role == SpeculationRole::kCompound && !allows_compound_steps()) return false;
  return !has_unmatched_write_;
}

bool TransactionSpeculation::try_speculate(const StatementPlan& plan, const StatementContext& level,
                                           bool is_last_statement) {
  const bool has_increment = plan.speculation.increment_count > 0;
  const auto reason =
      has_increment ? find_exclusive_reason(plan, level, is_last_statement) : std::nullopt;
  count_exclusive_writes(plan.speculation, reason);
  return has_increment && !reason;
}

void TransactionSpeculation::record_group_member(const StatementPlan& plan,
                                                 std::optional<ExclusiveReason> reason) {
  count_exclusive_writes(plan.speculation, reason);
  record_locked_write(plan, /*is_nested=*/false);
}

std::optional<ExclusiveReason> TransactionSpeculation::find_exclusive_reason(
    const StatementPlan& plan, const StatementContext& level, bool is_last_statement) {
  using enum ExclusiveReason;
  const SpeculationTraits& traits = plan.speculation;
  if (transaction_.is_repeatable_read()) return kIsolationLevel;
  // A non-interactive transaction has only the savepoints of routines and triggers.
  if (!run_.is_non_interactive && level.depth == 0 && transaction_.has_savepoint())
    return kSavepoint;
  // Only the commit follows, and no deadlock can involve the transaction, so it never runs again.
  if (is_last_statement && traits.is_single_increment &&
      !transaction_.get_distributed_transaction().has_transaction_id())
    return std::nullopt;
  if (level.is_within_order_dependent_plan ||
      exclusive_statement_hashes_.contains(traits.statement_hash))
    return kOrderDependence;
  if (run_.hides_increments || !is_hidden(plan, /*is_nested=*/level.depth > 0)) return std::nullopt;
  if (!run_.is_non_interactive ||
      !(run_.is_in_routine ? run_.rerun_point != 0 : client_.try_hold_cycle()))
    return kInteractive;
  run_.hides_increments = true;
  if (run_.first_run_time == 0) run_.first_run_time = loop_.get_wall_time();
  return std::nullopt;
}

bool TransactionSpeculation::allows_statement_group(const SpeculationTraits& traits) const {
  if (!has_window()) return true;
  return allows_compound_steps() && allows_plan(traits) &&
         std::ranges::none_of(candidates_, &Candidate::has_table_option);
}

void TransactionSpeculation::record_results(const std::shared_ptr<const StatementPlan>& plan,
                                            const Row& parameters, const RowBatch& batch) {
  if (run_.hides_increments || count_increments() == increments_.size()) return;
  // The row arrives in the response that reports the increment.
  increments_.push_back({plan, parameters});
  if (batch.get_row_count() > 0) {
    increments_.back().returned_row.emplace(batch.get_row(0).begin(), batch.get_row(0).end());
  }
}

void TransactionSpeculation::record_locked_write(const StatementPlan& plan, bool is_nested) {
  const SpeculationTraits& traits = plan.speculation;
  if (traits.increment_count == 0 ||
      !((traits.has_table_option && !is_nested) || run_.is_non_interactive || has_increments())) {
    return;
  }
  const Candidate candidate{traits.statement_hash, traits.has_table_option,
                            run_.is_non_interactive && is_hidden(plan, is_nested)};
  if (std::ranges::count(candidates_, candidate) == 0) candidates_.push_back(candidate);
}

// A write that finds no row has the statement's snapshot, and a claim ignores that snapshot. So no
// statement has both.
void TransactionSpeculation::record_compound_write(const StatementPlan& plan, bool is_increment,
                                                   bool is_locked) {
  if (is_increment) record_locked_write(plan, /*is_nested=*/true);
  if (is_locked) return;
  record_order_dependence();
  transaction_.get_distributed_transaction().allow_speculation(false);
}

void TransactionSpeculation::record_handled_error(bool had_window) {
  if (!run_.is_non_interactive) return;
  if (had_window) return record_order_dependence();
  candidates_.clear();
  has_unmatched_write_ = false;
  transaction_.get_distributed_transaction().discard_speculative_increments(/*kept_count=*/0);
}

bool TransactionSpeculation::try_defer_unmatched_write() {
  if (!has_window()) return true;
  // An increment that is not hidden stays when the transaction becomes interactive.
  has_unmatched_write_ =
      run_.hides_increments || std::ranges::all_of(candidates_, &Candidate::is_hidden);
  return has_unmatched_write_;
}

void TransactionSpeculation::add_exclusive_statement(uint64_t statement_hash) {
  if (exclusive_statement_hashes_.size() > kMaxExclusiveStatementCount)
    exclusive_statement_hashes_.clear();
  exclusive_statement_hashes_.insert(statement_hash);
}

void TransactionSpeculation::add_exclusive_statements() {
  for (const Candidate& candidate : candidates_) add_exclusive_statement(candidate.statement_hash);
}

void TransactionSpeculation::record_order_dependence() {
  if (has_hidden_increments()) throw make_rerun_error();
  // Other increments have been revalidated before a statement that can have such a step.
  if (has_increments()) return;
  add_exclusive_statements();
  candidates_.clear();
  has_unmatched_write_ = false;
}

Task<> TransactionSpeculation::require_exclusive_locks() {
  if (has_increments() && !run_.hides_increments) {
    count_exclusive_increments(ExclusiveReason::kOrderDependence, increments_.size());
    add_exclusive_statements();
    is_revalidating_ = true;
    co_await revalidate_increments();
    is_revalidating_ = false;
    increments_.clear();
  }
  record_order_dependence();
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
  is_revalidating_ = false;
  candidates_.clear();
  has_unmatched_write_ = false;
}

}  // namespace tessera
