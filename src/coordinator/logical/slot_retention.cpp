#include "coordinator/logical/slot_retention.h"

#include <spdlog/spdlog.h>

#include <map>

#include "changes/change_messages.pb.h"
#include "common/metrics.h"
#include "coordinator/backup/archive_state.h"
#include "coordinator/logical/slot_store.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kRetentionRequestTimeout = 1s;
constexpr Duration kMetricsLifetime = 1min;
// Old versions are kept for about half of this time even without a slot.
constexpr Duration kMaxLagWithLowDiskSpace = 30s;

struct WorkerStatus {
  // Of the workers that have answered.
  std::map<NodeId, Timestamp> wall_times;
  size_t worker_count = 0;
  bool has_low_disk_space = false;
};

Task<> send_retention_request(RpcPeer& peer, NodeId worker_id,
                              const proto::ChangeRetentionRequest& request, WorkerStatus& status) {
  const auto result =
      co_await peer.call_method<proto::ChangeRetentionResponse>(request, kRetentionRequestTimeout);
  if (result.error) co_return;
  status.wall_times[worker_id] = result.response.wall_time();
  status.has_low_disk_space |= result.response.is_disk_space_low();
}

Task<WorkerStatus> release_changes(LoopContext& loop, Timestamp min_position) {
  proto::ChangeRetentionRequest request;
  request.set_consumed_timestamp(std::max<Timestamp>(min_position, 1) - 1);
  WorkerStatus status;
  TaskGroup calls(loop.event_loop);
  for (const auto& [id, node] : loop.cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kWorker) continue;
    ++status.worker_count;
    if (!node.is_alive) continue;
    for (uint32_t index = 0; index < node.loop_count; ++index)
      calls.start_task(send_retention_request(loop.rpc_node.get_peer(node.rpc_address, index), id,
                                              request, status));
  }
  co_await calls.wait_for_tasks();
  co_return status;
}

// Uses the lower median of at least two wall clocks, so that one wrong clock invalidates no slot.
// Hybrid clocks would all follow the highest one.
Duration compute_lag(Timestamp position, const WorkerStatus& workers) {
  std::vector<Timestamp> times;
  for (const auto& [id, time] : workers.wall_times) times.push_back(time);
  if (times.size() < (workers.worker_count == 1 ? 1 : 2)) return {};
  std::ranges::sort(times);
  const Timestamp now = times[(times.size() - 1) / 2];
  return Duration(now - std::min(now, position));
}

Task<> enforce_slot_limits(LoopContext& loop, const ReplicationSlot& slot,
                           const WorkerStatus& workers) {
  if (slot.confirmed_lsn == 0) {
    if (!co_await is_slot_active(loop, slot)) co_await delete_slot(loop, slot);
    co_return;
  }
  const Duration lag = compute_lag(slot.get_position(), workers);
  std::string reason = find_invalidation_reason(slot, loop.cluster_view.get_map());
  if (slot.max_lag > Duration::zero() && lag > slot.max_lag)
    reason = "its lag exceeded tessera.max_slot_lag";
  if (workers.has_low_disk_space && lag > kMaxLagWithLowDiskSpace)
    reason = "it retained changes while a worker was low on disk space";
  if (reason.empty()) co_return;
  co_await invalidate_slot(loop, slot, reason);
  spdlog::warn(R"(invalidated replication slot "{}": {})", slot.name, reason);
}

void update_slot_metrics(size_t invalid_count, Duration max_lag) {
  get_gauge("invalid_slots", "Replication slots that have lost changes.")
      .Set(static_cast<double>(invalid_count));
  get_gauge("slot_lag_seconds", "The lag of the slowest valid replication slot.")
      .Set(std::chrono::duration<double>(max_lag).count());
}

// Returns their number.
size_t erase_invalid_slots(std::vector<ReplicationSlot>& slots) {
  return std::erase_if(slots, std::not_fn(&ReplicationSlot::is_valid));
}

Task<> maintain_slots(LoopContext& loop) {
  co_await update_archive_slots(loop);
  std::vector<ReplicationSlot> slots = co_await prune_slots(loop);
  const size_t invalid_count = erase_invalid_slots(slots);
  if (slots.empty()) co_return update_slot_metrics(invalid_count, {});
  const Timestamp min_position =
      std::ranges::min(slots, {}, &ReplicationSlot::get_position).get_position();
  const WorkerStatus workers = co_await release_changes(loop, min_position);
  // The positions must be newer than the wall times, or a pause of this process would count as lag.
  slots = co_await list_slots(loop);
  erase_invalid_slots(slots);
  Duration max_lag{};
  for (const ReplicationSlot& slot : slots) {
    if (slot.confirmed_lsn != 0)
      max_lag = std::max(max_lag, compute_lag(slot.get_position(), workers));
  }
  update_slot_metrics(invalid_count, max_lag);
  for (const ReplicationSlot& slot : slots) co_await enforce_slot_limits(loop, slot, workers);
}

Task<> try_maintain_slots(LoopContext& loop, std::shared_ptr<bool> is_running) {
  try {
    co_await maintain_slots(loop);
  } catch (const SqlError& error) {
    spdlog::debug("could not maintain the replication slots: {}", error.message);
  }
  *is_running = false;
}

}  // namespace

void register_retention_handler(LoopContext& loop) {
  loop.rpc_node.register_handler<proto::ChangeRetentionNotice>(
      [&loop, is_running = std::make_shared<bool>(), timer_id = TimerId()](
          const proto::ChangeRetentionNotice& /*notice*/, RpcCaller /*caller*/) mutable {
        // The notices end with the last publication.
        loop.event_loop.cancel_timer(timer_id);
        timer_id = loop.event_loop.start_timer(loop.event_loop.get_time() + kMetricsLifetime,
                                               [] { update_slot_metrics(0, {}); });
        if (loop.cluster_view.has_map() && !std::exchange(*is_running, true))
          loop.event_loop.spawn_task(try_maintain_slots(loop, is_running));
      });
}

}  // namespace tessera
