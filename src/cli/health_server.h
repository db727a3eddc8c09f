#pragma once

#include <memory>
#include <string>

namespace tessera {

// Serves `GET /health` and `GET /metrics` on its own thread, from construction to destruction.
class HealthServer {
 public:
  // Throws std::runtime_error, naming `address` ("host:port") and the cause, if it cannot be bound.
  explicit HealthServer(const std::string& address);
  ~HealthServer();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace tessera
