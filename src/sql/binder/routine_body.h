#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/procedural/syntax_tree.h"

namespace tessera {

// Parses the body of `entry` in its language. Thread-safe.
procedural::Routine parse_routine_body(const RelationDescriptor& entry);

}  // namespace tessera
