#pragma once

#include <memory>

#include "runtime/blocking_thread_pool.h"
#include "runtime/network.h"
#include "runtime/tls_context.h"

namespace tessera {

// Returns a Network that yields a stream of `transport` only after a mutual TLS handshake, whose
// computations run on `handshake_pool`. The connecting side must be the first to write.
//
// If the handshake proves that both sides hold the ends of one loopback connection, the stream is
// not encrypted. A process that relays the handshake has two connections, and so sees only records.
std::unique_ptr<Network> create_tls_network(EventLoop& loop, std::unique_ptr<Network> transport,
                                            std::shared_ptr<const TlsContext> context,
                                            BlockingThreadPool& handshake_pool);

}  // namespace tessera
