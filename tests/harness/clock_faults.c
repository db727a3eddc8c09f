// An LD_PRELOAD library that changes the clocks of a node. It maps the file
// $CLOCK_FAULT_DIRECTORY/NAME of the process with the argument --name=NAME, so a write to that file
// takes effect in the running process.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

// The contents of that file. Times are in nanoseconds.
static const volatile struct {
  int64_t wall_offset;
  int64_t boot_offset;
  int64_t raw_offset;
  int64_t raw_rate_start;
  int64_t raw_rate_ppm;
}* settings;

__attribute__((constructor)) static void map_settings(int argument_count, char** arguments) {
  const char* directory = getenv("CLOCK_FAULT_DIRECTORY");
  while (directory != NULL && --argument_count > 0) {
    if (strncmp(arguments[argument_count], "--name=", 7) != 0) continue;
    char path[4096];
    snprintf(path, sizeof(path), "%s/%s", directory, arguments[argument_count] + 7);
    const int descriptor = open(path, O_RDONLY);
    if (descriptor < 0) return;
    settings = mmap(NULL, sizeof(*settings), PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
}

static int64_t to_nanoseconds(struct timespec time) { return time.tv_sec * 1000000000LL + time.tv_nsec; }

static struct timespec to_timespec(int64_t nanoseconds) {
  return (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (read_clock == NULL) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock_id, time);
  if (result != 0 || settings == NULL) return result;
  int64_t value = to_nanoseconds(*time);
  if (clock_id == CLOCK_REALTIME) value += settings->wall_offset;
  if (clock_id == CLOCK_BOOTTIME) value += settings->boot_offset;
  if (clock_id == CLOCK_MONOTONIC_RAW) {
    if (settings->raw_rate_start != 0 && value > settings->raw_rate_start)
      value += (value - settings->raw_rate_start) * settings->raw_rate_ppm / 1000000;
    value += settings->raw_offset;
  }
  *time = to_timespec(value);
  return 0;
}

// A node's timers have absolute deadlines on CLOCK_BOOTTIME.
int timerfd_settime(int descriptor, int flags, const struct itimerspec* value, struct itimerspec* old_value) {
  static int (*set_timer)(int, int, const struct itimerspec*, struct itimerspec*);
  if (set_timer == NULL) set_timer = dlsym(RTLD_NEXT, "timerfd_settime");
  struct itimerspec shifted = *value;
  if (settings != NULL && (flags & TFD_TIMER_ABSTIME) && to_nanoseconds(value->it_value) != 0)
    shifted.it_value = to_timespec(to_nanoseconds(value->it_value) - settings->boot_offset);
  return set_timer(descriptor, flags, &shifted, old_value);
}
