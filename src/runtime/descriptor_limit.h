#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

// Divides the limit of open files. The descriptors that other processes cannot occupy are for the
// node's files and its connections to other nodes.
namespace tessera {

inline size_t get_descriptor_limit() {
  rlimit limit{.rlim_cur = RLIM_INFINITY, .rlim_max = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Returns how many connections the RPC port may hold before they are authenticated.
inline size_t get_unauthenticated_connection_limit() { return get_descriptor_limit() / 4; }

// Returns how many descriptors a worker's table files may keep.
inline size_t get_table_descriptor_limit() { return get_descriptor_limit() / 2; }

// The same for the temporary files of statements and cursors.
inline size_t get_spill_descriptor_limit() { return get_descriptor_limit() / 16; }

inline size_t get_http_connection_limit() { return get_descriptor_limit() / 16; }

// Includes the connections that stay open only until they get 53300 or cancel a statement.
inline size_t get_sql_connection_limit() {
  constexpr size_t kMinReservedCount = 512;
  const size_t limit = get_descriptor_limit();
  return limit - std::clamp(kMinReservedCount, limit / 4, limit / 2);
}

// Returns how many SQL connections may have a session or log in.
inline size_t get_sql_session_limit() {
  constexpr size_t kSurplusConnectionCount = 64;
  const size_t limit = get_sql_connection_limit();
  return limit - std::min(kSurplusConnectionCount, limit / 4);
}

}  // namespace tessera
