#include "coordinator/locks/lock_announcements.h"

#include "coordinator/coordinator_loops.h"
#include "coordinator/locks/lock_announcements.pb.h"
#include "coordinator/session_context.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kAnnouncementTimeout = 2s;
constexpr Duration kDeadCoordinatorTimeout = 200ms;
constexpr Duration kRetransmissionInterval = 20ms;
// An announcement that outlasts its transaction only costs each user of the table a round trip.
constexpr Duration kFirstPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 1s;

Duration get_call_timeout(const CoordinatorLoop& recipient) {
  return recipient.is_alive ? kAnnouncementTimeout : kDeadCoordinatorTimeout;
}

bool is_announced(const LoopContext& loop, const proto::AnnounceLockRequest& request) {
  const auto table = loop.lock_announcements.find(request.table_oid());
  return table != loop.lock_announcements.end() && table->second.contains(request.transaction_id());
}

Task<bool> has_transaction_ended(LoopContext& loop, TransactionId id) {
  if (!loop.cluster_view.has_map()) co_return false;
  const auto transaction = loop.transaction_driver->create_transaction();
  try {
    co_return co_await transaction->resolve_transaction(id, /*force_abort=*/false) !=
        TransactionStatus::kInProgress;
  } catch (const SqlError&) {
    co_return false;
  }
}

// The home shard knows the status even if the announcing coordinator has failed.
Task<> expire_announcement(LoopContext& loop, uint32_t table_oid, TransactionId id) {
  for (Duration interval = kFirstPollInterval;;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await loop.event_loop.sleep_for(interval);
    if (co_await has_transaction_ended(loop, id)) break;
  }
  const auto table = loop.lock_announcements.find(table_oid);
  table->second.erase(id);
  if (table->second.empty()) loop.lock_announcements.erase(table);
}

void record_announcement(LoopContext& loop, uint32_t table_oid, TransactionId id) {
  if (loop.lock_announcements[table_oid].insert(id).second)
    loop.event_loop.spawn_task(expire_announcement(loop, table_oid, id));
}

Task<> transfer_locks(LoopContext& loop, uint32_t table_oid, RpcCaller caller) {
  TaskGroup transfers(loop.event_loop);
  for (SessionActivity* activity : loop.sessions) {
    transfers.start_task(
        activity->get_session().access_share_locks.transfer_lock(table_oid, kAnnouncementTimeout));
  }
  try {
    co_await transfers.wait_for_tasks();
    loop.rpc_node.send_response(caller, proto::AnnounceLockResponse());
  } catch (const SqlError& error) {
    loop.rpc_node.send_error(caller, error);
  }
}

Task<> send_announcement(CoordinatorLoop recipient, const proto::AnnounceLockRequest& request,
                         std::vector<CoordinatorLoop>& acknowledged_loops) {
  const auto result = co_await recipient.peer->call_method<proto::AnnounceLockResponse>(
      request, get_call_timeout(recipient));
  if (result.status == RpcStatus::kOk) acknowledged_loops.push_back(recipient);
}

// Returns true if `acknowledged_loops` now has every loop.
Task<bool> broadcast_announcement(LoopContext& loop, const proto::AnnounceLockRequest& request,
                                  std::vector<CoordinatorLoop>& acknowledged_loops) {
  size_t expected_count = acknowledged_loops.size();
  TaskGroup calls(loop.event_loop);
  for (const CoordinatorLoop& recipient :
       list_coordinator_loops(loop.rpc_node, loop.cluster_view)) {
    if (std::ranges::count(acknowledged_loops, recipient) > 0) continue;
    ++expected_count;
    calls.start_task(send_announcement(recipient, request, acknowledged_loops));
  }
  co_await calls.wait_for_tasks();
  co_return acknowledged_loops.size() == expected_count;
}

Task<> repeat_announcement(LoopContext& loop, proto::AnnounceLockRequest request,
                           std::vector<CoordinatorLoop> acknowledged_loops) {
  while (is_announced(loop, request)) {
    co_await broadcast_announcement(loop, request, acknowledged_loops);
    co_await loop.event_loop.sleep_for(kRetransmissionInterval);
  }
}

Task<> list_announcements(LoopContext& loop, uint64_t map_version, RpcCaller caller) {
  ClusterView& view = loop.cluster_view;
  // A loop that receives no maps must still respond before the caller's timeout.
  const TimePoint deadline = loop.event_loop.get_time() + kAnnouncementTimeout / 2;
  while ((!view.has_map() || view.get_map().version < map_version) &&
         loop.event_loop.get_time() < deadline) {
    co_await view.wait_for_change(deadline);
  }
  proto::ListLockAnnouncementsResponse response;
  for (const auto& [table_oid, transaction_ids] : loop.lock_announcements) {
    for (const TransactionId id : transaction_ids) {
      proto::AnnounceLockRequest& announcement = *response.add_announcements();
      announcement.set_table_oid(table_oid);
      announcement.set_transaction_id(id);
    }
  }
  loop.rpc_node.send_response(caller, response);
}

Task<> fetch_announcements(LoopContext& loop, CoordinatorLoop source) {
  proto::ListLockAnnouncementsRequest request;
  request.set_map_version(loop.cluster_view.get_map().version);
  const auto result = co_await source.peer->call_method<proto::ListLockAnnouncementsResponse>(
      request, get_call_timeout(source));
  for (const proto::AnnounceLockRequest& announcement : result.response.announcements())
    record_announcement(loop, announcement.table_oid(), announcement.transaction_id());
}

// A repeated announcement could arrive after this loop's sessions have read the table.
Task<> fetch_all_announcements(LoopContext& loop) {
  ClusterView& view = loop.cluster_view;
  while (!view.has_map()) co_await view.wait_for_change();
  TaskGroup calls(loop.event_loop);
  for (const CoordinatorLoop& source : list_coordinator_loops(loop.rpc_node, view)) {
    if (source.node_id != view.get_local_node_id())
      calls.start_task(fetch_announcements(loop, source));
  }
  co_await calls.wait_for_tasks();
  loop.has_fetched_lock_announcements = true;
}

}  // namespace

void serve_lock_announcements(LoopContext& loop) {
  loop.event_loop.spawn_task(fetch_all_announcements(loop));
  loop.rpc_node.register_handler<proto::ListLockAnnouncementsRequest>(
      [&loop](const proto::ListLockAnnouncementsRequest& request, RpcCaller caller) {
        loop.event_loop.spawn_task(list_announcements(loop, request.map_version(), caller));
      });
  loop.rpc_node.register_handler<proto::AnnounceLockRequest>(
      [&loop](const proto::AnnounceLockRequest& request, RpcCaller caller) {
        record_announcement(loop, request.table_oid(), request.transaction_id());
        loop.event_loop.spawn_task(transfer_locks(loop, request.table_oid(), caller));
      });
}

Task<bool> announce_exclusive_lock(LoopContext& loop, uint32_t table_oid,
                                   TransactionId transaction_id) {
  proto::AnnounceLockRequest request;
  request.set_table_oid(table_oid);
  request.set_transaction_id(transaction_id);
  record_announcement(loop, table_oid, transaction_id);
  std::vector<CoordinatorLoop> acknowledged_loops;
  const bool is_complete = co_await broadcast_announcement(loop, request, acknowledged_loops);
  loop.event_loop.spawn_task(repeat_announcement(loop, request, std::move(acknowledged_loops)));
  co_return is_complete;
}

}  // namespace tessera
