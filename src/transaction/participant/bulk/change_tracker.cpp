#include "transaction/participant/bulk/change_tracker.h"

#include <algorithm>

#include "types/row_codec.h"

namespace tessera {
namespace {

// An element of the tree, and its share of a partly filled node.
constexpr size_t kKeyOverhead = 64;
// Bounds the time for which one call occupies the event loop.
constexpr size_t kMaxBatchSize = size_t{64} << 10;

}  // namespace

void ChangeTracker::record_commit(ShardTransaction& writer, Timestamp commit_timestamp) {
  if (failure_ || !writer.writes.has_changes() || writer.id == owner_id_) return;
  try {
    if (writer.spill && writer.locks.find_relation_lock(table_id_) != nullptr) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not copy the table: a large transaction has changed it concurrently");
    }
    for (const auto& row : writer.locks.rows) {
      const auto& [relation_id, key] = row->first;
      if (relation_id != table_id_) continue;
      const auto [entry, is_new] = timestamps_.try_emplace(key);
      // Increments commit out of timestamp order.
      entry->second = std::max(entry->second, commit_timestamp);
      if (is_new) byte_count_ += key.size() + kKeyOverhead;
    }
    memory_charge_.set_size(memory_, owner_id_, byte_count_);
  } catch (SqlError& error) {
    failure_ = std::make_unique<SqlError>(std::move(error));
    failure_->detail =
        fmt::format("{} rows of the table changed while it was being copied.", timestamps_.size());
    timestamps_.clear();
    memory_charge_.set_size(memory_, owner_id_, 0);
  }
}

std::string ChangeTracker::take_keys(std::string_view start_key, Timestamp snapshot) {
  if (failure_) throw SqlError(*failure_);
  std::string keys;
  auto entry = timestamps_.lower_bound(std::string(start_key));
  while (entry != timestamps_.end() && keys.size() < kMaxBatchSize) {
    encode_value(Value::from_string(entry->first), keys);
    if (entry->second > snapshot) {
      ++entry;
    } else {
      byte_count_ -= entry->first.size() + kKeyOverhead;
      entry = timestamps_.erase(entry);
    }
  }
  memory_charge_.set_size(memory_, owner_id_, byte_count_);
  std::string batch;
  encode_value(entry == timestamps_.end() ? Value() : Value::from_string(entry->first), batch);
  return batch + keys;
}

}  // namespace tessera
