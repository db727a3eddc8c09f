#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tessera {

struct SocketAddress {
  std::string host;
  uint16_t port = 0;
};

// Splits "host:port" or "[IPv6 address]:port". Throws std::runtime_error that names `address`.
SocketAddress parse_socket_address(std::string_view address);
// Returns false for an invalid `address`. The only host name that it knows is localhost.
bool is_loopback_address(std::string_view address);

}  // namespace tessera
