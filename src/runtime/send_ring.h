#pragma once

#include <memory>
#include <span>

#include "runtime/byte_queue.h"

struct io_uring;  // NOLINT(readability-identifier-naming)

namespace tessera {

// Sends to many sockets with one system call, through io_uring (journal/client-replies.md).
// Private to src/runtime.
class SendRing {
 public:
  struct Send {
    int descriptor = -1;
    ByteQueue* bytes = nullptr;
    // For the caller, which orders the sends.
    int peer_core = 0;
  };

  SendRing();
  ~SendRing();

  // Consumes the bytes that each socket accepts at once, in the order of `sends`. It consumes
  // nothing after an error of that socket, or if the process may not use io_uring.
  void send_bytes(std::span<const Send> sends);

 private:
  // Returns false if the ring cannot be used again.
  bool try_submit_sends(std::span<const Send> sends);

  // Null before the first use and after a failure.
  std::unique_ptr<io_uring> ring_;
  bool has_failed_ = false;
};

}  // namespace tessera
