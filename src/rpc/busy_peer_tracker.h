#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>

#include "rpc/rpc_node.h"

namespace tessera {

class ProcessRuntime;

// A node that is silent for this long has failed, even if it is busy.
inline constexpr Duration kMaxBusyDuration = 15s;

// For a caller whose timeout is approaching: returns when the node of `peer` was last known to be
// busy with a long loop iteration or a large message, and asks it again. The timeout should start
// anew at that time, up to a total of kMaxBusyDuration. A simulated node is never busy.
TimePoint poll_peer_busy_time(RpcPeer& peer);

// Distinguishes a busy node from a failed one. A busy node responds on its monitor loop, and
// reports that one of its other loops is computing. Private to src/rpc.
class BusyPeerTracker {
 public:
  BusyPeerTracker(const ProcessRuntime& runtime, RpcNode& monitor_node);

  // Returns when the node at `address` last reported a busy loop, and asks it again unless a query
  // is outstanding or recent. Thread-safe.
  TimePoint poll_busy_time(const std::string& address, TimePoint now);

 private:
  struct PeerState {
    TimePoint busy_time = TimePoint::min();
    // TimePoint::max() while a query is outstanding.
    TimePoint next_query_time = TimePoint::min();
  };

  void send_query(const std::string& address);

  RpcNode& monitor_node_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, PeerState> peers_;
};

}  // namespace tessera
