#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tessera {

enum class ThreadPriority : uint8_t {
  kNormal,
  // Runs briefly, and preempts other threads when it wakes. Needs Linux 6.12 to differ from
  // kNormal.
  kLowLatency,
  // Never preempts another thread, and gets a quarter of a contended core.
  kBackground,
  // Like kBackground, with a tenth of a contended core.
  kComputation,
  // Runs almost only on a core that has nothing else to do.
  kIdle,
};

// Applies to a thread of this process, and to the threads that it creates. A failure is ignored,
// because the priority only affects latency.
void set_thread_priority(pid_t thread_id, ThreadPriority priority);
inline void set_current_thread_priority(ThreadPriority priority) {
  set_thread_priority(0, priority);
}

}  // namespace tessera
