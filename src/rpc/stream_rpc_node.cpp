#include "rpc/stream_rpc_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/cluster_version.h"
#include "rpc/busy_peer_tracker.h"
#include "rpc/transport.pb.h"
#include "runtime/socket_address.h"

namespace tessera {
namespace {

constexpr size_t kReadBufferSize = size_t{128} << 10;
// The minimum time between a failed attempt to connect and the next. Requests wait for that next
// attempt, so a retry loop cannot spin and no request fails on outdated information.
constexpr Duration kReconnectBackoff = 20ms;

}  // namespace

class StreamRpcNode::Peer : public RpcPeer {
 public:
  Peer(StreamRpcNode& node, std::string address, uint32_t loop_index)
      : node_(node), address_(std::move(address)), loop_index_(loop_index) {}

  [[nodiscard]] size_t get_queued_byte_count() const override {
    return connection_ != nullptr ? connection_->get_queued_byte_count() : 0;
  }
  TimePoint poll_busy_time() {
    if (node_.busy_peers_ == nullptr) return TimePoint::min();
    return std::max(node_.poll_busy_time(address_),
                    connection_ != nullptr ? connection_->get_drain_time() : TimePoint::min());
  }
  EventLoop& get_loop() override { return node_.loop_; }

  // Forgets the closed `connection` if it is still the current one.
  void release_connection(const RpcConnection& connection) {
    if (connection_ != &connection) return;
    connection_ = nullptr;
    if (!connection.is_established())
      next_attempt_time_ = get_loop().get_time() + kReconnectBackoff;
  }

  void close_connection() {
    if (connection_ != nullptr) connection_->abandon_requests();
  }

 private:
  void send_raw(MethodId method_id, const RpcMessage& request, Duration timeout,
                RawCallback callback) override {
    // An RpcIdleQuery changes no state, and is the probe that finds whether the node responds.
    if (!node_.blocked_addresses_.empty() && node_.blocked_addresses_.contains(address_) &&
        method_id != get_method_id<proto::RpcIdleQuery>()) {
      return refuse_request(std::move(callback));
    }
    if (connection_ != nullptr && connection_->is_closed()) release_connection(*connection_);
    if (connection_ == nullptr) open_connection();
    connection_->send_request(method_id, request, timeout, std::move(callback));
  }

  void refuse_request(RawCallback callback) {
    if (!callback) return;
    get_loop().post_callback([this, callback = std::move(callback)]() mutable {
      callback(RpcStatus::kNotDelivered, {},
               std::make_unique<SqlError>(
                   SqlError(SqlState::kConnectionFailure, "the node at {} has failed", address_)));
    });
  }

  void open_connection() {
    connection_ = &node_.create_connection();
    node_.connection_peers_[connection_->get_id()] = this;
    if (is_failure_detection_loop(loop_index_)) connection_->disable_keepalives();
    proto::RpcHandshake handshake;
    handshake.set_protocol_version(kRpcProtocolVersion);
    write_version_range(get_supported_versions(), handshake);
    handshake.set_cluster_name(node_.cluster_name_);
    handshake.set_loop_index(loop_index_);
    handshake.set_cluster_id(node_.cluster_id_);
    handshake.set_node_id(node_.local_node_id_);
    // Failure detection must not depend on a busy loop. On loopback, the wakeup of a second
    // thread would be a large part of the round trip (journal/transport.md).
    const bool is_shared =
        !is_failure_detection_loop(loop_index_) && !is_loopback_address(address_);
    connection_->start_outgoing(address_, handshake,
                                std::max(next_attempt_time_ - get_loop().get_time(), 0ns),
                                is_shared ? node_.link_pool_ : nullptr);
  }

  StreamRpcNode& node_;
  const std::string address_;
  const uint32_t loop_index_;
  RpcConnection* connection_ = nullptr;
  TimePoint next_attempt_time_;
};

TimePoint poll_peer_busy_time(RpcPeer& peer) {
  auto* stream_peer = dynamic_cast<StreamRpcNode::Peer*>(&peer);
  return stream_peer != nullptr ? stream_peer->poll_busy_time() : TimePoint::min();
}

StreamRpcNode::StreamRpcNode(EventLoop& loop, std::string cluster_name, SharedLinkPool* link_pool)
    : loop_(loop),
      cluster_name_(std::move(cluster_name)),
      link_pool_(link_pool),
      read_buffer_(kReadBufferSize) {}

StreamRpcNode::~StreamRpcNode() { loop_.cancel_timer(keepalive_timer_id_); }

RpcPeer& StreamRpcNode::get_peer(const std::string& address, uint32_t loop_index) {
  std::unique_ptr<Peer>& peer = peers_[address][loop_index];
  if (!peer) peer = std::make_unique<Peer>(*this, address, loop_index);
  return *peer;
}

void StreamRpcNode::close_connections(const std::string& address) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end()) return;
  for (const auto& [loop_index, peer] : entry->second) {
    loop_.defer_callback([&peer = *peer] { peer.close_connection(); });
  }
}

void StreamRpcNode::set_address_blocked(const std::string& address, bool is_blocked) {
  if (is_blocked) {
    blocked_addresses_.insert(address);
    // An open connection never skips a message: without the abort, a worker would keep the locks.
    close_connections(address);
  } else {
    blocked_addresses_.erase(address);
  }
}

void StreamRpcNode::set_node_ids(NodeId local_node_id, std::vector<NodeId> failed_node_ids) {
  local_node_id_ = local_node_id;
  failed_node_ids_ = std::move(failed_node_ids);
}

void StreamRpcNode::add_disconnect_handler(absl::AnyInvocable<void(ConnectionId)> handler) {
  disconnect_handlers_.push_back(std::move(handler));
}

void StreamRpcNode::send_response(RpcCaller caller, const RpcMessage& response) {
  if (caller.request_id == 0) return;
  if (RpcConnection* connection = find_open_connection(caller.connection_id)) {
    connection->send_response(caller.request_id, response);
  }
}

void StreamRpcNode::send_error(RpcCaller caller, const SqlError& error) {
  if (caller.request_id == 0) return;
  if (RpcConnection* connection = find_open_connection(caller.connection_id)) {
    connection->send_error(caller.request_id, error);
  }
}

void StreamRpcNode::adopt_stream(std::unique_ptr<Stream> stream,
                                 const proto::RpcHandshake& handshake) {
  RpcConnection& connection = create_connection();
  if (is_failure_detection_loop(handshake.loop_index())) connection.disable_keepalives();
  connection.start_incoming(std::move(stream), handshake);
  send_greeting(connection);
}

void StreamRpcNode::set_raw_greeting(MethodId method_id, std::unique_ptr<RpcMessage> message) {
  greeting_method_id_ = method_id;
  greeting_ = std::move(message);
  for (const auto& [connection_id, connection] : connections_) send_greeting(*connection);
}

void StreamRpcNode::send_greeting(RpcConnection& connection) {
  if (greeting_ && connection.is_incoming() && !connection.is_closed() &&
      connection.get_peer_cluster_id() == cluster_id_) {
    connection.send_request(greeting_method_id_, *greeting_, kNoTimeout, nullptr);
  }
}

void StreamRpcNode::register_raw(MethodId method_id, RawHandler handler) {
  const bool is_new = handlers_.try_emplace(method_id, std::move(handler)).second;
  TESSERA_CHECK(is_new, "method_id {:#x} already has a handler", method_id);
}

void StreamRpcNode::send_raw_to_connection(ConnectionId connection_id, MethodId method_id,
                                           const RpcMessage& request) {
  if (RpcConnection* connection = find_open_connection(connection_id)) {
    connection->send_request(method_id, request, kNoTimeout, nullptr);
  }
}

bool StreamRpcNode::handle_request(RpcConnection& connection, const Frame& frame) {
  const RpcCaller caller{connection.get_id(), frame.header.request_id};
  const uint64_t cluster_id = cluster_id_.load(std::memory_order_relaxed);
  const uint64_t peer_cluster_id = connection.get_peer_cluster_id();
  if (peer_cluster_id != cluster_id && peer_cluster_id != 0 && cluster_id != 0) {
    send_error(caller, SqlError(SqlState::kConnectionFailure,
                                "the node belongs to another cluster of the same name"));
    return true;
  }
  const auto handler = handlers_.find(frame.header.method_id);
  if (handler != handlers_.end()) return handler->second(frame.payload, caller);
  // A greeting.
  if (!connection.is_incoming() && caller.request_id == 0) return true;
  const SqlError error(SqlState::kInternalError, "RPC method_id {:#x} has no handler on this node",
                       frame.header.method_id);
  if (frame.header.method_id != get_method_id<proto::RpcIdleQuery>()) {
    spdlog::warn("{}", error.message);
  }
  send_error(caller, error);
  return true;
}

void StreamRpcNode::remove_connection(RpcConnection& connection) {
  const ConnectionId connection_id = connection.get_id();
  if (connection.is_incoming()) {
    // NOLINTNEXTLINE(modernize-loop-convert): a handler can add another.
    for (size_t index = 0; index < disconnect_handlers_.size(); ++index) {
      disconnect_handlers_[index](connection_id);
    }
  } else {
    connection_peers_.extract(connection_id).mapped()->release_connection(connection);
  }
  connections_.erase(connection_id);
}

TimePoint StreamRpcNode::poll_busy_time(const std::string& address) {
  return busy_peers_ != nullptr ? busy_peers_->poll_busy_time(address, loop_.get_time())
                                : TimePoint::min();
}

RpcConnection& StreamRpcNode::create_connection() {
  if (keepalive_timer_id_ == 0) schedule_keepalive_check();
  const ConnectionId connection_id = next_connection_id_++;
  RpcConnectionOwner& owner = *this;
  return *(connections_[connection_id] =
               std::make_unique<RpcConnection>(owner, loop_, connection_id));
}

RpcConnection* StreamRpcNode::find_open_connection(ConnectionId connection_id) {
  const auto entry = connections_.find(connection_id);
  return entry == connections_.end() || entry->second->is_closed() ? nullptr : entry->second.get();
}

void StreamRpcNode::schedule_keepalive_check() {
  // Aligned, so that the keepalives of all loops share their packets.
  const TimePoint now = loop_.get_time();
  const TimePoint interval_start = now - now.time_since_epoch() % kRpcKeepaliveInterval;
  keepalive_timer_id_ = loop_.start_timer(interval_start + kRpcKeepaliveInterval, [this] {
    keepalive_timer_id_ = 0;
    for (const auto& [connection_id, connection] : connections_) {
      connection->check_keepalive(
          std::ranges::count(failed_node_ids_, connection->get_peer_node_id()) > 0);
    }
    if (!connections_.empty()) schedule_keepalive_check();
  });
}

}  // namespace tessera
