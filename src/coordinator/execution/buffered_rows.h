#pragma once

#include <algorithm>
#include <vector>

#include "sql/executor/statement_execution.h"

namespace tessera {

// A result that has been computed in advance.
class BufferedRows final : public StatementExecution {
 public:
  explicit BufferedRows(std::vector<Row> rows) : rows_(std::move(rows)) {}

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(rows_.empty() ? batch.get_column_count() : rows_.front().size());
    while (next_index_ < rows_.size() &&
           batch.get_row_count() < std::min(max_row_count, kBatchRowCount)) {
      std::ranges::move(rows_[next_index_++], batch.append_row().begin());
    }
    co_return next_index_ < rows_.size();
  }
  [[nodiscard]] uint64_t get_affected_row_count() const override { return rows_.size(); }

 private:
  std::vector<Row> rows_;
  size_t next_index_ = 0;
};

// A result of which only the row count remains.
class SkippedRows final : public StatementExecution {
 public:
  explicit SkippedRows(uint64_t row_count) : row_count_(row_count) {}

  Task<bool> read_rows(RowBatch& batch, size_t /*max_row_count*/) override {
    batch.reset_rows(0);
    co_return false;
  }
  [[nodiscard]] uint64_t get_affected_row_count() const override { return row_count_; }

 private:
  uint64_t row_count_;
};

}  // namespace tessera
