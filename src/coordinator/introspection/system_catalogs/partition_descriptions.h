#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {

// Replaces each partitioned table and partition among `entries`, which are those of one database,
// by the table that PostgreSQL would have: without the objects of its partitions, and with a copy
// of each inherited one. Returns the OID of the parent of each partition and of each copy.
absl::flat_hash_map<uint32_t, uint32_t> describe_partitions(std::vector<DescriptorPtr>& entries);

}  // namespace tessera
