// Preloaded into a node to shift its wall clock by CLOCK_OFFSET_MS milliseconds. libfaketime cannot
// be used, because its initialization recurses through jemalloc.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long long offset_nanoseconds;

__attribute__((constructor)) static void read_offset(void) {
  offset_nanoseconds = atoll(getenv("CLOCK_OFFSET_MS")) * 1000000;
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) {
    const long long nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec + offset_nanoseconds;
    time->tv_sec = nanoseconds / 1000000000;
    time->tv_nsec = nanoseconds % 1000000000;
  }
  return result;
}
