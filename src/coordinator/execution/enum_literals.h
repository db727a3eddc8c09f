#pragma once

#include <span>
#include <vector>

#include "coordinator/execution/compiled_statement.h"
#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {

// Returns BindingContext::literal_enum_types for a new plan of the prepared statement `compiled`,
// whose names now resolve to `relations`. As in PostgreSQL, its literals keep their values if only
// enums have changed. After any other change the result is empty, and they are read again.
std::vector<TypeId> list_literal_enum_types(const CompiledStatement& compiled,
                                            std::span<const DescriptorPtr> relations);

}  // namespace tessera
