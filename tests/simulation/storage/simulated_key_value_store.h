#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "storage/key_value_store.h"

namespace tessera {

// A deterministic in-memory KeyValueStore that stands for a worker's disk. Single-threaded.
//
// Keep it across the worker's restarts. A crash or power loss needs no call: committed batches are
// durable, and the writes still buffered in the destroyed StorageEngine are lost. The seed selects
// the buffer size, and so the surviving prefix of unflushed writes; also the size of the row cache,
// the cache misses and the entries that each partial compaction sees. Copy the store to save a disk
// image, and assign the copy back while the worker is down to model an old disk.
class SimulatedKeyValueStore final : public KeyValueStore {
 public:
  using EntryMap = std::map<std::string, std::string, std::less<>>;

  explicit SimulatedKeyValueStore(uint64_t seed);

  std::unique_ptr<KeyValueCursor> open_cursor(const CursorOptions& options) override;
  std::unique_ptr<KeyValueBatch> create_batch(size_t writer_id) override;
  std::unique_ptr<TableFileEncoder> create_file_encoder() override;
  void raise_garbage_collection_horizon(Timestamp horizon) override;
  uint64_t estimate_size(std::string_view start_key, std::string_view end_key) override;
  void discard_range(std::string_view start_key, std::string_view end_key) override;
  void compact_entries() override;
  // Only `rewritten_ranges` have an effect: they remove all garbage.
  std::future<Timestamp> reclaim_space(ReclaimOptions options) override;
  [[nodiscard]] bool is_overloaded() const override { return is_overloaded_; }
  [[nodiscard]] bool has_compaction_backlog() const override {
    return is_overloaded_ || has_backlog_;
  }
  [[nodiscard]] size_t get_write_buffer_budget() const override { return write_buffer_budget_; }
  void set_row_cache_budget(size_t byte_count) { row_cache_budget_ = byte_count; }
  [[nodiscard]] size_t get_row_cache_budget() const override { return row_cache_budget_; }

  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  void set_compaction_backlog(bool has_backlog) { has_backlog_ = has_backlog; }
  void set_compaction_space(uint64_t byte_count) { compaction_space_ = byte_count; }
  [[nodiscard]] uint64_t get_compaction_space() const override { return compaction_space_; }
  // While the store is full, commit_batch throws without any effect.
  void set_full(bool is_full) { is_full_ = is_full; }
  [[nodiscard]] Timestamp get_horizon() const { return horizon_; }
  // Takes effect in the next StorageEngine.
  void set_write_buffer_budget(size_t byte_count) { write_buffer_budget_ = byte_count; }

 private:
  class Batch;

  // Copies the entries first if a cursor or another store shares them.
  EntryMap& get_mutable_entries();
  // Filters a random subset of the entries, as a compaction of some levels and files does.
  void compact_subset(uint64_t included_percent);

  std::mt19937_64 random_;
  std::shared_ptr<EntryMap> entries_ = std::make_shared<EntryMap>();
  size_t write_buffer_budget_;
  size_t row_cache_budget_;
  uint64_t cache_miss_percent_;
  Timestamp horizon_ = 0;
  bool is_overloaded_ = false;
  bool has_backlog_ = false;
  bool is_full_ = false;
  uint64_t compaction_space_ = 0;
};

}  // namespace tessera
