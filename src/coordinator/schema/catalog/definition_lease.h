#pragma once

#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/state/session_transaction.h"
#include "replication/protocol_constants.h"

// No shard checks a cached routine, type or absence of a name. These rules keep a loop from using
// one after the commit of its change, even if the committing coordinator fails or is cut off:
//
// 1. The transaction announces kDefinitionListOid before its commit. A loop that has the
//    announcement uses no such entry, and invalidates them when the announcement ends.
// 2. An entry expires with the lease that its loop had when it read the entry. A lease lasts for
//    kDefinitionLeaseDuration from a read of the catalog that has found no such announcement.
// 3. If a loop does not acknowledge the announcement, the commit waits until the announcement has
//    been stored for kUncheckedEntryLifetime.
// 4. A hypervisor can have stopped that loop's clocks, so the commit also follows the write of a
//    new id. A statement uses a lease only after a read of that id that has started after its
//    arrival: a confirmation. The statements of a loop share these reads. A sequence alone needs
//    none, nor does a loop whose map shows that the catalog's shard has no majority.
namespace tessera {

struct SessionContext;

// The OID of pg_depend.
inline constexpr uint32_t kDefinitionListOid = 2608;
// It ends within kUncheckedEntryLifetime on the clock of any other coordinator.
inline constexpr Duration kDefinitionLeaseDuration = subtract_drift_margin(kUncheckedEntryLifetime);

inline bool has_announced_definition_change(const LoopContext& loop) {
  return loop.lock_announcements.contains(kDefinitionListOid);
}

// The privileges of a cached table can then be outdated too.
inline bool has_announced_privilege_change(const LoopContext& loop) {
  return loop.lock_announcements.contains(kPrivilegeListOid);
}

inline bool is_lease_confirmed(const LoopContext& loop, const SessionTransaction& transaction) {
  const CatalogState& state = loop.catalog_state;
  return state.outage_start_time ||
         state.completed_confirmation_number >= transaction.get_required_confirmation_number();
}
// Waits for a confirmation. A new id ends the lease and empties the cache.
Task<> confirm_definition_lease(LoopContext& loop, SessionTransaction& transaction);

// Writes the new id of rule 4, in a transaction of its own.
Task<> record_missed_change(SessionContext& session);
// Implements rules 1, 3 and 4. Call it directly before the commit.
Task<> announce_definition_changes(SessionContext& session);
// Follows the commit of transaction `id`, so that leases are renewed again. Never throws.
Task<> delete_definition_announcement(SessionContext& session, TransactionId id);
// Extends CatalogState::lease_expiry_time if half of the lease has passed, unless a change is
// announced.
Task<> renew_definition_lease(LoopContext& loop, SessionTransaction& transaction);

}  // namespace tessera
