#pragma once

#include <string_view>

#include "coordinator/execution/portal.h"

namespace tessera {

// Runs the statements that execute_statement cannot start, because they have no plan of their own.
class CommandRunner {
 public:
  virtual ~CommandRunner() = default;

  // Returns the compiler that has the session's prepared statements.
  virtual StatementCompiler& get_compiler() = 0;
  // Runs a statement that returns no rows, and returns its command tag.
  virtual Task<std::string_view> run_command(const CompiledStatement& compiled,
                                             const Row& parameters) = 0;
  // For CALL, SHOW, EXPLAIN and FETCH, starts `portal` with their computed rows. For EXECUTE,
  // replaces the portal's statement by the prepared one. Does nothing for other statements.
  virtual Task<> prepare_portal(Portal& portal) = 0;
  // Runs the query of `portal` into a new cursor with the options of `statement`.
  virtual Task<> declare_cursor(Portal& portal, const ast::DeclareCursorStatement& statement) = 0;
  // Runs FETCH or MOVE, and returns the rows that it passes.
  virtual Task<std::unique_ptr<StatementExecution>> move_cursor(
      const ast::FetchStatement& fetch) = 0;
  // Reads the remaining rows of the cursors whose stored functions are all stable. Call it before
  // a table's rewrite, whose rows the cursors' snapshots lack.
  virtual Task<> fill_stable_cursors() = 0;
  // Reads the remaining rows of the WITH HOLD cursors, before their transaction commits.
  virtual Task<> fill_holdable_cursors() = 0;
};

}  // namespace tessera
