#pragma once

#include <set>

#include "catalog/relation_descriptor.h"

namespace tessera {

// Returns the OIDs of the other objects of its database that the definition of `entry` refers to.
// The catalog has one dependency row for each. An index counts as its table. Foreign keys need no
// rows, because the referenced table has a copy of each.
std::set<uint32_t> list_dependencies(const RelationDescriptor& entry);

// Returns the table that owns the sequence `entry`, or 0 for any other object.
inline uint32_t get_owner_table_oid(const RelationDescriptor& entry) {
  return entry.get_definition<SequenceDefinition>().owner_table_oid;
}

}  // namespace tessera
