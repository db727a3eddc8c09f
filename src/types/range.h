#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "types/value_io.h"

// The built-in range types. A value is a record of its two bounds, and so has the order, the hash
// and the key encoding of records. An empty range has no fields.
namespace tessera {

inline bool is_range_type(TypeId id) { return get_type_info(id).category == TypeCategory::kRange; }
// Returns the type of the bounds, or kNone unless `id` is a range type.
TypeId get_range_subtype(TypeId id);

// A position between the values of a subtype.
struct RangeBound {
  static RangeBound make_lower(Value value, bool is_inclusive);
  static RangeBound make_upper(Value value, bool is_inclusive);

  std::weak_ordering operator<=>(const RangeBound& other) const;
  bool operator==(const RangeBound& other) const { return std::is_eq(*this <=> other); }

  // -1 or 1 if it is below or above all values. `value` is then NULL.
  int64_t infinity_sign = 0;
  Value value;
  // It is directly above `value` instead of directly below.
  bool follows_value = false;
};

// The values between two bounds.
struct Range {
  static Range from_value(const Value& value);
  [[nodiscard]] Value to_value() const;
  [[nodiscard]] bool is_empty() const { return lower >= upper; }
  [[nodiscard]] bool has_inclusive_lower() const {
    return !lower.value.is_null() && !lower.follows_value;
  }

  RangeBound lower{.infinity_sign = 1};
  RangeBound upper{.infinity_sign = -1};
};

// Returns the canonical form of `range`. Throws 22000 if its values are in the wrong order.
Value make_range(Range range, TypeId type_id);

Value parse_range_text(std::string_view text, TypeId type_id, const FormatContext& context);
Value parse_range_binary(std::string_view bytes, TypeId type_id);
void append_range_text(const Value& value, TypeId type_id, const FormatContext& context,
                       std::string& output);
void append_range_binary(const Value& value, TypeId type_id, std::string& output);

}  // namespace tessera
