#include "sql/executor/operators/listed_keys.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string>

#include "sql/plan/row_batch.h"

namespace tessera {
namespace {

class ListedCursor final : public RowCursor {
 public:
  ListedCursor(ListedKeys& keys, ShardId end_shard_id, std::vector<ShardId>& row_shard_ids)
      : keys_(keys), row_shard_ids_(row_shard_ids) {
    size_t key_count = 0;
    while (key_count < keys.get_key_count() && keys.get_shard_id(key_count) < end_shard_id)
      ++key_count;
    later_key_count_ = keys.get_key_count() - key_count;
  }

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    rows.clear_rows();
    row_shard_ids_.clear();
    const size_t key_count = std::min({std::max<size_t>(max_row_count, 1), kMaxKeyCount,
                                       keys_.get_key_count() - later_key_count_});
    const size_t remaining_count = keys_.get_key_count() - key_count;
    while (keys_.get_key_count() > remaining_count && rows.get_byte_count() < kBatchByteCount)
      co_await keys_.read_rows(keys_.get_key_count() - remaining_count, rows, row_shard_ids_);
    co_return keys_.get_key_count() > later_key_count_;
  }

 private:
  // Their lookups take about one time slice.
  static constexpr size_t kMaxKeyCount = 128;

  ListedKeys& keys_;
  std::vector<ShardId>& row_shard_ids_;
  size_t later_key_count_;
};

}  // namespace

void ListedKeys::assign_keys(std::span<const ShardKey> keys) {
  const std::span<const ShardId> shard_ids = access_.get_shards();
  keys_.clear_rows();
  shard_ids_.clear();
  shard_ids_.reserve(keys.size());
  first_index_ = 0;
  for (const auto& [shard_index, key] : keys) {
    keys_.append_row(key, {});
    shard_ids_.push_back(shard_ids[shard_index]);
  }
}

bool ListedKeys::read_cached_rows(size_t key_count, RowBuffer& rows,
                                  std::vector<ShardId>& row_shard_ids) {
  absl::InlinedVector<RowLookup, kMaxGroupSize> entries;
  for (size_t index = 0; index < key_count; ++index)
    entries.push_back({get_shard_id(index), get_key(index), !index_id_, get_key(index)});
  if (index_id_) access_.find_cached_rows(*index_id_, entries);
  absl::InlinedVector<RowLookup, kMaxGroupSize> lookups;
  for (const RowLookup& entry : entries) {
    if (!entry.is_answered) break;
    if (entry.value) lookups.push_back({entry.shard_id, *entry.value});
  }
  access_.find_cached_rows(table_id_, lookups);
  const RowLookup* next_lookup = lookups.data();
  for (const RowLookup& entry : entries) {
    if (!entry.is_answered) return false;
    if (entry.value) {
      const RowLookup& lookup = *next_lookup++;
      if (!lookup.is_answered) return false;
      if (lookup.value) rows.append_row(lookup.key, *lookup.value);
      row_shard_ids.resize(rows.get_row_count(), lookup.shard_id);
    }
    ++first_index_;
  }
  return true;
}

Task<> ListedKeys::read_rows(size_t max_key_count, RowBuffer& rows,
                             std::vector<ShardId>& row_shard_ids) {
  if (read_cached_rows(std::min(max_key_count, group_size_), rows, row_shard_ids)) {
    group_size_ = std::min(2 * group_size_, kMaxGroupSize);
    co_return;
  }
  group_size_ = std::max<size_t>(group_size_ / 2, 1);
  ++miss_count_;
  const ShardId shard_id = get_shard_id(0);
  RowBuffer entries;
  if (index_id_) {
    co_await read_key(access_, shard_id, *index_id_, get_key(0), entries);
  } else {
    entries.append_row({}, get_key(0));
  }
  if (entries.get_row_count() > 0)
    co_await read_key(access_, shard_id, table_id_, entries.get_value(0), rows);
  row_shard_ids.resize(rows.get_row_count(), shard_id);
  ++first_index_;
  co_await access_.yield_if_needed();
}

Task<> read_key(ShardAccess& access, ShardId shard_id, RelationId relation_id, std::string_view key,
                RowBuffer& rows) {
  const auto cursor = access.open_cursor(shard_id, relation_id,
                                         {{.start = std::string(key), .is_single_key = true}});
  RowBuffer key_rows;
  for (bool has_more = true; has_more;) {
    has_more = co_await cursor->read_rows(1, key_rows);
    for (size_t index = 0; index < key_rows.get_row_count(); ++index)
      rows.append_row(key, key_rows.get_value(index));
  }
}

std::unique_ptr<RowCursor> open_listed_cursor(ListedKeys& keys, ShardId end_shard_id,
                                              std::vector<ShardId>& row_shard_ids) {
  return std::make_unique<ListedCursor>(keys, end_shard_id, row_shard_ids);
}

}  // namespace tessera
