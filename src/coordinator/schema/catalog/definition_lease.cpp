#include "coordinator/schema/catalog/definition_lease.h"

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

}  // namespace

Task<> announce_definition_changes(SessionContext& session) {
  const AnnouncementResult result = co_await session.access_share_locks.announce_lock(
      kDefinitionListOid, kUncheckedEntryLifetime);
  if (result == AnnouncementResult::kIncomplete) session.catalog.record_lease_expiry();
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
