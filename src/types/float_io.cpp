#include "types/float_io.h"

#include <gmpxx.h>

#include <cerrno>
#include <cmath>
#include <limits>

#include "types/large_numeric.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

// Whether `text` is exactly halfway between `number` and an adjacent float. Such a text parses
// to `number` only under round-half-to-even, so PostgreSQL prints more digits instead.
template <typename Float>
bool is_rounding_boundary(std::string_view text, Float number) {
  // A boundary between smaller floats has a fraction, and is never the shortest text.
  if (std::abs(number) < std::ldexp(Float{1}, std::numeric_limits<Float>::digits) ||
      std::abs(number) == std::numeric_limits<Float>::max()) {
    return false;
  }
  const mpz_class neighbor =
      2 * get_large_coefficient(round_numeric(parse_numeric_text(text), 0)) - mpz_class(number);
  return neighbor == std::nextafter(number, Float{0}) ||
         neighbor == std::nextafter(number, 2 * number);
}

template <typename Float>
void append_finite_float(Float number, int extra_float_digits, std::string& output) {
  constexpr int kDigitCount = std::numeric_limits<Float>::digits10;
  char buffer[64];
  const auto format = [&](auto... options) {
    return std::string_view(buffer,
                            std::to_chars(buffer, std::end(buffer), number, options...).ptr);
  };
  if (extra_float_digits <= 0) {
    output += format(std::chars_format::general, std::max(1, kDigitCount + extra_float_digits));
    return;
  }
  const Float magnitude = std::abs(number);
  if (magnitude == 0 || (magnitude >= static_cast<Float>(1e-4) &&
                         magnitude < static_cast<Float>(get_power_of_ten(kDigitCount)))) {
    output += format(std::chars_format::fixed);
    return;
  }
  std::string_view text = format(std::chars_format::scientific);
  auto digit_count = std::ranges::count_if(text.substr(0, text.find('e')), absl::ascii_isdigit);
  while (is_rounding_boundary(text, number)) {
    text = format(std::chars_format::scientific, static_cast<int>(digit_count++));
  }
  output += text;
}

}  // namespace

double parse_float_text(std::string_view text, TypeId type_id) {
  const std::string input(trim_whitespace(text));
  const std::string_view type_name = get_type_info(type_id).display_name;
  char* end = nullptr;
  errno = 0;
  const double number = type_id == TypeId::kFloat4 ? std::strtof(input.c_str(), &end)
                                                   : std::strtod(input.c_str(), &end);
  // Subnormal results also set ERANGE, but are valid.
  if (errno == ERANGE && (number == 0 || std::isinf(number))) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "\"{}\" is out of range for type {}", input,
                   type_name);
  }
  if (input.empty() || end != input.c_str() + input.size()) throw_invalid_syntax(type_name, text);
  return number;
}

void append_float_text(double number, TypeId type_id, int extra_float_digits, std::string& output) {
  if (std::isnan(number)) {
    output += "NaN";
  } else if (std::isinf(number)) {
    output += number < 0 ? "-Infinity" : "Infinity";
  } else if (type_id == TypeId::kFloat4) {
    append_finite_float(static_cast<float>(number), extra_float_digits, output);
  } else {
    append_finite_float(number, extra_float_digits, output);
  }
}

}  // namespace tessera
