#pragma once

#include <span>
#include <string_view>

#include "sql/functions/function.h"

// The built-in functions, operators and aggregates. The registry is immutable and thread-safe.
// The binder uses sql/functions/resolution.h instead of choosing among overloads itself.
namespace tessera {

// Sorted by signature.
std::span<const ScalarFunction> get_all_functions();
std::span<const AggregateFunction> get_all_aggregates();

// Look up FunctionSignature::signature. Return nullptr if there is no such entry.
const ScalarFunction* find_function_by_signature(std::string_view signature);
const AggregateFunction* find_aggregate_by_signature(std::string_view signature);

// Return the overloads of a function name or operator symbol, possibly none.
std::span<const ScalarFunction> get_function_overloads(std::string_view name);
std::span<const AggregateFunction> get_aggregate_overloads(std::string_view name);

inline bool is_aggregate_name(std::string_view name) {
  return !get_aggregate_overloads(name).empty();
}

}  // namespace tessera
