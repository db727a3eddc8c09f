#include "sql/executor/operators/row_set.h"

#include <algorithm>
#include <utility>

namespace tessera {

RowSet::~RowSet() {
  if (row_count_ * (key_column_count_ + initial_payload_.size()) > kMaxInlineFreedValueCount)
    destroy_in_background(std::pair(std::move(chunks_), std::move(slots_)));
}

size_t RowSet::find_slot(std::span<const Value> key, uint32_t hash) const {
  const size_t mask = slots_.size() - 1;
  for (size_t index = hash & mask;; index = (index + 1) & mask) {
    const Slot slot = slots_[index];
    if (slot.row_number == 0) return index;
    if (slot.hash == hash &&
        std::equal(key.begin(), key.end(), get_row(slot.row_number - 1).begin(),
                   [](const Value& left, const Value& right) {
                     return compare_values(left, right) == 0;
                   })) {
      return index;
    }
  }
}

void RowSet::grow_slots() {
  const std::vector<Slot> old_slots =
      std::exchange(slots_, std::vector<Slot>(std::max<size_t>(2 * slots_.size(), 8)));
  const size_t mask = slots_.size() - 1;
  for (const Slot slot : old_slots) {
    if (slot.row_number == 0) continue;
    size_t index = slot.hash & mask;
    while (slots_[index].row_number != 0) index = (index + 1) & mask;
    slots_[index] = slot;
  }
}

RowSet::InsertResult RowSet::insert_row(std::span<const Value> key, uint64_t hash) {
  if (2 * row_count_ >= slots_.size()) grow_slots();
  Slot& slot = slots_[find_slot(key, shorten_hash(hash))];
  if (slot.row_number != 0) return {slot.row_number - 1, false};
  if (row_count_ == chunks_.size() * kChunkRowCount) {
    chunks_.emplace_back().reset_rows(key_column_count_ + initial_payload_.size());
    if (row_count_ > 0) chunks_.back().reserve_rows(kChunkRowCount);
  }
  const std::span<Value> row = chunks_[row_count_ / kChunkRowCount].append_row();
  std::ranges::copy(initial_payload_, std::ranges::copy(key, row.begin()).out);
  slot = {shorten_hash(hash), static_cast<uint32_t>(++row_count_)};
  memory_.reserve_bytes(get_row_memory_size(row) + 3 * sizeof(Slot));
  return {row_count_ - 1, true};
}

std::optional<size_t> RowSet::find_row(std::span<const Value> key, uint64_t hash) const {
  if (slots_.empty()) return std::nullopt;
  const Slot slot = slots_[find_slot(key, shorten_hash(hash))];
  return slot.row_number == 0 ? std::nullopt : std::optional<size_t>(slot.row_number - 1);
}

void RowSet::prefetch_rows(std::span<const uint64_t> hashes) const {
  constexpr size_t kCachedRowCount = 4 * kChunkRowCount;
  constexpr size_t kCacheLineSize = 64;
  constexpr size_t kMaxPrefetchSize = 3 * kCacheLineSize;
  if (row_count_ <= kCachedRowCount) return;
  const size_t mask = slots_.size() - 1;
  for (const uint64_t hash : hashes) __builtin_prefetch(&slots_[shorten_hash(hash) & mask]);
  for (const uint64_t hash : hashes) {
    size_t index = shorten_hash(hash) & mask;
    while (slots_[index].row_number != 0 && slots_[index].hash != shorten_hash(hash)) {
      index = (index + 1) & mask;
    }
    if (slots_[index].row_number == 0) continue;
    const std::span<const std::byte> bytes = std::as_bytes(get_row(slots_[index].row_number - 1));
    const size_t size = std::min(bytes.size(), kMaxPrefetchSize);
    for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
      __builtin_prefetch(&bytes[offset]);
    }
    __builtin_prefetch(&bytes[size - 1]);
  }
}

void RowSet::clear_rows() {
  chunks_.clear();
  slots_ = std::vector<Slot>();
  row_count_ = 0;
  memory_.release_all_bytes();
}

}  // namespace tessera
