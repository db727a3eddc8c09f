#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/session_context.h"

// Sequences in the catalog. Each function runs in the session's transaction.
namespace tessera {

Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement);
// For a serial or identity column, creates a sequence that `table` owns and makes it the default.
// Otherwise qualifies the names of the sequences that the default calls.
Task<> prepare_column_default(SessionContext& session, RelationDescriptor& table,
                              ast::ColumnDefinition& column);
// Records `table` in the sequences that its defaults call, which must exist.
Task<> add_sequence_dependencies(SessionContext& session, const RelationDescriptor& table);
// Locks the sequences that belong to the columns of `table`, and returns them.
Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table);
// `relation` is a locked sequence. Throws if the default of an existing table calls it.
Task<> drop_sequence(SessionContext& session, const RelationDescriptor& relation,
                     bool is_cascading);
// Returns the quoted and qualified name of the sequence of a serial or identity column.
Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name);

}  // namespace tessera
