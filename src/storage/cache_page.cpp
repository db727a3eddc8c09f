#include "storage/cache_page.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace tessera {

size_t CachePage::find_lower_bound(std::string_view key) const {
  constexpr size_t kPrefetchCount = 8;
  const KeyHead<2> head(key);
  size_t first_index = 0;
  for (size_t count = slots_.size(), step_count = 0; count > 0; ++step_count) {
    // The slots of the next three steps are loaded in parallel.
    for (size_t index = 1; step_count % 3 == 0 && index < kPrefetchCount; ++index) {
      __builtin_prefetch(&slots_[first_index + count * index / kPrefetchCount]);
    }
    const size_t index = first_index + count / 2;
    const std::strong_ordering order = slots_[index].head.compare_to(head);
    if (std::is_eq(order)) prefetch_row(index);
    if (std::is_eq(order) ? get_row(index).key < key : std::is_lt(order)) {
      first_index = index + 1;
      count -= count / 2 + 1;
    } else {
      count /= 2;
    }
  }
  return first_index;
}

std::optional<size_t> CachePage::find_record(std::string_view key) const {
  return index_.find_offset(key, [&](size_t offset) {
    prefetch_bytes(records_.data() + offset, kPrefetchedRecordSize);
    return decode_record(offset).key == key;
  });
}

void CachePage::prefetch_record(std::string_view key) const {
  constexpr size_t kShortRecordSize = 128;
  if (const auto offset = index_.find_offset(key, [](size_t /*offset*/) { return true; }))
    prefetch_bytes(records_.data() + *offset, kShortRecordSize);
}

std::optional<CachedRow> CachePage::find_row(std::string_view key) const {
  const std::optional<size_t> offset = find_record(key);
  return offset ? std::optional(decode_record(*offset)) : std::nullopt;
}

bool CachePage::is_before_end(std::string_view key) const {
  if (end_key_.empty()) return true;
  const std::strong_ordering order = KeyHead<2>(key).compare_to(end_head_);
  return std::is_eq(order) ? key < end_key_ : std::is_lt(order);
}

void CachePage::set_end_key(std::string_view end_key) {
  end_key_ = end_key;
  end_head_ = KeyHead<2>(end_key);
}

size_t CachePage::get_memory_size() const {
  // The allocator's size classes add an eighth on average.
  constexpr size_t kIndexEntrySize = 48;
  return (sizeof(*this) + kIndexEntrySize + start_key.size() + end_key_.size() +
          slots_.capacity() * sizeof(Slot) + records_.capacity() + index_.get_memory_size()) *
         9 / 8;
}

size_t CachePage::get_record_size(const CachedRow& row) {
  return sizeof(RecordHeader) + row.key.size() + (row.value ? row.value->size() : 0);
}

void CachePage::encode_record(const CachedRow& row, size_t offset) {
  RecordHeader header{row.commit_timestamp, static_cast<uint32_t>(row.key.size()),
                      row.is_value_omitted ? kOmittedValue : kTombstone};
  if (row.value) header.value_size = row.value->size();
  std::memcpy(records_.data() + offset, &header, sizeof(header));
  char* value =
      std::copy_n(row.key.data(), row.key.size(), records_.data() + offset + sizeof(header));
  if (row.value) row.value->copy(value, row.value->size());
}

CachePage::Slot CachePage::append_record(const CachedRow& row) {
  const Slot slot{KeyHead<2>(row.key), static_cast<uint32_t>(records_.size()),
                  static_cast<uint32_t>(get_record_size(row))};
  records_.resize(slot.offset + slot.size);
  encode_record(row, slot.offset);
  return slot;
}

void CachePage::append_row(const CachedRow& row) { slots_.push_back(append_record(row)); }

void CachePage::write_row(const CachedRow& row, Timestamp horizon) {
  const size_t size = get_record_size(row);
  std::optional<size_t> old_offset = find_record(row.key);
  if (old_offset) {
    const CachedRow old_row = decode_record(*old_offset);
    if (old_row.commit_timestamp > row.commit_timestamp) return;
    if (get_record_size(old_row) == size) return encode_record(row, *old_offset);
  }
  size_t index = find_lower_bound(row.key);
  if (old_offset) {
    Slot& slot = slots_[index];
    if (size < slot.size) {
      garbage_size_ += std::exchange(slot.size, size) - size;
      return encode_record(row, slot.offset);
    }
    garbage_size_ += slot.size;
    slots_.erase(slots_.begin() + static_cast<ptrdiff_t>(index));
  }
  if (records_.size() + size > records_.capacity() || slots_.size() == slots_.capacity()) {
    compact_records(horizon, size + get_record_byte_count() / 4);
    index = find_lower_bound(row.key);
    old_offset.reset();
  }
  const Slot slot = append_record(row);
  slots_.insert(slots_.begin() + static_cast<ptrdiff_t>(index), slot);
  index_.set_offset(row.key, slot.offset, old_offset);
}

std::unique_ptr<CachePage> CachePage::split_page(size_t index, Timestamp horizon) {
  auto page = std::make_unique<CachePage>(table, std::string(get_row(index).key), end_key_);
  set_end_key(page->start_key);
  const size_t row_count = slots_.size();
  for (size_t moved_index = index; moved_index < row_count; ++moved_index) {
    page->append_row(get_row(moved_index));
    garbage_size_ += slots_[moved_index].size;
  }
  slots_.erase(slots_.begin() + static_cast<ptrdiff_t>(index), slots_.end());
  compact_records(horizon, 0);
  page->compact_records(horizon, 0);
  return page;
}

void CachePage::compact_records(Timestamp horizon, size_t extra_size) {
  std::vector<Slot> slots;
  slots.reserve(slots_.size() + (extra_size > 0 ? 1 + slots_.size() / 4 : 0));
  std::string records;
  records.reserve(get_record_byte_count() + extra_size);
  index_ = RecordIndex(slots.capacity(), records.capacity());
  for (size_t index = 0; index < slots_.size(); ++index) {
    const CachedRow row = get_row(index);
    if (!row.value && row.can_respond(horizon)) continue;
    const Slot& slot = slots_[index];
    slots.push_back({slot.head, static_cast<uint32_t>(records.size()), slot.size});
    index_.set_offset(row.key, records.size());
    records.append(records_, slot.offset, slot.size);
  }
  slots_.swap(slots);
  records_.swap(records);
  garbage_size_ = 0;
}

}  // namespace tessera
