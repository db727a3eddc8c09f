#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/network.h"

namespace tessera {

class EpollLoop;

// Takes ownership of a listening, nonblocking descriptor.
using ListenerFactory = std::function<std::unique_ptr<Listener>(int descriptor)>;

// Makes this user's processes with the same `address` accept from one listening socket, so that a
// paused process has no queue of its own. The first one listens on its `bound_descriptor`, and the
// others receive that socket from any running one, through an abstract Unix socket. Until one
// answers, a process that has waited for 1 s listens on its own `bound_descriptor`, which must have
// SO_REUSEPORT. The result owns that descriptor. Private to src/runtime.
std::unique_ptr<Listener> join_shared_socket(EpollLoop& loop, const std::string& address,
                                             int bound_descriptor, ListenerFactory create_listener);

}  // namespace tessera
