#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

// WITH, SET and RESET of tables, views and columns. The functions throw SqlError for an invalid
// option or value.
namespace tessera {

void apply_column_option(const ast::Option& option, bool is_reset, uint32_t column_index,
                         RelationDescriptor& relation);
// Most of these options are stored and have no effect: they tune heap pages, vacuum and privileges,
// none of which exist here.
void apply_relation_options(std::span<const ast::Option> options, bool is_reset,
                            RelationDescriptor& relation);

// Releases up to 0.2 stored some misspelled options, which have no effect.
bool is_valid_relation_option(std::string_view name, const std::string& value, RelationKind kind);

}  // namespace tessera
