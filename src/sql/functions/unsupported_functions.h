#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "types/data_type.h"

// The functions and operators that PostgreSQL 15 has and the registry does not. They give 0A000
// instead of being reported as misspelled.
namespace tessera {

// Whether all overloads of the function are missing.
bool is_unsupported_function(std::string_view name);
// Returns the argument types of the missing overloads of any other function or operator.
std::span<const std::vector<TypeId>> get_unsupported_overloads(std::string_view name);

}  // namespace tessera
