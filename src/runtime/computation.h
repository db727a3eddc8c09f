#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <exception>

#include "runtime/wait_queue.h"

namespace tessera {

// Synchronous work of unknown duration. It starts on its event loop, and if it is long, it is
// detached: it continues at a low priority, concurrently with the loop (see loop_thread.h). So
// `work` must use nothing that the loop's other tasks change, except under a LoopAccess.
class Computation {
 public:
  explicit Computation(absl::FunctionRef<void()> work) : work_(work) {}

  // Calls `work` on this thread and stores its exception.
  void run_work() noexcept;
  // Call it on the loop, after run_work has returned on another thread.
  void mark_ended() {
    has_ended_ = true;
    ended_.notify_all();
  }
  // For a detached computation. Returns false if it is still running at `deadline`.
  Task<bool> wait_for_end(EventLoop& loop, TimePoint deadline = TimePoint::max());
  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }

  // Makes throw_if_interrupted throw inside `work`. Thread-safe.
  void request_interrupt() { is_interrupted_.store(true, std::memory_order_relaxed); }
  // Throws 57014 if this thread runs a computation that has been interrupted, and throttles it
  // if it is detached. It costs a few loads on the loop, and belongs in each loop whose time is
  // more than linear in the size of its input.
  static void throw_if_interrupted();

 private:
  absl::FunctionRef<void()> work_;
  std::exception_ptr error_;
  std::atomic<bool> is_interrupted_ = false;
  bool has_ended_ = false;
  WaitQueue ended_;
};

// Runs `work` as a Computation that no cancellation interrupts, and rethrows its exception.
Task<> run_computation(EventLoop& loop, absl::FunctionRef<void()> work);

// Interrupts every detached computation of the process while this object exists. A loop that has
// stopped no longer cancels its statements.
class ShutdownInterrupt {
 public:
  ShutdownInterrupt();
  ShutdownInterrupt(const ShutdownInterrupt&) = delete;
  ShutdownInterrupt& operator=(const ShutdownInterrupt&) = delete;
  ~ShutdownInterrupt();
};

// Keeps the calling thread's computation from being detached while this object exists.
class LoopAccess {
 public:
  LoopAccess();
  LoopAccess(const LoopAccess&) = delete;
  LoopAccess& operator=(const LoopAccess&) = delete;
  ~LoopAccess();

  // False if the computation already runs concurrently with its loop.
  [[nodiscard]] bool is_granted() const { return is_granted_; }

 private:
  bool is_granted_;
};

// Decides whether a thread keeps its event loop: `*running_id` equals `id` while the thread's
// computation can be detached, and whichever thread resets it to 0 has the loop.
struct LoopClaim {
  [[nodiscard]] bool try_acquire() const {
    uint64_t expected_id = id;
    return running_id != nullptr && running_id->compare_exchange_strong(expected_id, 0);
  }
  void release_loop() const { running_id->store(id, std::memory_order_release); }
  // Runs `computation` on this thread, where LoopAccess then uses this claim.
  void run_computation(Computation& computation) const;

  // Null on a thread of a pool.
  std::atomic<uint64_t>* running_id = nullptr;
  uint64_t id = 0;
};

}  // namespace tessera
