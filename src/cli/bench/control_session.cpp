#include "cli/bench/control_session.h"

#include <fmt/core.h>

#include <stdexcept>
#include <thread>

namespace tessera::bench {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{200};
constexpr int kMaxTryCount = 15;

[[noreturn]] void throw_statement_error(const StatementError& error, std::string_view text) {
  throw StatementFailure(
      fmt::format("statement failed with SQLSTATE {}: {}\n{}",
                  error.sqlstate.empty() ? "08006" : error.sqlstate, error.message, text),
      error.sqlstate);
}

}  // namespace

ControlSession::ControlSession(std::vector<std::string> endpoints, size_t endpoint_index)
    : endpoints_(std::move(endpoints)), endpoint_index_(endpoint_index) {
  if (!connect_to_any_endpoint()) {
    throw std::runtime_error(get_statement_error(connection_.get(), nullptr).message);
  }
}

bool ControlSession::connect_to_any_endpoint() {
  for (size_t attempt_count = 0; attempt_count < endpoints_.size(); ++attempt_count) {
    connection_ = open_connection(endpoints_[endpoint_index_++ % endpoints_.size()]);
    if (PQstatus(connection_.get()) == CONNECTION_OK) return true;
  }
  return false;
}

ResultHandle ControlSession::execute_statement(const std::string& text) {
  for (int try_count = 1;; ++try_count) {
    ResultHandle result(PQexec(connection_.get(), text.c_str()));
    if (is_successful(result.get())) return result;
    const StatementError error = get_statement_error(connection_.get(), result.get());
    if (error.get_kind() != ErrorKind::kRetryable || try_count == kMaxTryCount)
      throw_statement_error(error, text);
    std::this_thread::sleep_for(try_count * kRetryDelay);
  }
}

ResultHandle ControlSession::query_with_retries(const std::string& text,
                                                std::chrono::duration<double> retry_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  while (true) {
    ResultHandle result;
    if (PQstatus(connection_.get()) == CONNECTION_OK || connect_to_any_endpoint()) {
      result.reset(PQexec(connection_.get(), text.c_str()));
      if (is_successful(result.get())) return result;
    }
    const StatementError error = get_statement_error(connection_.get(), result.get());
    if (error.get_kind() == ErrorKind::kUnexpected ||
        std::chrono::steady_clock::now() >= deadline) {
      throw_statement_error(error, text);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace tessera::bench
