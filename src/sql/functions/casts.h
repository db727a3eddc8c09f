#pragma once

#include <cstdint>
#include <optional>

#include "sql/functions/function.h"

namespace tessera {

// Where a cast occurs. Each context also allows the casts of the earlier ones.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

struct Cast;
using CastImplementation = Value (*)(const Value& value, const Cast& cast,
                                     const FormatContext& context);

// A conversion followed by coercion to `target.typmod`. To serialize it, send `source`, `target`
// and `context`, and call find_cast on the receiver.
struct Cast {
  DataType source;
  DataType target;
  CastContext context = CastContext::kImplicit;
  // nullptr if the representation does not change, as from int4 to int8 or varchar to text.
  CastImplementation implementation = nullptr;
  Volatility volatility = Volatility::kImmutable;

  // Whether apply_cast returns every Value unchanged, so that a plan can omit the cast.
  [[nodiscard]] bool is_identity() const {
    return implementation == nullptr && (target.typmod == kNoTypmod || target == source);
  }
};

// Returns the cast, or nullopt if `context` allows none. kUnknown, whose values are strings,
// casts implicitly to every type. Every type casts implicitly to kAny, which gives the string
// of its output function.
std::optional<Cast> find_cast(DataType source, DataType target, CastContext context);

// Converts `value`, which can be NULL. Throws SqlError if it is invalid for the target type.
Value apply_cast(const Cast& cast, Value value, const FormatContext& context);

// Whether convert_value_exactly supports this pair of types: at most one value of `column_type`
// equals any value of `value_type`, and the conversion preserves order. It does for equal types,
// the integer types and numeric among each other, and text and varchar. It does not for a float
// with an int8 or numeric column, because several column values round to the same float.
bool can_convert_exactly(TypeId value_type, TypeId column_type);

// For routing and key lookups on `column = value`, where the column may have been cast implicitly
// to `value_type`. Returns the value of `column_type` that equals `value`, or nullopt if there is
// none (7.4 or 2^40 for int4, or NULL), in which case no row matches. Never throws.
// Precondition: can_convert_exactly(value_type, column_type).
std::optional<Value> convert_value_exactly(const Value& value, TypeId value_type,
                                           TypeId column_type);

}  // namespace tessera
