// Preloaded into a client. PQgetCopyData fails for a large row, as it does if libpq cannot allocate
// memory for it.

#define _GNU_SOURCE
#include <dlfcn.h>

int PQgetCopyData(void* connection, char** row, int is_async) {
  int (*get_copy_data)(void*, char**, int) = dlsym(RTLD_NEXT, "PQgetCopyData");
  const int size = get_copy_data(connection, row, is_async);
  return size > 100000 ? -2 : size;
}
