#include "sql/executor/restrictions.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "types/distribution.h"

namespace tessera {

namespace {

bool has_subquery(const ExpressionPtr& expression) {
  return expression && (expression->contains_kind(ExpressionKind::kSubquery) ||
                        expression->contains_kind(ExpressionKind::kVariable) ||
                        expression->contains_kind(ExpressionKind::kInSubquery));
}

bool is_integer_range(const ColumnRestriction* restriction, TypeId column_type) {
  return restriction != nullptr && restriction->lower_bound && restriction->upper_bound &&
         is_integer_type(column_type);
}

}  // namespace

std::optional<ValueList> list_range_values(const ColumnRestriction* restriction, TypeId column_type,
                                           size_t max_value_count, ExecutionContext& context) {
  if (!is_integer_range(restriction, column_type)) return std::nullopt;
  const auto evaluate_bound = [&](const ExpressionPtr& bound) -> std::optional<Value> {
    if (has_subquery(bound)) return std::nullopt;
    try {
      return convert_value_exactly(evaluate_expression(*bound, {}, context), bound->type.id,
                                   TypeId::kInt8);
    } catch (const SqlError&) {
      // The key range of the scan decides whether the statement fails.
      return std::nullopt;
    }
  };
  const std::optional<Value> lower = evaluate_bound(restriction->lower_bound);
  const std::optional<Value> upper = evaluate_bound(restriction->upper_bound);
  if (!lower || !upper) return std::nullopt;
  const Int128 first = Int128{lower->get_integer()} + (restriction->is_lower_inclusive ? 0 : 1);
  const Int128 last = Int128{upper->get_integer()} - (restriction->is_upper_inclusive ? 0 : 1);
  if (last - first >= static_cast<Int128>(max_value_count)) return std::nullopt;
  ValueList values;
  values.reserve(first <= last ? static_cast<size_t>(last - first + 1) : 0);
  for (Int128 value = first; value <= last; ++value)
    values.push_back(Value::from_integer(static_cast<int64_t>(value)));
  return values;
}

ValueList evaluate_equal_values(const ColumnRestriction& restriction, TypeId column_type,
                                ExecutionContext& context) {
  ValueList values;
  const auto add_value = [&](const Value& value, TypeId type) {
    if (std::optional<Value> converted = convert_value_exactly(value, type, column_type)) {
      values.push_back(std::move(*converted));
    }
  };
  for (const ExpressionPtr& expression : restriction.equal_values) {
    add_value(evaluate_expression(*expression, {}, context), expression->type.id);
  }
  if (const ExpressionPtr& array = restriction.equal_array;
      array && restriction.equal_values.empty()) {
    for (const Value& value : sort_array_elements(evaluate_expression(*array, {}, context))) {
      add_value(value, get_element_type(array->type.id));
    }
  } else if (restriction.equal_values.empty() && restriction.subquery_index) {
    for (const Value& value : context.subqueries[*restriction.subquery_index].get_values()) {
      add_value(value, restriction.subquery_type);
    }
  }
  if (values.size() > 1) {
    std::ranges::sort(values, is_value_less);
    values.erase(std::unique(values.begin(), values.end(), are_values_equal), values.end());
  }
  return values;
}

bool is_key_set(const ColumnRestriction& restriction) {
  return restriction.equal_values.empty() && !restriction.equal_array && restriction.subquery_index;
}

bool has_values(const ColumnRestriction* restriction, const ExecutionContext& context) {
  // A key range takes four times the memory of its value.
  constexpr size_t kMaxKeySetSize = size_t{1} << 20;
  if (!is_equality(restriction)) return false;
  if (!is_key_set(*restriction)) return true;
  const SubqueryResult& key_set = context.subqueries[restriction->subquery_index.value_or(0)];
  return !key_set.is_unrestricted && key_set.values.size() <= kMaxKeySetSize;
}

bool is_never_true(const ExpressionPtr& condition, ExecutionContext& context) {
  if (!condition) return false;
  if (condition->is_row_independent()) return !evaluate_condition(condition, {}, context);
  return condition->kind == ExpressionKind::kAnd &&
         std::ranges::any_of(condition->children, [&](const ExpressionPtr& conjunct) {
           return is_never_true(conjunct, context);
         });
}

bool is_equality(const ColumnRestriction* restriction) {
  return restriction != nullptr &&
         (!restriction->equal_values.empty() || restriction->equal_array ||
          restriction->subquery_index.has_value());
}

const ColumnRestriction* find_restriction(const ScanNode& scan, uint32_t column_index) {
  const auto found =
      std::ranges::find(scan.restrictions, column_index, &ColumnRestriction::column_index);
  return found == scan.restrictions.end() ? nullptr : &*found;
}

ShardId get_row_shard(const RelationDescriptor& relation, std::span<const Value> row,
                      uint32_t shard_count) {
  if (!relation.is_hash_distributed()) return relation.placement.shard_id;
  return get_shard_for_value(row[relation.placement.distribution_column], shard_count);
}

ShardId get_first_shard(const RelationDescriptor& relation) {
  return relation.is_hash_distributed() ? 0 : relation.placement.shard_id;
}

bool can_omit_shards(const ScanNode& scan) {
  const RelationDescriptor& relation = *scan.relation;
  const ColumnRestriction* restriction =
      find_restriction(scan, relation.placement.distribution_column);
  return is_equality(restriction) ||
         is_integer_range(restriction,
                          relation.columns[relation.placement.distribution_column].type.id);
}

ShardList select_shards(const ScanNode& scan, ExecutionContext& context) {
  const RelationDescriptor& relation = *scan.relation;
  ShardList shards;
  if (relation.is_hash_distributed()) {
    const uint32_t column_index = relation.placement.distribution_column;
    const ColumnRestriction* restriction = find_restriction(scan, column_index);
    if (restriction != nullptr && has_values(restriction, context)) {
      try {
        for (const Value& value :
             evaluate_equal_values(*restriction, relation.columns[column_index].type.id, context)) {
          shards.push_back(get_shard_for_value(value, context.shard_count));
        }
      } catch (const SqlError&) {
        if (!is_never_true(scan.filter, context)) throw;
      }
    } else if (const auto values =
                   list_range_values(restriction, relation.columns[column_index].type.id,
                                     context.shard_count, context)) {
      for (const Value& value : *values)
        shards.push_back(get_shard_for_value(value, context.shard_count));
    } else {
      shards.resize(context.shard_count);
      std::iota(shards.begin(), shards.end(), 0);
      return shards;
    }
    std::ranges::sort(shards);
    shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  }
  if (shards.empty()) shards.push_back(get_first_shard(relation));
  return shards;
}

}  // namespace tessera
