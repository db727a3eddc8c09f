#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/plan/row_batch.h"

namespace tessera {

// An index of the rows of one join input by their keys. A key with a NULL matches nothing.
class JoinHashTable {
 public:
  static constexpr uint32_t kNoRow = std::numeric_limits<uint32_t>::max();

  explicit JoinHashTable(ExecutionContext& context) : context_(context), memory_(context) {}

  // Replaces the contents. Throws 53200 beyond the memory limit.
  Task<> index_rows(const RowBatch& rows, const ExpressionList& key_expressions);

  // Return the index of a row that has `key`, in ascending order, or kNoRow.
  [[nodiscard]] uint32_t find_first_row(std::span<const Value> key) const;
  [[nodiscard]] uint32_t find_next_row(uint32_t row_index) const {
    return entries_[row_index].next_duplicate;
  }

  // Returns the distinct values of one key column, sorted and without NULL.
  [[nodiscard]] Row list_key_values(size_t key_index) const;
  [[nodiscard]] bool has_keys() const { return has_keys_; }

 private:
  struct Entry {
    uint32_t hash = 0;
    // The first row with another key in the same bucket.
    uint32_t next_key = kNoRow;
    uint32_t next_duplicate = kNoRow;
  };

  [[nodiscard]] bool has_key(uint32_t row_index, uint32_t hash, std::span<const Value> key) const;

  ExecutionContext& context_;
  MemoryReservation memory_;
  RowBatch keys_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> buckets_;
  bool has_keys_ = false;
};

}  // namespace tessera
