#pragma once

#include <atomic>

#include "common/ids.h"

namespace tessera {

// The values of the last member process that has answered a round, in memory that outlives the
// process but not a reboot. It starts as zeros. Unlike a disk, it cannot be an old copy.
struct MemberRestartRecord {
  std::atomic<uint64_t> process_id;
  std::atomic<Timestamp> timestamp;
  std::atomic<Timestamp> catalog_timestamp;
};

}  // namespace tessera
