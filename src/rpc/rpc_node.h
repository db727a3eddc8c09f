#pragma once

#include <absl/functional/any_invocable.h>
#include <google/protobuf/message_lite.h>
#include <xxhash.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/sql_error.h"
#include "runtime/runtime.h"

namespace tessera {

// Identifies one connection of an RpcNode, incoming or outgoing. Never 0, never reused.
using ConnectionId = uint64_t;
// A hash of the request's protobuf type name.
using MethodId = uint32_t;
using RpcMessage = google::protobuf::MessageLite;

inline constexpr Duration kNoTimeout = Duration::max();
// The `loop_index` of Runtime::get_monitor_loop.
inline constexpr uint32_t kMonitorLoopIndex = UINT32_MAX;
// Loop 0, through a connection of its own that has no keepalives, like those of the monitor loop.
inline constexpr uint32_t kHeartbeatLoopIndex = UINT32_MAX - 1;

template <typename Request>
MethodId get_method_id() {
  static const MethodId kMethodId = [] {
    const std::string name = Request::default_instance().GetTypeName();
    return XXH32(name.data(), name.size(), 0);
  }();
  return kMethodId;
}

enum class RpcStatus : uint8_t {
  kOk,
  // The handler answered with an error.
  kRemoteError,
  // No connection could be established: the request was certainly not delivered.
  kNotDelivered,
  // The connection closed or the timeout expired: the request may have run, or may still run.
  kOutcomeUnknown,
};

template <typename Response>
struct RpcResult {
  RpcStatus status = RpcStatus::kOk;
  Response response;
  // Set unless `status` is kOk. Transport failures have kConnectionFailure.
  std::unique_ptr<SqlError> error;
};

// The sending side of requests to one event loop of one node. It connects on demand. Messages of
// one connection arrive in order, at most once. They are written in one batch per loop iteration.
// Callbacks run on the owning loop, never inside the call that registers them.
class RpcPeer {
 public:
  using RawCallback =
      absl::AnyInvocable<void(RpcStatus, std::string_view response, std::unique_ptr<SqlError>)>;

  virtual ~RpcPeer() = default;

  // Sends a message that has no response. It is lost if the connection fails.
  template <typename Request>
  void send_message(const Request& request) {
    send_raw(get_method_id<Request>(), request, kNoTimeout, nullptr);
  }

  // Sends `request` and calls `callback(RpcResult<Response>)` exactly once.
  template <typename Response, typename Request, typename ResultCallback>
  void start_call(const Request& request, Duration timeout, ResultCallback callback) {
    send_raw(get_method_id<Request>(), request, timeout,
             [callback = std::move(callback)](RpcStatus status, std::string_view bytes,
                                              std::unique_ptr<SqlError> error) mutable {
               RpcResult<Response> result{.status = status, .error = std::move(error)};
               if (status == RpcStatus::kOk &&
                   !result.response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
                 result.status = RpcStatus::kOutcomeUnknown;
                 result.error = std::make_unique<SqlError>(
                     SqlError(SqlState::kConnectionFailure, "malformed RPC response"));
               }
               callback(std::move(result));
             });
  }

  // Awaitable form of start_call. It does not throw.
  template <typename Response, typename Request>
  Task<RpcResult<Response>> call_method(const Request& request, Duration timeout = kNoTimeout) {
    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> handle) {
        peer.template start_call<Response>(request, timeout,
                                           [this, handle](RpcResult<Response> received) {
                                             result = std::move(received);
                                             peer.get_loop().schedule_coroutine(handle);
                                           });
      }
      RpcPeer& peer;
      const Request& request;
      Duration timeout;
      RpcResult<Response>& result;
    };
    RpcResult<Response> result;
    co_await Awaiter{{}, *this, request, timeout, result};
    co_return result;
  }

  // Returns the number of bytes that are queued and not yet accepted by the socket.
  [[nodiscard]] virtual size_t get_queued_byte_count() const = 0;
  virtual EventLoop& get_loop() = 0;

 protected:
  // A null `callback` sends a message that has no response.
  virtual void send_raw(MethodId method_id, const RpcMessage& request, Duration timeout,
                        RawCallback callback) = 0;
};

// Identifies a received request. It can be copied and answered at any later time, at most once.
struct RpcCaller {
  ConnectionId connection_id = 0;
  // 0 for a message that has no response.
  uint64_t request_id = 0;
};

// The RPC endpoint of one event loop. Not thread-safe.
//
// Connections are symmetric: handlers also receive the messages that the accepting side sends with
// send_to_connection. Both sides close a connection whose other side stops answering keepalives
// for kRpcReceiveTimeout, so a call without a timeout still ends when its peer is gone. A node
// that handles proto::RpcIdleQuery lets its callers close the connections that they do not use.
class RpcNode {
 public:
  virtual ~RpcNode() = default;

  // Returns the peer for loop `loop_index` of the node at `address` ("host:port"). The reference
  // stays valid as long as this object.
  virtual RpcPeer& get_peer(const std::string& address, uint32_t loop_index) = 0;
  // Ends the outgoing connections to `address` as a network failure would. Unless a request has
  // certainly not been written, its call ends with kOutcomeUnknown.
  virtual void close_connections(const std::string& address) = 0;
  // While `address` is blocked, new requests to it fail with kNotDelivered.
  virtual void set_address_blocked(const std::string& address, bool is_blocked) = 0;
  // Later handshakes carry `local_node_id`. The incoming connections of `failed_node_ids` close
  // once they have missed a keepalive, instead of after kRpcReceiveTimeout.
  virtual void set_node_ids(NodeId local_node_id, std::vector<NodeId> failed_node_ids) = 0;

  // Registers `handler(Request, RpcCaller)`, which is called in arrival order and must not throw.
  template <typename Request, typename Handler>
  void register_handler(Handler handler) {
    register_raw(get_method_id<Request>(),
                 [handler = std::move(handler)](std::string_view bytes, RpcCaller caller) mutable {
                   Request request;
                   if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
                     return false;
                   }
                   handler(std::move(request), caller);
                   return true;
                 });
  }
  // `handler` is called after the last request of an incoming connection has been handled.
  virtual void add_disconnect_handler(absl::AnyInvocable<void(ConnectionId)> handler) = 0;

  // These three do nothing if the connection has closed.
  virtual void send_response(RpcCaller caller, const RpcMessage& response) = 0;
  virtual void send_error(RpcCaller caller, const SqlError& error) = 0;
  template <typename Request>
  void send_to_connection(ConnectionId connection_id, const Request& request) {
    send_raw_to_connection(connection_id, get_method_id<Request>(), request);
  }
  // Sends `message` on all incoming connections of this cluster's nodes, and first on each later
  // one, so that it precedes every later response. A receiver needs no handler for it.
  template <typename Request>
  void set_greeting(const Request& message) {
    set_raw_greeting(get_method_id<Request>(), std::make_unique<Request>(message));
  }

  virtual EventLoop& get_loop() = 0;

 protected:
  virtual void set_raw_greeting(MethodId method_id, std::unique_ptr<RpcMessage> message) = 0;
  // `handler` returns false for a malformed request, which closes the connection.
  virtual void register_raw(MethodId method_id,
                            absl::AnyInvocable<bool(std::string_view, RpcCaller)> handler) = 0;
  virtual void send_raw_to_connection(ConnectionId connection_id, MethodId method_id,
                                      const RpcMessage& request) = 0;
};

inline constexpr Duration kRpcReceiveTimeout = 3s;

// The RpcNodes of one process, which share one listening port.
class RpcServer {
 public:
  virtual ~RpcServer() = default;
  // From now on, handles no request of a node that has another id. An old and a new cluster can
  // have equal names, addresses, epochs and incarnations. Thread-safe.
  virtual void set_cluster_id(uint64_t cluster_id) = 0;
  virtual RpcNode& get_node(size_t loop_index) = 0;
  virtual RpcNode& get_monitor_node() = 0;
};

// Listens on `listen_address` ("host:port"), or only makes outgoing connections if it is empty.
// Connections between nodes with different values of `cluster_name` are refused. Throws
// std::runtime_error, naming the address and the cause, if the port cannot be bound.
std::unique_ptr<RpcServer> create_rpc_server(Runtime& runtime, const std::string& listen_address,
                                             const std::string& cluster_name);

}  // namespace tessera
