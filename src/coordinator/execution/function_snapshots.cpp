#include "coordinator/execution/function_snapshots.h"

#include "catalog/routines.h"
#include "catalog/triggers.h"
#include "coordinator/execution/execute_statement.h"

namespace tessera {
namespace {

// Whether only the plan's stable calls can observe other transactions. The first one that reads a
// table then takes the snapshot, so a plan that only computes needs none.
bool can_postpone_snapshot(const StatementPlan& plan) {
  return plan.relations.empty() && plan.scans.empty() && !plan.takes_locks &&
         !plan.has_volatile_session_calls;
}

Task<bool> has_stable_trigger(SessionContext& session, const StatementPlan& plan) {
  for (const DescriptorPtr& relation : plan.relations) {
    for (const TriggerDescriptor& trigger : relation->triggers) {
      if ((trigger.type & kBeforeTrigger) == 0) continue;
      const DescriptorPtr function = co_await session.catalog.find_routine(trigger.function_oid);
      if (function && function->get_routine().volatility != 'v') co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<> acquire_function_snapshot(SessionContext& session, const StatementPlan& plan) {
  StatementDriver& driver = session.transaction.get_distributed_transaction();
  if (driver.find_adopted_snapshot()) co_return;
  StatementSnapshot* inherited = session.statement->inherited_snapshot;
  if (inherited == nullptr) {
    co_await driver.acquire_snapshot(SnapshotKind::kStable);
    co_return driver.adopt_statement_snapshot(driver.get_statement_snapshot());
  }
  if (plan.takes_locks) {
    throw SqlError(
        SqlState::kFeatureNotSupported, "{} is not allowed in a non-volatile function",
        plan.command == CommandKind::kSelect ? "SELECT FOR UPDATE" : format_command(plan.command));
  }
  if (inherited->command_id == 0) {
    if (!plan.has_user_calls) co_return;
    inherited->command_id = driver.get_statement_snapshot().command_id;
  }
  if (inherited->timestamp == 0) {
    const StatementRecord statement = driver.suspend_statement();
    session.transaction.resume_statement(
        {.options = statement.options, .command_id = inherited->command_id});
    co_await driver.acquire_snapshot(SnapshotKind::kStable);
    *inherited = driver.get_statement_snapshot();
    session.transaction.resume_statement(statement);
  }
  driver.adopt_statement_snapshot(*inherited);
}

Task<> prepare_function_snapshot(SessionContext& session, const StatementPlan& plan) {
  if (can_postpone_snapshot(plan)) co_return;
  if (!plan.has_stable_user_calls && !co_await has_stable_trigger(session, plan)) co_return;
  StatementDriver& driver = session.transaction.get_distributed_transaction();
  std::optional<StatementSnapshot>* command_snapshot = session.statement->command_snapshot;
  if (command_snapshot == nullptr || !command_snapshot->has_value()) {
    co_await acquire_function_snapshot(session, plan);
    if (command_snapshot != nullptr) *command_snapshot = driver.find_adopted_snapshot();
    co_return;
  }
  // The plan itself keeps a new snapshot, because a rewrite must copy all rows.
  const StatementRecord statement = driver.suspend_statement();
  driver.adopt_snapshot_timestamp(**command_snapshot);
  *command_snapshot = driver.find_adopted_snapshot();
  session.transaction.resume_statement(statement);
}

StatementSnapshot get_caller_snapshot(SessionContext& session) {
  const StatementDriver& driver = session.transaction.get_distributed_transaction();
  // Only an adopted snapshot is certainly stable.
  if (const auto adopted = driver.find_adopted_snapshot()) return *adopted;
  const StatementSnapshot postponed{0, driver.get_statement_snapshot().command_id};
  const std::optional<StatementSnapshot>* command_snapshot = session.statement->command_snapshot;
  return command_snapshot != nullptr ? command_snapshot->value_or(postponed) : postponed;
}

Task<std::optional<Row>> run_partial_plan(SessionContext& session,
                                          std::shared_ptr<const StatementPlan> plan,
                                          std::optional<StatementSnapshot>& snapshot) {
  StatementDriver& driver = session.transaction.get_distributed_transaction();
  const auto execution = session.transaction.start_plan(plan, {});
  if (snapshot) driver.adopt_snapshot_timestamp(*snapshot);
  if (plan->has_user_calls || !plan->scans.empty())
    co_await acquire_function_snapshot(session, *plan);
  snapshot = driver.find_adopted_snapshot();
  co_return co_await read_first_row(*execution);
}

}  // namespace tessera
