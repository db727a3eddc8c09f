#include "types/increment.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "types/numeric.h"

namespace tessera {
namespace {

// An assignment has three big-endian numbers, so that assignments compare like their order.
struct AssignmentFields {
  uint64_t commit_timestamp = 0;
  uint64_t transaction_id = 0;
  int64_t value = 0;
};

Value encode_assignment(const AssignmentFields& fields) {
  std::array<unsigned char, sizeof(fields)> bytes{};
  boost::endian::store_big_u64(bytes.data(), fields.commit_timestamp);
  boost::endian::store_big_u64(&bytes[offsetof(AssignmentFields, transaction_id)],
                               fields.transaction_id);
  boost::endian::store_big_s64(&bytes[offsetof(AssignmentFields, value)], fields.value);
  return Value::from_string(
      std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
}

int64_t decode_assigned_value(const Value& assignment) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(assignment.get_string().data());
  return boost::endian::load_big_s64(bytes + offsetof(AssignmentFields, value));
}

template <auto kOperation>
void combine_columns(std::span<Value> row, const Increment& increment) {
  for (size_t index = 0; index < std::min(row.size(), increment.size()); ++index) {
    if (increment[index].is_null() || is_assignment(increment[index]) || row[index].is_null())
      continue;
    row[index] = kOperation(row[index], increment[index]);
  }
}

}  // namespace

Value make_assignment(int64_t value) { return encode_assignment({.value = value}); }

void set_assignment_order(Increment& increment, uint64_t commit_timestamp,
                          uint64_t transaction_id) {
  for (Value& change : increment) {
    if (is_assignment(change))
      change = encode_assignment({commit_timestamp, transaction_id, decode_assigned_value(change)});
  }
}

void IncrementSum::add_to_row(std::span<Value> row, const Increment& increment) {
  combine_columns<add_amounts>(row, increment);
  for (size_t index = 0; index < std::min(row.size(), increment.size()); ++index) {
    if (!is_assignment(increment[index])) continue;
    if (last_assignments_.size() <= index) last_assignments_.resize(index + 1);
    Value& last = last_assignments_[index];
    if (last.is_null() || last.get_string() < increment[index].get_string())
      last = increment[index];
    row[index] = Value::from_integer(decode_assigned_value(last));
  }
}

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
  IncrementSum().add_to_row(row, increment);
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
    if (total[index].is_null() || is_assignment(amount)) {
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
