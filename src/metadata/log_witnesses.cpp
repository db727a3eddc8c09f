#include "metadata/log_witnesses.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

// Of coordinators, and of workers.
constexpr int kWitnessCountPerRole = 2;
// The notices are limited by a token bucket that gains one token per interval.
constexpr Duration kNoticeInterval = 50ms;
constexpr int kNoticeBurstCount = 16;
constexpr Duration kNoticeTimeout = 2s;
constexpr Duration kRetryInterval = 500ms;

}  // namespace

LogWitnesses::LogWitnesses(RpcNode& rpc_node, NodeId local_node_id)
    : rpc_node_(rpc_node), loop_(rpc_node.get_loop()), local_node_id_(local_node_id) {
  rpc_node_.register_handler<proto::LogPositionNotice>(
      [this](const proto::LogPositionNotice& notice, RpcCaller caller) {
        proto::LogPosition& position = witnessed_positions_[notice.node_id()];
        if (position.first_segment_id() != notice.position().first_segment_id() ||
            position.frame_count() < notice.position().frame_count()) {
          position = notice.position();
        }
        rpc_node_.send_response(caller, proto::LogPositionResponse());
      });
  loop_.spawn_task(send_notices());
}

// The nodes that follow this one in the ring of node ids, which spreads the notices evenly.
void LogWitnesses::choose_witnesses(const ClusterMap& map) {
  auto previous_witnesses = std::exchange(witnesses_, {});
  std::map<NodeRole, int> witness_counts;
  auto entry = map.nodes.upper_bound(local_node_id_);
  for (size_t count = 0; count < map.nodes.size(); ++count, ++entry) {
    if (entry == map.nodes.end()) entry = map.nodes.begin();
    const NodeInfo& node = entry->second;
    if (node.id == local_node_id_ || !node.is_alive ||
        ++witness_counts[node.role] > kWitnessCountPerRole) {
      continue;
    }
    std::shared_ptr<Witness>& witness = witnesses_[node.id] = previous_witnesses[node.id];
    if (witness == nullptr || witness->incarnation != node.incarnation)
      witness = std::make_shared<Witness>(node.rpc_address, node.incarnation);
  }
  notice_needed_.notify_all();
}

void LogWitnesses::record_synced_frame(uint64_t first_segment_id, uint64_t frame_count) {
  first_segment_id_ = first_segment_id;
  frame_count_ = frame_count;
  if (is_sender_idle_.exchange(false)) loop_.post_callback([this] { notice_needed_.notify_all(); });
}

void LogWitnesses::add_witnessed_positions(proto::NodeHeartbeatRequest& heartbeat) const {
  for (const auto& [id, position] : witnessed_positions_)
    *heartbeat.add_witnessed_positions() = position;
}

Task<> LogWitnesses::send_notices() {
  TimePoint next_token_time = TimePoint::min();
  while (true) {
    is_sender_idle_ = true;
    if (std::ranges::none_of(witnesses_,
                             [this](const auto& entry) { return needs_notice(*entry.second); })) {
      co_await notice_needed_.wait_for_notification(loop_);
      continue;
    }
    is_sender_idle_ = false;
    for (const auto& [id, witness] : witnesses_) {
      if (!needs_notice(*witness)) continue;
      witness->is_notice_in_flight = true;
      loop_.spawn_task(send_notice(witness));
    }
    const TimePoint now = loop_.get_time();
    next_token_time =
        std::max(next_token_time, now - kNoticeBurstCount * kNoticeInterval) + kNoticeInterval;
    if (next_token_time > now) co_await loop_.sleep_for(next_token_time - now);
  }
}

bool LogWitnesses::needs_notice(const Witness& witness) const {
  return !witness.is_notice_in_flight && witness.acknowledged_frame_count < frame_count_;
}

Task<> LogWitnesses::send_notice(std::shared_ptr<Witness> witness) {
  proto::LogPositionNotice notice;
  notice.set_node_id(local_node_id_);
  notice.mutable_position()->set_frame_count(frame_count_);
  notice.mutable_position()->set_first_segment_id(first_segment_id_);
  const auto result = co_await rpc_node_.get_peer(witness->rpc_address, kHeartbeatLoopIndex)
                          .call_method<proto::LogPositionResponse>(notice, kNoticeTimeout);
  if (result.status == RpcStatus::kOk) {
    witness->acknowledged_frame_count = notice.position().frame_count();
  } else {
    // Retries to a dead witness would otherwise use up the tokens, and delay the other notices.
    co_await loop_.sleep_for(kRetryInterval);
  }
  witness->is_notice_in_flight = false;
  notice_needed_.notify_all();
}

}  // namespace tessera
