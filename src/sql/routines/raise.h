#pragma once

#include "common/memory_account.h"
#include "sql/routines/embedded_sql_runner.h"

namespace tessera::procedural {

// Returns the error or notice of `raise`, which is not a rethrow.
Task<SqlError> evaluate_raise(const Raise& raise, EmbeddedSqlRunner& sql,
                              ScalarEvaluator& evaluator, std::shared_ptr<MemoryAccount> account);
// Returns the bytes of the texts of `error`.
size_t get_error_size(const SqlError& error);

// Returns an item of GET STACKED DIAGNOSTICS.
std::string get_error_field(const SqlError& error, GetDiagnostics::ItemKind kind);

}  // namespace tessera::procedural
