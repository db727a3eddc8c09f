#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/network.h"

namespace tessera {

class EpollLoop;

// Returns a new, nonblocking descriptor that is bound to the address with SO_REUSEPORT.
using SocketFactory = std::function<int()>;
// Takes ownership of a listening, nonblocking descriptor.
using ListenerFactory = std::function<std::unique_ptr<Listener>(int descriptor)>;

// Makes this user's processes with the same `address` accept from one listening socket, so that a
// paused process has no queue of its own. The first one creates it, and the
// others receive it from any running one, through an abstract Unix socket. Until one
// answers, the processes that have waited for 1 s share a further socket, which gets all new
// connections. Private to src/runtime.
std::unique_ptr<Listener> join_shared_socket(EpollLoop& loop, const std::string& address,
                                             SocketFactory bind_socket,
                                             ListenerFactory create_listener);

}  // namespace tessera
