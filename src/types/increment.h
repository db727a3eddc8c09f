#pragma once

#include <span>

#include "types/value.h"

namespace tessera {

// What to add to a row: an integer or a finite numeric for each changed column, and NULL for the
// others. It can be shorter than the row. A column can instead have an assignment, which replaces
// its value.
using Increment = Row;

// `value` is that of a date or a timestamp. The result is a string.
Value make_assignment(int64_t value);
inline bool is_assignment(const Value& change) { return change.get_kind() == ValueKind::kString; }
// Assignments take effect in the order of these two, which all shards of a transaction share.
void set_assignment_order(Increment& increment, uint64_t commit_timestamp, uint64_t transaction_id);

// Adds increments to a row in any order, with the result of the order of their assignments.
class IncrementSum {
 public:
  // set_assignment_order has been called for `increment`.
  void add_to_row(std::span<Value> row, const Increment& increment);

 private:
  // The last assignment of each column in that order.
  Increment last_assignments_;
};

// Both values are integers, or both are numerics. Integers wrap around, so a sum is exact whenever
// its final result is in range, whatever the order of its terms.
Value add_amounts(const Value& left, const Value& right);
Value subtract_amounts(const Value& left, const Value& right);

// NULL columns of `row` stay NULL unless they are assigned. The subtraction ignores assignments.
void add_increment(std::span<Value> row, const Increment& increment);
void subtract_increment(std::span<Value> row, const Increment& increment);

// Adds `increment` to `total`. Returns false, leaving `total` unspecified, if an integer overflows.
[[nodiscard]] bool accumulate_increment(Increment& total, const Increment& increment);

}  // namespace tessera
