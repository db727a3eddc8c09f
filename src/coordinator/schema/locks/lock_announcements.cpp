#include "coordinator/schema/locks/lock_announcements.h"

#include <system_error>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/coordinator_loops.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/schema/locks/lock_announcements.pb.h"
#include "coordinator/schema/locks/queued_lock_request.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/state/session_context.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kAnnouncementTimeout = 2s;
constexpr Duration kDeadCoordinatorTimeout = 200ms;
constexpr Duration kRetransmissionInterval = 20ms;
// An announcement that outlasts its transaction only costs each user of the table a round trip.
constexpr Duration kFirstPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 1s;
// A poll can see a commit before its withdrawal has arrived.
constexpr Duration kWithdrawalTimeout = 500ms;
// See wait_for_short_readers.
constexpr Duration kReaderPollInterval = 2ms;
constexpr Duration kReaderStallTimeout = 100ms;
constexpr Duration kReaderTimeout = 500ms;

template <typename Request>
Request encode_announcement(const LockAnnouncement& announcement) {
  Request request;
  for (const uint32_t oid : announcement.table_oids) request.add_table_oids(oid);
  request.set_transaction_id(announcement.transaction_id);
  return request;
}

template <typename Request>
LockAnnouncement decode_announcement(const Request& request) {
  return {{request.table_oids().begin(), request.table_oids().end()}, request.transaction_id()};
}

bool is_announced(const LoopContext& loop, const LockAnnouncement& announcement) {
  const auto table = loop.lock_announcements.find(announcement.table_oids.front());
  return table != loop.lock_announcements.end() &&
         table->second.contains(announcement.transaction_id);
}

void erase_announcement(LoopContext& loop, const LockAnnouncement& announcement) {
  for (const uint32_t oid : announcement.table_oids) {
    const auto table = loop.lock_announcements.find(oid);
    if (table == loop.lock_announcements.end()) continue;
    table->second.erase(announcement.transaction_id);
    if (table->second.empty()) loop.lock_announcements.erase(table);
  }
  QueuedLockRequest::release_waiters(loop);
}

Task<TransactionStatus> poll_transaction_status(LoopContext& loop, TransactionId id) {
  if (!loop.cluster_view.has_map()) co_return TransactionStatus::kInProgress;
  const auto transaction = loop.transaction_driver->create_transaction();
  try {
    co_return co_await transaction->resolve_transaction(id, /*force_abort=*/false);
  } catch (const SqlError&) {
    co_return TransactionStatus::kInProgress;
  }
}

// The home shard knows the status even if the announcing coordinator has failed.
Task<> expire_announcement(LoopContext& loop, LockAnnouncement announcement) {
  TransactionStatus status = TransactionStatus::kInProgress;
  for (Duration interval = kFirstPollInterval; status == TransactionStatus::kInProgress;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await loop.event_loop.sleep_for(interval);
    if (!is_announced(loop, announcement)) break;
    status = co_await poll_transaction_status(loop, announcement.transaction_id);
  }
  if (status != TransactionStatus::kAborted && is_announced(loop, announcement)) {
    co_await loop.event_loop.sleep_for(kWithdrawalTimeout);
    if (is_announced(loop, announcement)) loop.descriptor_cache.invalidate_all_keys();
  }
  erase_announcement(loop, announcement);
}

Task<> delete_announcement_row(SessionContext& session, LockAnnouncement announcement) {
  AnnouncementStore store(session.loop.catalog_plans, session.transaction);
  co_await store.delete_announcement(announcement);
}

Task<> delete_stored_announcement(LoopContext& loop, const LockAnnouncement& announcement) {
  return run_in_background(loop, /*database_oid=*/0, "delete a lock announcement",
                           [announcement](SessionContext& session) {
                             return delete_announcement_row(session, announcement);
                           });
}

Task<> expire_stored_announcement(LoopContext& loop, LockAnnouncement announcement) {
  co_await expire_announcement(loop, announcement);
  co_await delete_stored_announcement(loop, announcement);
}

// A loop that has written or read the catalog row passes expire_stored_announcement.
void record_announcement(LoopContext& loop, const LockAnnouncement& announcement,
                         Task<> (*expire)(LoopContext&, LockAnnouncement)) {
  bool is_new = false;
  for (const uint32_t oid : announcement.table_oids)
    is_new |= loop.lock_announcements[oid].insert(announcement.transaction_id).second;
  if (is_new) loop.event_loop.spawn_task(expire(loop, announcement));
}

bool has_committing_reader(const LoopContext& loop, std::span<const uint32_t> sorted_table_oids) {
  for (SessionActivity* activity : loop.sessions) {
    AccessShareLocks& locks = activity->get_session().access_share_locks;
    for (size_t index = 0; index < locks.get_lock_count(); ++index) {
      if (std::ranges::binary_search(sorted_table_oids, locks.get_table_oid(index)) &&
          locks.is_committing_reader()) {
        return true;
      }
    }
  }
  return false;
}

size_t count_fast_path_locks(const LoopContext& loop, std::span<const uint32_t> sorted_table_oids) {
  size_t lock_count = 0;
  for (SessionActivity* activity : loop.sessions) {
    const AccessShareLocks& locks = activity->get_session().access_share_locks;
    for (size_t index = 0; index < locks.get_lock_count(); ++index) {
      if (locks.is_on_fast_path(index) &&
          std::ranges::binary_search(sorted_table_oids, locks.get_table_oid(index)))
        ++lock_count;
    }
  }
  return lock_count;
}

// Most transactions on a busy table end within a few round trips, and a transfer of their locks
// would only load the lock's shard. Returns once few are left, or they have stopped ending. The
// tables of `announcement` are sorted.
Task<> wait_for_short_readers(LoopContext& loop, const LockAnnouncement& announcement) {
  const TimePoint deadline = loop.event_loop.get_time() + kReaderTimeout;
  TimePoint stall_deadline = deadline;
  for (size_t previous_count = SIZE_MAX; is_announced(loop, announcement);) {
    const size_t lock_count = count_fast_path_locks(loop, announcement.table_oids);
    const TimePoint now = loop.event_loop.get_time();
    if (lock_count < std::exchange(previous_count, lock_count))
      stall_deadline = std::min(deadline, now + kReaderStallTimeout);
    if (lock_count <= QueuedLockRequest::kMaxSentCount || now >= stall_deadline) break;
    co_await loop.event_loop.sleep_for(kReaderPollInterval);
  }
}

bool is_announcer(SessionContext& session, const LockAnnouncement& announcement) {
  return std::ranges::count(
             session.transaction.get_distributed_transaction().list_transaction_ids(),
             announcement.transaction_id) > 0;
}

Task<> transfer_locks(LoopContext& loop, LockAnnouncement announcement, RpcCaller caller) {
  std::vector<uint32_t>& table_oids = announcement.table_oids;
  std::ranges::sort(table_oids);
  co_await wait_for_short_readers(loop, announcement);
  proto::AnnounceLockResponse response;
  TaskGroup transfers(loop.event_loop);
  for (SessionActivity* activity : loop.sessions) {
    // The announcing session would wait for the statement whose trigger or function it is running.
    if (TargetLocks* target_locks = activity->get_session().target_locks;
        target_locks != nullptr && !is_announcer(activity->get_session(), announcement)) {
      response.set_target_modes(
          response.target_modes() |
          target_locks->start_transfers(announcement, kAnnouncementTimeout, transfers));
    }
    AccessShareLocks& locks = activity->get_session().access_share_locks;
    for (size_t index = 0; index < locks.get_lock_count(); ++index) {
      if (!std::ranges::binary_search(table_oids, locks.get_table_oid(index))) continue;
      transfers.start_task(locks.transfer_lock(locks.get_table_oid(index), kAnnouncementTimeout));
    }
  }
  try {
    co_await transfers.wait_for_tasks();
    // A commit that has started during the transfer of its lock does not include that lock either.
    response.set_has_committing_reader(has_committing_reader(loop, table_oids));
    loop.rpc_node.send_response(caller, response);
  } catch (const SqlError& error) {
    loop.rpc_node.send_error(caller, error);
  }
}

// Sends one announcement to the loops that have yet to acknowledge it.
struct Broadcast {
  LoopContext& loop;
  LockAnnouncement announcement;
  // An older map can lack a coordinator that has not read the stored announcement.
  uint64_t min_map_version = 0;
  std::vector<CoordinatorLoop> acknowledged_loops{};
  bool has_committing_reader = false;
  LockModes target_modes = 0;

  Task<> send_announcement(CoordinatorLoop recipient) {
    const auto request = encode_announcement<proto::AnnounceLockRequest>(announcement);
    const auto result = co_await recipient.peer->call_method<proto::AnnounceLockResponse>(
        request, recipient.is_alive ? kAnnouncementTimeout : kDeadCoordinatorTimeout);
    has_committing_reader |= result.response.has_committing_reader();
    target_modes |= result.response.target_modes();
    if (result.status == RpcStatus::kOk || has_exited(recipient, result.status, *result.error)) {
      acknowledged_loops.push_back(recipient);
    }
  }

  // Returns true if no loop is left.
  Task<bool> run_round() {
    const bool has_current_map = loop.cluster_view.get_map().version >= min_map_version &&
                                 !loop.cluster_view.has_departing_coordinator();
    size_t expected_count = acknowledged_loops.size();
    TaskGroup calls(loop.event_loop);
    for (const CoordinatorLoop& recipient :
         list_coordinator_loops(loop.rpc_node, loop.cluster_view)) {
      if (std::ranges::count(acknowledged_loops, recipient) > 0) continue;
      ++expected_count;
      calls.start_task(send_announcement(recipient));
    }
    co_await calls.wait_for_tasks();
    co_return acknowledged_loops.size() == expected_count&& has_current_map;
  }

  // Returns false if a loop is left at `deadline`, or after one round if that takes longer.
  Task<bool> run_rounds(SessionTransaction& transaction, TimePoint deadline) {
    while (!co_await run_round()) {
      if (loop.event_loop.get_time() >= deadline) co_return false;
      co_await transaction.sleep_for(kRetransmissionInterval);
    }
    co_return true;
  }
};

Task<> repeat_broadcast(Broadcast broadcast) {
  while (is_announced(broadcast.loop, broadcast.announcement) && !co_await broadcast.run_round())
    co_await broadcast.loop.event_loop.sleep_for(kRetransmissionInterval);
}

Task<> fetch_initial_announcements(LoopContext& loop) {
  while (!loop.cluster_view.has_map()) co_await loop.cluster_view.wait_for_change();
  co_await run_in_background(loop, /*database_oid=*/0, "fetch the lock announcements",
                             [](SessionContext& session) {
                               return fetch_lock_announcements(session.loop, session.transaction);
                             });
}

}  // namespace

void serve_lock_announcements(LoopContext& loop) {
  loop.event_loop.spawn_task(fetch_initial_announcements(loop));
  loop.rpc_node.register_handler<proto::AnnounceLockRequest>(
      [&loop](const proto::AnnounceLockRequest& request, RpcCaller caller) {
        const LockAnnouncement announcement = decode_announcement(request);
        record_announcement(loop, announcement, expire_announcement);
        loop.event_loop.spawn_task(transfer_locks(loop, announcement, caller));
      });
  loop.rpc_node.register_handler<proto::WithdrawLockRequest>(
      [&loop](const proto::WithdrawLockRequest& request, RpcCaller /*caller*/) {
        apply_invalidation(request.invalidation(), loop.descriptor_cache);
        erase_announcement(loop, decode_announcement(request));
      });
}

Task<> fetch_lock_announcements(LoopContext& loop, SessionTransaction& transaction) {
  if (loop.has_fetched_lock_announcements) co_return;
  AnnouncementStore store(loop.catalog_plans, transaction);
  const std::vector<LockAnnouncement> announcements =
      co_await store.register_coordinator(loop.cluster_view.get_map().version);
  for (const LockAnnouncement& announcement : announcements)
    record_announcement(loop, announcement, expire_stored_announcement);
  loop.has_fetched_lock_announcements = true;
}

Task<AnnouncementResult> announce_exclusive_lock(LoopContext& loop, SessionTransaction& transaction,
                                                 LockAnnouncement announcement, Duration timeout) {
  record_announcement(loop, announcement, expire_stored_announcement);
  AnnouncementStore store(loop.catalog_plans, transaction);
  const uint64_t min_map_version = co_await store.insert_announcement(announcement);
  const TimePoint deadline = loop.event_loop.get_time() + timeout;
  Broadcast broadcast{loop, announcement, min_map_version};
  if (!co_await broadcast.run_rounds(transaction, deadline)) {
    loop.event_loop.spawn_task(repeat_broadcast(std::move(broadcast)));
    co_return AnnouncementResult::kIncomplete;
  }
  co_return broadcast.has_committing_reader ? AnnouncementResult::kHasCommittingReader
                                            : AnnouncementResult::kComplete;
}

Task<bool> confirm_announcement(LoopContext& loop, LockAnnouncement announcement) {
  Broadcast broadcast{loop, std::move(announcement)};
  const bool is_acknowledged = co_await broadcast.run_round();
  co_return is_acknowledged && !broadcast.has_committing_reader;
}

Task<std::optional<LockModes>> fetch_target_modes(LoopContext& loop,
                                                  SessionTransaction& transaction,
                                                  LockAnnouncement announcement, Duration timeout) {
  Broadcast broadcast{loop, std::move(announcement)};
  if (!co_await broadcast.run_rounds(transaction, loop.event_loop.get_time() + timeout))
    co_return std::nullopt;
  co_return broadcast.target_modes;
}

void withdraw_announcement(LoopContext& loop, const LockAnnouncement& announcement,
                           std::span<const CatalogKey> changed_keys) {
  auto request = encode_announcement<proto::WithdrawLockRequest>(announcement);
  *request.mutable_invalidation() = encode_invalidation(changed_keys);
  apply_invalidation(request.invalidation(), loop.descriptor_cache);
  erase_announcement(loop, announcement);
  for (const CoordinatorLoop& recipient : list_coordinator_loops(loop.rpc_node, loop.cluster_view))
    recipient.peer->send_message(request);
}

}  // namespace tessera
