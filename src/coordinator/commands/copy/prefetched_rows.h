#pragma once

#include <deque>
#include <exception>

#include "sql/executor/operator.h"
#include "sql/plan/session_services.h"

namespace tessera {

// Adds read-ahead to a RowSource.
class PrefetchedRows {
 public:
  PrefetchedRows(RowSource& input, size_t column_count)
      : input_(input), column_count_(column_count) {}

  // Reads one batch ahead, into memory. Returns false at the end of the input, or at an error,
  // which the reader throws after the earlier rows.
  Task<bool> prefetch_batch();
  [[nodiscard]] size_t get_batch_count() const { return prefetched_batches_.size(); }
  // The memory of all rows that have been read ahead.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns a source for the remaining rows, which must not outlive this object.
  std::unique_ptr<RowSource> open_reader();

 private:
  class Reader;

  Task<bool> read_rows(RowBatch& batch);

  RowSource& input_;
  const size_t column_count_;
  size_t byte_count_ = 0;
  bool has_more_input_ = true;
  std::exception_ptr error_;
  std::deque<RowBatch> prefetched_batches_;
};

}  // namespace tessera
