// A preloaded library that records what is needed to undo every unsynced change of a directory
// tree, and injects a power loss or an I/O error at a selected file operation.
// power_loss.py arms the faults and performs the rollback.
//
// POWER_LOSS_ROOT          the tracked directory (absolute, without symbolic links)
// POWER_LOSS_STATE         a directory on the same file system, outside of POWER_LOSS_ROOT
// POWER_LOSS_SYNC_MICROSECONDS  the simulated duration of a sync (default 500)
//
// STATE/journal      one line for each change or sync of a directory
// STATE/undo/INODE   an UndoHeader and the overwritten bytes for each unsynced write
// STATE/removed/     hard links to the files whose removal is not durable yet
// STATE/control      the Control structure, shared by all processes
//
// Syncs of tracked files do not reach the kernel, because the page cache stands for the disk.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <ftw.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kPathSize = 512, kMaxDescriptorCount = 16384, kMaxRemovedCount = 48, kMaxVictimCount = 32 };
enum { kActionNone, kActionKillBefore, kActionKillAfter, kActionFail, kActionCount };

struct Control {
  int32_t action;
  int32_t skip_count;     // Matching operations that pass before the first fault.
  int32_t fault_limit;    // Faults to inject.
  int32_t fault_count;
  int32_t error_number;
  int32_t victim_pids[kMaxVictimCount];  // Killed together with the triggering process.
  char operation[16];
  char path_pattern[128];
  char fault_path[kPathSize];
};

struct UndoHeader {
  int64_t offset, length, previous_size, saved_length;
};

static const char *root_path, *state_path;
static size_t root_length;
static int sync_microseconds = 500;
static struct Control *control;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct { char is_tracked, path[kPathSize]; } descriptors[kMaxDescriptorCount];
static struct { char directory[kPathSize], link_path[kPathSize]; } removed_files[kMaxRemovedCount];
static unsigned removed_count;

static int open_directly(const char *path, int flags) {
  return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0600);
}
static void close_directly(int descriptor) { syscall(SYS_close, descriptor); }
static void unlink_directly(const char *path) { syscall(SYS_unlinkat, AT_FDCWD, path, 0); }

__attribute__((constructor)) static void initialize_library(void) {
  state_path = getenv("POWER_LOSS_STATE");
  if (!state_path || !getenv("POWER_LOSS_ROOT")) return;
  const char *duration = getenv("POWER_LOSS_SYNC_MICROSECONDS");
  if (duration) sync_microseconds = atoi(duration);
  char path[kPathSize];
  snprintf(path, sizeof path, "%s/control", state_path);
  int descriptor = open_directly(path, O_RDWR);
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (control == MAP_FAILED) abort();
  close_directly(descriptor);
  root_path = getenv("POWER_LOSS_ROOT");
  root_length = strlen(root_path);
}

// Writes the normalized absolute path to `output`, and returns whether it is tracked.
static int resolve_path(int directory, const char *path, char *output) {
  if (!root_path || !path) return 0;
  char joined[2 * kPathSize], base[kPathSize] = "";
  if (path[0] != '/') {
    char link_path[64] = "/proc/self/cwd";
    if (directory != AT_FDCWD) snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", directory);
    if (readlink(link_path, base, sizeof base - 1) < 0) return 0;
  }
  snprintf(joined, sizeof joined, "%s/%s", base, path);
  if (strlen(joined) >= kPathSize) return 0;
  char *end = output, *position;
  *end = 0;
  for (char *part = strtok_r(joined, "/", &position); part; part = strtok_r(NULL, "/", &position)) {
    if (strcmp(part, ".") != 0) end += sprintf(end, "/%s", part);
  }
  return strncmp(output, root_path, root_length) == 0 &&
         (output[root_length] == '/' || output[root_length] == 0);
}

static const char *get_tracked_path(int descriptor) {
  if (descriptor < 0 || descriptor >= kMaxDescriptorCount) return NULL;
  return descriptors[descriptor].is_tracked ? descriptors[descriptor].path : NULL;
}

static void kill_victims(void) {
  for (int index = 0; index < kMaxVictimCount && control->victim_pids[index] > 0; ++index) {
    if (control->victim_pids[index] != getpid()) kill(control->victim_pids[index], SIGKILL);
  }
  kill(getpid(), SIGKILL);
  for (;;) pause();
}

// Returns the action that applies to this operation. kActionFail also sets errno, and kActionCount
// only increments fault_count.
static int begin_operation(const char *operation, const char *path) {
  const int action = __atomic_load_n(&control->action, __ATOMIC_ACQUIRE);
  if (action == kActionNone || fnmatch(control->operation, operation, FNM_EXTMATCH) != 0 ||
      fnmatch(control->path_pattern, path, FNM_EXTMATCH) != 0 ||
      __atomic_fetch_sub(&control->skip_count, 1, __ATOMIC_SEQ_CST) > 0 ||
      control->fault_count >= control->fault_limit) {
    return kActionNone;
  }
  snprintf(control->fault_path, kPathSize, "%s %s", operation, path + root_length);
  __atomic_fetch_add(&control->fault_count, 1, __ATOMIC_SEQ_CST);
  if (action == kActionKillBefore) kill_victims();
  if (action == kActionFail) errno = control->error_number;
  return action;
}

static long finish_operation(int action, long result) {
  const int error_number = errno;
  if (action == kActionKillAfter) kill_victims();
  pthread_mutex_unlock(&mutex);
  errno = error_number;
  return result;
}

// Precedes the operation, so the rollback must accept an operation that did not happen.
static void append_journal(const char *kind, const char *path, const char *source, const char *saved) {
  char journal_path[kPathSize], line[4 * kPathSize];
  snprintf(journal_path, sizeof journal_path, "%s/journal", state_path);
  const int length = snprintf(line, sizeof line, "%s\t%s\t%s\t%s\n", kind, path, source, saved);
  const int descriptor = open_directly(journal_path, O_WRONLY | O_APPEND | O_CREAT);
  if (syscall(SYS_write, descriptor, line, length) != length) abort();
  close_directly(descriptor);
}

static void remove_undo_file(ino_t inode) {
  char path[kPathSize];
  snprintf(path, sizeof path, "%s/undo/%lu", state_path, inode);
  unlink_directly(path);
}

// Returns the path of a new hard link to `path`, or "" if `path` is no regular file.
static const char *save_removed_file(const char *path) {
  struct stat status;
  if (lstat(path, &status) != 0 || !S_ISREG(status.st_mode)) return "";
  // The oldest removal becomes durable, which bounds the disk space.
  const unsigned index = removed_count++ % kMaxRemovedCount;
  char *link_path = removed_files[index].link_path;
  if (link_path[0]) unlink_directly(link_path);
  snprintf(link_path, kPathSize, "%s/removed/%d.%u", state_path, getpid(), removed_count);
  strcpy(removed_files[index].directory, path);
  *strrchr(removed_files[index].directory, '/') = 0;
  syscall(SYS_linkat, AT_FDCWD, path, AT_FDCWD, link_path, 0);
  return link_path;
}

static void save_overwritten_bytes(int descriptor, off_t offset, size_t length) {
  struct stat status;
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return;
  struct UndoHeader header = {offset, length, status.st_size, 0};
  if (offset < status.st_size) header.saved_length = status.st_size - offset;
  if (header.saved_length > (int64_t)length) header.saved_length = length;
  char path[kPathSize];
  const size_t record_size = sizeof header + header.saved_length;
  char *record = malloc(record_size);
  memcpy(record, &header, sizeof header);
  if (header.saved_length > 0) {
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    const int reader = open_directly(path, O_RDONLY);
    syscall(SYS_pread64, reader, record + sizeof header, header.saved_length, offset);
    close_directly(reader);
  }
  snprintf(path, sizeof path, "%s/undo/%lu", state_path, status.st_ino);
  const int undo_descriptor = open_directly(path, O_WRONLY | O_APPEND | O_CREAT);
  if (syscall(SYS_write, undo_descriptor, record, record_size) < 0) abort();
  close_directly(undo_descriptor);
  free(record);
}

static int open_file(int directory, const char *path, int flags, mode_t mode) {
  char full_path[kPathSize];
  if (!resolve_path(directory, path, full_path) || (flags & O_TMPFILE) == O_TMPFILE) {
    const int descriptor = syscall(SYS_openat, directory, path, flags, mode);
    if (get_tracked_path(descriptor)) descriptors[descriptor].is_tracked = 0;
    return descriptor;
  }
  struct stat status;
  const int exists = lstat(full_path, &status) == 0, creates = (flags & O_CREAT) && !exists;
  const int action = begin_operation(creates ? "create" : "open", full_path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  if (creates) append_journal("create", full_path, "", "");
  if (exists && (flags & O_TRUNC) && status.st_size > 0) {
    const int reader = open_directly(full_path, O_RDONLY);
    save_overwritten_bytes(reader, 0, status.st_size);
    close_directly(reader);
  }
  const int descriptor = syscall(SYS_openat, directory, path, flags, mode);
  if (descriptor >= kMaxDescriptorCount) abort();
  if (descriptor >= 0) {
    if (creates && fstat(descriptor, &status) == 0) remove_undo_file(status.st_ino);
    strcpy(descriptors[descriptor].path, full_path);
    descriptors[descriptor].is_tracked = 1;
  }
  return finish_operation(action, descriptor);
}

#define READ_MODE() ({ va_list list; va_start(list, flags); mode_t mode = va_arg(list, mode_t); va_end(list); mode; })
int open(const char *path, int flags, ...) { return open_file(AT_FDCWD, path, flags, READ_MODE()); }
int open64(const char *path, int flags, ...) { return open_file(AT_FDCWD, path, flags, READ_MODE()); }
int openat(int directory, const char *path, int flags, ...) { return open_file(directory, path, flags, READ_MODE()); }
int creat(const char *path, mode_t mode) { return open_file(AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode); }

int close(int descriptor) {
  if (get_tracked_path(descriptor)) descriptors[descriptor].is_tracked = 0;
  return syscall(SYS_close, descriptor);
}

// `offset` is -1 for the descriptor's position.
static ssize_t write_file(int descriptor, const void *data, size_t length, off_t offset) {
  const char *path = get_tracked_path(descriptor);
  struct stat status;
  // closedir closes a descriptor without calling close, and a socket can reuse its number.
  if (path && (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode))) {
    descriptors[descriptor].is_tracked = 0;
    path = NULL;
  }
  int action = kActionNone;
  if (path) {
    const off_t start = fcntl(descriptor, F_GETFL) & O_APPEND ? status.st_size
                        : offset < 0 ? lseek(descriptor, 0, SEEK_CUR) : offset;
    // "write_pages" is a write that spans several pages, and can therefore be torn.
    action = begin_operation(start % 4096 + length > 4096 ? "write_pages" : "write", path);
    if (action == kActionFail) return -1;
    pthread_mutex_lock(&mutex);
    save_overwritten_bytes(descriptor, start, length);
  }
  const ssize_t result = offset < 0 ? syscall(SYS_write, descriptor, data, length)
                                    : syscall(SYS_pwrite64, descriptor, data, length, offset);
  return path ? finish_operation(action, result) : result;
}
ssize_t write(int descriptor, const void *data, size_t length) { return write_file(descriptor, data, length, -1); }
ssize_t pwrite(int descriptor, const void *data, size_t length, off_t offset) { return write_file(descriptor, data, length, offset); }
ssize_t pwrite64(int descriptor, const void *data, size_t length, off_t offset) { return write_file(descriptor, data, length, offset); }

int ftruncate(int descriptor, off_t size) {
  struct stat status;
  if (!get_tracked_path(descriptor) || fstat(descriptor, &status) != 0 || status.st_size == size) {
    return syscall(SYS_ftruncate, descriptor, size);
  }
  pthread_mutex_lock(&mutex);
  save_overwritten_bytes(descriptor, size, size < status.st_size ? status.st_size - size : 0);
  return finish_operation(kActionNone, syscall(SYS_ftruncate, descriptor, size));
}

static int sync_file(int descriptor, long system_call) {
  const char *path = get_tracked_path(descriptor);
  struct stat status;
  if (!path || fstat(descriptor, &status) != 0) return syscall(system_call, descriptor);
  usleep(sync_microseconds);
  const int action = begin_operation(S_ISDIR(status.st_mode) ? "sync_directory" : "sync", path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  if (!S_ISDIR(status.st_mode)) {
    remove_undo_file(status.st_ino);
    return finish_operation(action, 0);
  }
  append_journal("sync_directory", path, "", "");
  for (int index = 0; index < kMaxRemovedCount; ++index) {
    if (!removed_files[index].link_path[0] || strcmp(removed_files[index].directory, path)) continue;
    unlink_directly(removed_files[index].link_path);
    removed_files[index].link_path[0] = 0;
  }
  return finish_operation(action, 0);
}
int fsync(int descriptor) { return sync_file(descriptor, SYS_fsync); }
int fdatasync(int descriptor) { return sync_file(descriptor, SYS_fdatasync); }

// It guarantees no durability, but can report an error.
int sync_file_range(int descriptor, off64_t offset, off64_t length, unsigned flags) {
  const char *path = get_tracked_path(descriptor);
  if (!path) return syscall(SYS_sync_file_range, descriptor, offset, length, flags);
  return length > 0 && begin_operation("sync_range", path) == kActionFail ? -1 : 0;
}

static int mark_file_synced(const char *path, const struct stat *status, int type) {
  (void)path;
  if (type == FTW_F) remove_undo_file(status->st_ino);
  return 0;
}

// Each node stands for a machine, so only the descriptor's directory tree becomes durable.
int syncfs(int descriptor) {
  const char *path = get_tracked_path(descriptor);
  if (!path) return syscall(SYS_syncfs, descriptor);
  const int action = begin_operation("sync_tree", path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  ftw(path, mark_file_synced, 16);
  append_journal("sync_tree", path, "", "");
  return finish_operation(action, 0);
}

int rename(const char *source, const char *target) {
  char source_path[kPathSize], target_path[kPathSize];
  if (!resolve_path(AT_FDCWD, source, source_path) || !resolve_path(AT_FDCWD, target, target_path) ||
      access(source_path, F_OK) != 0) {
    return syscall(SYS_renameat, AT_FDCWD, source, AT_FDCWD, target);
  }
  const int action = begin_operation("rename", target_path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  append_journal("rename", target_path, source_path, save_removed_file(target_path));
  return finish_operation(action, syscall(SYS_renameat, AT_FDCWD, source, AT_FDCWD, target));
}

int link(const char *source, const char *target) {
  char path[kPathSize];
  if (!resolve_path(AT_FDCWD, target, path) || access(path, F_OK) == 0) {
    return syscall(SYS_linkat, AT_FDCWD, source, AT_FDCWD, target, 0);
  }
  const int action = begin_operation("link", path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  append_journal("create", path, "", "");
  return finish_operation(action, syscall(SYS_linkat, AT_FDCWD, source, AT_FDCWD, target, 0));
}

int unlinkat(int directory, const char *name, int flags) {
  char path[kPathSize];
  struct stat status;
  if (!resolve_path(directory, name, path) || lstat(path, &status) != 0 ||
      S_ISDIR(status.st_mode) != !!(flags & AT_REMOVEDIR)) {
    return syscall(SYS_unlinkat, directory, name, flags);
  }
  const int action = begin_operation("unlink", path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  append_journal(flags & AT_REMOVEDIR ? "rmdir" : "unlink", path, "", save_removed_file(path));
  return finish_operation(action, syscall(SYS_unlinkat, directory, name, flags));
}
int unlink(const char *path) { return unlinkat(AT_FDCWD, path, 0); }
int rmdir(const char *path) { return unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
int remove(const char *path) { return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1; }

int mkdir(const char *name, mode_t mode) {
  char path[kPathSize];
  if (!resolve_path(AT_FDCWD, name, path) || access(path, F_OK) == 0) {
    return syscall(SYS_mkdirat, AT_FDCWD, name, mode);
  }
  const int action = begin_operation("mkdir", path);
  if (action == kActionFail) return -1;
  pthread_mutex_lock(&mutex);
  append_journal("create", path, "", "");
  return finish_operation(action, syscall(SYS_mkdirat, AT_FDCWD, name, mode));
}

static int has_read_failed(int descriptor) {
  const char *path = get_tracked_path(descriptor);
  return path && begin_operation("read", path) == kActionFail;
}
ssize_t pread(int descriptor, void *data, size_t length, off_t offset) {
  return has_read_failed(descriptor) ? -1 : syscall(SYS_pread64, descriptor, data, length, offset);
}
ssize_t preadv(int descriptor, const struct iovec *vectors, int count, off_t offset) {
  return has_read_failed(descriptor) ? -1 : syscall(SYS_preadv, descriptor, vectors, count, offset, 0);
}
ssize_t preadv2(int descriptor, const struct iovec *vectors, int count, off_t offset, int flags) {
  return has_read_failed(descriptor) ? -1 : syscall(SYS_preadv2, descriptor, vectors, count, offset, 0, flags);
}
