#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "metadata/cluster_view.h"
#include "replication/consensus/timestamp_ceiling.h"
#include "replication/protocol_constants.h"
#include "replication/replica.h"
#include "replication/replication.pb.h"
#include "replication/transfer/catch_up_pacer.h"
#include "rpc/busy_peer_tracker.h"
#include "rpc/rpc_node.h"

namespace tessera {

class ShardReplica;

// What the links of one event loop share.
struct PeerLinkContext {
  EventLoop& event_loop;
  size_t loop_index = 0;
  ClusterView& view;
  const TimestampCeiling& ceiling;
  const HybridClock& clock;
  // Must lead to PeerLink::send_requests at the end of the loop iteration.
  Callback request_flush;
  // Returns null if the loop has no replica of the shard.
  std::function<ShardReplica*(ShardId)> find_replica;
  // The highest ReplicationResponse.lost_id_block.
  uint64_t lost_id_block = 0;
};

// What a primary must remember of one ShardAppend until its response.
struct SentAppend {
  ShardReplica* replica = nullptr;
  // Identifies the follower and the position in its stream. It is unique within a loop.
  uint64_t stream_id = 0;
  LogIndex previous_index = 0;
  LogIndex last_index = 0;
};

// The requests of one event loop to one event loop of one process of another worker. It combines
// the work of all shards into one request per loop iteration, and holds the lease that the peer
// grants. A restarted peer gets a new link. Links live as long as their PeerLinkSet.
class PeerLink {
 public:
  PeerLink(PeerLinkContext& context, const NodeInfo& node, RpcPeer& rpc_peer);

  // These three ask `replica` for its part of a later request. An append is built when it is sent,
  // and so carries all entries that have accumulated by then.
  void enqueue_append(ShardReplica& replica);
  void enqueue_fence(ShardReplica& replica, const proto::ShardFence& fence);
  void enqueue_removal_query(ShardReplica& replica);
  // Keeps the lease and the ceiling renewed for the next two ticks.
  void mark_used() { remaining_used_ticks_ = 2; }
  // Sends a heartbeat unless one is outstanding or the peer is unreachable.
  void renew_lease();

  void send_requests();
  void handle_tick(TimePoint now);

  [[nodiscard]] TimePoint get_lease_expiry() const { return lease_expiry_; }
  // Returns when the latest request that has succeeded was sent.
  [[nodiscard]] TimePoint get_contact_time() const { return contact_time_; }
  // False once the peer has been silent for kMajorityLossTimeout while neither side was busy.
  [[nodiscard]] bool has_contact(TimePoint now) const {
    // The next tick discounts a stall of this loop.
    const TimePoint time = std::min(now, add_saturating(tick_time_, kReplicationTickInterval));
    return std::max(contact_time_, silence_start_time_) > time - kMajorityLossTimeout &&
           contact_time_ > now - kMaxBusyDuration;
  }
  [[nodiscard]] bool is_responsive(TimePoint now) const {
    return now - kIdleHeartbeatInterval * 3 / 2 < contact_time_;
  }
  // True if the last request has failed, and the controller has lost the peer too.
  [[nodiscard]] bool is_peer_down() const;
  [[nodiscard]] Duration get_log_stall_duration() const { return log_stall_duration_; }
  [[nodiscard]] bool is_disk_full() const { return is_disk_full_; }
  [[nodiscard]] bool is_spill_space_exhausted() const { return is_spill_space_exhausted_; }
  [[nodiscard]] Timestamp get_granted_ceiling() const {
    return std::min(granted_ceiling_, granted_lease_ceiling_);
  }
  // Whether the lease lacks something for `timestamp` that renew_lease supplies.
  [[nodiscard]] bool needs_renewal(TimePoint now, Timestamp timestamp) const {
    return lease_expiry_ <= now || granted_lease_ceiling_ < std::min(timestamp, granted_ceiling_);
  }
  [[nodiscard]] NodeId get_node_id() const { return request_.receiver_id(); }
  [[nodiscard]] uint64_t get_incarnation() const { return request_.receiver_incarnation(); }
  RpcPeer& get_rpc_peer() { return rpc_peer_; }
  CatchUpPacer& get_catch_up_pacer() { return catch_up_pacer_; }

 private:
  struct Fence {
    ShardReplica* replica = nullptr;
    proto::ShardFence message;
  };
  struct RemovalQuery {
    ShardReplica* replica = nullptr;
    uint64_t request_count = 0;
  };
  struct SentRequest {
    [[nodiscard]] bool is_partial() const {
      return !appends.empty() && entry_byte_count < kMaxMessageEntryBytes;
    }

    TimePoint send_time;
    Duration lease_duration{};
    Timestamp ceiling = 0;
    Timestamp lease_ceiling = 0;
    size_t entry_byte_count = 0;
    bool is_heartbeat = false;
    std::vector<SentAppend> appends;
    std::vector<Fence> fences;
    std::vector<RemovalQuery> removal_queries;
  };

  [[nodiscard]] bool can_send_appends() const;
  void discount_busy_time(TimePoint now);
  void add_appends(SentRequest& sent);
  void send_heartbeat();
  void send_request(SentRequest sent);
  void handle_response(const SentRequest& sent, proto::ReplicationResponse& response);
  void handle_failure(const SentRequest& sent);

  PeerLinkContext& context_;
  RpcPeer& rpc_peer_;
  // Reused for every request, to avoid allocations.
  proto::ReplicationRequest request_;
  std::deque<ShardReplica*> append_queue_;
  std::vector<Fence> fence_queue_;
  std::vector<RemovalQuery> removal_query_queue_;
  CatchUpPacer catch_up_pacer_;
  // See kBusyLinkLeaseDuration.
  int fast_response_count_ = 0;
  bool is_busy_ = false;
  size_t in_flight_byte_count_ = 0;
  size_t in_flight_partial_count_ = 0;
  // After a failure only heartbeats are sent, until one succeeds.
  bool is_reachable_ = true;
  bool is_congested_ = false;
  Duration log_stall_duration_{};
  bool is_disk_full_ = false;
  bool is_spill_space_exhausted_ = false;
  bool is_heartbeat_in_flight_ = false;
  int remaining_used_ticks_ = 0;
  TimePoint heartbeat_time_ = TimePoint::min();

  TimePoint contact_time_ = TimePoint::min();
  // `contact_time_`, advanced by the time for which either side was busy.
  TimePoint silence_start_time_ = TimePoint::min();
  TimePoint tick_time_ = TimePoint::max();
  // A multiple of the recent response times, so that a grant is still valid when it arrives.
  Duration lease_duration_ = kMinLeaseDuration;
  TimePoint lease_expiry_ = TimePoint::min();
  Timestamp sent_ceiling_ = 0;
  Timestamp granted_ceiling_ = 0;
  Timestamp granted_lease_ceiling_ = 0;
};

}  // namespace tessera
