#include <absl/container/flat_hash_map.h>

#include "catalog/partitioning.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"

namespace tessera {
namespace {

constexpr size_t kMaxDecodedTreeCount = 16;

// See kFindRowLeaf.
Value find_row_leaf_oid(std::span<const Value> arguments) {
  thread_local absl::flat_hash_map<int64_t, Partitioning> decoded_trees;
  if (decoded_trees.size() > kMaxDecodedTreeCount) decoded_trees.clear();
  Partitioning& partitioning = decoded_trees[arguments[0].get_integer()];
  if (!partitioning) partitioning = decode_partitioning(arguments[1].get_string());
  const std::vector<uint32_t> columns = partitioning.list_key_columns(partitioning.get_root_oid());
  Row row(columns.back() + 1);
  for (size_t index = 0; index < columns.size(); ++index)
    row[columns[index]] = arguments[2 + index];
  return Value::from_integer(partitioning.route_row(row).oid);
}

}  // namespace

void register_partition_functions(RegistryBuilder& builder) {
  builder.add_internal_function(kFindRowLeaf, kFunction<find_row_leaf_oid>).is_strict = false;
  builder.add_internal_function(kKeepIfPresent,
                                [](const Value& value, const Value& /*marker*/) { return value; });
}

}  // namespace tessera
