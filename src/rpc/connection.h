#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "rpc/frame.h"
#include "rpc/rpc_node.h"
#include "rpc/transport.pb.h"
#include "runtime/byte_queue.h"
#include "runtime/network.h"
#include "runtime/shared_memory_stream.h"

namespace tessera {

inline constexpr Duration kRpcKeepaliveInterval = 500ms;
// The limit for the TCP connection, and again for the handshake.
inline constexpr Duration kRpcConnectTimeout = 1s;
// After this long without a request, the connecting side sends an RpcIdleQuery.
inline constexpr Duration kRpcIdleTimeout = 60s;

// Such a connection has no keepalives, no shared memory and no shared link.
constexpr bool is_failure_detection_loop(uint32_t loop_index) {
  return loop_index == kMonitorLoopIndex || loop_index == kHeartbeatLoopIndex;
}

class RpcConnection;
class SharedLinkPool;

// The node that owns an RpcConnection.
class RpcConnectionOwner {
 public:
  virtual ~RpcConnectionOwner() = default;
  // Returns false if the payload is malformed.
  virtual bool handle_request(RpcConnection& connection, const Frame& frame) = 0;
  // Called once, from a deferred callback, after close_connection. It destroys `connection`.
  virtual void remove_connection(RpcConnection& connection) = 0;
  // Returns scratch space that the connections of one loop share.
  virtual std::span<char> get_read_buffer() = 0;
  // As in BusyPeerTracker.
  virtual TimePoint poll_busy_time(const std::string& address) = 0;
};

// One connection with its buffers and pending calls. Private to src/rpc.
class RpcConnection : private StreamObserver {
 public:
  RpcConnection(RpcConnectionOwner& owner, EventLoop& loop, ConnectionId id)
      : owner_(owner), loop_(loop), id_(id) {}

  // Connects after `delay`. Frames are queued until the other side accepts `handshake`.
  // If `link_pool` is null, the connection gets a socket of its own.
  void start_outgoing(std::string address, const proto::RpcHandshake& handshake, Duration delay,
                      SharedLinkPool* link_pool);
  // Takes over a detached stream whose handshake has been verified.
  void start_incoming(std::unique_ptr<Stream> stream, const proto::RpcHandshake& handshake);

  // See RpcPeer::send_raw.
  void send_request(MethodId method_id, const RpcMessage& request, Duration timeout,
                    RpcPeer::RawCallback callback);
  void send_response(uint64_t request_id, const RpcMessage& response);
  void send_error(uint64_t request_id, const SqlError& error);
  // Call it once per kRpcKeepaliveInterval. Silence is counted in calls, not in time, so a stall of
  // the local loop counts as one interval.
  void check_keepalive(bool has_peer_failed);
  // For both sides of a connection whose requests get a response at once and leave no state. Only a
  // pending call then needs the other side to send anything.
  void disable_keepalives() { uses_keepalives_ = false; }
  // Fails the pending calls, and drops the requests that have not been written.
  void abandon_requests();

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] uint64_t get_peer_cluster_id() const { return peer_cluster_id_; }
  // 0 for an outgoing connection.
  [[nodiscard]] NodeId get_peer_node_id() const { return peer_node_id_; }
  [[nodiscard]] bool is_incoming() const { return is_incoming_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Stays true after the connection has closed.
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] size_t get_queued_byte_count() const { return output_.get_size(); }
  // Returns when the other side last made space for output that was blocked.
  [[nodiscard]] TimePoint get_drain_time() const { return drain_time_; }

 private:
  struct PendingCall {
    RpcPeer::RawCallback callback;
    TimerId timer_id = 0;
  };

  bool has_receive_timeout_expired(Duration silent_duration);
  void schedule_receive_timeout();
  void send_idle_query();
  void handle_readable() override;
  void handle_writable() override;
  void send_handshake(std::unique_ptr<Stream> stream, proto::RpcHandshake handshake);
  // Writes the first frame of this side. Returns false if it has closed the connection.
  bool write_first_frame(FrameType type, const RpcMessage* payload);
  void switch_to_shared_memory(std::unique_ptr<SharedMemory> memory);
  // Handles the complete frames of `input` and returns their total size.
  size_t handle_frames(std::string_view input);
  // These two return false for a protocol violation.
  bool handle_frame(const Frame& frame);
  bool handle_handshake_reply(const Frame& frame);
  void finish_call(uint64_t request_id, RpcStatus status, std::string_view response,
                   std::unique_ptr<SqlError> error);
  void schedule_flush();
  void flush_output();
  // Closes the stream now. Pending calls fail, and the object is destroyed, in a deferred callback.
  void close_connection(ConnectionError reason);
  void fail_pending_calls(const ConnectionError& reason);

  RpcConnectionOwner& owner_;
  EventLoop& loop_;
  const ConnectionId id_;
  std::string address_;
  std::unique_ptr<Stream> stream_;
  // Exists only during an outgoing handshake.
  std::unique_ptr<SharedMemory> offered_memory_;
  ByteQueue input_;
  ByteQueue output_;
  absl::flat_hash_map<uint64_t, PendingCall> pending_calls_;
  uint64_t next_request_id_ = 1;
  uint64_t peer_cluster_id_ = 0;
  NodeId peer_node_id_ = 0;
  TimerId handshake_timer_id_ = 0;
  TimerId read_timer_id_ = 0;
  TimerId receive_timer_id_ = 0;
  TimePoint receive_time_;
  TimePoint drain_time_ = TimePoint::min();
  int silent_interval_count_ = 0;
  // Keepalive intervals since the last request.
  int idle_interval_count_ = 0;
  uint64_t sent_request_count_ = 0;
  bool uses_keepalives_ = true;
  bool is_incoming_ = false;
  bool is_established_ = false;
  bool is_closed_ = false;
  bool is_flush_scheduled_ = false;
  bool is_write_blocked_ = false;
  bool was_last_write_partial_ = false;
  bool has_written_in_interval_ = false;
};

}  // namespace tessera
