#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "transaction/statement_driver.h"

namespace tessera {

namespace procedural {
class SessionInterpreter;
}
class EventQueue;
class PortalNames;
class TransitionTables;
struct SessionContext;
struct StatementPlan;

// One level of a session's stack of running statements. The client's statements run at the
// outermost level. The statements of one level run one after another.
struct StatementContext {
  uint32_t depth = 0;
  // The triggers among this level and the outer ones.
  uint32_t trigger_depth = 0;
  // Those of the trigger that this level runs, or null.
  const TransitionTables* transition_tables = nullptr;
  // An outer level has a locking plan that has not ended. Only the undo of that plan can resolve
  // a deadlock, because the cycle can go through its locks.
  bool is_within_plan = false;
  // An outer level can still need the exclusive locks of the rows that this level increments.
  bool is_within_order_dependent_plan = false;
  // As in SpeculationTraits, for the plan, the expression or the events that this level runs.
  bool allows_nested_increments = false;
  // For the outermost level: the statement returns no rows, and the commit follows it directly.
  bool precedes_commit = false;
  // Whether the running statement reads or writes a stored table.
  bool uses_tables = false;
  // A StatementValidation precedes the results of the running statement.
  bool has_deferred_validation = false;
  // That of the running statement, if execute_statement runs it.
  const StatementPlan* plan = nullptr;
  const StatementContext* outer = nullptr;
  // Set in a function that is not volatile: the snapshot of the calling statement, which all
  // statements of this level use. Its timestamp is 0 until one of them needs it. Its command id is
  // 0 too if only one statement can read tables, which then needs no snapshot of all shards.
  StatementSnapshot* inherited_snapshot = nullptr;
  // Set while a command runs several plans: the snapshot of their functions, once one has taken it.
  std::optional<StatementSnapshot>* command_snapshot = nullptr;
  // Portal::names of the running statement.
  const PortalNames* portal_names = nullptr;
  // Set if this level runs the events of an outer statement. Its own statements append theirs.
  EventQueue* event_queue = nullptr;
  // The routine of this level, or null, and the text of its statement that is running, if any.
  const procedural::SessionInterpreter* routine = nullptr;
  std::string_view routine_sql{};
  // The routine of this level, while it runs a CALL or DO that may end the transaction.
  procedural::SessionInterpreter* nonatomic_caller = nullptr;
};

// What runs the statements of a nested level.
enum class StatementCaller : uint8_t {
  // A plan, through SessionServices.
  kPlan,
  // A command that has no plan, such as DO or COMMIT.
  kCommand,
};

// Follows DDL. Throws 55006 if that has changed a table of a suspended statement.
Task<> reject_changed_active_tables(SessionContext& session);

// Adds a level to the stack. Each of its statements gets its own command id and, under READ
// COMMITTED, its own snapshot. The outer statement continues with its own once this is destroyed.
class [[nodiscard]] NestedStatementScope {
 public:
  // Throws 54001 if the stack is too deep.
  NestedStatementScope(SessionContext& session, StatementCaller caller);
  NestedStatementScope(const NestedStatementScope&) = delete;
  NestedStatementScope& operator=(const NestedStatementScope&) = delete;
  ~NestedStatementScope();

 private:
  SessionContext& session_;
  const StatementCaller caller_;
  StatementContext* const outer_context_;
  const StatementRecord outer_state_;
  StatementContext context_;
};

}  // namespace tessera
