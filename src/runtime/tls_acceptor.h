#pragma once

#include <memory>

#include "runtime/blocking_thread_pool.h"
#include "runtime/byte_queue.h"

namespace tessera {

class TlsContext;

// Computes the TLS handshakes of SQL clients on threads of a low priority. They are separate from
// the threads for the handshakes of nodes, which must not queue behind thousands of clients.
// Destroy it after the event loops have stopped, and before they are destroyed.
class TlsAcceptor {
 public:
  // The server's side of one handshake.
  class Handshake {
   public:
    explicit Handshake(TlsAcceptor& acceptor) : acceptor_(acceptor) {}

    // Consumes `input`, and appends the response or an alert to `output`. Returns false while it
    // needs more input. Throws SqlError 08006 if the handshake fails.
    Task<bool> process_records(EventLoop& loop, ByteQueue& input, ByteQueue& output);
    // Call it after process_records has returned true. `input` has been read from the detached
    // `transport` since that call.
    std::unique_ptr<Stream> create_stream(std::unique_ptr<Stream> transport,
                                          std::string_view input);

   private:
    struct State;

    TlsAcceptor& acceptor_;
    // Shared with the pool, whose step can outlive a stopping loop's coroutines.
    std::shared_ptr<State> state_;
  };

  TlsAcceptor(std::shared_ptr<const TlsContext> context, size_t thread_count)
      : context_(std::move(context)),
        pool_("pool-login", thread_count, ThreadPriority::kBackground) {
    pool_.start_first_thread();
  }

 private:
  const std::shared_ptr<const TlsContext> context_;
  BlockingThreadPool pool_;
};

}  // namespace tessera
