#include "types/increment.h"

#include <algorithm>

#include "types/numeric.h"

namespace tessera {
namespace {

template <auto kOperation>
void combine_columns(std::span<Value> row, const Increment& increment) {
  for (size_t index = 0; index < std::min(row.size(), increment.size()); ++index) {
    if (increment[index].is_null() || row[index].is_null()) continue;
    row[index] = kOperation(row[index], increment[index]);
  }
}

}  // namespace

Value add_amounts(const Value& left, const Value& right) {
  if (left.get_kind() == ValueKind::kNumeric) return add_numerics(left, right);
  return Value::from_integer(
      static_cast<int64_t>(Int128{left.get_integer()} + right.get_integer()));
}

Value subtract_amounts(const Value& left, const Value& right) {
  if (left.get_kind() == ValueKind::kNumeric) return subtract_numerics(left, right);
  return Value::from_integer(
      static_cast<int64_t>(Int128{left.get_integer()} - right.get_integer()));
}

void add_increment(std::span<Value> row, const Increment& increment) {
  combine_columns<add_amounts>(row, increment);
}

void subtract_increment(std::span<Value> row, const Increment& increment) {
  combine_columns<subtract_amounts>(row, increment);
}

bool accumulate_increment(Increment& total, const Increment& increment) {
  total.resize(std::max(total.size(), increment.size()));
  for (size_t index = 0; index < increment.size(); ++index) {
    const Value& amount = increment[index];
    if (amount.is_null()) continue;
    int64_t sum = 0;
    if (total[index].is_null()) {
      total[index] = amount;
    } else if (amount.get_kind() == ValueKind::kNumeric) {
      total[index] = add_numerics(total[index], amount);
    } else if (__builtin_add_overflow(total[index].get_integer(), amount.get_integer(), &sum)) {
      return false;
    } else {
      total[index] = Value::from_integer(sum);
    }
  }
  return true;
}

}  // namespace tessera
