#pragma once

#include <deque>
#include <future>
#include <span>
#include <string>

#include "cli/bench/libpq_support.h"
#include "runtime/blocking_thread_pool.h"

namespace tessera::bench {

// Opens the clients' connections on a few threads per endpoint. Thread-safe.
//
// libpq needs several milliseconds of CPU for a SCRAM login. On a thread of the clients, that would
// delay their transactions, and so would one thread for each of the hundreds of logins that follow
// a server's failure (journal/coordinator-failure.md).
class Connector {
 public:
  // `endpoints` must outlive this object.
  explicit Connector(std::span<const std::string> endpoints);

  // `endpoint_index` is taken modulo the number of endpoints.
  std::future<ConnectionHandle> start_connection(size_t endpoint_index);

 private:
  std::span<const std::string> endpoints_;
  // One per endpoint, so that an unresponsive endpoint does not delay the others.
  std::deque<BlockingThreadPool> pools_;
};

}  // namespace tessera::bench
