#include "cli/cluster/port_allocator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <stdexcept>

namespace tessera {
namespace {

constexpr int kFirstPort = 10000;
// A default cluster needs 23 ports. A larger one continues into the following blocks.
constexpr int kBlockSize = 32;
// A prime, so that SQL ports that differ by less than it get different blocks.
constexpr int kBlockCount = 709;
// Keeps the blocks of adjacent SQL ports far apart.
constexpr int kBlockStride = 271;
constexpr int kPortCount = kBlockCount * kBlockSize;
static_assert(kFirstPort + kPortCount <= 32768);

}  // namespace

std::string format_loopback_address(uint16_t port) {
  return fmt::format("{}:{}", kLoopbackHost, port);
}

std::error_code probe_port(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return {errno, std::generic_category()};
  const absl::Cleanup close_socket = [descriptor] { close(descriptor); };
  const int is_enabled = 1;
  const sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return {errno, std::generic_category()};
  }
  return {};
}

PortAllocator::PortAllocator(uint16_t sql_port, std::set<uint16_t> reserved_ports)
    : start_offset_(sql_port * kBlockStride % kBlockCount * kBlockSize),
      reserved_ports_(std::move(reserved_ports)) {}

uint16_t PortAllocator::allocate_port() {
  while (visited_count_ < kPortCount) {
    const uint16_t port = kFirstPort + (start_offset_ + visited_count_++) % kPortCount;
    if (!reserved_ports_.contains(port) && !probe_port(port)) return port;
  }
  throw std::runtime_error(fmt::format("no loopback port from {} to {} is free", kFirstPort,
                                       kFirstPort + kPortCount - 1));
}

}  // namespace tessera
