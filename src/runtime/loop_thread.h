#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <csetjmp>
#include <ctime>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/computation.h"
#include "runtime/core_binding.h"

namespace tessera {

// Runs an event loop so that no Computation can stall it. Private to src/runtime.
//
// Library code cannot be suspended at an arbitrary instruction, so a long computation keeps its
// thread and the loop moves to another. The loop has a stack of its own, and its current thread,
// the carrier, runs computations on the thread's stack. A standby thread wakes as the carrier uses
// CPU time. If it finds a long computation, it lowers the carrier's priority and becomes the
// carrier. The former carrier exits after its computation (journal/scheduler.md).
//
// Code on the loop therefore must not hold a mutex, the address of a thread-local variable or a
// caught exception while it starts a computation.
class LoopThread {
 public:
  // The ends of detached computations are posted to `loop`.
  explicit LoopThread(EventLoop& loop) : loop_(loop) {}

  // Returns when `body` and all computations have ended. The threads are named `thread_name`.
  void run_body(std::string thread_name, absl::FunctionRef<void()> body);
  // Implements EventLoop::start_computation. Only `body` may call it.
  bool start_computation(Computation& computation);
  // Only `body` may use it.
  CoreBinding& get_core_binding() { return core_binding_; }
  // Whether the carrier is running or waiting for a core. Thread-safe.
  [[nodiscard]] bool is_runnable() const;
  // Whether there are threads besides the carrier and its standby. Thread-safe.
  [[nodiscard]] bool has_detached_threads() const { return thread_count_ > 2; }

 private:
  static void enter_body(LoopThread* self, const absl::FunctionRef<void()>* body);
  // Returns false if the system refuses another thread.
  bool try_start_standby();
  void run_standby();
  void join_exited_threads();
  // Returns true when this thread has taken the loop from the carrier, or false if the body ended.
  bool watch_carrier();
  bool try_take_loop();
  // Returns when the body has ended or another thread has taken the loop.
  void carry_loop();

  EventLoop& loop_;
  std::string thread_name_;
  void* stack_ = nullptr;
  // The members from here to `running_id_` are written only by the carrier.
  std::jmp_buf loop_registers_{};
  std::jmp_buf carrier_registers_{};
  // What the loop asks the carrier to run; null when the body has ended.
  Computation* computation_ = nullptr;
  bool has_computation_ended_ = false;
  uint64_t computation_count_ = 0;
  CoreBinding core_binding_;
  std::atomic<pid_t> carrier_id_ = 0;
  clockid_t carrier_clock_{};
  // See LoopClaim.
  std::atomic<uint64_t> running_id_ = 0;

  // Guards the members below it.
  std::mutex mutex_;
  std::condition_variable thread_ended_;
  // The threads that try_start_standby has created and that still use this object.
  std::atomic<size_t> thread_count_ = 0;
  // The others. A thread that freed its own stack would hold a lock that pthread_create needs, at a
  // low priority.
  std::vector<pthread_t> unjoined_threads_;
  bool has_body_ended_ = false;
  // 0 until the standby thread can receive signals.
  pid_t standby_id_ = 0;
};

}  // namespace tessera
