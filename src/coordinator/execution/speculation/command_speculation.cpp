#include "coordinator/execution/speculation/command_speculation.h"

namespace tessera {

Task<> restrict_speculation(TransactionSpeculation& speculation, const CompiledStatement& command) {
  using enum ast::TransactionStatement::Kind;
  const auto* control = command.find_node<ast::TransactionStatement>();
  if (control != nullptr && (control->kind == kCommit || control->kind == kRollback)) co_return;
  // The statements of a routine are examined one by one.
  const bool is_undone_by_abort = control != nullptr || command.call ||
                                  command.find_node<ast::DoStatement>() != nullptr ||
                                  command.find_node<ast::ExecuteStatement>() != nullptr;
  if (!is_undone_by_abort) speculation.require_interactive();
  if (speculation.has_candidates()) co_await speculation.require_exclusive_locks();
}

}  // namespace tessera
