#include "storage/cache_page.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace tessera {

size_t CachePage::find_lower_bound(std::string_view key) const {
  const KeyHead<2> head(key);
  return std::ranges::partition_point(slots_,
                                      [&](const Slot& slot) {
                                        const auto order = slot.head.compare_to(head);
                                        return std::is_eq(order)
                                                   ? get_row(&slot - slots_.data()).key < key
                                                   : std::is_lt(order);
                                      }) -
         slots_.begin();
}

size_t CachePage::get_memory_size() const {
  // The allocator's size classes add an eighth on average.
  constexpr size_t kIndexEntrySize = 48;
  return (sizeof(*this) + kIndexEntrySize + start_key.size() + end_key.size() +
          slots_.capacity() * sizeof(Slot) + records_.capacity()) *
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
  char* value = std::ranges::copy(row.key, records_.data() + offset + sizeof(header)).out;
  if (row.value) std::ranges::copy(*row.value, value);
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
  size_t index = find_lower_bound(row.key);
  if (index < slots_.size() && get_row(index).key == row.key) {
    if (get_row(index).commit_timestamp > row.commit_timestamp) return;
    Slot& slot = slots_[index];
    if (size <= slot.size) {
      garbage_size_ += slot.size - std::exchange(slot.size, size);
      return encode_record(row, slot.offset);
    }
    garbage_size_ += slot.size;
    slots_.erase(slots_.begin() + static_cast<ptrdiff_t>(index));
  }
  if (records_.size() + size > records_.capacity() || slots_.size() == slots_.capacity()) {
    compact_records(horizon, size + get_record_byte_count() / 4);
    index = find_lower_bound(row.key);
  }
  slots_.insert(slots_.begin() + static_cast<ptrdiff_t>(index), append_record(row));
}

std::unique_ptr<CachePage> CachePage::split_page(size_t index, Timestamp horizon) {
  auto page = std::make_unique<CachePage>(table, std::string(get_row(index).key), end_key);
  end_key = page->start_key;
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
  for (size_t index = 0; index < slots_.size(); ++index) {
    const CachedRow row = get_row(index);
    if (!row.value && row.can_answer(horizon)) continue;
    const Slot& slot = slots_[index];
    slots.push_back({slot.head, static_cast<uint32_t>(records.size()), slot.size});
    records.append(records_, slot.offset, slot.size);
  }
  slots_.swap(slots);
  records_.swap(records);
  garbage_size_ = 0;
}

}  // namespace tessera
