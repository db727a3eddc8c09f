#pragma once

#include <cstdint>

#include "common/ids.h"
#include "runtime/file_system.h"

namespace tessera {

// The highest values of the controller's counters that a worker has received. A worker saves them
// before it uses a map and reports them when it registers, so the controller detects outdated
// metadata before it issues a value again, even if every process has restarted.
struct ObservedCounters {
  uint64_t map_version = 0;
  // Among the shards that have a replica on this worker; 0 if it has never had one.
  Epoch epoch = 0;
  uint64_t id_block = 0;
};

// Both block, and throw std::runtime_error on an I/O error.

// Returns zeros if nothing has been saved or the file is corrupt. Refuses an unknown format.
ObservedCounters load_counters(FileSystem& file_system);
void save_counters(FileSystem& file_system, const ObservedCounters& counters);

}  // namespace tessera
