#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Puts a table that is not distributed on the shard that its name hashes to.
void assign_single_shard(const SessionContext& session, RelationDescriptor& table);

// Replaces a table on one shard by a hash-distributed one with the same rows. `colocated_table`,
// if not null, must be distributed by a column of the same type. With `is_concurrent`, writers wait
// only for the end of the copy.
Task<> distribute_table(SessionContext& session, ast::TableName name, std::string column_name,
                        DescriptorPtr colocated_table, bool is_concurrent);
// The inverse, also for a reference table.
Task<> undistribute_table(SessionContext& session, ast::TableName name);

// Marks a table on one shard as a reference table.
Task<> mark_reference_table(SessionContext& session, ast::TableName name);

}  // namespace tessera
