#include "catalog/column_order.h"

namespace tessera {

bool has_column_order(const RelationDescriptor& table) {
  return table.is_partition() &&
         !table.partitioning.get_partition(table.oid).properties.column_order.empty();
}

std::vector<uint32_t> list_ordered_columns(const RelationDescriptor& table) {
  return list_ordered_columns(table, table.oid);
}

std::vector<uint32_t> list_ordered_columns(const RelationDescriptor& table, uint32_t oid) {
  const Partition* partition = table.partitioning.find_partition(oid);
  std::vector<uint32_t> indexes;
  indexes.reserve(table.columns.size());
  if (partition != nullptr) indexes = partition->properties.column_order;
  for (uint32_t index = indexes.size(); index < table.columns.size(); ++index)
    indexes.push_back(index);
  return indexes;
}

}  // namespace tessera
