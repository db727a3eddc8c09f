#include "console/http_server.h"

#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "common/metrics.h"
#include "runtime/descriptor_limit.h"
#include "runtime/socket_address.h"
#include "runtime/tls_context.h"

namespace tessera {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr std::chrono::seconds kRequestTimeout{5};
constexpr std::chrono::seconds kHandlerTimeout{30};
constexpr std::chrono::seconds kResponseTimeout{30};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};
// Beast limits the header to the same size.
constexpr uint64_t kMaxBodySize = 8192;

void update_process_metrics() {
  prometheus::Counter& cpu_time =
      get_counter("process_cpu_seconds_total", "CPU time of all threads.");
  cpu_time.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu_time.Value());
  double mapped_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  get_gauge("process_resident_memory_bytes", "Resident set size.")
      .Set(resident_page_count * getpagesize());
}

// The response that a connection waits for.
struct PendingResponse {
  asio::steady_timer timer;
  HttpServerResponse response{.status = 504, .body = "timeout\n"};
};

}  // namespace

class HttpServer::Service {
 public:
  Service(const std::string& address, std::shared_ptr<const TlsContext> tls_context,
          HttpHandler handler)
      : tls_context_(std::move(tls_context)), handler_(std::move(handler)) {
    const auto [host, port] = parse_socket_address(address);
    try {
      tcp::acceptor acceptor(*context_,
                             *tcp::resolver(*context_).resolve(host, std::to_string(port)).begin());
      asio::co_spawn(*context_, accept_connections(std::move(acceptor)), asio::detached);
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(
          fmt::format("could not listen on {}: {}", address, error.code().message()));
    }
    thread_ = std::jthread([this] { context_->run(); });
  }
  ~Service() { context_->stop(); }

 private:
  asio::awaitable<void> accept_connections(tcp::acceptor acceptor) {
    asio::steady_timer timer(*context_);
    while (true) {
      boost::system::error_code error;
      auto socket =
          co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        timer.expires_after(kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
      } else if (connection_count_ < get_http_connection_limit()) {
        ++connection_count_;
        asio::co_spawn(*context_, serve_connection(std::move(socket)),
                       [this](const std::exception_ptr& /*error*/) { --connection_count_; });
      }
    }
  }

  // Serves one request. A malformed request or a timeout throws, which closes the connection.
  asio::awaitable<void> serve_connection(tcp::socket socket) {
    const asio::ip::address client_address = socket.remote_endpoint().address();
    HttpRequest request{.client_address = client_address.to_string(),
                        .is_confidential = client_address.is_loopback()};
    beast::tcp_stream stream(std::move(socket));
    stream.expires_after(kRequestTimeout);
    beast::flat_buffer buffer;
    if (!tls_context_ || !co_await beast::async_detect_ssl(stream, buffer, asio::use_awaitable)) {
      co_return co_await serve_request(stream, buffer, std::move(request));
    }
    asio::ssl::stream<beast::tcp_stream> tls_stream(std::move(stream),
                                                    tls_context_->create_sql_session().release());
    buffer.consume(co_await tls_stream.async_handshake(asio::ssl::stream_base::server,
                                                       buffer.data(), asio::use_awaitable));
    request.is_confidential = true;
    co_await serve_request(tls_stream, buffer, std::move(request));
    co_await tls_stream.async_shutdown(asio::use_awaitable);
  }

  template <typename Stream>
  asio::awaitable<void> serve_request(Stream& stream, beast::flat_buffer& buffer,
                                      HttpRequest request) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxBodySize);
    co_await http::async_read(stream, buffer, parser, asio::use_awaitable);
    auto& message = parser.get();
    request.method = message.method_string();
    request.target = message.target();
    request.host = message[http::field::host];
    request.authorization = message[http::field::authorization];
    request.content_type = message[http::field::content_type];
    request.body = std::move(message.body());

    HttpServerResponse result = co_await route_request(std::move(request));
    http::response<http::string_body> response(http::int_to_status(result.status),
                                               message.version(), std::move(result.body));
    response.set(http::field::content_type, result.content_type);
    for (const auto& [name, value] : result.headers) response.set(name, value);
    response.keep_alive(false);
    response.prepare_payload();
    beast::get_lowest_layer(stream).expires_after(kResponseTimeout);
    co_await http::async_write(stream, response, asio::use_awaitable);
  }

  asio::awaitable<HttpServerResponse> route_request(HttpRequest request) {
    if (request.method == "GET" && request.target == "/health")
      co_return HttpServerResponse{.body = "ok\n"};
    if (request.method == "GET" && request.target == "/metrics") {
      update_process_metrics();
      co_return HttpServerResponse{.body = format_metrics()};
    }
    if (!handler_) co_return HttpServerResponse{.status = 404, .body = "not found\n"};

    const auto pending =
        std::make_shared<PendingResponse>(asio::steady_timer(*context_, kHandlerTimeout));
    // The timer must not outlive the context, so a responder owns only the context.
    handler_(std::move(request),
             [context = context_, receiver = std::weak_ptr(pending)](HttpServerResponse response) {
               asio::post(*context, [receiver, response = std::move(response)]() mutable {
                 const auto waiting = receiver.lock();
                 if (!waiting) return;
                 waiting->response = std::move(response);
                 waiting->timer.cancel();
               });
             });
    boost::system::error_code ignored_error;
    co_await pending->timer.async_wait(asio::redirect_error(asio::use_awaitable, ignored_error));
    co_return std::move(pending->response);
  }

  const std::shared_ptr<const TlsContext> tls_context_;
  const HttpHandler handler_;
  size_t connection_count_ = 0;
  const std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>();
  std::jthread thread_;
};

HttpServer::HttpServer(const std::string& address, std::shared_ptr<const TlsContext> tls_context,
                       HttpHandler handler)
    : service_(std::make_unique<Service>(address, std::move(tls_context), std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace tessera
