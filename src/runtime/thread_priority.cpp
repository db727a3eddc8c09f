#include "runtime/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tessera {
namespace {

// The shortest time slice that the kernel accepts.
constexpr uint64_t kLowLatencySliceNanoseconds = 100'000;
// A lower priority would starve a thread that holds RocksDB's mutex, on a busy machine.
constexpr int kBackgroundNiceIncrement = 5;
constexpr int kComputationNiceIncrement = 10;

// The first version of sched_setattr's argument, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime = 0;
  uint64_t deadline = 0;
  uint64_t period = 0;
};

}  // namespace

void set_thread_priority(pid_t thread_id, ThreadPriority priority) {
  if (priority == ThreadPriority::kNormal) return;
  // The id of the process is that of its main thread, whose priority never changes.
  SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, getpid())};
  if (priority == ThreadPriority::kLowLatency) {
    attributes.runtime = kLowLatencySliceNanoseconds;
  } else if (priority == ThreadPriority::kIdle) {
    attributes.policy = SCHED_IDLE;
  } else {
    attributes.policy = SCHED_BATCH;
    attributes.nice += priority == ThreadPriority::kBackground ? kBackgroundNiceIncrement
                                                               : kComputationNiceIncrement;
  }
  syscall(SYS_sched_setattr, thread_id, &attributes, 0);
}

}  // namespace tessera
