#include "replication/consensus/peer_link.h"

#include <algorithm>

#include "replication/consensus/shard_replica.h"
#include "replication/protocol_constants.h"
#include "runtime/background_throttle.h"

namespace tessera {
namespace {

constexpr size_t kMaxRetainedAppendBytes = size_t{32} << 10;
constexpr int kLeaseDurationPerResponseTime = 3;
// A longer interval between two ticks is a stall of this loop.
constexpr Duration kMaxTickInterval = 3 * kReplicationTickInterval;

}  // namespace

PeerLink::PeerLink(PeerLinkContext& context, const NodeInfo& node, RpcPeer& rpc_peer)
    : context_(context), rpc_peer_(rpc_peer) {
  request_.set_sender_id(context.view.get_local_node_id());
  request_.set_sender_incarnation(context.view.get_local_incarnation());
  request_.set_sender_loop(context.loop_index);
  request_.set_receiver_id(node.id);
  request_.set_receiver_incarnation(node.incarnation);
}

void PeerLink::enqueue_append(ShardReplica& replica) {
  append_queue_.push_back(&replica);
  context_.request_flush();
}

void PeerLink::enqueue_fence(ShardReplica& replica, const proto::ShardFence& fence) {
  fence_queue_.push_back({&replica, fence});
  mark_used();
  context_.request_flush();
}

void PeerLink::enqueue_removal_query(ShardReplica& replica) {
  mark_used();
  if (!is_reachable_) return;
  removal_query_queue_.push_back({&replica, replica.get_request_count()});
  context_.request_flush();
}

bool PeerLink::can_send_appends() const {
  return !append_queue_.empty() && !is_congested_ && in_flight_byte_count_ < kMaxInFlightBytes &&
         in_flight_partial_count_ < kMaxInFlightPartialRequests;
}

void PeerLink::send_requests() {
  const Timestamp ceiling = context_.ceiling.get_requested_ceiling();
  while (is_reachable_) {
    const bool needs_ceiling = remaining_used_ticks_ > 0 && sent_ceiling_ < ceiling;
    if (!needs_ceiling && !can_send_appends() && fence_queue_.empty() &&
        removal_query_queue_.empty()) {
      return;
    }
    // Every append carries the ceiling. A replica that catches up therefore stores a ceiling above
    // all timestamps served so far, even if it is new or has lost its disk.
    SentRequest sent{.ceiling = ceiling};
    sent_ceiling_ = ceiling;
    if (can_send_appends()) add_appends(sent);
    sent.fences.swap(fence_queue_);
    for (const Fence& fence : sent.fences) *request_.add_fences() = fence.message;
    sent.removal_queries.swap(removal_query_queue_);
    for (const RemovalQuery& query : sent.removal_queries) {
      request_.add_removal_queries(query.replica->get_shard_id());
    }
    send_request(std::move(sent));
  }
}

void PeerLink::add_appends(SentRequest& sent) {
  sent.appends.reserve(append_queue_.size());
  while (!append_queue_.empty() && sent.entry_byte_count < kMaxMessageEntryBytes) {
    ShardPrimary* primary = append_queue_.front()->get_primary();
    append_queue_.pop_front();
    if (primary == nullptr) continue;
    if (const std::optional<SentAppend> append =
            primary->add_append(*this, request_, sent.entry_byte_count)) {
      sent.appends.push_back(*append);
    }
  }
}

void PeerLink::discount_busy_time(TimePoint now) {
  const Duration tick_interval = now - std::exchange(tick_time_, now);
  if (remaining_used_ticks_ == 0 || !has_contact(now - std::max(tick_interval, 0ns))) return;
  silence_start_time_ = std::max(silence_start_time_, contact_time_);
  if (tick_interval > kMaxTickInterval)
    silence_start_time_ = std::min(silence_start_time_ + tick_interval, now);
  if (silence_start_time_ < now - kMajorityLossTimeout / 2)
    silence_start_time_ = std::max(silence_start_time_, poll_peer_busy_time(rpc_peer_));
}

void PeerLink::handle_tick(TimePoint now) {
  discount_busy_time(now);
  if (remaining_used_ticks_ == 0) return;
  --remaining_used_ticks_;
  catch_up_pacer_.handle_tick(std::min(get_background_share(now), get_follower_share(now)));
  is_busy_ = std::exchange(fast_response_count_, 0) >= kMinFastResponseCount &&
             lease_expiry_ > now + kBusyLinkLeaseDuration / 3;
  // Unless appends have renewed it, a lease would expire before the next tick's response.
  const bool is_due = context_.ceiling.is_idle(now)
                          ? now - kIdleHeartbeatInterval >= heartbeat_time_
                          : lease_expiry_ < now + kReplicationTickInterval +
                                                (lease_duration_ - kReplicationTickInterval) / 2;
  if ((is_due && !is_busy_) || !is_reachable_ || is_congested_) send_heartbeat();
  lease_duration_ = std::max(lease_duration_ - lease_duration_ / 16, kMinLeaseDuration);
}

void PeerLink::renew_lease() {
  if (is_reachable_) send_heartbeat();
}

bool PeerLink::is_peer_down() const {
  if (is_reachable_) return false;
  const auto& nodes = context_.view.get_map().nodes;
  const auto entry = nodes.find(get_node_id());
  return entry == nodes.end() || !entry->second.is_alive;
}

void PeerLink::send_heartbeat() {
  if (std::exchange(is_heartbeat_in_flight_, true)) return;
  heartbeat_time_ = context_.event_loop.get_time();
  send_request({.is_heartbeat = true});
}

void PeerLink::send_request(SentRequest sent) {
  sent.send_time = context_.event_loop.get_time();
  in_flight_byte_count_ += sent.entry_byte_count;
  if (sent.is_partial()) ++in_flight_partial_count_;
  request_.set_timestamp_ceiling(sent.ceiling);
  sent.lease_duration = std::chrono::floor<std::chrono::milliseconds>(
      is_busy_ && !sent.is_heartbeat ? kBusyLinkLeaseDuration : lease_duration_);
  sent.lease_ceiling = context_.ceiling.compute_lease_ceiling(sent.send_time, lease_duration_);
  request_.set_lease_milliseconds(sent.lease_duration / 1ms);
  request_.set_lease_ceiling(sent.lease_ceiling);
  rpc_peer_.start_call<proto::ReplicationResponse>(
      request_, kNoTimeout,
      [this, sent = std::move(sent)](RpcResult<proto::ReplicationResponse> result) {
        in_flight_byte_count_ -= sent.entry_byte_count;
        if (sent.is_partial()) --in_flight_partial_count_;
        if (sent.is_heartbeat) is_heartbeat_in_flight_ = false;
        is_reachable_ = result.status == RpcStatus::kOk &&
                        result.response.votes_size() == std::ssize(sent.fences) &&
                        result.response.removals_size() == std::ssize(sent.removal_queries);
        if (!is_reachable_) return handle_failure(sent);
        handle_response(sent, result.response);
        if (can_send_appends() || !fence_queue_.empty() ||
            sent_ceiling_ < context_.ceiling.get_requested_ceiling()) {
          context_.request_flush();
        }
      });
  request_.clear_appends();
  if (request_.appends().capacity() > kMaxRetainedAppendBytes)
    request_.mutable_appends()->shrink_to_fit();
  request_.clear_fences();
  request_.clear_removal_queries();
}

void PeerLink::handle_response(const SentRequest& sent, proto::ReplicationResponse& response) {
  // A revoked shard's primary is deposed here, before the renewal takes effect.
  for (const proto::LeaseRevocation& revocation : response.revocations()) {
    if (ShardReplica* replica = context_.find_replica(revocation.shard_id())) {
      replica->raise_epoch(revocation.epoch());
    }
  }
  request_.set_revocation_count(std::max(request_.revocation_count(), response.revocation_count()));
  lease_expiry_ =
      std::max(lease_expiry_, sent.send_time + subtract_drift_margin(sent.lease_duration));
  contact_time_ = std::max(contact_time_, sent.send_time);
  context_.lost_id_block = std::max(context_.lost_id_block, response.lost_id_block());
  const Duration response_time = context_.event_loop.get_time() - sent.send_time;
  if (response_time <= kFastResponseTime) ++fast_response_count_;
  if (sent.is_heartbeat) {
    lease_duration_ =
        std::clamp(kReplicationTickInterval + kLeaseDurationPerResponseTime * response_time,
                   lease_duration_, kMaxLeaseDuration);
  }
  granted_ceiling_ = std::max(granted_ceiling_, sent.ceiling);
  granted_lease_ceiling_ = std::max(granted_lease_ceiling_, sent.lease_ceiling);
  is_congested_ = response.is_congested();
  log_stall_duration_ = response.log_stall_milliseconds() * 1ms;
  is_disk_full_ = response.is_disk_full();
  is_spill_space_exhausted_ = response.is_spill_space_exhausted();
  if (response.withheld_share() > 0)
    publish_follower_share(context_.event_loop.get_time(), 1 - response.withheld_share());

  auto rejection = response.rejections().begin();
  for (size_t index = 0; index < sent.appends.size(); ++index) {
    const SentAppend& append = sent.appends[index];
    if (rejection != response.rejections().end() && rejection->append_index() == index) {
      append.replica->raise_epoch(rejection->epoch());
      if (ShardPrimary* primary = append.replica->get_primary()) {
        primary->handle_rejection(append, *rejection);
      }
      ++rejection;
    } else if (ShardPrimary* primary = append.replica->get_primary()) {
      primary->handle_acknowledgement(
          append, std::ranges::binary_search(response.backlogged_append_indexes(), index));
    }
  }
  for (int index = 0; index < response.votes_size(); ++index) {
    const Fence& fence = sent.fences[index];
    fence.replica->handle_vote(*this, fence.message, response.mutable_votes(index));
  }
  for (int index = 0; index < response.removals_size(); ++index) {
    const RemovalQuery& query = sent.removal_queries[index];
    query.replica->handle_removal(response.removals(index), query.request_count);
  }
}

void PeerLink::handle_failure(const SentRequest& sent) {
  sent_ceiling_ = granted_ceiling_;
  for (const SentAppend& append : sent.appends) {
    if (ShardPrimary* primary = append.replica->get_primary()) primary->handle_failure(append);
  }
  // Queued fences fail too, so that a takeover can turn to other replicas.
  std::vector<Fence> fences = std::exchange(fence_queue_, {});
  fences.insert(fences.end(), sent.fences.begin(), sent.fences.end());
  for (const Fence& fence : fences) fence.replica->handle_vote(*this, fence.message, nullptr);
}

}  // namespace tessera
