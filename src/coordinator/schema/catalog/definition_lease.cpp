#include "coordinator/schema/catalog/definition_lease.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "coordinator/schema/locks/lock_announcements.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

Task<> remove_announcements(LoopContext& loop, std::vector<LockAnnouncement> announcements) {
  for (const LockAnnouncement& announcement : announcements)
    co_await delete_announcement_if_ended(loop, announcement);
  loop.catalog_state.is_removing_announcements = false;
}

Task<> run_confirmation(LoopContext& loop, SessionTransaction& transaction) {
  CatalogState& state = loop.catalog_state;
  const uint64_t number = ++state.started_confirmation_number;
  state.is_confirming = true;
  const absl::Cleanup notify_waiters = [&state] {
    state.is_confirming = false;
    state.confirmation_ended.notify_all();
  };
  const std::optional<Row> row =
      co_await transaction.run_plan_separately(loop.catalog_plans.select_missed_change, {});
  const std::string id(row ? row->front().get_string() : "");
  if (std::exchange(state.missed_change_id, id) != id) {
    loop.descriptor_cache.invalidate_all_keys();
    state.lease_expiry_time = TimePoint::min();
    loop.role_cache.refresh_time = TimePoint::min();
  }
  state.completed_confirmation_number = number;
}

}  // namespace

Task<> announce_definition_changes(SessionContext& session) {
  const AnnouncementResult result = co_await session.access_share_locks.announce_lock(
      kDefinitionListOid, kUncheckedEntryLifetime);
  if (result != AnnouncementResult::kIncomplete) co_return;
  session.catalog.record_lease_expiry();
  co_await record_missed_change(session);
}

Task<> record_missed_change(SessionContext& session) {
  Row id{Value::from_string(std::to_string(session.loop.id_allocator.allocate_unique_id()))};
  co_await session.transaction.run_plan_separately(session.loop.catalog_plans.record_missed_change,
                                                   std::move(id));
}

Task<> confirm_definition_lease(LoopContext& loop, SessionTransaction& transaction) {
  CatalogState& state = loop.catalog_state;
  // Further input of the client must not prolong the wait.
  const uint64_t required_number = transaction.get_required_confirmation_number();
  const std::shared_ptr<const SqlError> earlier_error = state.confirmation_error;
  while (!state.outage_start_time && state.completed_confirmation_number < required_number) {
    if (state.confirmation_error != earlier_error) throw SqlError(*state.confirmation_error);
    if (state.is_confirming) {
      co_await transaction.wait_on_queue(state.confirmation_ended);
      continue;
    }
    try {
      co_await run_confirmation(loop, transaction);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kSerializationFailure || transaction.is_canceled()) throw;
      // It is not thrown if the outage has become known during the read.
      state.confirmation_error = std::make_shared<SqlError>(error);
    }
  }
}

Task<> delete_definition_announcement(SessionContext& session, TransactionId id) {
  AnnouncementStore store(session.loop.catalog_plans, session.transaction);
  const LockAnnouncement announcement{{kDefinitionListOid}, id};
  try {
    co_await store.delete_announcement(announcement);
  } catch (const SqlError& error) {
    spdlog::debug("an announcement will be deleted in the background: {}", error.message);
  }
}

Task<> renew_definition_lease(LoopContext& loop, SessionTransaction& transaction) {
  CatalogState& state = loop.catalog_state;
  const TimePoint start_time = loop.event_loop.get_time();
  if (start_time + kDefinitionLeaseDuration / 2 < state.lease_expiry_time ||
      has_announced_definition_change(loop))
    co_return;
  AnnouncementStore store(loop.catalog_plans, transaction);
  std::vector<LockAnnouncement> announcements = co_await store.list_announcements();
  std::erase_if(announcements, [](const LockAnnouncement& announcement) {
    return announcement.table_oids.front() != kDefinitionListOid;
  });
  if (announcements.empty()) {
    state.lease_expiry_time =
        std::max(state.lease_expiry_time, start_time + kDefinitionLeaseDuration);
  } else if (!std::exchange(state.is_removing_announcements, true)) {
    // Their coordinators can have failed.
    loop.event_loop.spawn_task(remove_announcements(loop, std::move(announcements)));
  }
}

}  // namespace tessera
