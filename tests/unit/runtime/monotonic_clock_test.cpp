#include "runtime/monotonic_clock.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

namespace tessera {
namespace {

constexpr int kUnsupportedStatus = 77;

// Returns the exit status of a child process that calls `function`, or -1.
int run_child_process(int (*function)()) {
  const pid_t process_id = fork();
  if (process_id == 0) _exit(function());
  int status = 0;
  return waitpid(process_id, &status, 0) > 0 && WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

// The time namespace is that of a machine that has been suspended for an hour.
TEST(MonotonicClock, IncludesSuspensions) {
  const int status = run_child_process([] {
    if (unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0 ||
        !(std::ofstream("/proc/self/timens_offsets") << "boottime 3600 0\n"
                                                     << std::flush)) {
      return kUnsupportedStatus;
    }
    return run_child_process(
        [] { return read_monotonic_clock() - std::chrono::steady_clock::now() > 59min ? 0 : 1; });
  });
  if (status == kUnsupportedStatus) GTEST_SKIP() << "time namespaces are unavailable";
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tessera
