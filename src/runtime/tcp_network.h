#pragma once

#include <memory>

#include "runtime/network.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace tessera {

class EpollLoop;

// Returns the Network of real TCP sockets for `loop`. Hosts can be names, IPv4 addresses or IPv6
// addresses in brackets.
// Another thread runs `connect_context`, which resolves names and establishes connections.
std::unique_ptr<Network> create_tcp_network(EpollLoop& loop,
                                            boost::asio::io_context& connect_context);

}  // namespace tessera
