#pragma once

#include <coroutine>
#include <span>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace tessera {

// The scheduled coroutines and deferred callbacks of one event loop.
class ReadyQueue {
 public:
  void add_coroutine(std::coroutine_handle<> handle) { coroutines_.push_back({.handle = handle}); }
  void add_task(const TaskFrame& frame) {
    __builtin_prefetch(&frame);
    coroutines_.push_back({.frame = &frame});
  }
  void add_deferred(Callback callback) { deferred_.push_back(std::move(callback)); }
  [[nodiscard]] bool is_empty() const { return coroutines_.empty() && deferred_.empty(); }

  // Resumes coroutines until none is scheduled or `is_running` becomes false.
  void run_coroutines(const bool& is_running);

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
  // Exactly one member is set.
  struct Coroutine {
    std::coroutine_handle<> handle;
    const TaskFrame* frame = nullptr;
  };

  static void prefetch_frames(std::span<const Coroutine> group);

  std::vector<Coroutine> coroutines_;
  std::vector<Coroutine> running_coroutines_;
  std::vector<Callback> deferred_;
  std::vector<Callback> running_deferred_;
};

}  // namespace tessera
