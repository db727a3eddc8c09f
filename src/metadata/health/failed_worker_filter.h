#pragma once

#include <memory>
#include <set>
#include <string>

#include "metadata/health/peer_prober.h"

namespace tessera {

// Keeps one event loop of a coordinator from waiting for workers that the controller has declared
// dead or suspected. It only closes and refuses connections, as the network can at any time, so
// a request that may have been delivered ends with kOutcomeUnknown and is not sent again.
class FailedWorkerFilter {
 public:
  explicit FailedWorkerFilter(RpcNode& rpc_node) : rpc_node_(rpc_node) {}

  // Abandons the calls to each failed worker that has lost a primary in `map`.
  void set_map(std::shared_ptr<const ClusterMap> map);
  void set_suspicions(const PeerProber::Suspicions& suspicions);

 private:
  // A failed worker gets no requests if it has no primary, or if this process cannot connect to it.
  // The controller's opinion alone never stops the traffic of a shard.
  void update_blocked_addresses();

  RpcNode& rpc_node_;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  std::set<NodeId> unreachable_ids_;
  std::set<std::string> blocked_addresses_;
};

}  // namespace tessera
