#pragma once

#include <span>

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

namespace tessera {

// Validates `options` and fills in the defaults. `column_type` is set for the sequence of a column.
SequenceDefinition resolve_sequence_options(std::span<const ast::Option> options,
                                            std::optional<TypeId> column_type);

}  // namespace tessera
