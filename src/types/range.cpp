#include "types/range.h"

#include <algorithm>

#include "common/sql_error.h"
#include "types/array.h"
#include "types/comparison.h"
#include "types/datetime.h"

namespace tessera {
namespace {

using enum TypeId;

// In a discrete type, the position above a value is the one below the next value.
void canonicalize_bound(RangeBound& bound, TypeId subtype) {
  if (!bound.follows_value || (!is_integer_type(subtype) && subtype != kDate)) return;
  const int64_t number = bound.value.get_integer();
  if (subtype == kDate && !is_finite_date(number)) return;
  if (number == (subtype == kInt8 ? INT64_MAX : INT32_MAX)) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "{} out of range", format_type_name(subtype));
  }
  bound = {.value =
               Value::from_integer(subtype == kDate ? check_date_range(number + 1) : number + 1)};
}

}  // namespace

TypeId get_range_subtype(TypeId id) {
  constexpr std::pair<TypeId, TypeId> kSubtypes[] = {
      {kInt4Range, kInt4}, {kInt8Range, kInt8},    {kNumRange, kNumeric},
      {kDateRange, kDate}, {kTsRange, kTimestamp}, {kTstzRange, kTimestamptz}};
  const auto* entry = std::ranges::find(kSubtypes, id, &std::pair<TypeId, TypeId>::first);
  return entry != std::end(kSubtypes) ? entry->second : kNone;
}

RangeBound RangeBound::make_lower(Value value, bool is_inclusive) {
  if (value.is_null()) return {.infinity_sign = -1};
  return {.value = std::move(value), .follows_value = !is_inclusive};
}

RangeBound RangeBound::make_upper(Value value, bool is_inclusive) {
  if (value.is_null()) return {.infinity_sign = 1};
  return {.value = std::move(value), .follows_value = is_inclusive};
}

std::weak_ordering RangeBound::operator<=>(const RangeBound& other) const {
  if (infinity_sign != 0 || other.infinity_sign != 0) return infinity_sign <=> other.infinity_sign;
  const int order = compare_values(value, other.value);
  return order != 0 ? order <=> 0 : follows_value <=> other.follows_value;
}

Range Range::from_value(const Value& value) {
  const Row fields = ArrayView(value).list_elements();
  if (fields.empty()) return {};
  return {{fields.at(0).get_integer(), fields.at(1), fields.at(2).get_bool()},
          {fields.at(3).get_integer(), fields.at(4), fields.at(5).get_bool()}};
}

Value Range::to_value() const {
  ArrayBuilder fields;
  if (is_empty()) return fields.build_array();
  for (const RangeBound* bound : {&lower, &upper}) {
    fields.append_element(Value::from_integer(bound->infinity_sign));
    fields.append_element(bound->value);
    fields.append_element(Value::from_bool(bound->follows_value));
  }
  return fields.build_array();
}

Value make_range(Range range, TypeId type_id) {
  if (!range.lower.value.is_null() && !range.upper.value.is_null() &&
      compare_values(range.lower.value, range.upper.value) > 0) {
    throw SqlError(SqlState::kDataException,
                   "range lower bound must be less than or equal to range upper bound");
  }
  if (!range.is_empty()) {
    canonicalize_bound(range.lower, get_range_subtype(type_id));
    canonicalize_bound(range.upper, get_range_subtype(type_id));
  }
  return range.to_value();
}

}  // namespace tessera
