#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/plan/row_batch.h"
#include "types/comparison.h"

namespace tessera {

// Distinct keys (in the sense of GROUP BY), numbered in insertion order. Each has a payload, which
// is stored next to it so that a lookup in a large set has few cache misses.
class RowSet {
 public:
  struct InsertResult {
    size_t index;
    bool is_new;
  };

  RowSet(size_t key_column_count, ExecutionContext& context, Row initial_payload = {})
      : key_column_count_(key_column_count),
        initial_payload_(std::move(initial_payload)),
        memory_(context) {}
  ~RowSet();

  // Throws 53200 beyond the memory limit. Invalidates spans.
  InsertResult insert_row(std::span<const Value> key, uint64_t hash);
  InsertResult insert_row(std::span<const Value> key) { return insert_row(key, hash_row(key)); }
  [[nodiscard]] std::optional<size_t> find_row(std::span<const Value> key, uint64_t hash) const;
  // Starts loading the memory that lookups of `hashes` will read, so that the misses overlap.
  void prefetch_rows(std::span<const uint64_t> hashes) const;
  void clear_rows();

  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  // The key, followed by the payload.
  [[nodiscard]] std::span<const Value> get_row(size_t index) const {
    return chunks_[index / kChunkRowCount].get_row(index % kChunkRowCount);
  }
  [[nodiscard]] std::span<Value> get_payload(size_t index) {
    return chunks_[index / kChunkRowCount]
        .get_row(index % kChunkRowCount)
        .subspan(key_column_count_);
  }
  // The owner must account for payloads that change their size.
  [[nodiscard]] MemoryReservation& get_memory() { return memory_; }

 private:
  // Growing one array would copy all rows without yielding.
  static constexpr size_t kChunkRowCount = 1024;

  struct Slot {
    uint32_t hash = 0;
    // The row's index plus 1, or 0 if the slot is empty.
    uint32_t row_number = 0;
  };

  // The low bits of hash_row are its weakest.
  static uint32_t shorten_hash(uint64_t hash) { return hash >> 32; }
  // Returns the slot that has `key`, or the empty one where it belongs.
  [[nodiscard]] size_t find_slot(std::span<const Value> key, uint32_t hash) const;
  void grow_slots();

  size_t key_column_count_;
  Row initial_payload_;
  MemoryReservation memory_;
  std::vector<RowBatch> chunks_;
  size_t row_count_ = 0;
  // Linear probing. The size is 0 or a power of two, and at least twice `row_count_`.
  std::vector<Slot> slots_;
};

}  // namespace tessera
