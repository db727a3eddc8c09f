#pragma once

#include <string>

#include "transaction/log_entries.pb.h"

namespace tessera {

// Serializes an entry with the rows of a load or a spill, as a COMPRESSED entry if that is smaller.
std::string serialize_bulk_entry(const proto::ShardEntry& entry);

// Returns the serialized entry within the COMPRESSED `entry`.
std::string decompress_entry(const proto::ShardEntry& entry);

}  // namespace tessera
