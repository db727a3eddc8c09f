// For LD_PRELOAD: while the file $THREAD_LIMIT_PATH exists, pthread_create fails, as it does at
// pids.max.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*),
                   void* argument) {
  if (access(getenv("THREAD_LIMIT_PATH"), F_OK) == 0) return EAGAIN;
  __typeof__(&pthread_create) create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, run, argument);
}
