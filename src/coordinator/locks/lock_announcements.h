#pragma once

#include "coordinator/locks/announcement_store.h"

// An announcement disables the fast path of AccessShareLocks for one table, on every coordinator
// loop, until a transaction has ended.
namespace tessera {

// Registers the handlers, and calls fetch_lock_announcements in the background.
void serve_lock_announcements(LoopContext& loop);
// Sets LoopContext::has_fetched_lock_announcements.
Task<> fetch_lock_announcements(LoopContext& loop, SessionTransaction& transaction);

// Returns false if a loop that can be running has not acknowledged the announcement within
// `timeout`, or after one attempt if that takes longer. It is then repeated in the background.
Task<bool> announce_exclusive_lock(LoopContext& loop, SessionTransaction& transaction,
                                   LockAnnouncement announcement, Duration timeout);
// Call it after the transaction has ended. Each loop would otherwise find that out by polling.
void withdraw_announcement(LoopContext& loop, LockAnnouncement announcement);

}  // namespace tessera
