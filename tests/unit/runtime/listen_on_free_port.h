#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <stdexcept>
#include <string>

namespace tessera {

// Calls `listen(address)` with loopback addresses until it does not throw, and returns that
// address. The ports are below the ephemeral range, and below those of local clusters and of the
// Python tests, which choose a port some time before they listen on it.
template <typename Listen>
std::string listen_on_free_port(Listen listen) {
  for (int attempt = 0;; ++attempt) {
    std::string address = fmt::format("127.0.0.1:{}", 8000 + (::getpid() + attempt) % 1000);
    try {
      listen(address);
      return address;
    } catch (const std::runtime_error&) {
      if (attempt == 100) throw;
    }
  }
}

}  // namespace tessera
