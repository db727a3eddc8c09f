#pragma once

#include <coroutine>
#include <utility>
#include <vector>

#include "common/prefetch.h"
#include "runtime/event_loop.h"

namespace tessera {

// The scheduled coroutines and deferred callbacks of one event loop.
class ReadyQueue {
 public:
  void add_coroutine(std::coroutine_handle<> handle) {
    prefetch_bytes(handle.address(), kPrefetchedFrameSize);
    coroutines_.push_back(handle);
  }
  void add_deferred(Callback callback) { deferred_.push_back(std::move(callback)); }
  [[nodiscard]] bool is_empty() const { return coroutines_.empty() && deferred_.empty(); }

  // Resumes coroutines until none is scheduled or `is_running` becomes false.
  void run_coroutines(const bool& is_running) {
    while (is_running && !coroutines_.empty()) {
      running_coroutines_.swap(coroutines_);
      for (const std::coroutine_handle<> handle : running_coroutines_) {
        if (is_running) handle.resume();
      }
      running_coroutines_.clear();
    }
  }

  // Alternates between coroutines and deferred callbacks until both queues are empty or
  // `is_running` becomes false.
  void run_all(const bool& is_running) {
    run_coroutines(is_running);
    while (is_running && !deferred_.empty()) {
      running_deferred_.swap(deferred_);
      for (Callback& callback : running_deferred_) {
        if (is_running) callback();
      }
      running_deferred_.clear();
      run_coroutines(is_running);
    }
  }

  void drop_all() {
    // The destructor of a callback can add work.
    while (!deferred_.empty()) std::exchange(deferred_, {}).clear();
    coroutines_.clear();
  }

 private:
  static constexpr size_t kPrefetchedFrameSize = 256;

  std::vector<std::coroutine_handle<>> coroutines_;
  std::vector<std::coroutine_handle<>> running_coroutines_;
  std::vector<Callback> deferred_;
  std::vector<Callback> running_deferred_;
};

}  // namespace tessera
