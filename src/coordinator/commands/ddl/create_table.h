#pragma once

#include <absl/functional/function_ref.h>

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Throws 42P07 if the name of `entry` is in use, or with `if_not_exists` sends a notice and returns
// true.
Task<bool> is_creation_skipped(SessionContext& session, const RelationDescriptor& entry,
                               bool if_not_exists);

// Like SessionCatalog::prepare_entry, for a relation with this pg_class.relpersistence.
Task<RelationDescriptor> prepare_relation(SessionContext& session, const ast::TableName& name,
                                          RelationKind kind, char persistence);

Task<> create_table(SessionContext& session, ast::CreateTableStatement statement);
// Returns the number of inserted rows, or nothing if the query did not run.
Task<std::optional<uint64_t>> create_table_as(SessionContext& session,
                                              const ast::CreateTableAsStatement& statement,
                                              std::span<const DataType> parameter_types,
                                              const Row& parameters);
// Runs DDL that stores the result of a query. If the query must start again, it undoes the attempt.
Task<> retry_stale_query(SessionContext& session, absl::FunctionRef<Task<>()> run_attempt);

}  // namespace tessera
