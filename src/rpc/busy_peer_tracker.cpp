#include "rpc/busy_peer_tracker.h"

#include "rpc/transport.pb.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

constexpr Duration kQueryInterval = 50ms;

}  // namespace

BusyPeerTracker::BusyPeerTracker(const ProcessRuntime& runtime, RpcNode& monitor_node)
    : monitor_node_(monitor_node) {
  monitor_node_.register_handler<proto::RpcBusyQuery>(
      [this, &runtime](const proto::RpcBusyQuery&, RpcCaller caller) {
        proto::RpcBusyResponse response;
        response.set_is_busy(runtime.has_busy_loop());
        monitor_node_.send_response(caller, response);
      });
}

TimePoint BusyPeerTracker::poll_busy_time(const std::string& address, TimePoint now) {
  const std::lock_guard lock(mutex_);
  PeerState& peer = peers_[address];
  if (now >= peer.next_query_time) {
    peer.next_query_time = TimePoint::max();
    monitor_node_.get_loop().post_callback([this, address] { send_query(address); });
  }
  return peer.busy_time;
}

void BusyPeerTracker::send_query(const std::string& address) {
  monitor_node_.get_peer(address, kMonitorLoopIndex)
      .start_call<proto::RpcBusyResponse>(
          proto::RpcBusyQuery(), kRpcReceiveTimeout,
          [this, address](const RpcResult<proto::RpcBusyResponse>& result) {
            const TimePoint now = monitor_node_.get_loop().get_time();
            const std::lock_guard lock(mutex_);
            PeerState& peer = peers_[address];
            peer.next_query_time = now + kQueryInterval;
            if (result.status == RpcStatus::kOk && result.response.is_busy()) peer.busy_time = now;
          });
}

}  // namespace tessera
