#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <system_error>
#include <vector>

namespace tessera {

inline constexpr const char* kLoopbackHost = "127.0.0.1";

std::string format_loopback_address(uint16_t port);

// Returns the error that listening on loopback port `port` would give, if any.
std::error_code probe_port(uint16_t port);

// Finds free loopback ports outside the kernel's ephemeral range. The search starts at a position
// derived from the cluster's SQL port, so clusters with different SQL ports avoid each other even
// while one of them is stopped.
class PortAllocator {
 public:
  PortAllocator(uint16_t sql_port, std::set<uint16_t> reserved_ports);
  // Throws std::runtime_error if no port is free.
  uint16_t allocate_port();

 private:
  std::vector<uint16_t> candidate_ports_;
  size_t start_offset_;
  size_t visited_count_ = 0;
  std::set<uint16_t> reserved_ports_;
};

}  // namespace tessera
