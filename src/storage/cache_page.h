#pragma once

#include <boost/intrusive/list_hook.hpp>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/prefetch.h"
#include "storage/key_head.h"
#include "storage/mvcc_store.h"
#include "storage/record_index.h"

namespace tessera {

// The newest version of a row. Views are valid until the cache changes.
struct CachedRow {
  std::string_view key;
  Timestamp commit_timestamp = 0;
  // Empty for a tombstone, and if `is_value_omitted`.
  std::optional<std::string_view> value;
  bool is_value_omitted = false;

  // False if a read at `snapshot` needs a version that the cache does not have.
  [[nodiscard]] bool can_respond(Timestamp snapshot) const {
    return commit_timestamp <= snapshot && !is_value_omitted;
  }
};

// The newest version of every row in one key range of a table, sorted. A key of the range that is
// not here has no version above the garbage collection horizon.
class CachePage : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // An empty `end_key` is unbounded.
  CachePage(TableShard table, std::string start_key, std::string end_key)
      : table(table),
        start_key(std::move(start_key)),
        end_head_(end_key),
        end_key_(std::move(end_key)) {}

  [[nodiscard]] const std::string& get_end_key() const { return end_key_; }
  void set_end_key(std::string_view end_key);
  [[nodiscard]] bool is_before_end(std::string_view key) const;
  [[nodiscard]] size_t get_row_count() const { return slots_.size(); }
  // Returns the index of the first row at or after `key`.
  [[nodiscard]] size_t find_lower_bound(std::string_view key) const;
  [[nodiscard]] CachedRow get_row(size_t index) const {
    return decode_record(slots_[index].offset);
  }
  // Uses the hash index, so it reads no slot.
  [[nodiscard]] std::optional<CachedRow> find_row(std::string_view key) const;
  // These two start to load what find_row reads first and second.
  void prefetch_bucket(std::string_view key) const { index_.prefetch_bucket(key); }
  void prefetch_record(std::string_view key) const;
  // Starts to load the beginning of a row into the CPU's cache. `index` can be past the last row.
  void prefetch_row(size_t index) const {
    if (index >= slots_.size()) return;
    prefetch_bytes(records_.data() + slots_[index].offset,
                   std::min<size_t>(slots_[index].size, kPrefetchedRecordSize));
  }
  [[nodiscard]] size_t get_record_byte_count() const { return records_.size() - garbage_size_; }
  [[nodiscard]] size_t get_memory_size() const;

  // Stores `row`, unless the page has a newer version of it.
  void write_row(const CachedRow& row, Timestamp horizon);
  // Adds `row`, whose key is above all others. compact_records must follow the last call.
  void append_row(const CachedRow& row);
  // Moves the rows from `index` on, and their key range, into a new page.
  std::unique_ptr<CachePage> split_page(size_t index, Timestamp horizon);
  // Frees unused space and the tombstones up to `horizon`. Reserves `extra_size` bytes.
  void compact_records(Timestamp horizon, size_t extra_size);

  const TableShard table;
  const std::string start_key;
  // Set by reads, and cleared by the eviction clock.
  bool is_referenced = false;

 private:
  static constexpr size_t kPrefetchedRecordSize = 256;
  static constexpr uint32_t kOmittedValue = UINT32_MAX - 1;
  static constexpr uint32_t kTombstone = UINT32_MAX;

  // The key and the value follow it.
  struct RecordHeader {
    Timestamp commit_timestamp;
    uint32_t key_size;
    uint32_t value_size;
  };
  struct Slot {
    KeyHead<2> head;
    uint32_t offset;
    uint32_t size;
  };

  [[nodiscard]] CachedRow decode_record(size_t offset) const {
    const char* record = records_.data() + offset;
    RecordHeader header;
    std::memcpy(&header, record, sizeof(header));
    const char* key = record + sizeof(header);
    CachedRow row{.key = {key, header.key_size},
                  .commit_timestamp = header.commit_timestamp,
                  .is_value_omitted = header.value_size == kOmittedValue};
    if (header.value_size < kOmittedValue) row.value = {key + header.key_size, header.value_size};
    return row;
  }
  static size_t get_record_size(const CachedRow& row);
  void encode_record(const CachedRow& row, size_t offset);
  Slot append_record(const CachedRow& row);
  // Returns the offset of the record of `key`, or nothing.
  [[nodiscard]] std::optional<size_t> find_record(std::string_view key) const;

  KeyHead<2> end_head_;
  std::string end_key_;
  std::vector<Slot> slots_;
  std::string records_;
  RecordIndex index_;
  size_t garbage_size_ = 0;
};

}  // namespace tessera
