#pragma once

#include "catalog/relation_descriptor.h"

namespace tessera {

// In releases 0.1 and 0.2, the modifier of an interval array column selected the unit of the
// literal that is its default. Adds those units to the stored default of `column`. Later releases
// store such a literal in the output format, which this keeps.
void add_default_interval_units(ColumnDescriptor& column);

}  // namespace tessera
