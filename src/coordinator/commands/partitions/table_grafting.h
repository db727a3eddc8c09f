#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/relation_descriptor.h"
#include "coordinator/schema/catalog/column_numbering.h"

// The conversions between the descriptor of a table and its part in that of a root.
namespace tessera {

// Returns the numbering that gives `table` the column indexes of `parent`. Throws unless their
// columns match.
ColumnNumbering match_columns(const RelationDescriptor& table, const RelationDescriptor& parent);

// Whether a new partition of `parent` inherits a key with the definition of `key`.
bool is_key_inherited(const RelationDescriptor& parent, const ForeignKey& key);
// Returns the OID of an index that covers `table` and has the definition of `index`, or 0. Unless
// `required_oid` is 0, no other index counts.
uint32_t find_equivalent_index(const RelationDescriptor& table, const IndexDescriptor& index,
                               uint32_t required_oid = 0);
// Records that the index `inherited_oid` replaces `index` of the partition `partition_oid`.
void replace_inherited_index(const IndexDescriptor& index, uint32_t partition_oid,
                             uint32_t inherited_oid, PartitionTree& tree);

// Adds `table`, which has the column indexes of `parent`, to `root` as a partition of `parent`, and
// returns the new tree. The indexes and checks that it inherits replace its own.
PartitionTree graft_table(RelationDescriptor table, const RelationDescriptor& parent,
                          const PartitionBound& bound, std::vector<uint32_t> column_order,
                          absl::FunctionRef<RelationId()> allocate_id, RelationDescriptor& root);
// Turns `table`, a copy of `partition`, into a table without a parent.
void extract_partition(const RelationDescriptor& partition, RelationDescriptor& table);

}  // namespace tessera
