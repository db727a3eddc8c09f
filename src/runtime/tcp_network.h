#pragma once

#include <memory>

#include "runtime/network.h"

namespace tessera {

class AsioLoop;

// Returns the Network of real TCP sockets for `loop`. Hosts can be names, IPv4 addresses or IPv6
// addresses in brackets.
std::unique_ptr<Network> create_tcp_network(AsioLoop& loop);

}  // namespace tessera
