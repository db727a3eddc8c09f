#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

namespace tessera {

class TlsContext;

struct HttpRequest {
  std::string method;
  std::string target;
  // Three headers, which are empty if they are absent.
  std::string host;
  std::string authorization;
  std::string content_type;
  std::string body;
  // An IP address.
  std::string client_address;
  // It has come over TLS or loopback.
  bool is_confidential = false;
};

struct HttpServerResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers{};
};

// Any thread can call it, once, also after the server has been destroyed.
using HttpResponder = std::function<void(HttpServerResponse)>;
// Runs on the server's thread, and must not block.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

// Serves HTTP on its own thread, from construction to destruction. It answers `GET /health` and
// `GET /metrics` itself.
class HttpServer {
 public:
  // With a `tls_context`, the same port accepts HTTPS too. Without a `handler`, other requests get
  // 404. Throws std::runtime_error, naming `address` ("host:port") and the cause, if it cannot be
  // bound.
  HttpServer(const std::string& address, std::shared_ptr<const TlsContext> tls_context,
             HttpHandler handler);
  ~HttpServer();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace tessera
