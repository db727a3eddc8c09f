#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "types/defined_types.h"

// The types that other types are made of. A TypeId here can be a domain or an array of one.
namespace tessera {

// Returns whether `predicate` holds for `type` or, transitively, for its base type, its element
// type or the type of a field. These are the types of the values within a value of `type`.
bool contains_type(TypeId type, absl::FunctionRef<bool(TypeId)> predicate);
bool contains_type(TypeId type, uint32_t oid);

// Returns the named types that the definition of the named type `type` has directly, also in the
// expressions of a domain. They can repeat.
std::vector<TypeId> list_component_types(TypeId type);
// Returns whether the named type `oid` is the named type `type` or, transitively, a component.
bool depends_on_type(TypeId type, uint32_t oid);

// Returns `type` with `new_version` in place of each other version of that named type.
TypeId replace_type_version(TypeId type, TypeId new_version);
DataType replace_type_version(DataType type, TypeId new_version);

// Returns `type` with base types for the fields of its anonymous records. A cast to the result
// tests no constraint of those fields.
TypeId remove_field_domains(TypeId type);

// Returns whether `type` contains a domain with NOT NULL or CHECK.
bool has_domain_constraints(TypeId type);

// Returns a type with the values of `type`, whose text has the position of each enum label.
TypeId replace_enums_with_positions(TypeId type);

}  // namespace tessera
