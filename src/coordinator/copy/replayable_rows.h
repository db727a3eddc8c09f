#pragma once

#include <deque>

#include "sql/executor/spill/row_spool.h"
#include "sql/plan/session_services.h"

namespace tessera {

// Adds read-ahead and one replay to a RowSource.
class ReplayableRows {
 public:
  ReplayableRows(RowSource& input, size_t column_count)
      : input_(input), column_count_(column_count) {}

  // Reads one batch ahead, into memory. Returns false at the end of the input.
  Task<bool> prefetch_batch();
  // Returns a source for the remaining rows, which must not outlive this object.
  std::unique_ptr<RowSource> open_reader();

  // Copies the rows that are read from now on to `file`.
  void start_recording(std::shared_ptr<SpillFile> file, size_t work_memory);
  // False without a recording, and after an error of the input or the file.
  [[nodiscard]] bool can_replay() const { return recording_ != nullptr; }
  // Ends the recording, and puts its rows before the remaining ones. Requires can_replay().
  void start_replay();

 private:
  class Reader;

  Task<bool> read_rows(RowBatch& batch);
  Task<> record_rows(const RowBatch& batch);
  Task<> replay_rows(RowBatch& batch);

  RowSource& input_;
  const size_t column_count_;
  bool has_more_input_ = true;
  std::deque<RowBatch> prefetched_batches_;
  RowSpoolPtr recording_;
  std::unique_ptr<SpoolReader> replay_;
  size_t replay_index_ = 0;
};

}  // namespace tessera
