// Prints the nanoseconds per operation of values, codecs and formats, and of their alternatives.
#include <fmt/core.h>
#include <gmpxx.h>

#include <algorithm>
#include <chrono>
#include <variant>

#include "sql/functions/registry.h"
#include "types/distribution.h"
#include "types/key_codec.h"
#include "types/numeric.h"
#include "types/row_codec.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

template <typename Object>
void prevent_optimization(const Object& object) {
  asm volatile("" : : "r"(&object) : "memory");
}

template <typename Operation>
void measure_operation(std::string_view name, Operation operation,
                       int iteration_count = 1'000'000) {
  double durations[3];
  for (double& duration : durations) {
    const auto start = std::chrono::steady_clock::now();
    for (int iteration = 0; iteration < iteration_count; ++iteration)
      prevent_optimization(operation());
    duration =
        std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count() /
        iteration_count;
  }
  fmt::print("{:<40} {:.1f} to {:.1f} ns\n", name, std::ranges::min(durations),
             std::ranges::max(durations));
}

void measure_rows() {
  using Variant = std::variant<std::monostate, bool, int64_t, double, std::string>;
  Row row;
  std::vector<Variant> variant_row;
  for (const int64_t number :
       {812'345L, 7'123'456'789'012L, 40'321L, 2L, 12'500L, 852'000'000'123'456L}) {
    row.push_back(Value::from_integer(number));
    variant_row.emplace_back(number);
  }
  for (const std::string& text : {std::string("paid"), std::string(200, 'x')}) {
    row.push_back(Value::from_string(text));
    variant_row.emplace_back(text);
  }
  measure_operation("copy row", [&] { return row; });
  measure_operation("copy row of std::variant", [&] { return variant_row; });

  std::string encoded_row;
  measure_operation("encode row", [&] {
    encoded_row.clear();
    encode_row(row, encoded_row);
    return encoded_row.size();
  });
  fmt::print("encoded row: {} bytes\n", encoded_row.size());
  measure_operation("decode 8 columns", [&] {
    decode_all_columns(encoded_row, row);
    return row.data();
  });
  const uint32_t column_indexes[] = {1, 4};
  measure_operation("decode 2 columns", [&] {
    decode_columns(encoded_row, column_indexes, row);
    return row.data();
  });
  measure_operation("encode key of 2 integers", [&] {
    std::string key;
    append_key_value(row[0], key);
    append_key_value(row[1], key);
    return key;
  });
  measure_operation("route integer", [&] { return get_shard_for_value(row[0], 2048); });
}

void measure_functions() {
  const Value price = Value::from_numeric(1999, 2);
  const mpz_class large_price = 1999;
  measure_operation("add numerics", [&] { return add_numerics(price, price); });
  measure_operation("add GMP integers", [&] { return mpz_class(large_price + large_price); });
  measure_operation("divide numerics", [&] { return divide_numerics(price, price); });

  std::string text;
  for (const std::string_view name : {"UTC", "America/Chicago"}) {
    const FormatContext context{parse_time_zone_setting(name).time_zone};
    measure_operation(fmt::format("format timestamptz in {}", name), [&] {
      text.clear();
      append_text_value(Value::from_integer(852'000'000'123'456), TypeId::kTimestamptz, context,
                        text);
      return text.size();
    });
  }
  measure_operation("parse timestamptz",
                    [&] { return parse_text_value(text, TypeId::kTimestamptz, {}); });
  measure_operation("parse int8", [&] { return parse_text_value("812345", TypeId::kInt8, {}); });

  const ScalarImplementation match = find_function_by_signature("~(text,text)")->implementation;
  for (const std::string_view pattern : {"^[a-z]+@[a-z]+$", R"(^\w+@\w+$)"}) {
    const Row arguments = {Value::from_string("buyer@example"), Value::from_string(pattern)};
    FunctionContext context;
    measure_operation(fmt::format("match cached {}", pattern),
                      [&] { return match(arguments, context); });
    measure_operation(
        fmt::format("compile and match {}", pattern),
        [&] {
          context.compiled_patterns.clear();
          return match(arguments, context);
        },
        100);
  }
}

}  // namespace
}  // namespace tessera

int main() {
  tessera::measure_rows();
  tessera::measure_functions();
}
