#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/session_context.h"

// Sequences in the catalog. Each function runs in the session's transaction.
namespace tessera {

// Throws 42P07 if `name` is in use.
Task<> insert_sequence(SessionContext& session, std::string name, SequenceDefinition definition);
// Creates the sequences of the serial and identity columns, and makes them their defaults.
Task<> create_column_sequences(SessionContext& session, ast::CreateTableStatement& statement);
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
