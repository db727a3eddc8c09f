#include "coordinator/schema/catalog/partition_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "sql/functions/quoting.h"

namespace tessera {
namespace {

using Texts = std::vector<std::string>;

std::string format_bound_value(const BoundFormat& format, uint32_t column_index,
                               const Value& value) {
  if (value.is_null()) return "NULL";
  const DataType type = format.table.columns[column_index].type;
  if (type.id == TypeId::kBool) return value.get_bool() ? "true" : "false";
  std::string text = format_value(value, type.id, format.context);
  const bool is_number =
      type.id == TypeId::kInt4 || (type.id == TypeId::kNumeric && text.find('.') != text.npos);
  if (is_number && !text.starts_with('-')) return text;
  return fmt::format("'{}'{}", absl::StrReplaceAll(text, {{"'", "''"}}),
                     format.has_casts ? "::" + format_type_name(type) : "");
}

Texts format_limit_values(const BoundFormat& format, const Partition& parent,
                          const RangeLimit& limit) {
  Texts texts;
  for (const Value& value : limit.values)
    texts.push_back(format_bound_value(format, parent.key_columns[texts.size()], value));
  return texts;
}

Texts list_key_names(const RelationDescriptor& table, const Partition& partition) {
  Texts names;
  for (const uint32_t index : partition.key_columns)
    names.push_back(quote_identifier(table.columns[index].name));
  return names;
}

std::string join_conditions(const Texts& conditions, std::string_view keyword) {
  return conditions.size() == 1 ? conditions[0]
                                : fmt::format("({})", fmt::join(conditions, keyword));
}

void append_range_conditions(const BoundFormat& format, const Partition& parent,
                             const PartitionBound& bound, Texts& conditions) {
  const Texts names = list_key_names(format.table, parent);
  for (const std::string& name : names) conditions.push_back("(" + name + " IS NOT NULL)");
  const auto append_limit = [&](const RangeLimit& limit, std::string_view comparison) {
    const Texts values = format_limit_values(format, parent, limit);
    if (values.empty()) return;
    conditions.push_back(fmt::format(
        "({} {} {})", join_conditions({names.begin(), names.begin() + std::ssize(values)}, ", "),
        comparison, join_conditions(values, ", ")));
  };
  append_limit(bound.lower, bound.lower.is_maximum ? ">" : ">=");
  append_limit(bound.upper, bound.upper.is_maximum ? "<=" : "<");
}

void append_list_conditions(const BoundFormat& format, const Partition& parent,
                            const PartitionBound& bound, Texts& conditions) {
  const std::string name = list_key_names(format.table, parent)[0];
  Texts values;
  for (const Value& value : bound.values) {
    if (!value.is_null())
      values.push_back(format_bound_value(format, parent.key_columns[0], value));
  }
  Texts alternatives;
  const bool has_null = values.size() < bound.values.size();
  (has_null ? alternatives : conditions)
      .push_back(fmt::format("({} IS {}NULL)", name, has_null ? "" : "NOT "));
  if (values.size() == 1) {
    alternatives.push_back(fmt::format("({} = {})", name, values[0]));
  } else if (!values.empty()) {
    alternatives.push_back(
        format.has_casts ? fmt::format("({} = ANY (ARRAY[{}]))", name, fmt::join(values, ", "))
                         : fmt::format("({} IN ({}))", name, fmt::join(values, ", ")));
  }
  conditions.push_back(join_conditions(alternatives, " OR "));
}

void append_bound_conditions(const BoundFormat& format, const Partition& parent,
                             const PartitionBound& bound, Texts& conditions) {
  if (parent.strategy == PartitionStrategy::kRange)
    return append_range_conditions(format, parent, bound, conditions);
  if (parent.strategy == PartitionStrategy::kList)
    return append_list_conditions(format, parent, bound, conditions);
  conditions.push_back(fmt::format("satisfies_hash_partition('{}'::oid, {}, {}, {})", parent.oid,
                                   bound.modulus, bound.remainder,
                                   fmt::join(list_key_names(format.table, parent), ", ")));
}

void append_partition_conditions(const BoundFormat& format, const Partition& partition,
                                 Texts& conditions) {
  const Partitioning& partitioning = format.table.partitioning;
  const Partition* parent = partitioning.find_partition(partition.parent_oid);
  if (parent == nullptr) return;
  append_partition_conditions(format, *parent, conditions);
  if (!partition.bound.is_default)
    return append_bound_conditions(format, *parent, partition.bound, conditions);
  Texts alternatives;
  for (const Partition* sibling : partitioning.list_children(parent->oid)) {
    if (sibling != &partition)
      alternatives.push_back(format_bound_condition(format, *parent, sibling->bound));
  }
  if (!alternatives.empty())
    conditions.push_back("(NOT " + join_conditions(alternatives, " OR ") + ")");
}

}  // namespace

std::string_view get_strategy_name(PartitionStrategy strategy) {
  if (strategy == PartitionStrategy::kHash) return "HASH";
  return strategy == PartitionStrategy::kList ? "LIST" : "RANGE";
}

std::string format_partition_key(const RelationDescriptor& table, const Partition& partition) {
  return fmt::format("{} ({})", get_strategy_name(partition.strategy),
                     fmt::join(list_key_names(table, partition), ", "));
}

std::string format_partition_bound(const BoundFormat& format, const Partition& partition) {
  const PartitionBound& bound = partition.bound;
  if (bound.is_default) return "DEFAULT";
  const Partition& parent = format.table.partitioning.get_partition(partition.parent_oid);
  if (parent.strategy == PartitionStrategy::kHash)
    return fmt::format("FOR VALUES WITH (modulus {}, remainder {})", bound.modulus,
                       bound.remainder);
  if (parent.strategy == PartitionStrategy::kList) {
    Texts values;
    for (const Value& value : bound.values)
      values.push_back(format_bound_value(format, parent.key_columns[0], value));
    return fmt::format("FOR VALUES IN ({})", fmt::join(values, ", "));
  }
  const auto format_limit = [&](const RangeLimit& limit) {
    Texts values = format_limit_values(format, parent, limit);
    values.resize(parent.key_columns.size(), limit.is_maximum ? "MAXVALUE" : "MINVALUE");
    return fmt::format("({})", fmt::join(values, ", "));
  };
  return fmt::format("FOR VALUES FROM {} TO {}", format_limit(bound.lower),
                     format_limit(bound.upper));
}

std::string format_bound_condition(const BoundFormat& format, const Partition& parent,
                                   const PartitionBound& bound) {
  Texts conditions;
  append_bound_conditions(format, parent, bound, conditions);
  return join_conditions(conditions, " AND ");
}

std::string format_partition_constraint(const BoundFormat& format, const Partition& partition) {
  Texts conditions;
  append_partition_conditions(format, partition, conditions);
  return conditions.empty() ? "" : join_conditions(conditions, " AND ");
}

}  // namespace tessera
