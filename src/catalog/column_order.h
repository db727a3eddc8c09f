#pragma once

#include <vector>

#include "catalog/relation_descriptor.h"

// All partitions store their columns under the indexes of the root. Statements see those of an
// attached table in the order that it had, which is PartitionProperties::column_order.
namespace tessera {

// Whether the order of `table` can differ from that of its indexes.
bool has_column_order(const RelationDescriptor& table);
// Returns the indexes of all columns, also the dropped ones, in the order that statements see.
std::vector<uint32_t> list_ordered_columns(const RelationDescriptor& table);
// The same for the partition `oid` of `table`.
std::vector<uint32_t> list_ordered_columns(const RelationDescriptor& table, uint32_t oid);

}  // namespace tessera
