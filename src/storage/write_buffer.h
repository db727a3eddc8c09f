#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/key_value_store.h"

namespace tessera {

// The sorted writes of one event loop that the KeyValueStore does not have yet. It takes the place
// of RocksDB's memtable (journal/storage-engine.md). Once it is no longer written, any thread may
// read it.
class WriteBuffer {
  struct Entry {
    // The first bytes of the key, zero-padded, so that most comparisons stay in the tree node.
    std::array<uint64_t, 3> key_words;
    // The value follows the key in memory. Mutable because an overwrite keeps the order.
    mutable const char* data;
    uint32_t key_size;
    mutable uint32_t value_size;

    explicit Entry(std::string_view key);
    [[nodiscard]] std::string_view get_key() const { return {data, key_size}; }
    bool operator<(const Entry& other) const;
  };
  using EntrySet = absl::btree_set<Entry>;

 public:
  // Tombstones are entries with an empty value. A write to the buffer invalidates the position.
  class Cursor final : public KeyValueCursor {
   public:
    explicit Cursor(const WriteBuffer& buffer)
        : entries_(buffer.entries_), position_(entries_.end()) {}

    void seek_key(std::string_view key) override;
    void move_next() override { ++position_; }
    [[nodiscard]] bool is_valid() const override { return position_ != entries_.end(); }
    [[nodiscard]] bool is_incomplete() const override { return false; }
    [[nodiscard]] std::string_view get_key() const override { return position_->get_key(); }
    [[nodiscard]] std::string_view get_value() const override {
      return {position_->data + position_->key_size, position_->value_size};
    }

   private:
    const EntrySet& entries_;
    EntrySet::const_iterator position_;
  };

  // Stores kValueTag and `payload` under `key`, or a tombstone if `payload` is empty.
  void write_entry(std::string_view key, std::optional<std::string_view> payload);
  // Deletes the entries that start with `prefix`: here, in older buffers and in the store.
  void delete_prefix(const std::string& prefix);
  // True if delete_prefix has deleted `key` from older buffers and the store.
  [[nodiscard]] bool has_deleted_prefix(std::string_view key) const;
  // Calls `function` with each deleted prefix that starts with `outer_prefix`.
  template <typename Function>
  void for_each_deleted_prefix(const std::string& outer_prefix, const Function& function) const {
    for (auto position = deleted_prefixes_.lower_bound(outer_prefix);
         position != deleted_prefixes_.end() && position->starts_with(outer_prefix); ++position) {
      function(*position);
    }
  }
  // Adds the contents to `batch`, except for versions that are garbage at `horizon`.
  void fill_batch(KeyValueBatch& batch, Timestamp horizon) const;

  // Returns the approximate memory use, which is 0 only if nothing has been written.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns the part of it that the rows and kShardState records of `shard_id` have caused.
  [[nodiscard]] size_t get_shard_byte_count(ShardId shard_id) const {
    return shard_id < shard_byte_counts_.size() ? shard_byte_counts_[shard_id] : 0;
  }

  // The buffer that took the writes after this one. A reader that holds a buffer therefore reaches
  // all later writes, even if their buffers are committed while it is suspended.
  std::shared_ptr<WriteBuffer> newer_buffer;

 private:
  std::pmr::monotonic_buffer_resource arena_{std::pmr::new_delete_resource()};
  EntrySet entries_;
  // No element is a prefix of another.
  absl::btree_set<std::string> deleted_prefixes_;
  size_t byte_count_ = 0;
  std::vector<size_t> shard_byte_counts_;
};

}  // namespace tessera
