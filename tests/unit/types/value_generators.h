#pragma once

#include <rapidcheck.h>

#include <cmath>

#include "types/datetime.h"
#include "types/value_io.h"

// These functions draw from RapidCheck's current test case.
namespace tessera {

inline int64_t generate_in_range(int64_t minimum, int64_t end) {
  return *rc::gen::resize(100, rc::gen::inRange(minimum, end));
}

// Few distinct characters, so that equal values and common prefixes are frequent.
inline std::string generate_string(const std::string& alphabet) {
  return *rc::gen::container<std::string>(generate_in_range(0, *rc::gen::element(3, 20, 150)),
                                          rc::gen::elementOf(alphabet));
}

inline Value generate_numeric() {
  if (generate_in_range(0, 10) == 0) {
    return parse_text_value(*rc::gen::element<std::string>("NaN", "inf", "-inf"), TypeId::kNumeric,
                            {});
  }
  const std::string text = *rc::gen::element<std::string>("-0", "0") + generate_string("0019");
  return parse_text_value(text + '.' + generate_string("0019"), TypeId::kNumeric, {});
}

inline Value generate_value(TypeId type) {
  switch (type) {
    case TypeId::kBool:
      return Value::from_bool(*rc::gen::arbitrary<bool>());
    case TypeId::kInt8:
      return Value::from_integer(*rc::gen::oneOf(
          rc::gen::arbitrary<int64_t>(),
          rc::gen::element<int64_t>(INT64_MIN, INT64_MAX, -257, -256, -1, 0, 63, 64, 255, 256)));
    case TypeId::kFloat8:
      return Value::from_float(*rc::gen::oneOf(
          rc::gen::arbitrary<double>(),
          rc::gen::element<double>(0.0, -0.0, NAN, INFINITY, -INFINITY, 5e-324, 1e23)));
    case TypeId::kNumeric:
      return generate_numeric();
    case TypeId::kBpchar:
      return Value::from_padded_string(generate_string("  a\x01"));
    case TypeId::kBytea:
      return Value::from_string(generate_string(std::string("\0\1\xFF", 3)));
    case TypeId::kDate:
      return Value::from_integer(generate_in_range(kJulianEpochDate, 4'000'000));
    case TypeId::kTimestamptz:
      return Value::from_integer(generate_in_range(-2e17, 2e17));
    default:
      return Value::from_interval(
          {generate_in_range(-50, 50) * *rc::gen::element<int64_t>(1001, kMicrosecondsPerDay),
           static_cast<int32_t>(generate_in_range(-31, 31)),
           static_cast<int32_t>(generate_in_range(-14, 14))});
  }
}

inline Value generate_nullable_value(TypeId type) {
  return generate_in_range(0, 12) == 0 ? Value() : generate_value(type);
}

inline TypeId generate_type() {
  using enum TypeId;
  return *rc::gen::element(kBool, kInt8, kFloat8, kNumeric, kBpchar, kBytea, kDate, kTimestamptz,
                           kInterval);
}

inline Row generate_row() {
  Row row(generate_in_range(0, 10));
  for (Value& value : row) value = generate_nullable_value(generate_type());
  return row;
}

// Runs `property` on enough test cases to cover every type.
template <typename Property>
bool check_property(Property property) {
  return rc::check([&] {
    for (int iteration = 0; iteration < 20; ++iteration) property();
  });
}

}  // namespace tessera
