#include "console/console.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/logging.h"
#include "console/console_assets.h"
#include "console/console_statements.h"
#include "pgwire/null_client.h"

namespace tessera {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kJsonType = "application/json";
constexpr std::string_view kStatementPathPrefix = "/api/statements/";
constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr size_t kMaxRunningStatementCount = 128;
constexpr size_t kMaxLoggedNameSize = 63;
// A role chooses its verifier's iteration count, and here the server has to do that work.
constexpr int kMaxIterationCount = 100'000;

constexpr std::pair<const char*, const char*> kSecurityHeaders[] = {
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
     "form-action 'none'; frame-ancestors 'none'; base-uri 'none'; "
     "require-trusted-types-for 'script'"},
    {"X-Content-Type-Options", "nosniff"},
    {"Referrer-Policy", "no-referrer"},
    {"Cache-Control", "no-store"}};

// Keeps the first value of the last row.
class ValueClient final : public NullClient {
 public:
  void send_data_row(std::span<const WireValue> values) override {
    value = values.front().value_or("null");
  }

  std::string value;
};

HttpServerResponse make_json_response(unsigned status, const Json& body) {
  return {status, std::string(kJsonType),
          body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

HttpServerResponse make_error_response(const SqlError& error) {
  const std::string code = format_sqlstate(error.sqlstate);
  unsigned status = 400;
  if (code.starts_with("28")) status = 401;
  if (error.sqlstate == SqlState::kInsufficientPrivilege) status = 403;
  if (error.sqlstate == SqlState::kTooManyConnections) status = 429;
  if (code.starts_with("40") || code.starts_with("57")) status = 503;
  return make_json_response(status, {{"sqlstate", code}, {"message", error.message}});
}

HttpServerResponse make_not_found_response() { return {.status = 404, .body = "not found\n"}; }

HttpServerResponse serve_asset(std::string_view target) {
  constexpr std::pair<std::string_view, const char*> kTypes[] = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  const std::string_view path = target.substr(0, target.find('?'));
  if (!path.starts_with('/')) return make_not_found_response();
  const std::string_view file_name = path == "/" ? "index.html" : path.substr(1);
  const std::optional<std::string_view> text = find_console_asset(file_name);
  for (const auto& [extension, type] : kTypes) {
    if (text && file_name.ends_with(extension))
      return {.content_type = type, .body = std::string(*text)};
  }
  return make_not_found_response();
}

// Returns the strings of the request's body, which is a JSON array.
std::vector<std::string> parse_arguments(const HttpRequest& request) {
  const Json body = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  // A page of another origin cannot send this content type without a preflight request.
  if (request.content_type != kJsonType || !body.is_array() ||
      !std::ranges::all_of(body, &Json::is_string)) {
    throw SqlError(SqlState::kProtocolViolation,
                   "the request must be an array of strings with the content type {}", kJsonType);
  }
  return body.get<std::vector<std::string>>();
}

bool is_same_key(const std::string& left, const std::string& right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

Console::Console(Runtime& runtime, Coordinator& coordinator, const CoordinatorOptions& options)
    : coordinator_(coordinator),
      options_(options),
      bootstrap_verifier_(
          derive_scram_verifier(options.password, generate_secure_bytes(kScramSaltSize))),
      loop_index_(runtime.get_loop_count() - 1),
      loop_(runtime.get_loop(loop_index_)) {}

void Console::handle_request(HttpRequest request, HttpResponder responder) {
  loop_.post_callback(
      [this, request = std::move(request), responder = std::move(responder)]() mutable {
        loop_.spawn_task(serve_request(std::move(request), std::move(responder)));
      });
}

Task<> Console::serve_request(HttpRequest request, HttpResponder responder) {
  HttpServerResponse response;
  try {
    response = co_await route_request(request);
  } catch (const SqlError& error) {
    response = make_error_response(error);
  } catch (const std::exception& error) {
    spdlog::error("a console request failed: {}", error.what());
    response = {.status = 500, .body = "internal error\n"};
  }
  for (const auto& [name, value] : kSecurityHeaders) response.headers.emplace_back(name, value);
  responder(std::move(response));
}

Task<HttpServerResponse> Console::route_request(const HttpRequest& request) {
  if (options_.is_tls_required && !request.is_confidential) co_return refuse_cleartext(request);
  if (request.method == "GET") co_return serve_asset(request.target);
  if (request.method != "POST") co_return make_not_found_response();
  if (request.target == "/api/login") co_return co_await log_in(request);

  const std::string token = request.authorization.starts_with(kBearerPrefix)
                                ? request.authorization.substr(kBearerPrefix.size())
                                : "";
  if (request.target == "/api/logout") {
    logins_.remove_login(token);
    co_return make_json_response(200, Json::object());
  }
  if (!request.target.starts_with(kStatementPathPrefix)) co_return make_not_found_response();
  const ConsoleLogin login = co_await authenticate_token(token);
  const std::string name = request.target.substr(kStatementPathPrefix.size());
  const std::optional<std::string> text = find_console_statement(name);
  if (!text) co_return make_not_found_response();
  const std::vector<std::string> parameters = parse_arguments(request);
  // Only the statements that change the cluster have parameters.
  if (!parameters.empty()) {
    log_record(spdlog::level::info, "console action requested",
               {{"user", login.user}, {"action", name}, {"arguments", request.body}});
  }
  co_return HttpServerResponse{.content_type = std::string(kJsonType),
                               .body = co_await run_statement(login, *text, parameters)};
}

// The login form is never served in cleartext, so a browser sends no password that way.
HttpServerResponse Console::refuse_cleartext(const HttpRequest& request) const {
  HttpServerResponse response{.status = 403,
                              .body = "the console needs HTTPS for clients on other machines\n"};
  if (!options_.tls_context) {
    response.body += "start the coordinator with --tls-dir\n";
  } else if (request.method == "GET" && !request.host.empty()) {
    response.status = 307;
    response.headers.emplace_back("Location", fmt::format("https://{}/", request.host));
  }
  return response;
}

Task<std::optional<ScramVerifier>> Console::find_verifier(std::string user) {
  if (user == options_.user) co_return bootstrap_verifier_;
  co_return co_await coordinator_.find_verifier(loop_index_, std::move(user));
}

// The arguments are the user, the password and the database, which can be empty.
Task<HttpServerResponse> Console::log_in(const HttpRequest& request) {
  const std::vector<std::string> arguments = parse_arguments(request);
  if (arguments.size() != 3) {
    throw SqlError(SqlState::kProtocolViolation, "expected a user, a password and a database");
  }
  if (!login_limiter_.admit_attempt(request.client_address, loop_.get_time())) {
    throw SqlError(SqlState::kTooManyConnections, "too many failed logins; try again in {} s",
                   LoginLimiter::kRefillInterval / 1s);
  }
  const std::string& user = arguments[0];
  std::optional<ScramVerifier> verifier = co_await find_verifier(user);
  if (verifier && verifier->iteration_count > kMaxIterationCount) verifier.reset();
  // An unknown user takes as long as a wrong password.
  const ScramVerifier& expected = verifier ? *verifier : bootstrap_verifier_;
  std::string stored_key;
  co_await loop_.run_blocking(BlockingPool::kBackground, [&] {
    stored_key =
        derive_scram_verifier(arguments[1], expected.salt, expected.iteration_count).stored_key;
  });
  const bool is_valid = is_same_key(stored_key, expected.stored_key) && verifier.has_value();
  // An unknown name can be a password in the wrong field.
  log_record(is_valid ? spdlog::level::info : spdlog::level::warn,
             is_valid ? "console login" : "console login failed",
             {{"user", std::string_view(user).substr(0, verifier ? kMaxLoggedNameSize : 0)},
              {"client_address", request.client_address}});
  if (!is_valid) {
    throw SqlError(SqlState::kInvalidPassword, R"(password authentication failed for user "{}")",
                   user);
  }
  login_limiter_.refund_attempt(request.client_address);
  ConsoleLogin login{user, arguments[2].empty() ? options_.database : arguments[2], stored_key,
                     expected.login_generation};
  // The session checks LOGIN and CONNECT.
  co_await run_statement(login, "", {});
  co_return make_json_response(200,
                               {{"token", logins_.add_login(std::move(login), loop_.get_time())}});
}

Task<ConsoleLogin> Console::authenticate_token(std::string token) {
  if (std::optional<ConsoleLogin> login = logins_.find_login(token, loop_.get_time())) {
    const std::optional<ScramVerifier> verifier = co_await find_verifier(login->user);
    if (verifier && is_same_key(verifier->stored_key, login->stored_key) &&
        verifier->login_generation == login->login_generation)
      co_return *std::move(login);
    logins_.revoke_login(token);
  }
  throw SqlError(SqlState::kInvalidAuthorizationSpecification, "the login has expired: {}",
                 logins_.describe_expiry(token));
}

Task<std::string> Console::run_statement(const ConsoleLogin& login, std::string text,
                                         std::span<const std::string> parameters) {
  const absl::Cleanup release_count = [this] { --running_statement_count_; };
  if (++running_statement_count_ > kMaxRunningStatementCount) {
    throw SqlError(SqlState::kTooManyConnections, "the console is running {} statements already",
                   kMaxRunningStatementCount);
  }
  const SessionStartup startup{
      .process_id = static_cast<int32_t>(1 + loop_.generate_random() % INT32_MAX),
      .parameters = {{"user", login.user},
                     {"application_name", "tessera console"},
                     {"search_path", "pg_catalog"},
                     {"statement_timeout", "5s"}}};
  ValueClient client;
  const std::unique_ptr<Session> session =
      coordinator_.create_session(loop_index_, startup, client);
  co_await session->select_database(login.database);
  co_await session->parse_statement("", text, {});
  const std::vector<WireValue> values(parameters.begin(), parameters.end());
  session->bind_portal({.parameters = values});
  co_await session->execute_portal("", /*max_row_count=*/0, /*is_followed_by_sync=*/true);
  co_await session->synchronize_pipeline();
  co_return std::move(client.value);
}

}  // namespace tessera
