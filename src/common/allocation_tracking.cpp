#include "common/allocation_tracking.h"

#include <absl/cleanup/cleanup.h>
#include <jemalloc/jemalloc.h>

#include <algorithm>
#include <cstdint>
#include <exception>
#include <utility>

#pragma weak mallctl

namespace tessera {
namespace {

const uint64_t* find_thread_counter(const char* name) {
  static constexpr uint64_t kZero = 0;
  const uint64_t* counter = &kZero;
  size_t size = sizeof(counter);
  if (mallctl != nullptr) mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0);
  return counter;
}

struct AllocationTracker {
  [[nodiscard]] size_t get_byte_count() const {
    return std::max<int64_t>(static_cast<int64_t>(*allocated_count - *freed_count - start_count),
                             0);
  }

  absl::FunctionRef<void(size_t)> check_size;
  const volatile uint64_t* allocated_count;
  const volatile uint64_t* freed_count;
  uint64_t start_count = *allocated_count - *freed_count;
  std::exception_ptr failure{};
};

thread_local AllocationTracker* current_tracker = nullptr;

}  // namespace

// These are not inlined, because a caller on an event loop can change its thread between two calls.
[[gnu::noinline]] size_t track_allocations(absl::FunctionRef<void()> work,
                                           absl::FunctionRef<void(size_t)> check_size) {
  thread_local const uint64_t* allocated_count = find_thread_counter("thread.allocatedp");
  thread_local const uint64_t* freed_count = find_thread_counter("thread.deallocatedp");
  AllocationTracker tracker{check_size, allocated_count, freed_count};
  const absl::Cleanup restore_tracker = [outer = std::exchange(current_tracker, &tracker)] {
    current_tracker = outer;
  };
  try {
    work();
  } catch (...) {
    if (!tracker.failure) throw;
  }
  if (tracker.failure) std::rethrow_exception(tracker.failure);
  return tracker.get_byte_count();
}

[[gnu::noinline]] void check_allocations(size_t expected_byte_count) {
  AllocationTracker* tracker = current_tracker;
  if (tracker == nullptr) return;
  if (tracker->failure) std::rethrow_exception(tracker->failure);
  try {
    tracker->check_size(tracker->get_byte_count() + expected_byte_count);
  } catch (...) {
    tracker->failure = std::current_exception();
    throw;
  }
}

}  // namespace tessera
