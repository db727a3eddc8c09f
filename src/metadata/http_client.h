#pragma once

#include <chrono>
#include <memory>
#include <string>

namespace tessera {

class TlsContext;

struct HttpResponse {
  unsigned status_code = 0;
  std::string body;
};

// A blocking HTTP/1.1 client of one server, which reuses its connection. Not thread-safe.
class HttpClient {
 public:
  // `address` is "host:port". `timeout` limits each request, including the connection attempt.
  // A `tls_context` selects HTTPS with mutual authentication.
  HttpClient(const std::string& address, std::chrono::milliseconds timeout,
             const std::shared_ptr<const TlsContext>& tls_context = nullptr);
  ~HttpClient();

  void set_timeout(std::chrono::milliseconds timeout);
  // Both throw std::runtime_error if no complete response arrives.
  HttpResponse send_get(const std::string& path);
  HttpResponse send_post(const std::string& path, std::string json_body);

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace tessera
