#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/execution_context.h"

// Which partitions a statement reads and writes. Each `table` has a Partitioning.
namespace tessera {

// Returns the leaf that stores `row`, or null if `table` has none for it.
const Partition* find_row_leaf(const RelationDescriptor& table, std::span<const Value> row);
// The error for that case, without a description of the row.
SqlError make_routing_error(const RelationDescriptor& table, std::span<const Value> row);

// Returns the storage numbers, in ascending order, of the leaves that can have rows for `scan`.
std::vector<uint32_t> select_partitions(const ScanNode& scan, ExecutionContext& context);

// Tests whether a stored row is in the scope of a table.
class PartitionRowFilter {
 public:
  explicit PartitionRowFilter(const RelationDescriptor& table) : table_(table) {}

  bool accepts_key(std::string_view row_key);

 private:
  const RelationDescriptor& table_;
  uint32_t last_number_ = 0;
  bool is_last_accepted_ = false;
};

}  // namespace tessera
