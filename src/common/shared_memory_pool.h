#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <mutex>

#include "common/ids.h"

namespace tessera {

// The part of a node's memory budget that its running statements share, on a worker also with the
// open transactions and the caches (docs/operations/memory.md). Thread-safe.
class SharedMemoryPool {
 public:
  explicit SharedMemoryPool(size_t byte_count) : capacity(byte_count) {}

  [[nodiscard]] size_t get_unreserved_size() const {
    return capacity - std::min<size_t>(reserved_byte_count_, capacity);
  }
  // Returns false, and reserves nothing, if fewer than `headroom` bytes would remain.
  [[nodiscard]] bool try_reserve(size_t byte_count, size_t headroom) {
    size_t reserved_count = reserved_byte_count_;
    do {
      if (byte_count + headroom > capacity - reserved_count) return false;
    } while (
        !reserved_byte_count_.compare_exchange_weak(reserved_count, reserved_count + byte_count));
    return true;
  }
  void release_bytes(size_t byte_count) { reserved_byte_count_ -= byte_count; }

  // Records that the part of a transaction on one shard has `new_size` bytes instead of `old_size`.
  // Returns the sum of its parts.
  size_t resize_transaction(TransactionId id, size_t old_size, size_t new_size) {
    const std::lock_guard lock(mutex_);
    const size_t total_size = transaction_sizes_[id] += new_size - old_size;
    if (total_size == 0) transaction_sizes_.erase(id);
    return total_size;
  }

  const size_t capacity;

 private:
  // At most `capacity`. The caches may use the rest.
  std::atomic<size_t> reserved_byte_count_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<TransactionId, size_t> transaction_sizes_;
};

}  // namespace tessera
