#include "cli/bench/connector.h"

#include <utility>

namespace tessera::bench {
namespace {

constexpr size_t kThreadCountPerEndpoint = 4;

}  // namespace

Connector::Connector(std::span<const std::string> endpoints) : endpoints_(endpoints) {
  while (pools_.size() < endpoints.size()) {
    pools_.emplace_back("login", kThreadCountPerEndpoint, ThreadPriority::kBackground);
  }
}

std::future<ConnectionHandle> Connector::start_connection(size_t endpoint_index) {
  endpoint_index %= endpoints_.size();
  std::packaged_task<ConnectionHandle()> task(
      [&endpoint = endpoints_[endpoint_index]] { return open_connection(endpoint); });
  std::future<ConnectionHandle> connection = task.get_future();
  pools_[endpoint_index].submit_callback([task = std::move(task)]() mutable { task(); });
  return connection;
}

}  // namespace tessera::bench
