#include "types/comparison.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "types/array.h"
#include "types/interval.h"
#include "types/jsonb.h"
#include "types/key_codec.h"
#include "types/letter_case.h"
#include "types/numeric.h"
#include "types/utf8.h"

namespace tessera {
namespace {

template <typename Number>
int compare_numbers(Number left, Number right) {
  return (left > right) - (left < right);
}

uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

uint64_t hash_integer(int64_t number) {
  static_assert(std::endian::native == std::endian::little);
  return XXH3_64bits(&number, sizeof(number));
}

}  // namespace

int detail::compare_non_integer_values(const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return left.is_null() - right.is_null();
  TESSERA_CHECK(left.get_kind() == right.get_kind(), "cannot compare value kinds {} and {}",
                static_cast<int>(left.get_kind()), static_cast<int>(right.get_kind()));
  switch (left.get_kind()) {
    case ValueKind::kFloat:
      if (std::isnan(left.get_float()) || std::isnan(right.get_float())) {
        return std::isnan(left.get_float()) - std::isnan(right.get_float());
      }
      return compare_numbers(left.get_float(), right.get_float());
    case ValueKind::kNumeric:
      return compare_numerics(left, right);
    case ValueKind::kString:
      return left.get_string().compare(right.get_string());
    case ValueKind::kPaddedString:
      return remove_trailing_spaces(left.get_string())
          .compare(remove_trailing_spaces(right.get_string()));
    case ValueKind::kCaselessString:
      return convert_to_lowercase(left.get_string())
          .compare(convert_to_lowercase(right.get_string()));
    case ValueKind::kInterval:
      return compare_numbers(get_interval_span(left.get_interval()),
                             get_interval_span(right.get_interval()));
    case ValueKind::kArray:
      return compare_arrays(left, right);
    case ValueKind::kJsonb:
      return compare_jsonb(JsonbView(left), JsonbView(right));
    default:
      return left.get_bool() - right.get_bool();
  }
}

bool are_rows_equal(std::span<const Value> left, std::span<const Value> right) {
  return std::ranges::equal(left, right, are_values_equal);
}

uint64_t hash_value(const Value& value) {
  switch (value.get_kind()) {
    case ValueKind::kNull:
      return 0;
    case ValueKind::kBool:
    case ValueKind::kInteger:
      return hash_integer(value.get_integer());
    case ValueKind::kString:
      return hash_bytes(value.get_string());
    case ValueKind::kPaddedString:
      return hash_bytes(remove_trailing_spaces(value.get_string()));
    case ValueKind::kNumeric:
      if (const auto integer = convert_numeric_to_exact_integer(value)) {
        return hash_integer(*integer);
      }
      break;
    case ValueKind::kFloat:
    case ValueKind::kCaselessString:
    case ValueKind::kArray:
    case ValueKind::kJsonb:
    case ValueKind::kInterval:
      break;
  }
  // The key encoding is the canonical form of the types whose equal values can differ.
  std::string key;
  append_key_value(value, key);
  return hash_bytes(key);
}

uint64_t hash_row(std::span<const Value> row) {
  uint64_t hash = 0;
  for (const Value& value : row) {
    hash = (std::rotl(hash, 23) ^ hash_value(value)) * 0x9E3779B97F4A7C15;
  }
  return hash;
}

}  // namespace tessera
