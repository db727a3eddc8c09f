#pragma once

#include <memory>

#include "runtime/byte_queue.h"
#include "runtime/tls_context.h"

namespace tessera {

// Returns a stream that sends the records of `session`, whose handshake is complete, over the
// detached `transport`. `received_records` have been read from `transport` but not by `session`.
std::unique_ptr<Stream> create_tls_stream(std::unique_ptr<Stream> transport, TlsSession session,
                                          ByteQueue received_records = {});

// Empties the memory BIO `source` into `target`.
void move_buffered_records(BIO* source, ByteQueue& target);

}  // namespace tessera
