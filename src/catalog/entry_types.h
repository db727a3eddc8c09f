#pragma once

#include "catalog/relation_descriptor.h"
#include "types/defined_types.h"

// The types that catalog entries define.
namespace tessera {

// `entry` is a type, a table or a view.
TypeIdentity make_type_identity(const RelationDescriptor& entry);
// Returns the OID of the entry that defines the named type `type`.
uint32_t get_type_entry_oid(TypeId type);

// Returns the composite type whose attributes are the columns of `entry`.
TypeId intern_row_type(const RelationDescriptor& entry);
// Returns the type that `entry` defines, which is the row type for a table or view, or kNone.
TypeId find_entry_type(const RelationDescriptor& entry);

// Returns the named types that the definition of `entry` uses directly. They can repeat.
std::vector<TypeId> list_used_types(const RelationDescriptor& entry);
// Returns entries for the named types that the stored expressions of `table` can name.
std::vector<std::shared_ptr<const RelationDescriptor>> list_type_entries(
    const RelationDescriptor& table);
// Gives `entry` the version `type` in place of each other version of that named type.
void replace_used_type(TypeId type, RelationDescriptor& entry);
// Whether the type that `entry` defines is among the used types of `user`.
bool uses_entry_type(const RelationDescriptor& user, const RelationDescriptor& entry);

}  // namespace tessera
