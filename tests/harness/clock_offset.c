// Preloaded into a node to shift its wall clock by CLOCK_OFFSET_MS milliseconds. libfaketime cannot
// be used, because its initialization recurses through jemalloc. If CLOCK_OFFSET_ARGUMENT is set,
// only a process with that command-line argument is affected.

#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long long offset_nanoseconds;

__attribute__((constructor)) static void read_offset(int argument_count, char** arguments) {
  const char* selected_argument = getenv("CLOCK_OFFSET_ARGUMENT");
  int is_selected = selected_argument == NULL;
  for (int index = 0; !is_selected && index < argument_count; ++index) {
    is_selected = strcmp(arguments[index], selected_argument) == 0;
  }
  if (is_selected) offset_nanoseconds = atoll(getenv("CLOCK_OFFSET_MS")) * 1000000;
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
