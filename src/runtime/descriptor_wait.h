#pragma once

#include "runtime/event_loop.h"

namespace tessera {

// For the sockets of a library that does its own I/O. Returns whether `descriptor` has become
// readable, or with `includes_writable` writable, before `deadline`. A descriptor can have one wait
// at a time. The simulation does not support it.
Task<bool> wait_for_descriptor(EventLoop& loop, int descriptor, bool includes_writable,
                               TimePoint deadline);

}  // namespace tessera
