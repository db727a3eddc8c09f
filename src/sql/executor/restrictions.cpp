#include "sql/executor/restrictions.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "types/distribution.h"
#include "types/key_codec.h"

namespace tessera {

namespace {

// Combinations of IN lists beyond this count are left to the filter.
constexpr size_t kMaxCombinedRangeCount = 65536;
// The key sets of a join on several columns come from the same rows, so most of their combinations
// match nothing. Beyond this many for each value, reading the key prefixes is assumed to be faster.
constexpr size_t kMaxKeySetExpansion = 16;

using ValueList = absl::InlinedVector<Value, 2>;

// Returns the distinct values of `column_type` that satisfy `restriction`, in ascending order.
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

bool uses_subquery(const ColumnRestriction& restriction) {
  const auto has_subquery = [](const ExpressionPtr& expression) {
    return expression && (expression->contains_kind(ExpressionKind::kSubquery) ||
                          expression->contains_kind(ExpressionKind::kVariable) ||
                          expression->contains_kind(ExpressionKind::kInSubquery));
  };
  return restriction.subquery_index || has_subquery(restriction.equal_array) ||
         std::ranges::any_of(restriction.equal_values, has_subquery);
}

bool is_key_set(const ColumnRestriction& restriction) {
  return restriction.equal_values.empty() && !restriction.equal_array && restriction.subquery_index;
}

// Whether `restriction`, which can be nullptr, lists the column's values in this execution.
bool has_values(const ColumnRestriction* restriction, const ExecutionContext& context) {
  return is_equality(restriction) &&
         !(is_key_set(*restriction) &&
           context.subqueries[restriction->subquery_index.value_or(0)].is_unrestricted);
}

// Whether a conjunct of `condition` rejects every row. Such a conjunct can guard the value of a
// restriction, as in `$1 <> 0 AND id = 10 / $1`, so an error in that value must not be raised.
bool is_never_true(const ExpressionPtr& condition, ExecutionContext& context) {
  if (!condition) return false;
  if (condition->is_row_independent()) return !evaluate_condition(condition, {}, context);
  return condition->kind == ExpressionKind::kAnd &&
         std::ranges::any_of(condition->children, [&](const ExpressionPtr& conjunct) {
           return is_never_true(conjunct, context);
         });
}

}  // namespace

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

ShardList select_shards(const ScanNode& scan, ExecutionContext& context,
                        bool has_subquery_results) {
  const RelationDescriptor& relation = *scan.relation;
  ShardList shards;
  if (relation.is_hash_distributed()) {
    const uint32_t column_index = relation.placement.distribution_column;
    const ColumnRestriction* restriction = find_restriction(scan, column_index);
    if (restriction != nullptr && (has_subquery_results || !uses_subquery(*restriction)) &&
        has_values(restriction, context)) {
      try {
        for (const Value& value :
             evaluate_equal_values(*restriction, relation.columns[column_index].type.id, context)) {
          shards.push_back(get_shard_for_value(value, context.shard_count));
        }
      } catch (const SqlError&) {
        // Without subquery results, the call that has them decides.
        if (has_subquery_results && !is_never_true(scan.filter, context)) throw;
      }
      std::ranges::sort(shards);
      shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
    } else {
      shards.resize(context.shard_count);
      std::iota(shards.begin(), shards.end(), 0);
    }
  }
  if (shards.empty()) shards.push_back(get_first_shard(relation));
  return shards;
}

KeyRangeSelection::KeyRangeSelection(const ScanNode& scan, ExecutionContext& context)
    : context_(context), ranges_(1) {
  try {
    select_ranges(scan);
  } catch (const SqlError&) {
    if (!is_never_true(scan.filter, context)) throw;
    ranges_.clear();
    range_shards_.clear();
  }
}

void KeyRangeSelection::select_ranges(const ScanNode& scan) {
  const RelationDescriptor& relation = *scan.relation;
  for (const uint32_t column_index : relation.primary_key) {
    const ColumnRestriction* restriction = find_restriction(scan, column_index);
    const TypeId column_type = relation.columns[column_index].type.id;
    if (!has_values(restriction, context_)) {
      apply_bounds(restriction, column_type);
      break;
    }
    const ValueList values = evaluate_equal_values(*restriction, column_type, context_);
    const size_t max_range_count =
        is_key_set(*restriction) ? kMaxKeySetExpansion * std::max(ranges_.size(), values.size())
                                 : kMaxCombinedRangeCount;
    if (ranges_.size() > 1 && values.size() > 1 &&
        ranges_.size() * values.size() > max_range_count) {
      apply_bounds(nullptr, column_type);
      break;
    }
    append_key_column(values, relation.is_hash_distributed() &&
                                  column_index == relation.placement.distribution_column);
    if (column_index == relation.primary_key.back()) {
      for (KeyRange& range : ranges_) range.is_single_key = true;
    }
  }
  std::ranges::sort(range_shards_);
}

void KeyRangeSelection::append_key_column(std::span<const Value> values,
                                          bool is_distribution_column) {
  if (values.size() == 1) {
    for (KeyRange& range : ranges_) append_key_value(values[0], range.start);
    return;
  }
  const std::vector<KeyRange> prefixes = std::exchange(ranges_, {});
  const auto prefix_shards = std::exchange(range_shards_, {});
  for (size_t index = 0; index < prefixes.size(); ++index) {
    for (const Value& value : values) {
      if (is_distribution_column) {
        range_shards_.emplace_back(get_shard_for_value(value, context_.shard_count),
                                   ranges_.size());
      } else if (!prefix_shards.empty()) {
        range_shards_.emplace_back(prefix_shards[index].first, ranges_.size());
      }
      append_key_value(value, ranges_.emplace_back(prefixes[index]).start);
    }
  }
}

void KeyRangeSelection::apply_bounds(const ColumnRestriction* restriction, TypeId column_type) {
  bool has_null_bound = false;
  // A bound that no column value equals, such as 7.4 for an integer, is left to the filter.
  const auto encode_bound = [&](const ExpressionPtr& bound) {
    std::string key;
    if (!bound) return key;
    const Value value = evaluate_expression(*bound, {}, context_);
    has_null_bound |= value.is_null();
    if (const auto converted = convert_value_exactly(value, bound->type.id, column_type)) {
      append_key_value(*converted, key);
    }
    return key;
  };
  const std::string lower = restriction ? encode_bound(restriction->lower_bound) : "";
  const std::string upper = restriction ? encode_bound(restriction->upper_bound) : "";
  for (KeyRange& range : ranges_) {
    range.end = range.start + upper;
    if (upper.empty() || restriction->is_upper_inclusive) {
      range.end = get_prefix_successor(range.end);
    }
    range.start += lower;
    if (!lower.empty() && !restriction->is_lower_inclusive) {
      range.start = std::max(range.start, get_prefix_successor(range.start));
    }
  }
  // All ranges have the same bounds after their prefixes, so all are empty if one is.
  if (has_null_bound ||
      (!ranges_.empty() && !ranges_[0].end.empty() && ranges_[0].start >= ranges_[0].end)) {
    ranges_.clear();
    range_shards_.clear();
  }
}

std::vector<KeyRange> KeyRangeSelection::take_ranges(ShardId shard_id) {
  if (range_shards_.empty()) {
    if (context_.access->get_shards().size() == 1) return std::move(ranges_);
    return ranges_;
  }
  std::vector<KeyRange> ranges;
  for (const auto& [shard, index] :
       std::ranges::equal_range(range_shards_, shard_id, {}, &std::pair<ShardId, size_t>::first)) {
    ranges.push_back(std::move(ranges_[index]));
  }
  return ranges;
}

}  // namespace tessera
