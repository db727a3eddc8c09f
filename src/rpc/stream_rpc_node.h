#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "rpc/connection.h"
#include "rpc/rpc_node.h"
#include "rpc/transport.pb.h"

namespace tessera {

class BusyPeerTracker;

// The RpcNode of one event loop, over Streams. Private to src/rpc.
class StreamRpcNode : public RpcNode, private RpcConnectionOwner {
 public:
  class Peer;

  // If `link_pool` is null, each outgoing connection gets a socket of its own.
  StreamRpcNode(EventLoop& loop, std::string cluster_name, SharedLinkPool* link_pool);
  ~StreamRpcNode() override;

  RpcPeer& get_peer(const std::string& address, uint32_t loop_index) override;
  void close_connections(const std::string& address) override;
  void set_address_blocked(const std::string& address, bool is_blocked) override;
  void set_node_ids(NodeId local_node_id, std::vector<NodeId> failed_node_ids) override;
  void add_disconnect_handler(absl::AnyInvocable<void(ConnectionId)> handler) override;
  void send_response(RpcCaller caller, const RpcMessage& response) override;
  void send_error(RpcCaller caller, const SqlError& error) override;
  EventLoop& get_loop() override { return loop_; }

  // Takes over a detached stream whose handshake has been verified.
  void adopt_stream(std::unique_ptr<Stream> stream, const proto::RpcHandshake& handshake);
  void set_busy_peer_tracker(BusyPeerTracker& tracker) { busy_peers_ = &tracker; }
  // Thread-safe.
  void set_cluster_id(uint64_t cluster_id) { cluster_id_ = cluster_id; }

 private:
  using RawHandler = absl::AnyInvocable<bool(std::string_view, RpcCaller)>;

  void set_raw_greeting(MethodId method_id, std::unique_ptr<RpcMessage> message) override;
  void register_raw(MethodId method_id, RawHandler handler) override;
  void send_raw_to_connection(ConnectionId connection_id, MethodId method_id,
                              const RpcMessage& request) override;
  bool handle_request(RpcConnection& connection, const Frame& frame) override;
  void remove_connection(RpcConnection& connection) override;
  std::span<char> get_read_buffer() override { return read_buffer_; }
  TimePoint poll_busy_time(const std::string& address) override;

  RpcConnection& create_connection();
  // Returns null if the connection has closed.
  RpcConnection* find_open_connection(ConnectionId connection_id);
  void send_greeting(RpcConnection& connection);
  void schedule_keepalive_check();

  EventLoop& loop_;
  const std::string cluster_name_;
  SharedLinkPool* const link_pool_;
  BusyPeerTracker* busy_peers_ = nullptr;
  std::atomic<uint64_t> cluster_id_ = 0;
  NodeId local_node_id_ = 0;
  std::vector<NodeId> failed_node_ids_;
  std::vector<char> read_buffer_;
  // These two have stable addresses, because a running handler can register another.
  absl::node_hash_map<MethodId, RawHandler> handlers_;
  std::deque<absl::AnyInvocable<void(ConnectionId)>> disconnect_handlers_;
  // For each address, the peers by loop index.
  absl::flat_hash_map<std::string, absl::btree_map<uint32_t, std::unique_ptr<Peer>>> peers_;
  absl::flat_hash_set<std::string> blocked_addresses_;
  // The peer of each outgoing connection.
  absl::flat_hash_map<ConnectionId, Peer*> connection_peers_;
  absl::btree_map<ConnectionId, std::unique_ptr<RpcConnection>> connections_;
  MethodId greeting_method_id_ = 0;
  std::unique_ptr<RpcMessage> greeting_;
  ConnectionId next_connection_id_ = 1;
  TimerId keepalive_timer_id_ = 0;
};

}  // namespace tessera
