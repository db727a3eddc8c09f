#pragma once

#include <span>

#include "coordinator/state/session_context.h"
#include "coordinator/state/transaction_block.h"

// The statements that define indexes. A `table` is locked, and the result is its next version. A
// `position` is in RelationDescriptor::indexes.
namespace tessera {

Task<> create_index(SessionContext& session, TransactionBlock& block,
                    const ast::CreateIndexStatement& statement);
Task<> drop_indexes(SessionContext& session, TransactionBlock& block,
                    const ast::DropIndexStatement& statement);
Task<> rebuild_indexes(SessionContext& session, TransactionBlock& block,
                       const ast::ReindexStatement& statement);

// Adds and builds the UNIQUE constraints of one statement. As in PostgreSQL, it omits those that
// repeat an earlier one or, with `has_new_primary_key`, the primary key.
Task<DescriptorPtr> add_unique_constraints(SessionContext& session, DescriptorPtr table,
                                           std::span<const ast::IndexDefinition> constraints,
                                           bool has_new_primary_key);
Task<DescriptorPtr> rebuild_primary_key(SessionContext& session, DescriptorPtr table);
Task<DescriptorPtr> rebuild_table_index(SessionContext& session, DescriptorPtr table,
                                        uint32_t position);
// `table` is the next version of `old_table`, with another body of a function. Rebuilds the indexes
// whose entries can differ. Throws 55006 if one of them is being built, and 0A000 for a unique one
// in a REPEATABLE READ block.
Task<> rebuild_changed_indexes(SessionContext& session, DescriptorPtr old_table,
                               DescriptorPtr table);
// Ignores the constraints and foreign keys that depend on the index.
Task<DescriptorPtr> remove_table_index(SessionContext& session, DescriptorPtr table,
                                       uint32_t position);

}  // namespace tessera
