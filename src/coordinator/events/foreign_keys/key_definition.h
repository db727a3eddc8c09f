#pragma once

#include <span>
#include <string_view>

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast_constraint.h"

namespace tessera {

// Returns null if there is none.
const ForeignKey* find_foreign_key(const RelationDescriptor& table, std::string_view name);
// Whether a constraint of any kind is called `name`.
bool has_constraint(const RelationDescriptor& table, std::string_view name);

// Validates a new foreign key of `table`. Throws SqlError.
ForeignKey bind_foreign_key(const ast::ForeignKeyConstraint& syntax,
                            const RelationDescriptor& table,
                            const RelationDescriptor& referenced_table);
// Throws 42804 unless the columns of `key` can be compared.
void check_key_types(const ForeignKey& key, const RelationDescriptor& table,
                     const RelationDescriptor& referenced_table);
// Returns the SQL suffix, possibly empty, with which a value of `type` is compared by the equality
// of the referenced column's index.
std::string format_key_cast(TypeId type, TypeId referenced_type);

}  // namespace tessera
