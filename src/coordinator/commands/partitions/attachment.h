#pragma once

#include "coordinator/state/session_context.h"

// ATTACH and DETACH. Both copy the rows, because a partition is stored in the relation of its root.
// The table keeps its OID. `parent` is locked.
namespace tessera {

Task<> attach_partition(SessionContext& session, DescriptorPtr parent,
                        const ast::PartitionLink& link);
Task<> detach_partition(SessionContext& session, DescriptorPtr parent, const ast::TableName& name);

// ALTER INDEX ... ATTACH PARTITION. The parent's index already covers each partition, so the index
// `name` of the partition is dropped, and the inherited one takes its name.
Task<> attach_partition_index(SessionContext& session, const ast::TableName& parent_name,
                              const ast::TableName& name);

}  // namespace tessera
