#include "sql/executor/operators/join_hash_table.h"

#include <algorithm>
#include <bit>

#include "sql/executor/computation_step.h"

namespace tessera {

namespace {

bool has_null(std::span<const Value> key) { return std::ranges::any_of(key, &Value::is_null); }

}  // namespace

Task<> JoinHashTable::index_rows(const RowBatch& rows, const ExpressionList& key_expressions) {
  const size_t row_count = rows.get_row_count();
  memory_.release_all_bytes();
  memory_.reserve_bytes(row_count * (sizeof(Entry) + 2 * sizeof(uint32_t)));
  keys_.reset_rows(key_expressions.size());
  keys_.reserve_rows(row_count);
  for (size_t index = 0; index < row_count; ++index) {
    if ((index + 1) % kBatchRowCount == 0) co_await context_.yield_if_needed();
    const std::span<Value> key = keys_.append_row();
    const auto step = [&] {
      evaluate_expressions(key_expressions, rows.get_row(index), context_, key);
    };
    co_await ComputationStep(context_, step, has_operations(key_expressions));
    memory_.reserve_bytes(get_row_memory_size(key));
  }
  entries_.assign(row_count, {});
  buckets_.assign(std::bit_ceil(row_count + 1), kNoRow);
  has_keys_ = false;
  // Each row is inserted before its duplicates, so the last row is first.
  for (uint32_t index = row_count; index-- > 0;) {
    if ((index + 1) % kBatchRowCount == 0) co_await context_.yield_if_needed();
    const std::span<const Value> key = keys_.get_row(index);
    if (has_null(key)) continue;
    has_keys_ = true;
    Entry& entry = entries_[index];
    entry.hash = static_cast<uint32_t>(hash_row(key));
    uint32_t* link = &buckets_[entry.hash & (buckets_.size() - 1)];
    while (*link != kNoRow && !has_key(*link, entry.hash, key)) link = &entries_[*link].next_key;
    entry.next_duplicate = *link;
    if (*link != kNoRow) entry.next_key = entries_[*link].next_key;
    *link = index;
  }
}

bool JoinHashTable::has_key(uint32_t row_index, uint32_t hash, std::span<const Value> key) const {
  return entries_[row_index].hash == hash && are_rows_equal(keys_.get_row(row_index), key);
}

uint32_t JoinHashTable::find_first_row(std::span<const Value> key) const {
  const auto hash = static_cast<uint32_t>(hash_row(key));
  uint32_t index = buckets_[hash & (buckets_.size() - 1)];
  while (index != kNoRow && !has_key(index, hash, key)) index = entries_[index].next_key;
  return index;
}

Row JoinHashTable::list_key_values(size_t key_index) const {
  Row values;
  for (const uint32_t first_index : buckets_) {
    for (uint32_t index = first_index; index != kNoRow; index = entries_[index].next_key) {
      values.push_back(keys_.get_row(index)[key_index]);
    }
  }
  std::ranges::sort(values, is_value_less);
  values.erase(std::unique(values.begin(), values.end(), are_values_equal), values.end());
  return values;
}

}  // namespace tessera
