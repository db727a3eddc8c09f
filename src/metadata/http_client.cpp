#include "metadata/http_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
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
             const TlsContext* tls_context)
      : host_header_(address), address_(parse_socket_address(address)), timeout_(timeout) {
    if (tls_context == nullptr) return;
    // Asio's context releases one reference.
    SSL_CTX_up_ref(tls_context->get_native_handle());
    tls_context_.emplace(tls_context->get_native_handle());
  }

  HttpResponse send_request(http::verb method, const std::string& path, std::string body) {
    http::request<http::string_body> request(method, path, 11, std::move(body));
    request.set(http::field::host, host_header_);
    request.set(http::field::content_type, "application/json");
    request.prepare_payload();

    stream_.expires_after(timeout_);
    if (!stream_.socket().is_open()) {
      const auto endpoints =
          tcp::resolver(context_).resolve(address_.host, std::to_string(address_.port));
      run_operation([&](auto handler) { stream_.async_connect(endpoints, handler); });
      stream_.socket().set_option(tcp::no_delay(true));
      if (tls_context_) {
        auto& tls_stream = tls_stream_.emplace(stream_, *tls_context_);
        run_operation(
            [&](auto handler) { tls_stream.async_handshake(ssl::stream_base::client, handler); });
      }
    }
    return tls_stream_ ? exchange_messages(*tls_stream_, request)
                       : exchange_messages(stream_, request);
  }

 private:
  HttpResponse exchange_messages(auto& stream, const http::request<http::string_body>& request) {
    run_operation([&](auto handler) { http::async_write(stream, request, handler); });
    boost::beast::flat_buffer buffer;
    http::response<http::string_body> response;
    run_operation([&](auto handler) { http::async_read(stream, buffer, response, handler); });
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
  boost::asio::io_context context_;
  boost::beast::tcp_stream stream_{context_};
  std::optional<ssl::context> tls_context_;
  std::optional<ssl::stream<boost::beast::tcp_stream&>> tls_stream_;
};

HttpClient::HttpClient(const std::string& address, std::chrono::milliseconds timeout,
                       const std::shared_ptr<const TlsContext>& tls_context)
    : connection_(std::make_unique<Connection>(address, timeout, tls_context.get())) {}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_get(const std::string& path) {
  return connection_->send_request(http::verb::get, path, "");
}

HttpResponse HttpClient::send_post(const std::string& path, std::string json_body) {
  return connection_->send_request(http::verb::post, path, std::move(json_body));
}

}  // namespace tessera
