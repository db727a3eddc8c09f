#include "transaction/commit_announcer.h"

#include <algorithm>

#include "metadata/time/leading_clock.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// How long a commit waits for the nodes of one role after all of the other role have confirmed.
constexpr Duration kRedundantAnnouncementTimeout = 20ms;
constexpr Duration kAnnouncementTimeout = 1s;
constexpr Duration kAnnouncementRetryInterval = 50ms;
// How far a worker's wall clock may fall further behind after its last response.
constexpr Duration kClockDriftMargin = 20ms;
// The wait for the clock of a live worker that has never responded.
constexpr Duration kUnknownClockTimeout = 5s;
// A dead primary can be serving beyond a partition, but its shard must not stop other commits.
constexpr Duration kDeadPrimaryClockTimeout = 1s;

bool is_recipient(const NodeInfo& node, const ClusterView& view) {
  return node.is_alive && node.role != NodeRole::kController && node.id != view.get_local_node_id();
}

// A node that the controller considers dead can merely be cut off from it.
bool can_start_commits(const NodeInfo& node, const ClusterMap& map) {
  if (node.role != NodeRole::kWorker) return node.role == NodeRole::kCoordinator;
  return node.is_alive || std::ranges::count(map.shards, node.id, &ShardPlacement::primary) != 0;
}

}  // namespace

void register_announcement_handler(RpcNode& rpc_node, TimestampFloor& floor,
                                   std::function<Timestamp()> get_leading_time) {
  rpc_node.register_handler<proto::CommitAnnouncement>(
      [&, get_leading_time = std::move(get_leading_time)](
          const proto::CommitAnnouncement& announcement, RpcCaller caller) {
        floor.raise_timestamp(announcement.timestamp());
        floor.raise_slewed_offset(
            compute_slewed_offset(announcement.timestamp(), rpc_node.get_loop().get_time()));
        proto::CommitAnnouncementResponse response;
        response.set_leading_time(get_leading_time());
        response.set_wall_time(rpc_node.get_loop().get_wall_time());
        rpc_node.send_response(caller, response);
      });
}

CommitAnnouncer::CommitAnnouncer(RpcNode& rpc_node, ClusterView& view, TimestampFloor& floor)
    : rpc_node_(rpc_node), view_(view), floor_(floor) {
  register_announcement_handler(rpc_node, floor, [] { return 0; });
}

Task<> CommitAnnouncer::announce_commit(Timestamp timestamp) {
  floor_.raise_timestamp(timestamp);
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  EventLoop& loop = rpc_node_.get_loop();
  const TimePoint start_time = loop.get_time();
  TimePoint send_time = start_time;
  while (true) {
    const TimePoint now = loop.get_time();
    if (now >= send_time) {
      for (const auto& [id, node] : view_.get_map().nodes) send_announcement(node);
      update_progress();
      send_time = now + kAnnouncementRetryInterval;
    }
    TimePoint end_time = start_time + kRedundantAnnouncementTimeout;
    if (now >= end_time || progress_.of_reachable_nodes >= timestamp) {
      if (progress_.of_one_role >= timestamp) co_return;
      end_time = estimate_catch_up_time(timestamp, start_time);
      if (now >= end_time) co_return;
    }
    co_await progressed_.wait_for_notification(loop, std::min(end_time, send_time));
  }
}

TimePoint CommitAnnouncer::estimate_catch_up_time(Timestamp timestamp, TimePoint start_time) {
  const auto compute_passing_time = [&](Duration offset) {
    return TimePoint(Duration(timestamp) - offset + kClockDriftMargin);
  };
  TimePoint end_time = start_time;
  for (const auto& [id, node] : view_.get_map().nodes) {
    if (!can_start_commits(node, view_.get_map()) || node.role != NodeRole::kWorker) continue;
    const Recipient& recipient = recipients_[id];
    if (recipient.confirmed_timestamp >= timestamp) continue;
    TimePoint time = start_time + kUnknownClockTimeout;
    if (!node.is_alive) {
      const auto offset = recipient.clock_offset ? recipient.clock_offset : leading_offset_;
      if (!offset) continue;
      time = std::min(compute_passing_time(*offset), start_time + kDeadPrimaryClockTimeout);
    } else if (recipient.clock_offset) {
      // The measurement can precede a rise of the other workers' clocks. A worker that follows the
      // leading clock has learned of that rise, and passes `timestamp` by `time`.
      time = std::min(compute_passing_time(*recipient.clock_offset),
                      leading_offset_ ? time : TimePoint::max());
    }
    if (recipient.slewed_offset) {
      time = std::min(
          time, TimePoint((Duration(timestamp) - *recipient.slewed_offset) * kClockSlewDivisor +
                          kClockDriftMargin));
    }
    end_time = std::max(end_time, time);
  }
  return end_time;
}

void CommitAnnouncer::send_announcement(const NodeInfo& node) {
  if (!is_recipient(node, view_)) return;
  Recipient& recipient = recipients_[node.id];
  if (std::exchange(recipient.incarnation, node.incarnation) != node.incarnation)
    recipient.has_failed = false;
  if (recipient.has_open_call || recipient.confirmed_timestamp >= max_timestamp_) return;
  recipient.has_open_call = true;
  proto::CommitAnnouncement announcement;
  announcement.set_timestamp(max_timestamp_);
  rpc_node_.get_peer(node.rpc_address, view_.get_local_node_id() % node.loop_count)
      .start_call<proto::CommitAnnouncementResponse>(
          announcement, kAnnouncementTimeout,
          [this, id = node.id, timestamp = max_timestamp_](const auto& result) {
            Recipient& called = recipients_[id];
            called.has_open_call = false;
            called.has_failed = result.status != RpcStatus::kOk;
            if (!called.has_failed) {
              called.confirmed_timestamp = timestamp;
              const Duration now = rpc_node_.get_loop().get_time().time_since_epoch();
              called.clock_offset = Duration(result.response.wall_time()) - now;
              called.slewed_offset.reset();
              if (result.response.leading_time() != 0) {
                called.clock_offset = Duration(result.response.leading_time()) - now;
                leading_offset_ = called.clock_offset;
                called.slewed_offset = compute_slewed_offset(timestamp, TimePoint(now));
              }
              const auto& nodes = view_.get_map().nodes;
              if (const auto found = nodes.find(id); found != nodes.end())
                send_announcement(found->second);
            }
            update_progress();
          });
}

void CommitAnnouncer::update_progress() {
  Timestamp of_reachable_nodes = max_timestamp_;
  Timestamp of_workers = max_timestamp_;
  Timestamp of_coordinators = max_timestamp_;
  for (const auto& [id, node] : view_.get_map().nodes) {
    if (id == view_.get_local_node_id() || !can_start_commits(node, view_.get_map())) continue;
    const Recipient& recipient = recipients_[id];
    Timestamp& of_role = node.role == NodeRole::kWorker ? of_workers : of_coordinators;
    of_role = std::min(of_role, recipient.confirmed_timestamp);
    if (node.is_alive && recipient.has_open_call && !recipient.has_failed)
      of_reachable_nodes = std::min(of_reachable_nodes, recipient.confirmed_timestamp);
  }
  const Progress progress{of_reachable_nodes, std::max(of_workers, of_coordinators)};
  if (std::exchange(progress_, progress) != progress) progressed_.notify_all();
}

}  // namespace tessera
