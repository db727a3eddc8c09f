#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <span>

#include "sql/executor/execution_context.h"
#include "sql/executor/row_batch.h"
#include "types/comparison.h"

namespace tessera {

// Distinct rows (in the sense of GROUP BY), numbered in insertion order.
class RowSet {
 public:
  struct InsertResult {
    size_t index;
    bool is_new;
  };

  RowSet(size_t column_count, ExecutionContext& context)
      : entries_(0, EntryHash{}, EntryEqual{&rows_}), memory_(context) {
    rows_.reset_rows(column_count);
  }

  // Throws 53200 beyond the memory limit.
  InsertResult insert_row(std::span<const Value> row) {
    const size_t new_index = rows_.get_row_count();
    const Lookup lookup{hash_row(row), row};
    const auto entry = entries_.lazy_emplace(lookup, [&](const auto& construct) {
      std::ranges::copy(row, rows_.append_row().begin());
      construct(Entry{lookup.hash, new_index});
    });
    if (entry->index != new_index) return {entry->index, false};
    memory_.reserve_bytes(get_row_memory_size(row) + 2 * sizeof(Entry));
    return {new_index, true};
  }

  [[nodiscard]] size_t get_row_count() const { return rows_.get_row_count(); }
  [[nodiscard]] std::span<const Value> get_row(size_t index) const { return rows_.get_row(index); }

 private:
  struct Entry {
    uint64_t hash;
    size_t index;
  };
  struct Lookup {
    uint64_t hash;
    std::span<const Value> row;
  };
  struct EntryHash {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return key.hash; }
  };
  struct EntryEqual {
    using is_transparent = void;
    bool operator()(const Entry& left, const Entry& right) const {
      return left.index == right.index;
    }
    bool operator()(const Entry& entry, const Lookup& lookup) const {
      return entry.hash == lookup.hash && are_rows_equal(rows->get_row(entry.index), lookup.row);
    }
    const RowBatch* rows;
  };

  RowBatch rows_;
  absl::flat_hash_set<Entry, EntryHash, EntryEqual> entries_;
  MemoryReservation memory_;
};

}  // namespace tessera
