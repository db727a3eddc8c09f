#pragma once

#include <span>

#include "console/http_server.h"
#include "console/login_limiter.h"
#include "console/login_table.h"
#include "coordinator/coordinator.h"

namespace tessera {

// The web console of one coordinator (journal/web-console.md). It serves the page's files, and runs
// each of the page's statements in a new SQL session of the role that has logged in. It is
// constructed and destroyed like the Coordinator.
class Console {
 public:
  // `options` are those of `coordinator`.
  Console(Runtime& runtime, Coordinator& coordinator, const CoordinatorOptions& options);

  // An HttpHandler. Thread-safe.
  void handle_request(HttpRequest request, HttpResponder responder);

 private:
  Task<> serve_request(HttpRequest request, HttpResponder responder);
  // These throw SqlError.
  Task<HttpServerResponse> route_request(const HttpRequest& request);
  Task<HttpServerResponse> log_in(const HttpRequest& request);
  Task<ConsoleLogin> authenticate_token(std::string token);
  Task<std::string> run_statement(const ConsoleLogin& login, std::string text,
                                  std::span<const std::string> parameters);

  [[nodiscard]] HttpServerResponse refuse_cleartext(const HttpRequest& request) const;
  Task<std::optional<ScramVerifier>> find_verifier(std::string user);

  Coordinator& coordinator_;
  const CoordinatorOptions options_;
  const ScramVerifier bootstrap_verifier_;
  // The last loop, which is idle if the coordinator has spare ones.
  const size_t loop_index_;
  EventLoop& loop_;
  // The rest is used only on `loop_`.
  LoginLimiter login_limiter_;
  LoginTable logins_;
  size_t running_statement_count_ = 0;
};

}  // namespace tessera
