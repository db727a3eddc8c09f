#pragma once

#include <atomic>
#include <exception>

#include "common/corruption_error.h"
#include "runtime/runtime.h"
#include "storage/key_value_store.h"
#include "storage/transaction_memory.h"

namespace tessera {

// Raises `maximum` to at least `value`.
inline void raise_atomic(std::atomic<Timestamp>& maximum, Timestamp value) {
  Timestamp current = maximum.load();
  while (current < value && !maximum.compare_exchange_weak(current, value)) {
  }
}

// What the MvccStores of one worker share. Thread-safe.
struct EngineContext {
  // Returns function(), which uses key_value_store. A failure terminates the process.
  template <typename Function>
  auto access_store(const Function& function) {
    try {
      return function();
    } catch (const CorruptionError& error) {
      runtime.terminate_on_corruption(error.what());
      throw;
    } catch (const std::exception& error) {
      runtime.terminate_process(error.what());
      throw;
    }
  }

  Runtime& runtime;
  KeyValueStore& key_value_store;
  // Reads below it fail. Garbage collection uses only values of it that a batch has recorded, so a
  // read that is at or above it after opening its cursor has seen every version that it needs.
  std::atomic<Timestamp> horizon = 0;
  SharedMemoryPool memory_pool;
  std::atomic<bool> is_disk_space_low = false;
  std::atomic<bool> is_disk_full = false;
  std::atomic<bool> is_spill_space_exhausted = false;
  // The space that the merges of the stored spills will take.
  std::atomic<uint64_t> spill_size = 0;
};

}  // namespace tessera
