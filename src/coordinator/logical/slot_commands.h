#pragma once

#include "coordinator/logical/slot_store.h"

// What sessions do with replication slots. None of it is undone by a rollback.
namespace tessera {

// Throws 42602.
void validate_slot_name(std::string_view name);
// Throws 0A000.
void validate_output_plugin(std::string_view name);
// Returns a timestamp at or above each commit that has been acknowledged.
Task<Timestamp> fetch_current_timestamp(SessionContext& session);
// Returns an LSN above those of these commits.
Task<Lsn> fetch_current_lsn(SessionContext& session);
// Follows insert_slot. Returns a resolved timestamp above which every replica indexes all commits.
Task<Timestamp> find_consistent_point(SessionContext& session);
// Throws 42501 unless the current role is a superuser or has the attribute REPLICATION.
Task<> require_replication_privilege(SessionContext& session, std::string_view action);

// Fixes one `legacy_lsn_limit` for all slots of release 0.4. It must precede each new LSN that a
// client gets, so that all LSNs are in the order of their positions.
Task<> migrate_legacy_slots(SessionContext& session);

// Returns the snapshot that has exactly the commits that the new slot does not send.
Task<Timestamp> create_slot(SessionContext& session, std::string name, bool is_temporary);
// Throws 55006 if another session uses the slot, unless `waits` is set.
Task<> drop_slot(SessionContext& session, std::string name, bool waits);
Task<> drop_database_slots(SessionContext& session, uint32_t database_oid);
// Makes the session the owner of a valid slot of its database.
Task<ReplicationSlot> acquire_slot(SessionContext& session, std::string name);
// Stores its LSN. Returns false as update_slot does.
Task<bool> release_slot(SessionContext& session, const ReplicationSlot& slot);
// Throws 55000 with the result of find_invalidation_reason.
void check_slot_is_valid(const SessionContext& session, const ReplicationSlot& slot);

}  // namespace tessera
