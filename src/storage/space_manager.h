#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "storage/engine_context.h"
#include "storage/mvcc_store.h"

namespace tessera {

// Compacts garbage in the store, and waits until that has ended. Returns the horizon that would let
// a later call free more, or kMaxTimestamp.
Task<Timestamp> reclaim_space(EngineContext& context, EventLoop& loop, ReclaimOptions options);

// Starts the tasks of loop 0 that call reclaim_space periodically and keep
// EngineContext::is_disk_full current. `count_pending_bytes` returns the space that the log and the
// write buffers are about to take, and `list_spills` the contents of each SpillRegistry.
void start_space_manager(EngineContext& context, std::function<uint64_t()> count_pending_bytes,
                         std::function<std::vector<TableShard>()> list_spills);

}  // namespace tessera
