#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/error_cause.h"
#include "runtime/event_loop.h"
#include "runtime/socket_address.h"

namespace tessera {

struct IoResult {
  // 0 if the operation would block or the stream is closed.
  size_t byte_count = 0;
  // The other side closed the stream, or the connection failed.
  bool is_closed = false;
};

// Receives the edge-triggered events of a Stream, never from inside one of its methods. Events can
// be spurious. Either method may destroy or detach the stream.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  // Called after attach_to_loop, and when input or a close follows a read that returned no bytes.
  virtual void handle_readable() = 0;
  // Called when buffer space or a close follows a write that did not accept all of its bytes.
  virtual void handle_writable() = 0;
};

// A non-blocking, ordered byte stream. It starts detached, and can move between threads while it is
// detached. Destroying it closes the connection after the accepted bytes.
class Stream {
 public:
  virtual ~Stream() = default;
  // Call it on `loop`. Precondition of read_bytes, write_bytes and detach_from_loop.
  virtual void attach_to_loop(EventLoop& loop, StreamObserver& observer) = 0;
  virtual void detach_from_loop() = 0;
  // Call it until it returns no bytes: that last call needs no system call.
  virtual IoResult read_bytes(std::span<char> buffer) = 0;
  // The bytes that it does not accept must be the start of the next call's `data`.
  virtual IoResult write_bytes(std::string_view data) = 0;
  // Sends the accepted bytes without waiting for a larger batch.
  virtual void expedite_output() {}
  // From now on, write_bytes accepts nothing while `byte_count` accepted bytes wait to be sent.
  virtual void limit_unsent_bytes(size_t /*byte_count*/) {}
  // While the events are disabled, write_bytes does not use the loop and causes no handle_writable.
  // Any thread may then call both methods, if no other call runs and no handle_writable is due.
  virtual void set_writable_events_enabled(bool /*is_enabled*/) {}
  // Returns a text that both ends of a loopback connection compute alike, and that no other open
  // connection has. It is empty if the stream is not a plain loopback connection.
  [[nodiscard]] virtual std::string get_loopback_id() const { return ""; }
  // The result has an empty host unless the stream is a TCP connection.
  [[nodiscard]] virtual SocketAddress get_endpoint(bool /*is_peer*/) const { return {}; }
};

class ByteQueue;

// The bytes that are due for `stream`.
struct StreamOutput {
  Stream* stream = nullptr;
  ByteQueue* bytes = nullptr;
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Why a connection could not be opened, or has closed.
struct ConnectionError {
  std::string message;
  ErrorCause cause = ErrorCause::kNone;
};

// The network as seen from one event loop, where all callbacks run. Addresses are "host:port".
class Network {
 public:
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Stream>)>;
  // While it returns false, new connections wait in the kernel's queue.
  using AcceptCondition = std::function<bool()>;
  // Receives a stream, or null and the cause of the failure.
  using ConnectCallback = absl::AnyInvocable<void(std::unique_ptr<Stream>, ConnectionError)>;

  virtual ~Network() = default;
  // Throws std::runtime_error, naming `address` and the cause, if it cannot be bound. `callback`
  // must not destroy the listener.
  virtual std::unique_ptr<Listener> create_listener(const std::string& address,
                                                    AcceptCallback callback) = 0;
  // Like create_listener, for peers that are not nodes: the network does not authenticate them.
  virtual std::unique_ptr<Listener> create_client_listener(const std::string& address,
                                                           AcceptCallback callback,
                                                           const AcceptCondition& /*can_accept*/) {
    return create_listener(address, std::move(callback));
  }
  // Like create_client_listener, but other processes of this user can listen on `address` too. New
  // connections are divided among those that are running.
  virtual std::unique_ptr<Listener> create_shared_listener(const std::string& address,
                                                           AcceptCallback callback,
                                                           const AcceptCondition& can_accept) {
    return create_client_listener(address, std::move(callback), can_accept);
  }
  // Calls `callback` once, later, unless the loop stops first.
  virtual void connect_stream(const std::string& address, Duration timeout,
                              ConnectCallback callback) = 0;
  // Consumes a prefix of each output, which can be empty, at less cost than one write_bytes each.
  // The caller passes the remainders to write_bytes, which also reports a close. The streams
  // differ.
  virtual void write_outputs(std::span<const StreamOutput> /*outputs*/) {}
  // Returns the share of the recent time in which the loop had foreground work, from 0 to 100.
  [[nodiscard]] virtual uint8_t get_utilization_percent() const { return 0; }
};

}  // namespace tessera
