// Preloaded into a node. While the file BUSY_CLOCK_FLAG_PATH exists, the CPU time of the process
// advances as if it used one core, and otherwise it stands still.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  if (clock_id != CLOCK_PROCESS_CPUTIME_ID) return (int)syscall(SYS_clock_gettime, clock_id, time);
  static struct timespec cpu_time;
  if (access(getenv("BUSY_CLOCK_FLAG_PATH"), F_OK) == 0)
    syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &cpu_time);
  *time = cpu_time;
  return 0;
}
