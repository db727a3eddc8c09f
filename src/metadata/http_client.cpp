#include "metadata/http_client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <stdexcept>

#include "runtime/socket_address.h"

namespace tessera {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;

class HttpClient::Connection {
 public:
  Connection(const std::string& address, std::chrono::milliseconds timeout)
      : host_header_(address), address_(parse_socket_address(address)), timeout_(timeout) {}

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
    }
    run_operation([&](auto handler) { http::async_write(stream_, request, handler); });
    boost::beast::flat_buffer buffer;
    http::response<http::string_body> response;
    run_operation([&](auto handler) { http::async_read(stream_, buffer, response, handler); });
    if (!response.keep_alive()) stream_.close();
    return {response.result_int(), std::move(response.body())};
  }

 private:
  // Beast applies timeouts only to asynchronous operations.
  template <typename Operation>
  void run_operation(Operation start_operation) {
    boost::system::error_code error;
    start_operation([&error](boost::system::error_code result, const auto&) { error = result; });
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
};

HttpClient::HttpClient(const std::string& address, std::chrono::milliseconds timeout)
    : connection_(std::make_unique<Connection>(address, timeout)) {}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_get(const std::string& path) {
  return connection_->send_request(http::verb::get, path, "");
}

HttpResponse HttpClient::send_post(const std::string& path, std::string json_body) {
  return connection_->send_request(http::verb::post, path, std::move(json_body));
}

}  // namespace tessera
