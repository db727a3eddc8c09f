#include "cli/health_server.h"

#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "runtime/socket_address.h"

#include "common/metrics.h"

namespace tessera {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr std::chrono::seconds kRequestTimeout{5};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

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

// Serves one request. A malformed request or a timeout throws, which closes the connection.
asio::awaitable<void> serve_connection(tcp::socket socket) {
  boost::beast::tcp_stream stream(std::move(socket));
  stream.expires_after(kRequestTimeout);
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  co_await http::async_read(stream, buffer, request, asio::use_awaitable);

  http::response<http::string_body> response(http::status::ok, request.version(), "ok\n");
  if (request.method() == http::verb::get && request.target() == "/metrics") {
    update_process_metrics();
    response.body() = format_metrics();
  } else if (request.method() != http::verb::get || request.target() != "/health") {
    response.result(http::status::not_found);
    response.body() = "not found\n";
  }
  response.set(http::field::content_type, "text/plain");
  response.keep_alive(false);
  response.prepare_payload();
  co_await http::async_write(stream, response, asio::use_awaitable);
}

asio::awaitable<void> accept_connections(tcp::acceptor acceptor) {
  asio::steady_timer timer(acceptor.get_executor());
  while (true) {
    boost::system::error_code error;
    auto socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      timer.expires_after(kAcceptRetryDelay);
      co_await timer.async_wait(asio::use_awaitable);
    } else {
      asio::co_spawn(acceptor.get_executor(), serve_connection(std::move(socket)), asio::detached);
    }
  }
}

}  // namespace

class HealthServer::Service {
 public:
  explicit Service(const std::string& address) {
    const auto [host, port] = parse_socket_address(address);
    try {
      tcp::acceptor acceptor(context_,
                             *tcp::resolver(context_).resolve(host, std::to_string(port)).begin());
      asio::co_spawn(context_, accept_connections(std::move(acceptor)), asio::detached);
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(
          fmt::format("could not listen on {}: {}", address, error.code().message()));
    }
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~Service() { context_.stop(); }

 private:
  asio::io_context context_;
  std::jthread thread_;
};

HealthServer::HealthServer(const std::string& address)
    : service_(std::make_unique<Service>(address)) {}

HealthServer::~HealthServer() = default;

}  // namespace tessera
