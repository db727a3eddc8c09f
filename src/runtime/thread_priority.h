#pragma once

#include <cstdint>

namespace tessera {

enum class ThreadPriority : uint8_t {
  kNormal,
  // Runs briefly, and preempts other threads when it wakes. Needs Linux 6.12 to differ from
  // kNormal.
  kLowLatency,
  // Never preempts another thread, and gets a quarter of a contended core.
  kBackground,
};

// Applies to the calling thread, and to the threads that it creates. A failure is ignored, because
// the priority only affects latency.
void set_current_thread_priority(ThreadPriority priority);

}  // namespace tessera
