#pragma once

#include <chrono>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/bench/libpq_support.h"

namespace tessera::bench {

struct StatementFailure : std::runtime_error {
  StatementFailure(const std::string& message, std::string error_sqlstate)
      : std::runtime_error(message), sqlstate(std::move(error_sqlstate)) {}

  std::string sqlstate;
};

// A blocking connection for loading and checking. Methods throw std::runtime_error.
class ControlSession {
 public:
  // Connects to the first endpoint, starting at `endpoint_index`, that accepts the connection.
  explicit ControlSession(std::vector<std::string> endpoints, size_t endpoint_index = 0);

  // `text` must be one whole transaction, because it runs again after 40001 or 40P01.
  ResultHandle execute_statement(const std::string& text);
  // Like execute_statement, but reconnects and retries transient errors until `retry_timeout`.
  ResultHandle query_with_retries(const std::string& text,
                                  std::chrono::duration<double> retry_timeout);

 private:
  // Returns false if no endpoint accepts the connection.
  bool connect_to_any_endpoint();

  std::vector<std::string> endpoints_;
  size_t endpoint_index_;
  ConnectionHandle connection_;
};

}  // namespace tessera::bench
