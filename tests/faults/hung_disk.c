// For LD_PRELOAD: a process's syncs block while $HUNG_DISK_DIRECTORY has a file named by its pid.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_when_released(long call_number, int descriptor) {
  const char* directory = getenv("HUNG_DISK_DIRECTORY");
  if (directory != NULL) {
    char flag_path[PATH_MAX];
    snprintf(flag_path, sizeof(flag_path), "%s/%d", directory, getpid());
    while (access(flag_path, F_OK) == 0) usleep(10000);
  }
  return (int)syscall(call_number, descriptor);
}

int fsync(int descriptor) { return sync_when_released(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_when_released(SYS_fdatasync, descriptor); }
