// For LD_PRELOAD: a process's syncs block while $HUNG_DISK_DIRECTORY has a file named by its pid,
// and its table file reads while there is a file PID.reads. A number in the file limits each wait
// to that many milliseconds.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

// Stores the flag file's path in `flag_path`, and returns whether the file exists.
static int find_flag_file(const char* suffix, char flag_path[PATH_MAX]) {
  const char* directory = getenv("HUNG_DISK_DIRECTORY");
  if (directory == NULL) return 0;
  snprintf(flag_path, PATH_MAX, "%s/%d%s", directory, getpid(), suffix);
  return access(flag_path, F_OK) == 0;
}

static void wait_for_release(const char* suffix) {
  char flag_path[PATH_MAX];
  FILE* file = find_flag_file(suffix, flag_path) ? fopen(flag_path, "re") : NULL;
  if (file == NULL) return;
  int remaining_ms = 0;
  if (fscanf(file, "%d", &remaining_ms) != 1) remaining_ms = INT_MAX;
  fclose(file);
  for (; remaining_ms > 0 && access(flag_path, F_OK) == 0; remaining_ms -= 10) usleep(10000);
}

int fsync(int descriptor) {
  wait_for_release("");
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  wait_for_release("");
  return (int)syscall(SYS_fdatasync, descriptor);
}

ssize_t preadv2(int descriptor, const struct iovec* buffers, int buffer_count, off_t offset,
                int flags) {
  char flag_path[PATH_MAX];
  if ((flags & RWF_NOWAIT) == 0) {
    wait_for_release(".reads");
  } else if (find_flag_file(".reads", flag_path)) {
    errno = EAGAIN;
    return -1;
  }
  return syscall(SYS_preadv2, descriptor, buffers, buffer_count, offset, 0, flags);
}

ssize_t preadv(int descriptor, const struct iovec* buffers, int buffer_count, off_t offset) {
  return preadv2(descriptor, buffers, buffer_count, offset, 0);
}
