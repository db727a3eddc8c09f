#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>

#include "coordinator/execution/portal.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/schema/locks/target_locks.h"

namespace tessera {

struct QueryProgress {
  // The row limit was reached, and the portal can be run again.
  bool is_suspended = false;
  // The count for the command tag.
  uint64_t row_count = 0;
};

// A statement that the coordinator has generated, such as the check of a foreign key. It needs no
// privileges, and its rows do not reach the client.
struct SystemStatement {
  // Returns a current plan under its table locks. Each attempt calls it, because the statement's
  // text can depend on the catalog.
  absl::FunctionRef<Task<PreparedStatementPtr>(TargetLocks&)> lock_plan;
  // Replaces the transaction's isolation level.
  std::optional<IsolationLevel> isolation_level;
  // It reads the rows as they were before this command of the transaction, and its locks skip those
  // that have been written since.
  std::optional<uint32_t> command_id;
};

struct ExecuteOptions {
  size_t max_row_count = kNoRowLimit;
  // The caller commits next, and nothing can fail before that.
  bool is_last_statement = false;
  // If set, it supplies Portal::statement.
  const SystemStatement* system_statement = nullptr;
};

// Runs `portal` at the innermost level of the session's statement stack, and writes its next rows
// to `sink`. A portal that has not started gets its execution from its statement's plan, under its
// table locks. Some errors make it start again: see StatementAttempts.
Task<QueryProgress> execute_statement(SessionContext& session, StatementCompiler& compiler,
                                      Portal& portal, RowSink& sink, ExecuteOptions options = {});

// Converts Portal::enum_parameters and Portal::composite_parameters to the current parameter types
// of the portal's statement.
void decode_enum_parameters(const SessionContext& session, Portal& portal);

// Whether `plan` or one of its WITH queries writes rows.
bool is_modifying_plan(const StatementPlan& plan);

// Returns "SELECT", "INSERT", "UPDATE", "DELETE" or "COPY".
std::string_view format_command(CommandKind command);

}  // namespace tessera
