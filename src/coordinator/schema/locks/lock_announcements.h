#pragma once

#include "coordinator/schema/locks/announcement_store.h"

// An announcement disables the fast path of AccessShareLocks for some tables, on every coordinator
// loop, until a transaction has ended.
namespace tessera {

// Registers the handlers, and calls fetch_lock_announcements in the background.
void serve_lock_announcements(LoopContext& loop);
// Sets LoopContext::has_fetched_lock_announcements.
Task<> fetch_lock_announcements(LoopContext& loop, SessionTransaction& transaction);

// Returns kIncomplete once the announcement has been stored for `timeout`, or after one attempt if
// that takes longer. The announcement is then repeated in the background.
Task<AnnouncementResult> announce_exclusive_lock(LoopContext& loop, SessionTransaction& transaction,
                                                 LockAnnouncement announcement, Duration timeout);
// Repeats an acknowledged announcement once. Returns true if the result is kComplete.
Task<bool> confirm_announcement(LoopContext& loop, LockAnnouncement announcement);
// Repeats an acknowledged announcement, and returns the modes of the targets that the loops have
// transferred again. Returns nothing if a loop has not responded after `timeout`.
Task<std::optional<LockModes>> fetch_target_modes(LoopContext& loop,
                                                  SessionTransaction& transaction,
                                                  LockAnnouncement announcement, Duration timeout);
// Call it after the transaction has ended, with the catalog entries that it has committed. Each
// loop would otherwise find that out by polling, and empty its cache after a commit.
void withdraw_announcement(LoopContext& loop, const LockAnnouncement& announcement,
                           std::span<const CatalogKey> changed_keys);

// False if `loop` knows that no running transaction has announced a lock on the table.
inline bool can_be_announced(const LoopContext& loop, uint32_t table_oid) {
  return !loop.has_fetched_lock_announcements || loop.lock_announcements.contains(table_oid) ||
         loop.lock_announcements.contains(kAllTablesOid);
}

}  // namespace tessera
