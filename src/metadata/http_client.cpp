#include "metadata/http_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <optional>
#include <stdexcept>

#include "runtime/socket_address.h"
#include "runtime/tls_context.h"

namespace tessera {

namespace http = boost::beast::http;
namespace ssl = boost::asio::ssl;
using boost::asio::ip::tcp;

class HttpClient::Connection {
 public:
  Connection(const std::string& address, std::chrono::milliseconds timeout,
             std::shared_ptr<const TlsContext> tls_context)
      : host_header_(address),
        address_(parse_socket_address(address)),
        timeout_(timeout),
        tls_context_(std::move(tls_context)) {}

  void set_timeout(std::chrono::milliseconds timeout) { timeout_ = timeout; }

  HttpResponse send_request(http::verb method, const std::string& path, std::string body) {
    http::request<http::string_body> request(method, path, 11, std::move(body));
    request.set(http::field::host, host_header_);
    request.set(http::field::content_type, "application/json");
    request.prepare_payload();

    stream_.expires_after(timeout_);
    if (!stream_.socket().is_open()) {
      const auto endpoints = resolve_host();
      run_operation([&](auto handler) { stream_.async_connect(endpoints, handler); });
      stream_.socket().set_option(tcp::no_delay(true));
      if (tls_context_) run_handshake();
    }
    return tls_stream_ ? exchange_messages(*tls_stream_, request)
                       : exchange_messages(stream_, request);
  }

 private:
  // Above a page of etcd's largest records in base64. Beast's default is 8 MiB.
  static constexpr uint64_t kMaxResponseSize = uint64_t{128} << 20;

  // getaddrinfo cannot be canceled, so the next request waits for a lookup that has timed out.
  tcp::resolver::results_type resolve_host() {
    if (!lookup_.valid()) {
      lookup_ = resolver_.async_resolve(address_.host, std::to_string(address_.port),
                                        boost::asio::use_future);
    }
    context_.restart();
    context_.run_for(timeout_);
    if (lookup_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      throw std::runtime_error("the lookup of host " + address_.host + " timed out");
    }
    return lookup_.get();
  }

  void run_handshake() {
    auto& tls_stream =
        tls_stream_.emplace(stream_, tls_context_->create_client_session(host_header_).release());
    try {
      run_operation(
          [&](auto handler) { tls_stream.async_handshake(ssl::stream_base::client, handler); });
    } catch (const std::runtime_error&) {
      if (SSL_get_verify_result(tls_stream.native_handle()) == X509_V_OK) throw;
      throw std::runtime_error(take_handshake_error(tls_stream.native_handle()));
    }
  }

  HttpResponse exchange_messages(auto& stream, const http::request<http::string_body>& request) {
    run_operation([&](auto handler) { http::async_write(stream, request, handler); });
    // Beast reads 512 bytes per system call into a buffer without capacity.
    boost::beast::flat_buffer buffer;
    buffer.reserve(size_t{64} << 10);
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxResponseSize);
    run_operation([&](auto handler) { http::async_read(stream, buffer, parser, handler); });
    auto& response = parser.get();
    if (!response.keep_alive()) stream_.close();
    return {response.result_int(), std::move(response.body())};
  }

  // Beast applies timeouts only to asynchronous operations.
  template <typename Operation>
  void run_operation(Operation start_operation) {
    boost::system::error_code error;
    start_operation([&error](boost::system::error_code result, const auto&...) { error = result; });
    context_.restart();
    context_.run();
    if (!error) return;
    stream_.close();
    throw std::runtime_error(error.message());
  }

  std::string host_header_;
  SocketAddress address_;
  std::chrono::milliseconds timeout_;
  std::shared_ptr<const TlsContext> tls_context_;
  boost::asio::io_context context_;
  tcp::resolver resolver_{context_};
  std::future<tcp::resolver::results_type> lookup_;
  boost::beast::tcp_stream stream_{context_};
  std::optional<ssl::stream<boost::beast::tcp_stream&>> tls_stream_;
};

HttpClient::HttpClient(const std::string& address, std::chrono::milliseconds timeout,
                       const std::shared_ptr<const TlsContext>& tls_context)
    : connection_(std::make_unique<Connection>(address, timeout, tls_context)) {}

HttpClient::~HttpClient() = default;

void HttpClient::set_timeout(std::chrono::milliseconds timeout) {
  connection_->set_timeout(timeout);
}

HttpResponse HttpClient::send_get(const std::string& path) {
  return connection_->send_request(http::verb::get, path, "");
}

HttpResponse HttpClient::send_post(const std::string& path, std::string json_body) {
  return connection_->send_request(http::verb::post, path, std::move(json_body));
}

}  // namespace tessera
