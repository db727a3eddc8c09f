#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/key_head.h"
#include "storage/key_value_store.h"
#include "storage/version_header.h"

namespace tessera {

// The writes of one event loop that the KeyValueStore does not have yet. It takes the place of
// RocksDB's memtable (journal/storage-engine.md). A write only appends to its shard's list, which
// is sorted when a cursor or a flush needs it; followers and cached rows need no cursor.
//
// Not thread-safe, except that fill_batch can run beside cursors once the writes have ended.
class WriteBuffer {
  // The key and the value follow it in memory.
  struct Write {
    const Write* previous;
    uint32_t key_size;
    // kPrefixDeletion if the key is an argument of delete_prefix.
    uint32_t value_size;

    [[nodiscard]] std::string_view get_key() const {
      return {reinterpret_cast<const char*>(this + 1), key_size};
    }
  };
  struct Entry {
    KeyHead<3> head;
    // The value follows the key in memory. Mutable because an overwrite keeps the order.
    mutable const char* data;
    uint32_t key_size;
    mutable uint32_t value_size;

    explicit Entry(std::string_view key, uint32_t value_size = 0)
        : head(key), data(key.data()), key_size(key.size()), value_size(value_size) {}
    [[nodiscard]] std::string_view get_key() const { return {data, key_size}; }
    [[nodiscard]] std::string_view get_value() const { return {data + key_size, value_size}; }
    std::strong_ordering operator<=>(const Entry& other) const;
  };
  using EntrySet = absl::btree_set<Entry>;
  // The rows and kShardState records of one shard, or all other entries.
  struct Partition {
    const Write* last_write = nullptr;
    size_t byte_count = 0;
    mutable size_t unindexed_count = 0;
    mutable std::unique_ptr<EntrySet> index;

    // Adds the unindexed writes to `index`.
    void update_index() const;
  };

 public:
  // Visits the entries of the seek key's partition. Tombstones are included. A write to the
  // buffer invalidates the position.
  class Cursor final : public KeyValueCursor {
   public:
    explicit Cursor(const WriteBuffer& buffer) : buffer_(buffer) {}

    void seek_key(std::string_view key) override;
    void seek_backward(std::string_view key) override;
    void move_next() override { ++position_; }
    [[nodiscard]] bool is_valid() const override {
      return entries_ != nullptr && position_ != entries_->end();
    }
    [[nodiscard]] bool is_incomplete() const override { return false; }
    [[nodiscard]] std::string_view get_key() const override { return position_->get_key(); }
    [[nodiscard]] std::string_view get_value() const override { return position_->get_value(); }

   private:
    const WriteBuffer& buffer_;
    const EntrySet* entries_ = nullptr;
    EntrySet::const_iterator position_;
  };

  // The writes to one shard so far. It stays valid as long as its buffer, and another thread can
  // use it while the buffer takes further writes.
  using WriteList = const Write*;

  // Stores `payload` under `key`, or a tombstone if `payload` is empty.
  void write_entry(std::string_view key, std::optional<std::string_view> payload,
                   const VersionHeader& header = {});
  // Stores a value that a cursor has returned.
  void copy_entry(std::string_view key, std::string_view stored_value);
  // Deletes the entries that start with `prefix`, which names a shard: here, in older buffers and
  // in the store.
  void delete_prefix(const std::string& prefix);
  // True if delete_prefix has deleted `key` from older buffers and the store.
  [[nodiscard]] bool has_deleted_prefix(std::string_view key) const;
  [[nodiscard]] WriteList get_write_list(ShardId shard_id) const {
    return shard_id + 1 < partitions_.size() ? partitions_[shard_id + 1].last_write : nullptr;
  }
  // Repeats the writes and deletions of another buffer.
  void copy_writes(WriteList list);
  // Adds the contents to `batch`, except for versions that are garbage at `horizon`. Calls
  // `report_progress` frequently, with an estimate from 0 to 1.
  void fill_batch(KeyValueBatch& batch, Timestamp horizon,
                  absl::FunctionRef<void(double)> report_progress) const;

  // Call it for each row version.
  void record_timestamp(Timestamp timestamp) {
    ++version_count_;
    if (std::exchange(last_timestamp_, timestamp) != timestamp) ++timestamp_change_count_;
  }
  // True if the row versions are from large transactions or loads.
  [[nodiscard]] bool has_bulk_writes() const {
    return version_count_ > kMinBulkRunLength * timestamp_change_count_;
  }

  // Returns the approximate memory use, which is 0 only if nothing has been written.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns the part of it that the rows and kShardState records of `shard_id` have caused.
  [[nodiscard]] size_t get_shard_byte_count(ShardId shard_id) const {
    return shard_id + 1 < partitions_.size() ? partitions_[shard_id + 1].byte_count : 0;
  }

  // The buffer that took the writes after this one. A reader that holds a buffer therefore reaches
  // all later writes, even if their buffers are committed while it is suspended.
  std::shared_ptr<WriteBuffer> newer_buffer;

 private:
  static constexpr uint32_t kPrefixDeletion = UINT32_MAX;
  static constexpr size_t kMinBulkRunLength = 4;

  // Returns memory that is aligned for a Write.
  char* allocate_bytes(size_t size);
  // Returns the write before `write`, which can be null, and starts to load it into the CPU cache.
  static const Write* prefetch_previous_write(const Write* write);
  // Returns the space for the value.
  char* append_write(std::string_view key, uint32_t value_size);
  // Returns the writes of `partition` that no deletion has followed, with their positions from the
  // end of its list, sorted.
  static std::vector<std::pair<Entry, size_t>> sort_writes(const Partition& partition);
  // Announces the run with which `writes` start, and returns its length.
  static size_t announce_run(std::span<const std::pair<Entry, size_t>> writes,
                             KeyValueBatch& batch);

  // Small blocks reuse the memory of earlier buffers. A large one would need page faults.
  std::vector<std::unique_ptr<char[]>> blocks_;
  // The unused end of one of `blocks_`.
  std::span<char> free_space_;
  // In key order: the entries of no shard, then one element per shard.
  std::vector<Partition> partitions_;
  // No element is a prefix of another.
  absl::btree_set<std::string> deleted_prefixes_;
  size_t byte_count_ = 0;
  size_t version_count_ = 0;
  size_t timestamp_change_count_ = 0;
  Timestamp last_timestamp_ = 0;
};

}  // namespace tessera
