#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace tessera {

// Returns how many connections one port may hold before they are authenticated. The remaining
// descriptors are for the node's files, without which it exits.
inline size_t get_unauthenticated_connection_limit() {
  rlimit limit{.rlim_cur = RLIM_INFINITY, .rlim_max = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 4;
}

}  // namespace tessera
