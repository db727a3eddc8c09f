// For LD_PRELOAD: each SIGUSR1 advances the clock of a node's event loops by 31 minutes, as a
// suspension of its machine would.

#include <signal.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

static _Atomic long offset_seconds;

static void advance_clock(int signal_number) {
  (void)signal_number;
  offset_seconds += 31L * 60;
}

__attribute__((constructor)) static void install_handler(void) { signal(SIGUSR1, advance_clock); }

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_BOOTTIME) time->tv_sec += offset_seconds;
  return result;
}

int timerfd_settime(int descriptor, int flags, const struct itimerspec* setting,
                    struct itimerspec* old_setting) {
  struct itimerspec kernel_setting = *setting;
  if (flags & TFD_TIMER_ABSTIME) {
    const long seconds = setting->it_value.tv_sec - offset_seconds;
    kernel_setting.it_value.tv_sec = seconds > 0 ? seconds : 1;
  }
  return (int)syscall(SYS_timerfd_settime, descriptor, flags, &kernel_setting, old_setting);
}
