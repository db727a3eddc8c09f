// For LD_PRELOAD: while the file $EPOLL_LIMIT_PATH exists, epoll_ctl refuses to watch another
// socket, as it does at fs.epoll.max_user_watches.

#include <errno.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int epoll_ctl(int epoll_descriptor, int operation, int descriptor, struct epoll_event* event) {
  struct stat status;
  if (operation == EPOLL_CTL_ADD && access(getenv("EPOLL_LIMIT_PATH"), F_OK) == 0 &&
      fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode)) {
    errno = ENOSPC;
    return -1;
  }
  return (int)syscall(SYS_epoll_ctl, epoll_descriptor, operation, descriptor, event);
}
