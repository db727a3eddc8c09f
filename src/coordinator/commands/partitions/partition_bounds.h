#pragma once

#include "coordinator/state/session_context.h"

// PARTITION BY and FOR VALUES.
namespace tessera {

// Sets the strategy and the key of `partition`, which has the columns of `table`.
void bind_partition_key(const SessionContext& session, const ast::PartitionKey& syntax,
                        const RelationDescriptor& table, Partition& partition);

// Returns the bound of the new partition `name` of the locked `parent`. Throws if it overlaps that
// of another partition, or if the default partition has a row within it.
Task<PartitionBound> bind_partition_bound(SessionContext& session, DescriptorPtr parent,
                                          const ast::PartitionBound& syntax, std::string name);

}  // namespace tessera
