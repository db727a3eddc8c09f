// Preloaded into a client. Runs $COPY_HOOK_COMMAND when PQgetCopyData first returns the row "hook".

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>

int PQgetCopyData(void* connection, char** row, int is_async) {
  static int has_run = 0;
  int (*get_copy_data)(void*, char**, int) = dlsym(RTLD_NEXT, "PQgetCopyData");
  const int size = get_copy_data(connection, row, is_async);
  if (size > 0 && strcmp(*row, "hook\n") == 0 && !has_run) {
    has_run = 1;
    if (system(getenv("COPY_HOOK_COMMAND")) != 0) abort();
  }
  return size;
}
