#include "cli/cluster/port_allocator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <stdexcept>

namespace tessera {
namespace {

constexpr int kFirstPort = 10000;
// A default cluster needs 27 ports. A larger one continues into the following blocks.
constexpr int kBlockSize = 32;
// A prime, so that SQL ports that differ by less than it get different blocks.
constexpr int kBlockCount = 709;
// Keeps the blocks of adjacent SQL ports far apart.
constexpr int kBlockStride = 271;
constexpr int kPortCount = kBlockCount * kBlockSize;

// Returns the first kPortCount ports from kFirstPort on, wrapping around to 1024, that the kernel
// does not assign to outgoing connections. If it can assign all ports, none is better than another.
std::vector<uint16_t> list_candidate_ports() {
  constexpr int kMinPort = 1024;
  constexpr int kUnprivilegedCount = 65536 - kMinPort;
  int first_ephemeral_port = 0;
  int last_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  const bool has_other_ports =
      last_ephemeral_port - first_ephemeral_port + 1 + kBlockSize <= kUnprivilegedCount;
  std::vector<uint16_t> ports;
  for (int index = 0; index < kUnprivilegedCount && ports.size() < kPortCount; ++index) {
    const int port = kMinPort + (kFirstPort - kMinPort + index) % kUnprivilegedCount;
    if (!has_other_ports || port < first_ephemeral_port || port > last_ephemeral_port)
      ports.push_back(port);
  }
  return ports;
}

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
    : candidate_ports_(list_candidate_ports()),
      start_offset_(sql_port * kBlockStride % kBlockCount * kBlockSize),
      reserved_ports_(std::move(reserved_ports)) {}

uint16_t PortAllocator::allocate_port() {
  while (visited_count_ < candidate_ports_.size()) {
    const uint16_t port =
        candidate_ports_[(start_offset_ + visited_count_++) % candidate_ports_.size()];
    if (!reserved_ports_.contains(port) && !probe_port(port)) return port;
  }
  throw std::runtime_error("no loopback port outside net.ipv4.ip_local_port_range is free");
}

}  // namespace tessera
