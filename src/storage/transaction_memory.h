#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <utility>

#include "common/shared_memory_pool.h"
#include "runtime/event_loop.h"

namespace tessera {

// One event loop's use of a SharedMemoryPool. It reserves in large steps, so that small
// transactions do not touch the shared counter.
class TransactionMemory {
 public:
  // `on_change` is called after the reservation has changed.
  TransactionMemory(SharedMemoryPool& pool, std::function<void()> on_change)
      : pool_(pool), on_change_(std::move(on_change)) {}

  [[nodiscard]] SharedMemoryPool& get_pool() const { return pool_; }
  // Adapts this loop's caches to the reservations of statements and of other loops.
  void resize_caches() const { on_change_(); }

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

// The part of a TransactionMemory that one transaction holds on one shard, until it is destroyed.
class MemoryCharge {
 public:
  MemoryCharge() = default;
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge();

  // Throws SqlError 53200 if the pool cannot hold `byte_count`. A large transaction is refused
  // while the pool still has space for small ones. `memory` and `transaction_id` must be the same
  // in every call.
  void set_size(TransactionMemory& memory, TransactionId transaction_id, size_t byte_count);
  // True if this large transaction should pause, because the pool is nearly full and others may be
  // about to end. It becomes false when nothing has been released for a few seconds.
  [[nodiscard]] bool should_pause(const EventLoop& loop) const;
  // True if the transaction, on all shards of the worker, has more than its share of the pool.
  [[nodiscard]] bool is_excessive() const;
  // True if set_size is about to refuse this large transaction.
  [[nodiscard]] bool is_near_limit() const;

 private:
  void release_unused_reservation();

  TransactionMemory* memory_ = nullptr;
  TransactionId transaction_id_ = 0;
  size_t byte_count_ = 0;
  // The last `new_size` for SharedMemoryPool::resize_transaction, which small charges never call,
  // and its result.
  size_t reported_byte_count_ = 0;
  size_t transaction_byte_count_ = 0;
};

}  // namespace tessera
