#include "transaction/commit_announcer.h"

#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// How long a commit waits for the nodes of one role after all of the other role have confirmed.
constexpr Duration kRedundantAnnouncementTimeout = 20ms;
constexpr Duration kAnnouncementTimeout = 1s;

bool is_recipient(const NodeInfo& node, const ClusterView& view) {
  return node.is_alive && node.role != NodeRole::kController && node.id != view.get_local_node_id();
}

}  // namespace

void register_announcement_handler(RpcNode& rpc_node, TimestampFloor& floor) {
  rpc_node.register_handler<proto::CommitAnnouncement>(
      [&](const proto::CommitAnnouncement& announcement, RpcCaller caller) {
        floor.raise_timestamp(announcement.timestamp());
        rpc_node.send_response(caller, proto::CommitAnnouncementResponse());
      });
}

CommitAnnouncer::CommitAnnouncer(RpcNode& rpc_node, ClusterView& view, TimestampFloor& floor)
    : rpc_node_(rpc_node), view_(view), floor_(floor) {
  register_announcement_handler(rpc_node, floor);
}

Task<> CommitAnnouncer::announce_commit(Timestamp timestamp) {
  floor_.raise_timestamp(timestamp);
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  for (const auto& [id, node] : view_.get_map().nodes) send_announcement(node);
  update_progress();
  EventLoop& loop = rpc_node_.get_loop();
  const TimePoint start_time = loop.get_time();
  while (progress_.of_reachable_nodes < timestamp) {
    const TimePoint deadline = start_time + kRedundantAnnouncementTimeout;
    const bool is_late = loop.get_time() >= deadline;
    if (is_late && progress_.of_one_role >= timestamp) co_return;
    co_await progressed_.wait_for_notification(loop, is_late ? TimePoint::max() : deadline);
  }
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
              const auto& nodes = view_.get_map().nodes;
              if (const auto found = nodes.find(id); found != nodes.end())
                send_announcement(found->second);
            }
            update_progress();
          });
}

// A node without a call for the newest timestamp has become alive since, and is not awaited.
void CommitAnnouncer::update_progress() {
  Timestamp of_reachable_nodes = max_timestamp_;
  Timestamp of_workers = max_timestamp_;
  Timestamp of_coordinators = max_timestamp_;
  for (const auto& [id, node] : view_.get_map().nodes) {
    if (!is_recipient(node, view_)) continue;
    const Recipient& recipient = recipients_[id];
    Timestamp& of_role = node.role == NodeRole::kWorker ? of_workers : of_coordinators;
    of_role = std::min(of_role, recipient.confirmed_timestamp);
    if (recipient.has_open_call && !recipient.has_failed)
      of_reachable_nodes = std::min(of_reachable_nodes, recipient.confirmed_timestamp);
  }
  const Progress progress{of_reachable_nodes, std::max(of_workers, of_coordinators)};
  if (std::exchange(progress_, progress) != progress) progressed_.notify_all();
}

}  // namespace tessera
