#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>

#include "runtime/event_loop.h"

namespace tessera {

// Decides when the thread of an event loop is bound to one core. Private to src/runtime.
//
// With few idle cores, Linux often wakes a loop on the core of another one, and both then stall
// their requests for milliseconds. A busy loop therefore gets a core of its own. It is released
// when its load falls or another program uses that core (journal/core-allocation.md).
class CoreBindingPolicy {
 public:
  static constexpr Duration kSampleInterval = 50ms;

  [[nodiscard]] bool should_bind(TimePoint now, int utilization_percent) const;
  // Takes one sample of a bound thread per kSampleInterval. `queued_time` is the total time for
  // which it has been runnable without a core. Returns false if the thread must be released.
  bool add_sample(TimePoint now, int utilization_percent, Duration queued_time);
  void delay_binding(TimePoint now);

 private:
  TimePoint retry_time_ = TimePoint::min();
  // Those of the last sample since the thread was bound.
  std::optional<TimePoint> sample_time_;
  Duration queued_time_{};
  // The consecutive samples in which the thread had a low load or a contended core.
  int failed_sample_count_ = 0;
};

// Excludes the other loops of this machine from one core, until its destruction or the end of the
// process. It is an abstract Unix socket, so its scope is the network namespace.
class CoreClaim {
 public:
  CoreClaim() = default;
  CoreClaim(const CoreClaim&) = delete;
  CoreClaim& operator=(const CoreClaim&) = delete;
  ~CoreClaim() { release_core(); }

  // Returns false if `core` is claimed, or if the process has no free descriptor.
  bool try_claim_core(int core);
  void release_core();

 private:
  int descriptor_ = -1;
};

// Keeps the calling thread off the claimed cores while a loop of this process has one, because a
// preempted loop delays the requests of all clients (journal/core-allocation.md). Call it often; it
// usually costs one read of the clock. A thread for which `is_behind` has been true for 100 ms gets
// all cores of the process, and so does one for which too few cores remain.
void prefer_unclaimed_cores(bool is_behind = false);
// Ends the effect of prefer_unclaimed_cores.
void end_core_preference();

// Returns those of `cores` that no loop of this machine has claimed.
cpu_set_t find_unclaimed_cores(const cpu_set_t& cores);

// Applies a CoreBindingPolicy to the current thread of one event loop.
class CoreBinding {
 public:
  // The loop's thread calls it in every iteration.
  void update_binding(TimePoint now, int utilization_percent) {
    if (now >= sample_time_) take_sample(now, utilization_percent);
  }
  [[nodiscard]] bool is_bound() const { return thread_id_ != 0; }
  // Restores the affinity of the bound thread, if any. It need not be the calling thread.
  void release_thread();

  // A new thread calls it, because it can have inherited the binding of its creator.
  static void reset_inherited_affinity();

 private:
  void take_sample(TimePoint now, int utilization_percent);
  // Prefers the current core. Returns false if all cores of the process are claimed.
  bool try_bind_thread();

  CoreBindingPolicy policy_;
  CoreClaim claim_;
  TimePoint sample_time_ = TimePoint::min();
  pid_t thread_id_ = 0;
};

}  // namespace tessera
