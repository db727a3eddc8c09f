#pragma once

#include <string>

#include "catalog/relation_descriptor.h"

namespace tessera {

// The option of a database whose default collation is linguistic. It has the Collation's number.
inline constexpr const char* kCollationOption = "collation";

inline Collation get_database_collation(const RelationDescriptor& database) {
  const auto option = database.options.find(kCollationOption);
  return option == database.options.end() ? Collation::kDefault
                                          : static_cast<Collation>(std::stoul(option->second));
}

}  // namespace tessera
