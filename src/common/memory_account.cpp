#include "common/memory_account.h"

#include <algorithm>

#include "common/shared_memory_pool.h"

namespace tessera {
namespace {

// Ordinary sessions stay below it, so they never touch the pool and are never refused.
constexpr size_t kUnchargedSize = size_t{8} << 20;

size_t compute_charged_size(size_t byte_count) {
  return byte_count - std::min(byte_count, kUnchargedSize);
}

}  // namespace

void MemoryAccount::add_bytes(size_t byte_count) {
  const size_t total_count = byte_count_ + byte_count;
  if (pool_ != nullptr &&
      !charge_.try_grow_to(compute_charged_size(total_count), pool_->capacity / 4)) {
    throw SqlError(SqlState::kOutOfMemory, "out of memory")
        .with_detail(fmt::format(
            "The session needs {} MiB for prepared statements, cursors, running routines and "
            "deferred events, on a coordinator where all sessions share {} MiB.",
            (total_count >> 20) + 1, pool_->capacity >> 20))
        .with_hint(
            "Close cursors and prepared statements, use smaller transactions, or raise the "
            "node's --memory-mib.");
  }
  byte_count_ = total_count;
}

void MemoryAccount::remove_bytes(size_t byte_count) {
  byte_count_ -= byte_count;
  charge_.shrink_to(compute_charged_size(byte_count_));
}

}  // namespace tessera
