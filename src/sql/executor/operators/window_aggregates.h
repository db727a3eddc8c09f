#pragma once

#include <vector>

#include "sql/executor/operators/window_partition.h"

namespace tessera {

// Computes an aggregate over the successive frames of a partition. A frame is a queue of two parts:
// the older part has one state for each of its suffixes, and the newer part has one running state.
// Each row is therefore accumulated at most twice, however wide the frames are.
class SlidingAggregate {
 public:
  // No operand of `call` is volatile or can suspend.
  SlidingAggregate(const WindowCall& call, const WindowPartition& partition, bool has_exclusion,
                   ExecutionContext& context);

  void restart_at(size_t row_index);
  // Adds the number of accumulated rows to `step_count`.
  Value aggregate_frame(WindowPartition::Range frame, size_t current_index, size_t& step_count);

 private:
  void accumulate_row(size_t index, std::span<Value> state);
  void compute_suffix_states(WindowPartition::Range rows);

  const WindowCall& call_;
  const AggregateFunction& function_;
  const WindowPartition& partition_;
  ExecutionContext& context_;
  bool has_exclusion_;
  bool can_combine_;
  MemoryReservation memory_;
  // Row i is the state of the i + 1 rows before `newer_`.
  RowBatch suffix_states_;
  WindowPartition::Range newer_;
  Row newer_state_;
  Row combined_state_;
};

// The aggregates of a window whose operands are volatile or can suspend. As in PostgreSQL, all of
// them receive one row before the next, and they start again when the start of the frame moves.
class VolatileAggregates {
 public:
  explicit VolatileAggregates(ExecutionContext& context) : context_(context) {}

  void add_call(const WindowCall& call, size_t result_index);
  [[nodiscard]] bool has_calls() const { return !calls_.empty(); }

  void reset_states();
  Task<> accumulate_row(std::span<const Value> row);
  // Stores the value of each call at its `result_index`.
  void store_results(std::span<Value> results) const;

 private:
  struct Call {
    const WindowCall* definition;
    size_t result_index;
    Row state;
  };

  ExecutionContext& context_;
  std::vector<Call> calls_;
  Row arguments_;
};

}  // namespace tessera
