#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <functional>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace tessera {

// The memory that a worker's open transactions share with its row caches and block cache.
// Thread-safe.
struct SharedMemoryPool {
  [[nodiscard]] size_t get_unreserved_size() const {
    return capacity - std::min<size_t>(reserved_byte_count, capacity);
  }

  const size_t capacity;
  // What transactions hold. The caches may use the rest.
  std::atomic<size_t> reserved_byte_count = 0;
};

// One event loop's use of a SharedMemoryPool. It reserves in large steps, so that small
// transactions do not touch the shared counter.
class TransactionMemory {
 public:
  // `on_change` is called after the reservation has changed.
  TransactionMemory(SharedMemoryPool& pool, std::function<void()> on_change)
      : pool_(pool), on_change_(std::move(on_change)) {}

 private:
  friend class MemoryCharge;

  SharedMemoryPool& pool_;
  std::function<void()> on_change_;
  size_t used_byte_count_ = 0;
  size_t reserved_byte_count_ = 0;
  // Set while the pool is nearly full.
  std::optional<TimePoint> wait_deadline_;
  size_t last_unreserved_size_ = 0;
};

// The part of a TransactionMemory that one transaction holds until it is destroyed.
class MemoryCharge {
 public:
  MemoryCharge() = default;
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge();

  // Throws SqlError 53200 if the pool cannot hold `byte_count`. A large transaction is refused
  // while the pool still has space for small ones. `memory` must be the same in every call.
  void set_size(TransactionMemory& memory, size_t byte_count);
  // True if this large transaction should pause, because the pool is nearly full and others may be
  // about to end. It becomes false when nothing has been released for a few seconds.
  [[nodiscard]] bool should_pause(const EventLoop& loop) const;

 private:
  TransactionMemory* memory_ = nullptr;
  size_t byte_count_ = 0;
};

}  // namespace tessera
