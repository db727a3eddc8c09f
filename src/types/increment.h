#pragma once

#include <span>

#include "types/value.h"

namespace tessera {

// What to add to a row: an integer or a finite numeric for each changed column, and NULL for the
// others. It can be shorter than the row.
using Increment = Row;

// Both values are integers, or both are numerics. Integers wrap around, so a sum is exact whenever
// its final result is in range, whatever the order of its terms.
Value add_amounts(const Value& left, const Value& right);
Value subtract_amounts(const Value& left, const Value& right);

// NULL columns of `row` stay NULL.
void add_increment(std::span<Value> row, const Increment& increment);
void subtract_increment(std::span<Value> row, const Increment& increment);

// Adds `increment` to `total`. Returns false, leaving `total` unspecified, if an integer overflows.
[[nodiscard]] bool accumulate_increment(Increment& total, const Increment& increment);

}  // namespace tessera
