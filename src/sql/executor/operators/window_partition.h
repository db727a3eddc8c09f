#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/plan/row_batch.h"

namespace tessera {

// The rows of one partition of a window, with their peer groups and frames.
class WindowPartition {
 public:
  // Row indexes from `start` to before `end`.
  struct Range {
    size_t start = 0;
    size_t end = 0;
  };

  WindowPartition(const WindowNode& node, ExecutionContext& context)
      : node_(node), context_(context), memory_(context) {}

  // Call it before find_frame. Throws SqlError if an offset of the frame is NULL or negative.
  void evaluate_offsets();
  void clear_rows();
  // Whether `row` has the partition keys of the rows so far.
  [[nodiscard]] bool accepts_row(std::span<const Value> row) const;
  // Throws 53200 beyond the memory limit.
  void append_row(std::span<const Value> row);

  [[nodiscard]] size_t get_row_count() const { return rows_.get_row_count(); }
  [[nodiscard]] std::span<const Value> get_row(size_t index) const { return rows_.get_row(index); }
  // Peer groups are numbered from 0.
  [[nodiscard]] size_t get_group_index(size_t row_index) const { return group_indexes_[row_index]; }
  [[nodiscard]] Range get_peers(size_t row_index) const;

  // Returns the frame of a row, before exclusion.
  [[nodiscard]] Range find_frame(size_t row_index) const;
  // Whether appending more rows cannot extend the frame of a row.
  [[nodiscard]] bool is_frame_complete(size_t row_index) const;
  // Whether EXCLUDE removes row `index` from the frame of row `current_index`.
  [[nodiscard]] bool is_excluded(size_t index, size_t current_index) const;

 private:
  // Returns the number of rows, in ROWS mode, or of groups to add to the current one.
  int64_t evaluate_offset(const FrameBound& bound, std::string_view bound_name);
  [[nodiscard]] size_t find_bound(size_t row_index, bool is_end) const;
  [[nodiscard]] size_t find_range_bound(const FrameBound& bound, size_t row_index,
                                        bool is_end) const;
  // `group_index` can be out of range.
  [[nodiscard]] size_t get_group_start(int64_t group_index) const;

  const WindowNode& node_;
  ExecutionContext& context_;
  int64_t start_offset_ = 0;
  int64_t end_offset_ = 0;
  MemoryReservation memory_;
  RowBatch rows_;
  std::vector<size_t> group_indexes_;
  std::vector<size_t> group_starts_;
};

}  // namespace tessera
