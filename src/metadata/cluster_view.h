#pragma once

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "metadata/cluster_map.h"
#include "metadata/quorum/quorum_client.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {

// See coordinator/state/membership_lease.h. The difference covers the drift of monotonic clocks.
inline constexpr Duration kMembershipLeaseDuration = 2s;
inline constexpr Duration kDepartureGracePeriod = 3s;

// One event loop's copy of the cluster map, which can be stale. Not thread-safe.
class ClusterView {
 public:
  explicit ClusterView(RpcNode& rpc_node) : ClusterView(rpc_node, create_quorum_client(rpc_node)) {}
  ClusterView(RpcNode& rpc_node, std::unique_ptr<QuorumClient> quorum)
      : rpc_node_(rpc_node), quorum_(std::move(quorum)) {}

  // This loop's client of the timestamp quorum that the map names.
  [[nodiscard]] QuorumClient& get_quorum() const { return *quorum_; }

  // False until this process has registered and the shards have been placed. The getters below
  // require true.
  [[nodiscard]] bool has_map() const { return map_ != nullptr; }
  // The reference is valid until the caller suspends.
  [[nodiscard]] const ClusterMap& get_map() const { return *map_; }
  [[nodiscard]] std::shared_ptr<const ClusterMap> share_map() const { return map_; }
  [[nodiscard]] uint32_t get_shard_count() const { return map_->shards.size(); }
  [[nodiscard]] NodeId get_local_node_id() const { return local_node_id_; }
  [[nodiscard]] uint64_t get_local_incarnation() const { return local_incarnation_; }
  // Returns the loop of worker `node_id` that owns `shard_id`.
  RpcPeer& get_shard_peer(NodeId node_id, ShardId shard_id);
  // Like get_shard_peer for the shard's primary, in constant time. While the placement has
  // `is_epoch_unverified`, all requests to the result fail with RpcStatus::kNotDelivered.
  RpcPeer& get_primary_peer(ShardId shard_id);
  // Returns whether get_primary_peer has been called since the last call of this method.
  bool take_usage_flag() { return std::exchange(is_used_, false); }

  [[nodiscard]] TimePoint get_lease_expiry_time() const { return lease_expiry_time_; }
  // No coordinator had started a grace period for this process at `confirmation_time`.
  void renew_lease(TimePoint confirmation_time) {
    lease_expiry_time_ = std::max(lease_expiry_time_, confirmation_time + kMembershipLeaseDuration);
  }
  // Returns true at most once per `interval`.
  bool try_start_lease_request(Duration interval) {
    if (get_time() < next_lease_request_time_) return false;
    next_lease_request_time_ = get_time() + interval;
    return true;
  }
  // Whether a coordinator's process that has left the map can still have its lease.
  [[nodiscard]] bool has_departing_coordinator() const {
    return departure_map_version_ != 0 || get_time() < departure_deadline_;
  }
  // Returns the version of the last map that lost a coordinator, or 0 after start_grace_period.
  [[nodiscard]] uint64_t get_departure_map_version() const { return departure_map_version_; }
  void start_grace_period() {
    departure_map_version_ = 0;
    departure_deadline_ = get_time() + kDepartureGracePeriod;
  }

  // Returns after the next map has been installed, or at `deadline`.
  WaitQueue::Awaiter wait_for_change(TimePoint deadline = TimePoint::max()) {
    return changed_.wait_for_notification(rpc_node_.get_loop(), deadline);
  }
  // `listener` is called after each install_map.
  void add_listener(Callback listener) { listeners_.push_back(std::move(listener)); }
  void install_map(std::shared_ptr<const ClusterMap> map, NodeId local_node_id,
                   uint64_t local_incarnation);

 private:
  [[nodiscard]] TimePoint get_time() const { return rpc_node_.get_loop().get_time(); }

  RpcNode& rpc_node_;
  std::unique_ptr<QuorumClient> quorum_;
  std::shared_ptr<const ClusterMap> map_;
  NodeId local_node_id_ = 0;
  uint64_t local_incarnation_ = 0;
  // Indexed by ShardId; null until first used with the current map.
  std::vector<RpcPeer*> primary_peers_;
  bool is_used_ = false;
  TimePoint lease_expiry_time_ = TimePoint::min();
  TimePoint next_lease_request_time_ = TimePoint::min();
  uint64_t departure_map_version_ = 0;
  TimePoint departure_deadline_ = TimePoint::min();
  std::vector<Callback> listeners_;
  WaitQueue changed_;
};

}  // namespace tessera
