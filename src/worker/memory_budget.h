#pragma once

#include <cstddef>

#include "storage/rocksdb_store.h"
#include "worker/worker.h"

namespace tessera {

// Returns the capacity of the SharedMemoryPool of a node with a budget of `memory_size` bytes.
size_t compute_shared_memory_size(size_t memory_size);

// Divides the `memory_size` bytes of a worker with `loop_count` event loops among the limits in
// `store_options` and `worker_options`. The caches and write buffers get at most `cache_size`
// bytes. docs/operations/memory.md lists the shares.
void divide_memory_budget(size_t memory_size, size_t cache_size, size_t loop_count,
                          RocksDbOptions& store_options, WorkerOptions& worker_options);

}  // namespace tessera
