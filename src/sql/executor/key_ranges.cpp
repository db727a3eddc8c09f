#include "sql/executor/key_ranges.h"

#include <algorithm>
#include <string>

#include "sql/executor/index/index_entries.h"
#include "sql/executor/partition_routing.h"
#include "sql/executor/restrictions.h"
#include "types/distribution.h"
#include "types/key_codec.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Combinations of IN lists beyond this count are left to the filter.
constexpr size_t kMaxCombinedRangeCount = 65536;
// The key sets of a join on several columns come from the same rows, so most of their combinations
// match nothing. Beyond this many for each value, reading the key prefixes is assumed to be faster.
constexpr size_t kMaxKeySetExpansion = 16;
// A column is left to the filter if its ranges would have more bytes in copies of the same values.
constexpr size_t kMaxCopiedByteCount = size_t{8} << 20;

size_t count_copied_bytes(std::span<const KeyRange> prefixes, std::span<const Value> values) {
  if (prefixes.empty() || values.empty()) return 0;
  size_t prefix_size = 0;
  for (const KeyRange& prefix : prefixes) prefix_size += prefix.start.size();
  const size_t value_size = get_row_memory_size(values) - values.size_bytes();
  return (values.size() - 1) * prefix_size + (prefixes.size() - 1) * value_size;
}

void append_value(const Value& value, const IndexKey* index_key, std::string& key) {
  index_key == nullptr ? append_key_value(value, key) : append_index_value(value, *index_key, key);
}

// Returns the characters that every match of the LIKE pattern starts with.
std::string get_pattern_prefix(std::string_view pattern) {
  std::string prefix;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == '%' || pattern[index] == '_') break;
    if (pattern[index] == '\\' && ++index == pattern.size()) break;
    prefix += pattern[index];
  }
  return prefix;
}

// The encodings that follow the key prefix. An empty one is no bound.
struct EncodedBounds {
  std::string lower;
  std::string upper;
  bool is_lower_inclusive = true;
  bool is_upper_inclusive = true;
  bool matches_nothing = false;
};

EncodedBounds encode_bounds(const ColumnRestriction& restriction, TypeId type,
                            const IndexKey* index_key, EvaluationContext& context) {
  EncodedBounds bounds;
  if (restriction.like_pattern) {
    const Value pattern = evaluate_expression(*restriction.like_pattern, {}, context);
    if (pattern.is_null()) return {.matches_nothing = true};
    if (const std::string prefix = get_pattern_prefix(pattern.get_string()); !prefix.empty()) {
      append_value(Value::from_string(prefix), index_key, bounds.lower);
      bounds.lower.resize(bounds.lower.size() - kKeyStringTerminatorSize);
      bounds.upper = bounds.lower;
      return bounds;
    }
  }
  // A bound that no column value equals, such as 7.4 for an integer, is left to the filter.
  const auto encode_bound = [&](const ExpressionPtr& bound, std::string& key) {
    if (!bound) return false;
    const Value value = evaluate_expression(*bound, {}, context);
    bounds.matches_nothing |= value.is_null();
    const auto converted = convert_value_exactly(value, bound->type.id, type);
    if (converted) append_value(*converted, index_key, key);
    return converted.has_value();
  };
  if (encode_bound(restriction.lower_bound, bounds.lower)) {
    bounds.is_lower_inclusive = restriction.is_lower_inclusive;
  }
  if (encode_bound(restriction.upper_bound, bounds.upper)) {
    bounds.is_upper_inclusive = restriction.is_upper_inclusive;
  }
  if (index_key == nullptr || !restriction.is_not_null) return bounds;
  if (bounds.lower.empty()) bounds.lower = kIndexValueTag;
  if (bounds.upper.empty()) bounds.upper = kIndexValueTag;
  if (index_key->is_descending) {
    std::swap(bounds.lower, bounds.upper);
    std::swap(bounds.is_lower_inclusive, bounds.is_upper_inclusive);
  }
  return bounds;
}

}  // namespace

KeyRangeSelection::KeyRangeSelection(const ScanNode& scan, ExecutionContext& context)
    : context_(context), ranges_(1) {
  const RelationDescriptor& table = *scan.relation;
  KeyColumns columns;
  for (const uint32_t index : table.primary_key) {
    columns.push_back(
        {find_restriction(scan, index), table.columns[index].type.id, nullptr,
         table.is_hash_distributed() && index == table.placement.distribution_column});
  }
  if (table.partitioning) {
    select_partition_ranges(scan, columns);
  } else if (!columns.empty()) {
    select_ranges(scan, columns, /*is_unique=*/true);
  }
}

void KeyRangeSelection::select_partition_ranges(const ScanNode& scan, const KeyColumns& columns) {
  ranges_.clear();
  for (const uint32_t number : select_partitions(scan, context_))
    ranges_.push_back({.start = encode_storage_number(number)});
  partition_count_ = ranges_.size();
  select_ranges(scan, columns, /*is_unique=*/!columns.empty());
  if (has_range_shards()) return;
  // Whole partitions with consecutive numbers take one seek.
  for (KeyRange& range : std::exchange(ranges_, {})) {
    const bool is_adjacent = !ranges_.empty() && range.start.size() == kStorageNumberSize &&
                             ranges_.back().end == range.start;
    if (is_adjacent) {
      ranges_.back().end = std::move(range.end);
    } else {
      ranges_.push_back(std::move(range));
    }
  }
}

KeyRangeSelection::KeyRangeSelection(const ScanNode& scan, const IndexAccess& access,
                                     char entry_tag, ExecutionContext& context)
    : context_(context), ranges_{{.start = std::string(1, entry_tag)}} {
  const RelationDescriptor& table = *scan.relation;
  const IndexDescriptor& index = access.index.descriptor;
  KeyColumns columns;
  for (size_t position = 0; position < index.keys.size(); ++position) {
    const IndexKey& key = index.keys[position];
    columns.push_back(
        {position < access.restrictions.size() ? &access.restrictions[position] : nullptr,
         access.index.keys[position]->type.id, &key,
         table.is_hash_distributed() && key.column == table.placement.distribution_column});
  }
  select_ranges(scan, columns, index.has_unique_entries());
}

void KeyRangeSelection::select_ranges(const ScanNode& scan, const KeyColumns& columns,
                                      bool is_unique) {
  try {
    append_key_columns(columns, is_unique);
    std::ranges::sort(range_shards_);
  } catch (const SqlError&) {
    if (!is_never_true(scan.filter, context_)) throw;
    ranges_.clear();
    range_shards_.clear();
  }
}

void KeyRangeSelection::append_key_columns(const KeyColumns& columns, bool is_unique) {
  for (const KeyColumn& column : columns) {
    const ColumnRestriction* restriction = column.restriction;
    if (const std::optional<ValueList> values = list_short_range(column)) {
      append_key_column(*values, column);
      continue;
    }
    if (!has_values(restriction, context_)) {
      if (restriction == nullptr || !restriction->is_null) return apply_bounds(column);
      append_key_column(ValueList(1), column);
      is_unique = false;
      continue;
    }
    ValueList values = evaluate_equal_values(*restriction, column.type, context_);
    const size_t max_range_count =
        is_key_set(*restriction) ? kMaxKeySetExpansion * std::max(ranges_.size(), values.size())
                                 : kMaxCombinedRangeCount;
    if (ranges_.size() > 1 && values.size() > 1 &&
        ranges_.size() * values.size() > max_range_count) {
      return apply_bounds({});
    }
    if (count_copied_bytes(ranges_, values) > kMaxCopiedByteCount) return apply_bounds({});
    if (column.index_key != nullptr && column.index_key->is_descending)
      std::ranges::reverse(values);
    append_key_column(values, column);
  }
  has_all_key_values_ = true;
  if (!is_unique) return apply_bounds({});
  for (KeyRange& range : ranges_) range.is_single_key = true;
}

std::optional<ValueList> KeyRangeSelection::list_short_range(const KeyColumn& column) const {
  constexpr size_t kMaxValueCount = 256;
  if (!column.is_distribution_column || column.index_key != nullptr ||
      is_equality(column.restriction) || ranges_.size() != 1 || context_.access == nullptr ||
      context_.access->get_shards().size() == 1) {
    return std::nullopt;
  }
  const std::optional<ValueList> values =
      list_range_values(column.restriction, column.type, kMaxValueCount, context_);
  if (!values) return std::nullopt;
  ValueList local_values;
  std::ranges::copy_if(*values, std::back_inserter(local_values), [&](const Value& value) {
    return find_shard_index(context_.access->get_shards(),
                            get_shard_for_value(value, context_.shard_count))
        .has_value();
  });
  return local_values;
}

void KeyRangeSelection::append_key_column(std::span<const Value> values, const KeyColumn& column) {
  if (values.size() == 1) {
    for (KeyRange& range : ranges_) append_value(values[0], column.index_key, range.start);
    return;
  }
  const std::vector<KeyRange> prefixes = std::exchange(ranges_, {});
  const auto prefix_shards = std::exchange(range_shards_, {});
  for (size_t index = 0; index < prefixes.size(); ++index) {
    for (const Value& value : values) {
      if (column.is_distribution_column) {
        range_shards_.emplace_back(get_shard_for_value(value, context_.shard_count),
                                   ranges_.size());
      } else if (!prefix_shards.empty()) {
        range_shards_.emplace_back(prefix_shards[index].first, ranges_.size());
      }
      append_value(value, column.index_key, ranges_.emplace_back(prefixes[index]).start);
    }
  }
}

void KeyRangeSelection::apply_bounds(const KeyColumn& column) {
  const EncodedBounds bounds =
      column.restriction == nullptr
          ? EncodedBounds{}
          : encode_bounds(*column.restriction, column.type, column.index_key, context_);
  if (ranges_.size() > 1 &&
      ranges_.size() * (bounds.lower.size() + bounds.upper.size()) > kMaxCopiedByteCount) {
    return apply_bounds({});
  }
  for (KeyRange& range : ranges_) {
    range.end = range.start + bounds.upper;
    if (bounds.is_upper_inclusive) range.end = get_prefix_successor(range.end);
    range.start += bounds.lower;
    if (!bounds.is_lower_inclusive) {
      range.start = std::max(range.start, get_prefix_successor(range.start));
    }
  }
  // All ranges have the same bounds after their prefixes, so all are empty if one is.
  if (bounds.matches_nothing ||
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

std::vector<ShardKey> KeyRangeSelection::list_single_keys() const {
  std::vector<ShardKey> keys(ranges_.size());
  for (const auto& [shard_id, index] : range_shards_) {
    if (const auto shard_index = find_shard_index(context_.access->get_shards(), shard_id))
      keys[index] = {*shard_index, ranges_[index].start};
  }
  std::erase_if(keys, [](const ShardKey& key) { return key.key.data() == nullptr; });
  return keys;
}

void KeyRangeSelection::remove_keys_before(const std::string& key, bool is_backward) {
  const auto range = std::ranges::upper_bound(ranges_, key, {}, &KeyRange::start) - 1;
  if (is_backward) {
    range->end = key + '\0';
    ranges_.erase(range + 1, ranges_.end());
  } else {
    range->start = key;
    ranges_.erase(ranges_.begin(), range);
  }
}

std::vector<KeyRange> KeyRangeSelection::copy_numbered_ranges(std::string_view input) const {
  // The values can have been too many to combine with each partition.
  if (!has_all_key_values_ || partition_count_ == 0) return ranges_;
  const size_t value_count = ranges_.size() / partition_count_;
  std::vector<KeyRange> ranges;
  for (size_t partition_index = 0; partition_index < partition_count_; ++partition_index) {
    for (std::string_view indexes = input; !indexes.empty();) {
      const auto index = static_cast<size_t>(decode_value(indexes).get_integer());
      if (index >= value_count) {
        throw SqlError(SqlState::kProtocolViolation, "request names key range {} of {}", index,
                       value_count);
      }
      ranges.push_back(ranges_[(partition_index * value_count) + index]);
    }
  }
  return ranges;
}

}  // namespace tessera
