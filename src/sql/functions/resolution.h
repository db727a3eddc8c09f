#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/functions/function.h"

// PostgreSQL's type resolution. Pass kUnknown for string literals, NULL and untyped parameters.
// The SQL-syntax functions have the names that the grammar gives them: "btrim", "substring",
// "position", "extract", "timezone", "like_escape". CURRENT_TIMESTAMP is now(); CURRENT_DATE and
// LOCALTIMESTAMP are casts of now().
namespace tessera {

// Exactly one of `scalar` and `aggregate` is set.
struct ResolvedFunction {
  const ScalarFunction* scalar = nullptr;
  const AggregateFunction* aggregate = nullptr;
  // One for each argument. The caller casts each argument to this type with
  // find_cast(..., CastContext::kImplicit), which succeeds. The type is no pseudo-type or kUnknown,
  // except that concat() and similar functions ask for a cast to kAny.
  std::vector<TypeId> argument_types;
  TypeId result_type = TypeId::kUnknown;
};

// Resolves a scalar function or an aggregate; count(*) is "count" without arguments. Throws 42883
// if no overload matches, 42725 if several do, and 0A000 for a PostgreSQL function that is not
// supported.
ResolvedFunction resolve_function(std::string_view name, std::span<const TypeId> argument_types);

// Resolves a prefix operator (one operand) or a binary operator, with the same errors.
ResolvedFunction resolve_operator(std::string_view symbol, std::span<const TypeId> operand_types);
inline ResolvedFunction resolve_operator(std::string_view symbol, TypeId left, TypeId right) {
  const TypeId operand_types[] = {left, right};
  return resolve_operator(symbol, operand_types);
}

// Returns the name of the only OUT parameter of the built-in function `name`, or an empty string.
std::string_view find_result_name(std::string_view name);

// The same algorithm for functions outside the registry, such as generate_series. Returns the
// index of the best of `candidates`, each a list of argument types, or throws 42883 or 42725.
size_t select_overload(std::string_view name, std::span<const std::vector<TypeId>> candidates,
                       std::span<const TypeId> argument_types);

// Returns the type of a CASE, COALESCE, VALUES, UNION or IN list: text if all `types` are
// kUnknown, and with a typmod only if all agree on it. Throws 42804 or 42846 naming `construct`.
DataType select_common_type(std::span<const DataType> types, std::string_view construct);
// The same, but returns nullopt instead of throwing.
std::optional<DataType> find_common_type(std::span<const DataType> types);

}  // namespace tessera
