#pragma once

#include <chrono>
#include <cstddef>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"

namespace tessera {

// Iterates in byte order over the entries that existed when the cursor was opened. One thread may
// use it at a time. Views are valid until it moves.
class KeyValueCursor {
 public:
  virtual ~KeyValueCursor() = default;
  // Moves to the first key at or after `key`.
  virtual void seek_key(std::string_view key) = 0;
  // Moves to the last key at or before `key`. Not for point lookups.
  virtual void seek_backward(std::string_view key) = 0;
  // Replaces CursorOptions::end_key, which must not be empty, from the next seek_key on.
  virtual void set_end_key(std::string_view /*end_key*/) {}
  // Requires is_valid().
  virtual void move_next() = 0;
  [[nodiscard]] virtual bool is_valid() const = 0;
  // True if the cursor is invalid because its last move would have blocked. It must not move again.
  [[nodiscard]] virtual bool is_incomplete() const = 0;
  enum class ReadProgress : uint8_t { kNotStarted, kRunning, kFinished };
  // For an incomplete cursor: the state of the disk reads that its last move has started. Once they
  // have finished, another cursor probably gets past that point. Never blocks.
  virtual ReadProgress poll_reads() { return ReadProgress::kNotStarted; }
  [[nodiscard]] virtual std::string_view get_key() const = 0;
  [[nodiscard]] virtual std::string_view get_value() const = 0;
};

struct CursorOptions {
  // False for cursors on an event loop, which become incomplete instead of waiting for the disk.
  bool may_block = true;
  // Every seek key is a version key (key_format.h), and only versions of the same row are needed:
  // other entries may be omitted. Enables the bloom filters.
  bool is_point_lookup = false;
  // If not empty, entries at or after this key may be omitted.
  std::string_view end_key;
  // If set, the batches that other writers have created since the store was opened may be ignored.
  std::optional<size_t> writer_id;
};

// Changes that become visible and durable together. Every method may block.
class KeyValueBatch {
 public:
  virtual ~KeyValueBatch() = default;
  // Deletes the entries of earlier batches from `start_key` up to, but excluding, `end_key`. A
  // large deletion starts a compaction that frees the space.
  virtual void delete_range(std::string_view start_key, std::string_view end_key) = 0;
  // Keys must be strictly ascending. An empty `value` deletes the entry.
  virtual void write_entry(std::string_view key, std::optional<std::string_view> value) = 0;
  // Takes the output of a TableFileEncoder, in order. The batch can have nothing else.
  virtual void append_encoded_bytes(std::string_view bytes) = 0;
  // Announces that the next entries, of `byte_count` bytes from `first_key` to `last_key`, are rows
  // of one table. If they are many and new, the store can put them where they need no compaction.
  virtual void announce_run(std::string_view /*first_key*/, std::string_view /*last_key*/,
                            size_t /*byte_count*/) {}
  // While the event loops are busy, sleeps so that the caller uses as little as `min_share` of a
  // core. A caller that can wait calls it after about 100 microseconds of work.
  virtual void pause_if_due(double /*min_share*/) {}
  // Predicts that more batches follow soon, so the store can defer its compactions.
  virtual void mark_bulk_write() {}
  // Returns when the batch, which must not be empty, is durable.
  virtual void commit_batch() = 0;
};

// Builds a compressed batch for another worker's store, which only has to write it to its disk.
class TableFileEncoder {
 public:
  virtual ~TableFileEncoder() = default;
  // Keys must be strictly ascending.
  virtual void write_entry(std::string_view key, std::string_view value) = 0;
  // Requires an entry.
  virtual void finish_file() = 0;
  // Returns the output since the last call.
  virtual std::string take_bytes() = 0;
};

struct ReclaimOptions {
  // Younger files are left to the compactions that writes cause.
  std::chrono::nanoseconds min_file_age{};
  // Ascending, bounded ranges that are compacted however little garbage they have.
  std::vector<KeyRange> rewritten_ranges;
};

// The sorted, durable map of one worker. It takes large sorted batches; MvccStore buffers writes
// to form them. Thread-safe. An I/O error or corruption is thrown as std::runtime_error. Cursors
// and batches must be destroyed before the store.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Never blocks.
  virtual std::unique_ptr<KeyValueCursor> open_cursor(const CursorOptions& options) = 0;
  virtual std::unique_ptr<KeyValueBatch> create_batch(size_t writer_id) = 0;
  virtual std::unique_ptr<TableFileEncoder> create_file_encoder() = 0;
  // Lets compactions remove what a VersionFilter with `horizon` rejects.
  virtual void raise_garbage_collection_horizon(Timestamp horizon) = 0;
  // Returns the approximate disk space of the entries from `start_key` up to `end_key`. Blocks.
  virtual uint64_t estimate_size(std::string_view start_key, std::string_view end_key) = 0;
  // Frees most of the range's disk space without reading it. The range then has arbitrary entries
  // that it once had, until a batch deletes it. Open cursors are not affected. Blocks.
  virtual void discard_range(std::string_view start_key, std::string_view end_key) = 0;
  // Compacts all entries now. Blocks.
  virtual void compact_entries() = 0;
  // Starts to compact the entries among which much is garbage. The result is the lowest horizon
  // that would let another call free more, or kMaxTimestamp. Never blocks.
  virtual std::future<Timestamp> reclaim_space(ReclaimOptions options) = 0;
  // Returns the free disk space that a compaction can need. Never blocks.
  [[nodiscard]] virtual uint64_t get_compaction_space() const { return 0; }
  // True while compactions are behind.
  [[nodiscard]] virtual bool is_overloaded() const = 0;
  // Returns how long reads of the disk have been in progress without any of them finishing.
  [[nodiscard]] virtual std::chrono::nanoseconds get_read_stall_duration() const { return {}; }
  // Returns the disk space that is freed when the running compactions and reads end. It blocks.
  virtual uint64_t measure_transient_size() { return 0; }
  // True well before is_overloaded, while batches that can wait should.
  [[nodiscard]] virtual bool has_compaction_backlog() const = 0;
  // Returns the bytes of the memory budget that are reserved for the write buffers of all loops.
  [[nodiscard]] virtual size_t get_write_buffer_budget() const = 0;
  // The same for the row caches.
  [[nodiscard]] virtual size_t get_row_cache_budget() const = 0;
  [[nodiscard]] virtual size_t get_block_cache_budget() const { return 0; }
  // Keeps the store's own cache within `byte_count`, and within its budget.
  virtual void limit_block_cache(size_t /*byte_count*/) {}
};

}  // namespace tessera
