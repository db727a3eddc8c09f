#include "worker/memory_budget.h"

#include <algorithm>

namespace tessera {
namespace {

// The program, its threads, the state of idle shards, connection buffers and compactions.
constexpr size_t kFixedSize = size_t{96} << 20;

size_t compute_sixteenth(size_t memory_size) {
  return (memory_size - std::min(kFixedSize, memory_size / 2)) / 16;
}

}  // namespace

size_t compute_shared_memory_size(size_t memory_size) {
  return 10 * compute_sixteenth(memory_size);
}

void divide_memory_budget(size_t memory_size, size_t cache_size, size_t loop_count,
                          RocksDbOptions& store_options, WorkerOptions& worker_options) {
  // What the limits leave is for the allocator's unused pages.
  const size_t sixteenth = compute_sixteenth(memory_size);
  const size_t cache_share = std::min(sixteenth, cache_size / 11);
  store_options.block_cache_budget = 3 * cache_share;
  store_options.write_buffer_budget = 2 * cache_share;
  store_options.row_cache_budget = 6 * cache_share;
  worker_options.transaction_memory_size = compute_shared_memory_size(memory_size);

  ReplicationOptions& replication = worker_options.replication;
  const auto limit_size = [](size_t& size, size_t limit) { size = std::min(size, limit); };
  limit_size(replication.retained_entry_bytes, sixteenth);
  // The limit is exceeded by up to 100% before a copy is abandoned.
  limit_size(replication.catch_up_entry_bytes, sixteenth / 2);
  limit_size(replication.unapplied_entry_bytes, sixteenth / 2 / loop_count);
  // A restart holds the log in memory, while the row cache is empty.
  limit_size(replication.checkpoint_interval_bytes, 3 * sixteenth);
  limit_size(replication.segment_size, replication.checkpoint_interval_bytes / 4 >> 20 << 20);
}

}  // namespace tessera
