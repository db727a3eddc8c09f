#include "changes/notification_relay.h"

#include "changes/notification_queue.h"
#include "runtime/wait_queue.h"

namespace tessera {
namespace {

constexpr Duration kMaxReadWait = 500ms;
constexpr Duration kHandoverTimeout = 1s;
// A former primary keeps its queue for this long.
constexpr Duration kHandoverRetention = 10s;

class NotificationRelay {
 public:
  NotificationRelay(RpcNode& rpc_node, ClusterView& view, ShardSet& shards)
      : rpc_node_(rpc_node), view_(view), shards_(shards) {
    view.add_listener([this] { record_placement(); });
  }

  // The caller serves a later epoch, so this loop's lease has ended and the queue is final.
  void handle_handover(const proto::NotificationHandoverRequest& request, RpcCaller caller) {
    if (!queue_ || shard_epoch_ != request.shard_epoch())
      return rpc_node_.send_response(caller, proto::NotificationHandover());
    rpc_node_.send_response(caller, queue_->make_handover());
    queue_.reset();
    released_.notify_all();
  }

  Task<> handle_update(proto::NotificationUpdateRequest request, RpcCaller caller) {
    try {
      const bool is_announcement = request.has_batch();
      NotificationQueue& queue = open_queue();
      const uint64_t old_position = queue.get_end_position();
      queue.apply_update(std::move(request), loop_.get_time());
      if (queue.get_end_position() != old_position) released_.notify_all();
      const proto::NotificationRelayStatus status = queue.read_status(UINT64_MAX, loop_.get_time());
      if (is_announcement) co_await confirm_primary();
      rpc_node_.send_response(caller, status);
    } catch (const SqlError& error) {
      rpc_node_.send_error(caller, error);
    }
  }

  Task<> handle_read(proto::NotificationReadRequest request, RpcCaller caller) {
    try {
      if (const NotificationQueue& queue = open_queue();
          queue.get_epoch() == request.epoch() && queue.get_end_position() == request.position())
        co_await released_.wait_for_notification(loop_, loop_.get_time() + kMaxReadWait);
      NotificationQueue& queue = open_queue();
      const bool is_new_reader = queue.get_epoch() != request.epoch();
      const proto::NotificationRelayStatus status =
          queue.read_status(is_new_reader ? UINT64_MAX : request.position(), loop_.get_time());
      if (is_new_reader) co_await confirm_primary();
      rpc_node_.send_response(caller, status);
    } catch (const SqlError& error) {
      rpc_node_.send_error(caller, error);
    }
  }

 private:
  void record_placement() {
    const NodeId primary_id = view_.get_map().shards[kNotificationShardId].primary;
    if (primary_id == primary_id_) return;
    previous_primary_id_ = std::exchange(primary_id_, primary_id);
    if (!queue_) return;
    loop_.start_timer(loop_.get_time() + kHandoverRetention, [this, shard_epoch = shard_epoch_] {
      if (shard_epoch_ == shard_epoch) queue_.reset();
    });
  }

  // Throws 40001 unless the lease excludes a queue on another primary.
  NotificationQueue& open_queue() {
    const std::shared_ptr<ShardParticipant> primary = shards_.find_primary(kNotificationShardId);
    const bool has_lease =
        primary && primary->has_lease(shards_.get_environment().clock.generate_timestamp());
    if (has_lease && shard_epoch_ != primary->get_epoch()) start_epoch(primary->get_epoch());
    if (!has_lease || awaited_epoch_ == shard_epoch_) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not reach the NOTIFY queue: shard {} has no primary",
                     kNotificationShardId);
    }
    if (!queue_) queue_.emplace(loop_.generate_random() | 1);
    return *queue_;
  }

  // Follows open_queue, for a response that claims that the queue is the current one. The lease
  // does not prove that after a pause in which the clocks have stopped. Throws 40001.
  Task<> confirm_primary() {
    const std::shared_ptr<ShardParticipant> primary = shards_.find_primary(kNotificationShardId);
    co_await primary->confirm_primary();
  }

  // Only the queue of the immediate predecessor has all notifications.
  void start_epoch(Epoch shard_epoch) {
    const Epoch predecessor_epoch = shards_.get_predecessor_epoch(kNotificationShardId);
    if (std::exchange(shard_epoch_, shard_epoch) == predecessor_epoch) return;
    queue_.reset();
    const auto node = view_.get_map().nodes.find(previous_primary_id_);
    if (node == view_.get_map().nodes.end() || !node->second.is_alive || node->second.is_suspected)
      return;
    awaited_epoch_ = shard_epoch;
    proto::NotificationHandoverRequest request;
    request.set_shard_epoch(predecessor_epoch);
    view_.get_shard_peer(previous_primary_id_, kNotificationShardId)
        .start_call<proto::NotificationHandover>(
            request, kHandoverTimeout,
            [this, shard_epoch](RpcResult<proto::NotificationHandover> result) {
              if (shard_epoch_ != shard_epoch) return;
              awaited_epoch_ = 0;
              if (result.response.epoch() != 0)
                queue_.emplace(std::move(result.response), loop_.get_time());
            });
  }

  RpcNode& rpc_node_;
  EventLoop& loop_ = rpc_node_.get_loop();
  ClusterView& view_;
  ShardSet& shards_;
  // According to the maps that this loop has had.
  NodeId primary_id_ = 0;
  NodeId previous_primary_id_ = 0;
  // The last epoch of the shard in which this loop has opened `queue_`.
  Epoch shard_epoch_ = 0;
  // Equals `shard_epoch_` during the request for the predecessor's queue.
  Epoch awaited_epoch_ = 0;
  std::optional<NotificationQueue> queue_;
  WaitQueue released_;
};

}  // namespace

void register_notification_relay(RpcNode& rpc_node, ClusterView& view, ShardSet& shards) {
  const auto relay = std::make_shared<NotificationRelay>(rpc_node, view, shards);
  rpc_node.register_handler<proto::NotificationHandoverRequest>(
      [relay](const proto::NotificationHandoverRequest& request, RpcCaller caller) {
        relay->handle_handover(request, caller);
      });
  rpc_node.register_handler<proto::NotificationUpdateRequest>(
      [relay, &rpc_node](proto::NotificationUpdateRequest request, RpcCaller caller) {
        rpc_node.get_loop().spawn_task(relay->handle_update(std::move(request), caller));
      });
  rpc_node.register_handler<proto::NotificationReadRequest>(
      [relay, &rpc_node](proto::NotificationReadRequest request, RpcCaller caller) {
        rpc_node.get_loop().spawn_task(relay->handle_read(std::move(request), caller));
      });
}

}  // namespace tessera
