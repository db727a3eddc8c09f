#pragma once

#include <cstddef>

namespace tessera {

// The simulation lowers these, so that its small transactions spill.
struct SpillOptions {
  // A transaction spills once it is charged this many bytes on one shard, and earlier if the worker
  // lacks the memory.
  size_t shard_memory_size = size_t{256} << 20;
  // A transaction that is charged this much cannot migrate, because its encoding would block the
  // event loop. While a cutover waits, it spills at half of this.
  size_t migration_memory_size = size_t{8} << 20;
  // The most rows of one SPILL or MERGE_SPILL entry.
  size_t batch_row_count = 1024;
};

}  // namespace tessera
