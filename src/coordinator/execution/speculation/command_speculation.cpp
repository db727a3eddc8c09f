#include "coordinator/execution/speculation/command_speculation.h"

#include "coordinator/execution/compiled_call.h"

namespace tessera {

Task<> restrict_speculation(TransactionSpeculation& speculation, const CompiledStatement& command) {
  using enum ast::TransactionStatement::Kind;
  const auto* control = command.find_node<ast::TransactionStatement>();
  if (control != nullptr && (control->kind == kCommit || control->kind == kRollback)) co_return;
  // The statements of a routine are examined one by one.
  const bool is_routine = command.call || command.find_node<ast::DoStatement>() != nullptr;
  if (is_routine &&
      speculation.allows_plan(command.call ? command.call->argument_plan->speculation
                                           : SpeculationTraits{SpeculationRole::kCompound}))
    co_return;
  const bool is_undone_by_abort =
      is_routine || control != nullptr || command.find_node<ast::ExecuteStatement>() != nullptr;
  if (!is_undone_by_abort) speculation.require_interactive();
  if (speculation.has_window()) co_await speculation.require_exclusive_locks();
}

}  // namespace tessera
