#pragma once

#include <string_view>

#include "coordinator/portal.h"
#include "coordinator/transaction_block.h"

namespace tessera {

// Runs the statements that have no plan of their own, other than transaction control and COPY.
class UtilityRunner {
 public:
  UtilityRunner(SessionContext& session, StatementCompiler& compiler, TransactionBlock& block,
                PortalTable& portals)
      : session_(session), compiler_(compiler), block_(block), portals_(portals) {}

  // Runs a statement that returns no rows, and returns its command tag.
  Task<std::string_view> run_command(const CompiledStatement& compiled);
  // For SHOW, EXPLAIN and FETCH, computes the rows and starts `portal` with them. For EXECUTE,
  // replaces the portal's statement by the prepared one. Does nothing for other statements.
  Task<> prepare_portal(Portal& portal);
  // Runs the query of `portal`, whose statement is `statement`, into a new cursor.
  Task<> declare_cursor(Portal& portal, const ast::DeclareCursorStatement& statement);

 private:
  Task<> bind_execute_statement(Portal& portal, const ast::ExecuteStatement& statement);
  Task<std::vector<Row>> explain_statement(PreparedStatementPtr prepared);
  [[nodiscard]] std::vector<Row> show_settings(const ast::ShowStatement& statement) const;
  std::string_view change_settings(const ast::SetStatement& statement);
  Task<> prepare_statement(const CompiledStatement& compiled,
                           const ast::PrepareStatement& statement);
  std::string_view deallocate_statement(const ast::DeallocateStatement& statement);
  std::string_view close_cursor(const ast::CloseStatement& statement);
  std::string_view discard_state(const ast::DiscardStatement& statement);
  Task<> check_vacuum(const ast::VacuumStatement& statement);

  SessionContext& session_;
  StatementCompiler& compiler_;
  TransactionBlock& block_;
  PortalTable& portals_;
};

}  // namespace tessera
