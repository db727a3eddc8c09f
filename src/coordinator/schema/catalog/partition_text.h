#pragma once

#include <string>

#include "catalog/relation_descriptor.h"
#include "types/value_io.h"

// The keys and bounds of partitions as SQL.
namespace tessera {

struct BoundFormat {
  // Any table of the partition tree.
  const RelationDescriptor& table;
  FormatContext context{};
  // Conditions have a cast after each quoted value, as PostgreSQL displays them.
  bool has_casts = false;
};

std::string_view get_strategy_name(PartitionStrategy strategy);
// Returns the text after PARTITION BY.
std::string format_partition_key(const RelationDescriptor& table, const Partition& partition);
// Returns FOR VALUES ... or DEFAULT.
std::string format_partition_bound(const BoundFormat& format, const Partition& partition);
// Returns the condition for the rows within `bound`, which is not a default, of a child of
// `parent`.
std::string format_bound_condition(const BoundFormat& format, const Partition& parent,
                                   const PartitionBound& bound);
// Returns the condition that the bounds of `partition` and its ancestors imply, or an empty string.
std::string format_partition_constraint(const BoundFormat& format, const Partition& partition);

}  // namespace tessera
