#include "runtime/socket_address.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <boost/asio/ip/address.hpp>

#include <cstdint>
#include <stdexcept>

namespace tessera {

SocketAddress parse_socket_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  std::string_view host = address.substr(0, colon_index);
  uint32_t port = 0;
  if (colon_index == std::string_view::npos || host.empty() ||
      host.find('/') != std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon_index + 1)), &port) || port == 0 ||
      port > UINT16_MAX) {
    throw std::runtime_error(fmt::format(
        "invalid address \"{}\": expected host:port with a port from 1 to 65535", address));
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), static_cast<uint16_t>(port)};
}

bool is_loopback_address(std::string_view address) {
  try {
    const std::string host = parse_socket_address(address).host;
    boost::system::error_code parse_error;
    return host == "localhost" || boost::asio::ip::make_address(host, parse_error).is_loopback();
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace tessera
