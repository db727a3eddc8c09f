#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

namespace tessera {

// The meaning of a name in a routine's SQL that is both a variable and a column.
enum class VariableConflict : uint8_t { kError, kUseVariable, kUseColumn };

struct VariableMatch {
  // The parameter that has the variable's value.
  int parameter_number = 0;
  // This many names identify the variable. The remaining ones select fields.
  size_t name_count = 1;
  VariableConflict conflict = VariableConflict::kError;
  // Only $1 refers to the variable, and the quoted identifier "$1" does not.
  bool is_positional_only = false;
};

// Returns the variable with which a dotted name starts. The last name can be "*", and $1 is the
// name "$1".
using VariableResolver = std::function<std::optional<VariableMatch>(std::span<const std::string>)>;

}  // namespace tessera
