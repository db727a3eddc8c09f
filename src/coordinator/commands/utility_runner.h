#pragma once

#include <string_view>

#include "coordinator/execution/command_runner.h"
#include "coordinator/session/portal_table.h"
#include "coordinator/state/transaction_block.h"

namespace tessera {

// Runs the statements that have no plan of their own, other than transaction control and COPY.
class UtilityRunner final : public CommandRunner {
 public:
  UtilityRunner(SessionContext& session, StatementCompiler& compiler, TransactionBlock& block,
                PortalTable& portals)
      : session_(session), compiler_(compiler), block_(block), portals_(portals) {}

  StatementCompiler& get_compiler() override { return compiler_; }
  Task<std::string_view> run_command(const CompiledStatement& compiled,
                                     const Row& parameters) override;
  Task<> prepare_portal(Portal& portal) override;
  Task<> declare_cursor(Portal& portal, const ast::DeclareCursorStatement& statement) override;
  Task<std::unique_ptr<StatementExecution>> move_cursor(const ast::FetchStatement& fetch) override;
  // Gives a FETCH that has not started the columns of the cursor that now has its name. The caller
  // must send their description to the client.
  void refresh_fetch_columns(Portal& portal);
  Task<> fill_stable_cursors() override;
  Task<> fill_holdable_cursors() override;

 private:
  Task<std::string_view> run_attempt(const CompiledStatement& compiled, const Row& parameters);
  // The statement is alone in its transaction.
  Task<std::string_view> run_with_deadlock_retries(const CompiledStatement& compiled,
                                                   const Row& parameters);
  // Reads `row_count` more rows of the cursor's query, or all that remain.
  Task<> fill_cursor(Cursor& cursor, size_t row_count);
  // Runs MOVE on a portal of the protocol, and returns the number of rows that it passes.
  Task<uint64_t> move_portal(const ast::FetchStatement& fetch);
  Task<> bind_execute_statement(Portal& portal, const ast::ExecuteStatement& statement);
  Task<std::vector<Row>> explain_statement(const Portal& portal);
  [[nodiscard]] std::vector<Row> show_settings(const ast::ShowStatement& statement) const;
  Task<std::string_view> change_settings(const ast::SetStatement& statement);
  Task<> prepare_statement(const CompiledStatement& compiled,
                           const ast::PrepareStatement& statement);
  std::string_view deallocate_statement(const ast::DeallocateStatement& statement);
  std::string_view close_cursor(const ast::CloseStatement& statement);
  std::string_view discard_state(const ast::DiscardStatement& statement);

  SessionContext& session_;
  StatementCompiler& compiler_;
  TransactionBlock& block_;
  PortalTable& portals_;
};

}  // namespace tessera
