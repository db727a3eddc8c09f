#pragma once

#include <cstdint>
#include <span>

#include "types/value.h"

namespace tessera {

namespace detail {
int compare_non_integer_values(const Value& left, const Value& right);
}  // namespace detail

// Returns a negative number, 0 or a positive number, in the order of ORDER BY ... ASC NULLS LAST.
// Strings compare by bytes (see sql/binder/linguistic_order.h for other orders). NaN equals NaN and
// exceeds every other number, and NULL equals NULL. Values that are not NULL must have the same
// ValueKind.
inline int compare_values(const Value& left, const Value& right) {
  if (left.get_kind() == ValueKind::kInteger && right.get_kind() == ValueKind::kInteger) {
    return (left.get_integer() > right.get_integer()) - (left.get_integer() < right.get_integer());
  }
  return detail::compare_non_integer_values(left, right);
}

// IS NOT DISTINCT FROM: the equality of GROUP BY and DISTINCT.
inline bool are_values_equal(const Value& left, const Value& right) {
  return compare_values(left, right) == 0;
}
bool are_rows_equal(std::span<const Value> left, std::span<const Value> right);

// Equal values have equal hashes, in every process and release. So do an integer and an equal
// numeric, and a char(n) value and the same text without trailing spaces. NULL hashes to 0.
uint64_t hash_value(const Value& value);
uint64_t hash_row(std::span<const Value> row);

// Functors for hash containers that are keyed by Row. Lookups accept a span.
struct RowHash {
  using is_transparent = void;
  size_t operator()(std::span<const Value> row) const { return hash_row(row); }
};
struct RowEqual {
  using is_transparent = void;
  bool operator()(std::span<const Value> left, std::span<const Value> right) const {
    return are_rows_equal(left, right);
  }
};

}  // namespace tessera
