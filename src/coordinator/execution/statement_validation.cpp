#include "coordinator/execution/statement_validation.h"

#include "coordinator/execution/statement_locks.h"
#include "coordinator/schema/access_control/query_authorization.h"

namespace tessera {

bool StatementValidation::try_defer_validation(const CompiledStatement& compiled,
                                               bool is_last_statement) {
  set_pending(false);
  if (!uses_cached_entries(session_, compiled) || cache_validation_.try_confirm_mark(mark_))
    return true;
  const StatementPlan& plan = *compiled.plan;
  // Shards reject the outdated plan of any other write. A lost privilege needs no undo, because its
  // error aborts the transaction or is followed by a rollback.
  has_unchecked_writes_ =
      plan.takes_locks && (compiled.has_unchecked_names || plan.has_volatile_session_calls);
  // A last statement can commit in its request, which waits for the same round. An undo mark
  // would prevent the speculation of an increment.
  if (compiled.has_irreversible_calls || (plan.takes_locks && is_last_statement) ||
      (has_unchecked_writes_ && plan.speculation.increment_count > 0))
    return false;
  unvalidated_count_ = session_.sequence_values.unvalidated_count;
  set_pending(true);
  return true;
}

bool StatementValidation::try_confirm_attempt() {
  if (is_pending_ && cache_validation_.try_confirm_mark(mark_)) set_pending(false);
  return !is_pending_;
}

Task<> StatementValidation::confirm_attempt(std::shared_ptr<const CompiledStatement> compiled) {
  set_pending(false);
  if (co_await cache_validation_.confirm_mark(mark_)) co_return;
  if (session_.sequence_values.unvalidated_count != unvalidated_count_ ||
      !co_await compiler_.has_current_names(*compiled))
    throw SqlError(SqlState::kStalePlan, "a definition that the statement uses has changed");
  co_await authorize_statement(session_, compiled);
}

Task<SqlError> StatementValidation::confirm_failure(
    std::shared_ptr<const CompiledStatement> compiled, SqlError error) {
  try {
    if (CacheValidation::can_depend_on_definitions(error))
      co_await confirm_attempt(std::move(compiled));
  } catch (SqlError& validation_error) {
    error = std::move(validation_error);
  }
  co_return error;
}

}  // namespace tessera
