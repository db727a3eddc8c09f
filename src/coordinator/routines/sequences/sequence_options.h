#pragma once

#include <span>

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

namespace tessera {

int64_t parse_option_number(std::string_view text);

// Validates `options` and takes what they omit from `old_sequence`, or from the defaults.
// `column_type` is set for a new sequence of a column. Ignores RESTART, OWNED BY and SEQUENCE NAME.
SequenceDefinition resolve_sequence_options(std::span<const ast::Option> options,
                                            std::optional<TypeId> column_type,
                                            const SequenceDefinition* old_sequence = nullptr);

}  // namespace tessera
