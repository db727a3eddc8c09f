#include "sql/executor/partition_routing.h"

#include <algorithm>

#include "sql/executor/restrictions.h"

namespace tessera {
namespace {

PartitionKeyFilter evaluate_key_filter(const ColumnRestriction& restriction, TypeId type,
                                       ExecutionContext& context) {
  if (has_values(&restriction, context)) {
    const ValueList values = evaluate_equal_values(restriction, type, context);
    return {.values = Row(values.begin(), values.end())};
  }
  if (restriction.is_null) return {.values = Row(1)};
  // A bound that no column value equals, such as 7.4 for an integer, is left to the scan's filter.
  const auto evaluate_bound = [&](const ExpressionPtr& bound) {
    if (!bound) return Value();
    return convert_value_exactly(evaluate_expression(*bound, {}, context), bound->type.id, type)
        .value_or(Value());
  };
  PartitionKeyFilter filter{.lower = evaluate_bound(restriction.lower_bound),
                            .upper = evaluate_bound(restriction.upper_bound)};
  filter.is_upper_inclusive = restriction.is_upper_inclusive || filter.upper.is_null();
  return filter;
}

}  // namespace

const Partition* find_row_leaf(const RelationDescriptor& table, std::span<const Value> row) {
  const Partition& partition = table.partitioning.route_row(row);
  return partition.is_leaf() && table.partitioning.is_within(partition.oid, table.oid) ? &partition
                                                                                       : nullptr;
}

SqlError make_routing_error(const RelationDescriptor& table, std::span<const Value> row) {
  if (table.partitioning.is_within(table.partitioning.route_row(row).oid, table.oid)) {
    return {SqlState::kCheckViolation, R"(no partition of relation "{}" found for row)",
            table.name};
  }
  return {SqlState::kCheckViolation, R"(new row for relation "{}" violates partition constraint)",
          table.name};
}

std::vector<uint32_t> select_partitions(const ScanNode& scan, ExecutionContext& context) {
  const RelationDescriptor& table = *scan.relation;
  if (table.partition_scope != PartitionScope::kSubtree)
    return table.partitioning.list_storage_numbers(table.oid, table.partition_scope);
  std::map<uint32_t, PartitionKeyFilter> filters;
  for (const ColumnRestriction& restriction : scan.restrictions) {
    const uint32_t index = restriction.column_index;
    if (!table.partitioning.is_key_column(index)) continue;
    try {
      filters[index] = evaluate_key_filter(restriction, table.columns[index].type.id, context);
    } catch (const SqlError&) {
      if (is_never_true(scan.filter, context)) return {};
      throw;
    }
  }
  return table.partitioning.prune_leaves(table.oid, filters);
}

bool PartitionRowFilter::accepts_key(std::string_view row_key) {
  const uint32_t number = decode_storage_number(row_key);
  if (std::exchange(last_number_, number) == number) return is_last_accepted_;
  const Partition* leaf = table_.partitioning.find_leaf(number);
  is_last_accepted_ = leaf == nullptr ? table_.partition_scope == PartitionScope::kRetired
                                      : table_.partition_scope == PartitionScope::kSubtree &&
                                            table_.partitioning.is_within(leaf->oid, table_.oid);
  return is_last_accepted_;
}

}  // namespace tessera
