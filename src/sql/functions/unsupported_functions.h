#pragma once

#include <span>
#include <string_view>

#include "types/data_type.h"

namespace tessera {

// Throw 0A000 for a function or operator that PostgreSQL has and the registry does not, so that
// it is not reported as a misspelled name.
void reject_unsupported_function(std::string_view name, std::span<const TypeId> argument_types);
void reject_unsupported_operator(std::string_view symbol);

}  // namespace tessera
