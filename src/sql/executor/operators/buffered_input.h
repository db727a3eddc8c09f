#pragma once

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"

namespace tessera {

// An operator, the rows that have been read from it, and a position in those rows.
class BufferedInput {
 public:
  BufferedInput(OperatorPtr source, ExecutionContext& context)
      : source_(std::move(source)), context_(context), memory_(context) {}

  [[nodiscard]] const RowBatch& get_rows() const { return rows_; }
  [[nodiscard]] size_t get_row_count() const { return rows_.get_row_count(); }
  // Whether no rows follow those of get_rows.
  [[nodiscard]] bool has_ended() const { return source_ == nullptr; }
  [[nodiscard]] bool has_next_row() const { return next_index_ < rows_.get_row_count(); }
  [[nodiscard]] bool is_exhausted() const { return has_ended() && !has_next_row(); }
  [[nodiscard]] size_t count_remaining_rows() const { return rows_.get_row_count() - next_index_; }
  [[nodiscard]] std::span<const Value> get_next_row(size_t offset = 0) const {
    return rows_.get_row(next_index_ + offset);
  }
  [[nodiscard]] bool should_spill() const { return memory_.should_spill(); }
  void skip_row() { ++next_index_; }

  void clear_rows() {
    rows_.truncate_rows(0);
    next_index_ = 0;
    memory_.release_all_bytes();
  }

  void free_memory() {
    clear_rows();
    rows_ = {};
  }

  // Replaces the rows with the source's next batch, which can be empty.
  Task<> replace_rows(size_t max_row_count) {
    clear_rows();
    if (source_ && !co_await source_->read_batch(rows_, max_row_count)) source_.reset();
  }

  // Appends rows until there are `row_count` or the source has ended. With `obeys_budget`, it also
  // stops if should_spill holds. Throws 53200 beyond the memory limit.
  Task<> buffer_rows(size_t row_count, bool obeys_budget = false) {
    while (source_ && rows_.get_row_count() < row_count && !(obeys_budget && should_spill())) {
      const size_t missing_count = std::min(row_count - rows_.get_row_count(), kBatchRowCount);
      if (!co_await source_->read_batch(batch_, missing_count)) source_.reset();
      if (rows_.get_row_count() == 0) rows_.reset_rows(batch_.get_column_count());
      // Growing a large buffer moves all of its rows.
      const auto step = [&] {
        for (size_t index = 0; index < batch_.get_row_count(); ++index) {
          const std::span<Value> row = batch_.get_row(index);
          memory_.reserve_bytes(get_row_memory_size(row));
          std::ranges::move(row, rows_.append_row().begin());
        }
      };
      co_await ComputationStep(context_, step, rows_.get_row_count() > kBatchRowCount);
    }
  }

 private:
  OperatorPtr source_;
  ExecutionContext& context_;
  MemoryReservation memory_;
  RowBatch rows_;
  RowBatch batch_;
  size_t next_index_ = 0;
};

}  // namespace tessera
