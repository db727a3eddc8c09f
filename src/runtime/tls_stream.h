#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/tls_context.h"

namespace tessera {

// Returns a stream that sends the records of `session` over the detached `transport`. If the
// handshake is incomplete, reads advance it, and nothing may be written until one returns bytes.
std::unique_ptr<Stream> create_tls_stream(std::unique_ptr<Stream> transport, TlsSession session);

}  // namespace tessera
