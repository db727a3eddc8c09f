#pragma once

#include <set>
#include <span>

#include "catalog/relation_descriptor.h"

// The descriptors of releases 0.1 to 0.3, which refer to each other by name. Only the upgrade of
// the catalog reads them.
namespace tessera {

struct LegacyCatalog {
  std::vector<RelationDescriptor> entries;
  // The indexes of the entries whose text is from release 0.1, with names in place of placeholders.
  std::set<size_t> unbound_indexes;
};

// `encoded_entries` are all entries of one or more databases. Throws XX001.
LegacyCatalog decode_legacy_catalog(std::span<const std::string_view> encoded_entries);

}  // namespace tessera
