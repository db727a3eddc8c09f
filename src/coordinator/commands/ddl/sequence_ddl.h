#pragma once

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

// Sequences in the catalog. Each function runs in the session's transaction.
namespace tessera {

// `entry` must be a sequence.
SequenceDefinition& get_sequence(RelationDescriptor& entry);
const SequenceDefinition& get_sequence(const RelationDescriptor& entry);

// sequence_ddl.cpp
Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement);
Task<> alter_sequence(SessionContext& session, const ast::AlterSequenceStatement& statement);
// Creates a sequence that `table` owns, and makes it the default of `column`, which has `type`.
Task<> create_column_sequence(SessionContext& session, RelationDescriptor& table,
                              uint32_t column_index, TypeId type, ast::ColumnDefinition& column);
// Applies `options` to the sequence of an identity column.
Task<> change_column_sequence(SessionContext& session, const RelationDescriptor& table,
                              uint32_t column_index, std::span<const ast::Option> options);

// sequence_uses.cpp
// Calls create_column_sequence for a serial or identity column.
Task<> prepare_column_default(SessionContext& session, RelationDescriptor& table,
                              uint32_t column_index, ast::ColumnDefinition& column);
// Locks and returns the sequences that belong to `table`, or only to one of its columns.
Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table,
                                                      std::optional<uint32_t> column_index = {});
// Returns the quoted and qualified name of the sequence that belongs to a column.
Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name);

}  // namespace tessera
