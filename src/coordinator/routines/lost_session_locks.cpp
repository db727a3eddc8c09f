#include "coordinator/routines/lost_session_locks.h"

#include <algorithm>

#include "coordinator/coordinator_loops.h"
#include "coordinator/state/session_context.h"
#include "runtime/task_group.h"
#include "transaction/advisory_locks.pb.h"

namespace tessera {
namespace {

// It also bounds the delay of a cancellation.
constexpr Duration kResponseTimeout = 250ms;
constexpr Duration kFirstRetryInterval = 1ms;
constexpr Duration kMaxRetryInterval = 50ms;

// A coordinator that has been cut off for this long has ended its sessions with locks.
constexpr Duration kMinDeadDuration = kRpcReceiveTimeout + 1s;

void update_death_times(LoopContext& loop) {
  std::map<NodeId, TimePoint> times;
  for (const auto& [id, node] : loop.cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kCoordinator || node.is_alive) continue;
    const auto known = loop.coordinator_death_times.find(id);
    times[id] =
        known != loop.coordinator_death_times.end() ? known->second : loop.event_loop.get_time();
  }
  loop.coordinator_death_times = std::move(times);
}

// Otherwise a machine that is off would delay all advisory locks after each change of a primary.
bool can_omit_coordinator(const LoopContext& loop, NodeId id,
                          const proto::LostSessionLocks& locks) {
  const auto death = loop.coordinator_death_times.find(id);
  return locks.holder_ids().empty() && death != loop.coordinator_death_times.end() &&
         death->second + kMinDeadDuration <= loop.event_loop.get_time();
}

// Appends `recipient` to `confirmed_loops` if it has no session with one of `locks`.
Task<> ask_loop(const LoopContext& loop, CoordinatorLoop recipient,
                const proto::LostSessionLocks& locks,
                std::vector<CoordinatorLoop>& confirmed_loops) {
  const auto result = co_await recipient.peer->call_method<proto::LostSessionLocksResponse>(
      locks, kResponseTimeout);
  if (result.status == RpcStatus::kOk ? !result.response.has_open_session()
                                      : has_exited(recipient, result.status, *result.error) ||
                                            can_omit_coordinator(loop, recipient.node_id, locks)) {
    confirmed_loops.push_back(recipient);
  }
}

// Returns true if no loop is left.
Task<bool> ask_remaining_loops(LoopContext& loop, const proto::LostSessionLocks& locks,
                               std::vector<CoordinatorLoop>& confirmed_loops) {
  size_t expected_count = confirmed_loops.size();
  TaskGroup calls(loop.event_loop);
  for (const CoordinatorLoop& recipient :
       list_coordinator_loops(loop.rpc_node, loop.cluster_view)) {
    if (std::ranges::count(confirmed_loops, recipient) > 0) continue;
    ++expected_count;
    calls.start_task(ask_loop(loop, recipient, locks, confirmed_loops));
  }
  co_await calls.wait_for_tasks();
  co_return confirmed_loops.size() == expected_count &&
      !loop.cluster_view.has_departing_coordinator();
}

}  // namespace

void register_lost_lock_handler(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop] { update_death_times(loop); });
  loop.rpc_node.register_handler<proto::LostSessionLocks>(
      [&loop](const proto::LostSessionLocks& locks, RpcCaller caller) {
        proto::LostSessionLocksResponse response;
        response.set_has_open_session(
            std::ranges::any_of(loop.sessions, [&](const SessionActivity* activity) {
              return activity->get_session().advisory_locks.has_session_lock(locks);
            }));
        loop.rpc_node.send_response(caller, response);
      });
}

Task<> wait_for_former_holders(LoopContext& loop, SessionTransaction& transaction,
                               const proto::AdvisoryLockGrant& grant, Duration lock_timeout) {
  const proto::LostSessionLocks& locks = grant.lost_locks();
  Epoch& confirmed_epoch = loop.confirmed_lock_epochs[locks.shard_id()];
  if (locks.holder_ids().empty() && locks.epoch() <= confirmed_epoch) co_return;
  const TimePoint start_time = loop.event_loop.get_time();
  std::vector<CoordinatorLoop> confirmed_loops;
  for (Duration interval = kFirstRetryInterval;
       !co_await ask_remaining_loops(loop, locks, confirmed_loops);
       interval = std::min(2 * interval, kMaxRetryInterval)) {
    const Duration wait_duration = loop.event_loop.get_time() - start_time;
    if (wait_duration >= Duration(grant.detection_timeout_nanoseconds())) break;
    if (lock_timeout != Duration::zero() && wait_duration >= lock_timeout)
      throw SqlError(SqlState::kLockNotAvailable, "canceling statement due to lock timeout");
    co_await transaction.sleep_for(interval);
  }
  confirmed_epoch = std::max<Epoch>(confirmed_epoch, locks.epoch());
}

}  // namespace tessera
