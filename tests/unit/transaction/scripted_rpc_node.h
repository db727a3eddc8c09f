#pragma once

#include <deque>
#include <map>
#include <stdexcept>
#include <string>

#include "rpc/rpc_node.h"

namespace tessera {

// A peer that queues its requests, so that a test chooses the order and content of the responses.
class ScriptedPeer final : public RpcPeer {
 public:
  template <typename Request>
  struct Call {
    void send_response(const RpcMessage& response) {
      callback(RpcStatus::kOk, response.SerializeAsString(), nullptr);
    }
    void send_error(SqlState sqlstate, RpcStatus status = RpcStatus::kRemoteError) {
      callback(status, "", std::make_unique<SqlError>(SqlError(sqlstate, "scripted error")));
    }

    Request request;
    RawCallback callback;
  };

  explicit ScriptedPeer(EventLoop& loop) : loop_(loop) {}

  template <typename Request>
  [[nodiscard]] size_t count_calls() {
    return calls_[get_method_id<Request>()].size();
  }
  // Removes the oldest `Request`. Throws if there is none.
  template <typename Request>
  Call<Request> take_call() {
    auto& calls = calls_[get_method_id<Request>()];
    Call<Request> call;
    if (calls.empty() || !call.request.ParseFromString(calls.front().request)) {
      throw std::runtime_error("the peer has no " + call.request.GetTypeName());
    }
    call.callback = std::move(calls.front().callback);
    calls.pop_front();
    return call;
  }

  [[nodiscard]] size_t get_queued_byte_count() const override { return 0; }
  EventLoop& get_loop() override { return loop_; }

 private:
  void send_raw(MethodId method_id, const RpcMessage& request, Duration /*timeout*/,
                RawCallback callback) override {
    calls_[method_id].push_back({request.SerializeAsString(), std::move(callback)});
  }

  EventLoop& loop_;
  std::map<MethodId, std::deque<Call<std::string>>> calls_;
};

// A node that receives no requests, and whose peers are ScriptedPeers.
class ScriptedRpcNode final : public RpcNode {
 public:
  explicit ScriptedRpcNode(EventLoop& loop) : loop_(loop) {}

  ScriptedPeer& get_peer(const std::string& address, uint32_t /*loop_index*/) override {
    return peers_.try_emplace(address, loop_).first->second;
  }
  void close_connections(const std::string& /*address*/) override {}
  void set_address_blocked(const std::string& /*address*/, bool /*is_blocked*/) override {}
  void set_node_ids(NodeId /*local_node_id*/, std::vector<NodeId> /*failed_node_ids*/) override {}
  void add_disconnect_handler(absl::AnyInvocable<void(ConnectionId)> /*handler*/) override {}
  void send_response(RpcCaller /*caller*/, const RpcMessage& /*response*/) override {}
  void send_error(RpcCaller /*caller*/, const SqlError& /*error*/) override {}
  EventLoop& get_loop() override { return loop_; }

 private:
  void set_raw_greeting(MethodId /*method_id*/, std::unique_ptr<RpcMessage> /*message*/) override {}
  void register_raw(MethodId /*method_id*/,
                    absl::AnyInvocable<bool(std::string_view, RpcCaller)> /*handler*/) override {}
  void send_raw_to_connection(ConnectionId /*connection_id*/, MethodId /*method_id*/,
                              const RpcMessage& /*request*/) override {}

  EventLoop& loop_;
  std::map<std::string, ScriptedPeer> peers_;
};

}  // namespace tessera
