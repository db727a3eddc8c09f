#include "sql/executor/index/index_entries.h"

#include <utility>

#include "catalog/table_indexes.h"
#include "sql/executor/dml/constraints.h"
#include "sql/executor/index/exclusion_entries.h"
#include "sql/plan/index_key_scope.h"
#include "types/distribution.h"
#include "types/key_codec.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr char kFirstNullTag = 0;
constexpr char kLastNullTag = 2;

}  // namespace

BoundIndex::BoundIndex(const RelationDescriptor& table, uint32_t index_position,
                       ExpressionList key_values, ExpressionPtr condition)
    : position(index_position),
      descriptor(is_primary_key() ? make_primary_key_index(table) : table.indexes.at(position)),
      is_global(is_global_index(table, descriptor)),
      keys(std::move(key_values)),
      predicate(std::move(condition)) {
  for (const RetiredRows& rows : table.partitioning.get_tree().retired_rows) {
    if (std::ranges::count(rows.index_ids, descriptor.id) == 0)
      omitted_numbers.push_back(rows.storage_number);
  }
  std::ranges::sort(omitted_numbers);
  if (table.is_covered(descriptor.partition_oid)) return;
  storage_numbers.emplace();
  for (const PartitionScope scope : {PartitionScope::kSubtree, PartitionScope::kRetired}) {
    std::ranges::copy(table.partitioning.list_storage_numbers(descriptor.partition_oid, scope),
                      std::back_inserter(*storage_numbers));
  }
  std::ranges::sort(*storage_numbers);
}

void append_index_value(const Value& value, const IndexKey& key, std::string& output) {
  if (value.is_null()) {
    output += key.has_nulls_first ? kFirstNullTag : kLastNullTag;
  } else {
    output += kIndexValueTag;
    append_key_value(value, output, key.is_descending);
  }
}

void IndexEntry::assign_row(const BoundIndex& index, std::span<const Value> row,
                            std::string_view row_key, EvaluationContext& context) {
  key_.clear();
  const IndexKeyScope scope(context.functions);
  if (!index.covers_row(row_key) || !evaluate_condition(index.predicate, row, context)) return;
  values_.resize(index.keys.size());
  evaluate_expressions(index.keys, row, context, values_);
  key_ += kLocalEntryTag;
  is_constrained_ = index.descriptor.is_unique;
  for (size_t position = 0; position < values_.size(); ++position) {
    if (index.descriptor.keys[position].tests_overlap) continue;
    append_index_value(values_[position], index.descriptor.keys[position], key_);
    is_constrained_ &= !values_[position].is_null() || index.descriptor.has_equal_nulls;
  }
  values_end_ = key_.size();
  if (index.descriptor.is_exclusion) {
    const std::optional<size_t> position = index.descriptor.find_overlap_key();
    if (!is_constrained_ || (position && !append_range_key(values_[*position], key_)))
      return key_.clear();
  }
  row_key_start_ = key_.size();
  if (!is_constrained_ || index.descriptor.is_verified_later()) key_ += row_key;
}

std::string IndexEntry::make_global_key(ShardId row_shard) const {
  std::string key = key_;
  key[0] = kGlobalEntryTag;
  if (!is_unique()) key.insert(row_key_start_, encode_row_shard(row_shard));
  return key;
}

std::string IndexEntry::make_key_prefix(char entry_tag) const {
  return entry_tag + key_.substr(1, values_end_ - 1);
}

ShardId IndexEntry::get_global_shard(uint32_t shard_count) const {
  return get_global_entry_shard(std::string_view(key_).substr(0, values_end_), shard_count);
}

ShardId get_global_entry_shard(std::string_view key_prefix, uint32_t shard_count) {
  return get_shard_for_value(Value::from_string(key_prefix.substr(1)), shard_count);
}

std::string encode_row_shard(ShardId shard_id) {
  static_assert(kShardIdBitCount <= 16);
  return {static_cast<char>(shard_id >> 8), static_cast<char>(shard_id)};
}

ShardId decode_row_shard(std::string_view value) {
  if (value.size() != 2) {
    throw SqlError(SqlState::kIndexCorrupted, "global index entry has {} bytes; expected 2",
                   value.size());
  }
  return (static_cast<uint8_t>(value[0]) << 8) | static_cast<uint8_t>(value[1]);
}

SqlError make_unique_violation_error(const RelationDescriptor& table, const BoundIndex& index,
                                     std::span<const Value> values, const FormatContext& context) {
  std::vector<std::string> texts;
  for (size_t position = 0; position < values.size(); ++position) {
    texts.push_back(format_value(values[position], index.keys.at(position)->type.id, context));
  }
  return make_duplicate_key_error(table, index.descriptor, texts);
}

void GlobalEntryOperation::encode_operation(std::string& output) const {
  for (const int64_t number : {static_cast<int64_t>(kind), static_cast<int64_t>(index_id),
                               int64_t{entry_shard}, int64_t{row_shard}, ordinal}) {
    encode_value(Value::from_integer(number), output);
  }
  encode_value(Value::from_string(key), output);
  encode_value(Value::from_integer(std::ssize(values)), output);
  for (const Value& value : values) encode_value(value, output);
  encode_value(Value::from_string(row_key), output);
}

GlobalEntryOperation GlobalEntryOperation::decode_operation(std::string_view& input) {
  GlobalEntryOperation operation;
  operation.kind = static_cast<Kind>(decode_value(input).get_integer());
  operation.index_id = decode_value(input).get_integer();
  operation.entry_shard = decode_value(input).get_integer();
  operation.row_shard = decode_value(input).get_integer();
  operation.ordinal = decode_value(input).get_integer();
  operation.key = decode_value(input).get_string();
  for (int64_t count = decode_value(input).get_integer(); count > 0; --count)
    operation.values.push_back(decode_value(input));
  operation.row_key = decode_value(input).get_string();
  return operation;
}

GlobalEntryOperation::Encoded GlobalEntryOperation::split_operation(std::string_view& input) {
  const char* const start = input.data();
  Encoded operation;
  operation.kind = static_cast<Kind>(decode_value(input).get_integer());
  operation.index_id = decode_value(input).get_integer();
  operation.entry_shard = decode_value(input).get_integer();
  skip_values(input, 1);
  operation.ordinal = decode_value(input).get_integer();
  const char* const key_start = input.data();
  skip_values(input, 1);
  operation.encoded_key = {key_start, input.data()};
  const int64_t value_count = decode_value(input).get_integer();
  operation.has_values = value_count > 0;
  // `values` and `row_key`.
  skip_values(input, value_count + 1);
  operation.bytes = {start, input.data()};
  return operation;
}

void require_current_entries(const IndexDescriptor& index) {
  if (!index.has_outdated_entries || index.state != IndexState::kValid) return;
  throw SqlError(SqlState::kSerializationFailure,
                 R"(index "{}" has not been rebuilt since the upgrade)", index.name)
      .with_detail("The coordinators rebuild it. If that has failed, REINDEX shows the cause.");
}

}  // namespace tessera
