#include "common/sql_error.h"
#include "sql/functions/registry_builder.h"
#include "types/range.h"

namespace tessera {
namespace {

using enum TypeId;

template <TypeId kType>
Value construct_range(const Value& lower, const Value& upper, std::span<const Value> flags) {
  if (!flags.empty() && flags[0].is_null())
    throw SqlError(SqlState::kDataException, "range constructor flags argument must not be null");
  const std::string_view text = flags.empty() ? "[)" : flags[0].get_string();
  if (text != "[)" && text != "[]" && text != "(]" && text != "()") {
    throw SqlError(SqlState::kSyntaxError, "invalid range bound flags")
        .with_hint(R"x(Valid values are "[]", "[)", "(]", and "()".)x");
  }
  return make_range({RangeBound::make_lower(lower, text[0] == '['),
                     RangeBound::make_upper(upper, text[1] == ']')},
                    kType);
}

// The bounds of an empty range are such that every range contains it, and none overlaps it.
bool contains_range(const Value& outer_value, const Value& inner_value) {
  const Range outer = Range::from_value(outer_value);
  const Range inner = Range::from_value(inner_value);
  return outer.lower <= inner.lower && inner.upper <= outer.upper;
}

bool contains_element(const Value& value, const Value& element) {
  const Range range = Range::from_value(value);
  return range.lower <= RangeBound::make_lower(element, true) &&
         RangeBound::make_upper(element, true) <= range.upper;
}

Range intersect_ranges(const Range& left, const Range& right) {
  return {std::max(left.lower, right.lower), std::min(left.upper, right.upper)};
}

Value merge_ranges(const Value& left_value, const Value& right_value) {
  const Range left = Range::from_value(left_value);
  const Range right = Range::from_value(right_value);
  return Range{std::min(right.lower, left.lower), std::max(right.upper, left.upper)}.to_value();
}

Value unite_ranges(const Value& left_value, const Value& right_value) {
  const Range left = Range::from_value(left_value);
  const Range right = Range::from_value(right_value);
  const Range intersection = intersect_ranges(left, right);
  if (!left.is_empty() && !right.is_empty() && intersection.lower > intersection.upper)
    throw SqlError(SqlState::kDataException, "result of range union would not be contiguous");
  return merge_ranges(left_value, right_value);
}

Value subtract_ranges(const Value& left_value, const Value& right_value) {
  const Range left = Range::from_value(left_value);
  const Range right = Range::from_value(right_value);
  if (intersect_ranges(left, right).is_empty()) return left_value;
  const Range below{left.lower, right.lower};
  const Range above{right.upper, left.upper};
  if (!below.is_empty() && !above.is_empty())
    throw SqlError(SqlState::kDataException, "result of range difference would not be contiguous");
  return (below.is_empty() ? above : below).to_value();
}

// Adds an operator that is false if a range is empty, and otherwise has the result of `Test`.
template <typename Test>
void add_position_test(RegistryBuilder& builder, std::string_view symbol, TypeId type,
                       Test /*test*/) {
  builder.add_function(symbol, {type, type}, kBool, [](const Value& first, const Value& second) {
    const Range left = Range::from_value(first);
    const Range right = Range::from_value(second);
    return !left.is_empty() && !right.is_empty() && Test()(left, right);
  });
}

template <typename Getter>
void add_getter(RegistryBuilder& builder, std::string_view name, TypeId type, TypeId result_type,
                Getter /*getter*/) {
  builder.add_function(name, {type}, result_type,
                       [](const Value& value) { return Getter()(Range::from_value(value)); });
}

void add_operators(RegistryBuilder& builder, TypeId type) {
  const TypeId subtype = get_range_subtype(type);
  builder.add_function("@>", {type, type}, kBool, kFunction<contains_range>);
  builder.add_function("@>", {type, subtype}, kBool, kFunction<contains_element>);
  builder.add_function("<@", {type, type}, kBool, [](const Value& inner, const Value& outer) {
    return contains_range(outer, inner);
  });
  builder.add_function("<@", {subtype, type}, kBool, [](const Value& element, const Value& range) {
    return contains_element(range, element);
  });
  using Operand = const Range&;
  add_position_test(builder, "&&", type, [](Operand left, Operand right) {
    return !intersect_ranges(left, right).is_empty();
  });
  add_position_test(builder, "<<", type,
                    [](Operand left, Operand right) { return left.upper <= right.lower; });
  add_position_test(builder, ">>", type,
                    [](Operand left, Operand right) { return left.lower >= right.upper; });
  add_position_test(builder, "&<", type,
                    [](Operand left, Operand right) { return left.upper <= right.upper; });
  add_position_test(builder, "&>", type,
                    [](Operand left, Operand right) { return left.lower >= right.lower; });
  add_position_test(builder, "-|-", type, [](Operand left, Operand right) {
    return left.upper == right.lower || left.lower == right.upper;
  });
  builder.add_function("+", {type, type}, type, kFunction<unite_ranges>);
  builder.add_function("-", {type, type}, type, kFunction<subtract_ranges>);
  builder.add_function("*", {type, type}, type, [](const Value& left, const Value& right) {
    return intersect_ranges(Range::from_value(left), Range::from_value(right)).to_value();
  });
  builder.add_function("range_merge", {type, type}, type, kFunction<merge_ranges>);
  add_getter(builder, "lower", type, subtype, [](Operand range) { return range.lower.value; });
  add_getter(builder, "upper", type, subtype, [](Operand range) { return range.upper.value; });
  add_getter(builder, "isempty", type, kBool, [](Operand range) { return range.is_empty(); });
  add_getter(builder, "lower_inc", type, kBool,
             [](Operand range) { return range.has_inclusive_lower(); });
  add_getter(builder, "upper_inc", type, kBool,
             [](Operand range) { return range.upper.follows_value; });
  add_getter(builder, "lower_inf", type, kBool,
             [](Operand range) { return range.lower.infinity_sign < 0; });
  add_getter(builder, "upper_inf", type, kBool,
             [](Operand range) { return range.upper.infinity_sign > 0; });
}

template <TypeId kType>
void add_range_type(RegistryBuilder& builder) {
  const std::string_view name = get_type_info(kType).name;
  const TypeId subtype = get_range_subtype(kType);
  builder.add_lenient_function(name, {subtype, subtype}, kType, kFunction<construct_range<kType>>);
  builder.add_lenient_function(name, {subtype, subtype, kText}, kType,
                               kFunction<construct_range<kType>>);
  add_operators(builder, kType);
}

}  // namespace

void register_range_functions(RegistryBuilder& builder) {
  add_range_type<kInt4Range>(builder);
  add_range_type<kInt8Range>(builder);
  add_range_type<kNumRange>(builder);
  add_range_type<kDateRange>(builder);
  add_range_type<kTsRange>(builder);
  add_range_type<kTstzRange>(builder);
}

}  // namespace tessera
