#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <span>

#include "runtime/background_destruction.h"
#include "types/value.h"

namespace tessera {

// Producers end a batch at this many rows, or once its values occupy this many bytes.
inline constexpr size_t kBatchRowCount = 1024;
inline constexpr size_t kBatchByteCount = size_t{256} << 10;

// More values than this take too long to free on an event loop.
inline constexpr size_t kMaxInlineFreedValueCount = size_t{1} << 16;

// Rows of equal size in one array, which is reused from batch to batch.
class RowBatch {
 public:
  RowBatch() = default;
  RowBatch(const RowBatch&) = default;
  RowBatch(RowBatch&&) noexcept = default;
  RowBatch& operator=(const RowBatch&) = default;
  RowBatch& operator=(RowBatch&&) noexcept = default;
  ~RowBatch() {
    if (values_.size() > kMaxInlineFreedValueCount) [[unlikely]]
      destroy_in_background(std::move(values_));
  }

  // Removes all rows.
  void reset_rows(size_t column_count) {
    column_count_ = column_count;
    row_count_ = 0;
  }
  void reserve_rows(size_t row_count) { values_.reserve(row_count * column_count_); }
  // Returns a new last row, whose values are unspecified until assigned. Invalidates spans.
  std::span<Value> append_row() {
    const size_t value_count = ++row_count_ * column_count_;
    if (values_.size() < value_count) values_.resize(value_count);
    return get_row(row_count_ - 1);
  }
  // Keeps the first `row_count` rows.
  void truncate_rows(size_t row_count) { row_count_ = row_count; }
  void remove_last_row() { --row_count_; }
  // Moves a row's values to an earlier or the same index, to close the gaps of removed rows.
  void move_row(size_t source_index, size_t target_index) {
    if (source_index == target_index) return;
    std::ranges::move(get_row(source_index), get_row(target_index).begin());
  }

  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_column_count() const { return column_count_; }
  [[nodiscard]] std::span<Value> get_row(size_t index) {
    return {values_.data() + index * column_count_, column_count_};
  }
  [[nodiscard]] std::span<const Value> get_row(size_t index) const {
    return {values_.data() + index * column_count_, column_count_};
  }

 private:
  // One row of a typical table needs no allocation.
  absl::InlinedVector<Value, 12> values_;
  size_t column_count_ = 0;
  size_t row_count_ = 0;
};

}  // namespace tessera
