#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <coroutine>
#include <cstdint>
#include <memory>
#include <utility>

#include "runtime/task.h"

namespace tessera {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Callback = absl::AnyInvocable<void()>;
// Identifies a pending timer. Never 0.
using TimerId = uint64_t;

// Returns `time` + `duration`, or TimePoint::max() if that overflows.
constexpr TimePoint add_saturating(TimePoint time, Duration duration) {
  return duration > 0ns && time > TimePoint::max() - duration ? TimePoint::max() : time + duration;
}

// How long a task runs before it yields.
inline constexpr Duration kTimeSliceLength = 100us;
// A task that has run for longer than this is limited to the loop's BackgroundShare.
inline constexpr Duration kShortTaskDuration = 2ms;
// A Computation that has used this much CPU time can be detached from its loop.
inline constexpr Duration kLongComputationDuration = 500us;

class Computation;
class Network;

// Separate thread pools keep log syncs from queueing behind scans.
enum class BlockingPool : uint8_t {
  kLog,
  kRead,
  kBackground,
  kComputation,
  // Has a thread for each computation that cannot wait for kComputation any longer.
  kComputationOverflow,
};

// One thread's scheduler, and its only source of time, randomness and concurrency, so that the
// same code runs on real threads and in the deterministic simulation. Only post_callback is
// thread-safe.
//
// A coroutine is woken through schedule_coroutine, never resumed inline. When a process stops (or
// crashes in the simulation), the loop drops all queued work and destroys its spawned coroutines,
// newest first, before the objects that they use. Destructors of their locals must tolerate that.
class EventLoop {
 public:
  EventLoop();
  virtual ~EventLoop();

  // Reads the monotonic clock.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Reads the wall clock, in nanoseconds since 1970. It can jump in either direction.
  [[nodiscard]] virtual uint64_t get_wall_time() const = 0;
  // Not suitable for secrets.
  virtual uint64_t generate_random() = 0;
  virtual Network& get_network() = 0;

  // Resumes `handle` later in this iteration, in FIFO order.
  virtual void schedule_coroutine(std::coroutine_handle<> handle) = 0;
  // Runs `callback` once all ready I/O and coroutines have run, before the loop sleeps. Batches
  // are flushed here. Work that a deferred callback schedules or defers also runs before the sleep.
  virtual void defer_callback(Callback callback) = 0;
  // Runs `callback` on this loop after the next poll for I/O. Thread-safe; FIFO per caller.
  virtual void post_callback(Callback callback) = 0;
  virtual TimerId start_timer(TimePoint deadline, Callback callback) = 0;
  // Does nothing if the timer has fired or `timer_id` is 0.
  virtual void cancel_timer(TimerId timer_id) = 0;
  // Runs `work` on a thread of `pool`, then `completion` on this loop. `work` must not throw.
  virtual void submit_blocking(BlockingPool pool, Callback work, Callback completion) = 0;
  // Returns true if `computation` has ended, or false if it has been detached: the caller must
  // then await its end. Computations cannot be nested.
  virtual bool start_computation(Computation& computation);

  // Runs `task` until its first suspension and then owns it. An escaping exception aborts the
  // process.
  void spawn_task(Task<> task);
  Task<> sleep_for(Duration duration);
  // Suspends until the loop has polled for I/O. The task stays in the foreground.
  Task<> yield_thread();
  // Suspends a task, which has run for `used_time`, until the loop has time for its next slice.
  Task<> yield_to_foreground(Duration used_time = Duration::max());
  // Counts a request whose latency matters. Long tasks are throttled only while these arrive.
  void record_short_request() { ++short_request_count_; }
  // Runs `work` on a thread of `pool` and rethrows its exception.
  Task<> run_blocking(BlockingPool pool, Callback work);
  // Reports that the running task causes several times its own work elsewhere, as a log entry does
  // on the followers and in the stores. If it is a long task, its slice counts accordingly.
  void record_indirect_work() { has_indirect_work_ = true; }
  // Reports that many transactions wait for the running task's next message, as for the holder of a
  // hot lock. It is written at once instead of in a batch, and the loop avoids sleeping for a
  // while.
  void expedite_next_message() { is_next_message_urgent_ = has_urgent_work_ = true; }
  // For the writer of a message.
  bool take_message_urgency() { return std::exchange(is_next_message_urgent_, false); }
  // No running task has started or resumed before this time.
  [[nodiscard]] TimePoint get_resume_time() const { return resume_time_; }

 protected:
  // Returns whether record_indirect_work has been called since the last call.
  bool take_indirect_work() { return std::exchange(has_indirect_work_, false); }
  // The same for expedite_next_message.
  bool take_urgent_work() { return std::exchange(has_urgent_work_, false); }
  void set_resume_time(TimePoint time) { resume_time_ = time; }
  [[nodiscard]] uint64_t get_short_request_count() const { return short_request_count_; }
  virtual void post_background(Duration /*used_time*/, Callback resume) {
    post_callback(std::move(resume));
  }
  // Afterwards, spawn_task destroys its task without running it, until enable_spawning.
  void destroy_spawned_tasks();
  void enable_spawning();

 private:
  struct SpawnedTasks;
  std::unique_ptr<SpawnedTasks> spawned_tasks_;
  uint64_t short_request_count_ = 0;
  TimePoint resume_time_;
  bool has_indirect_work_ = false;
  bool is_next_message_urgent_ = false;
  bool has_urgent_work_ = false;
};

}  // namespace tessera
