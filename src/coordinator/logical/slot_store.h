#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/logical/lsn.h"
#include "coordinator/state/session_context.h"

// Replication slots are the rows of a built-in table on shard 0. The shards have their change
// indexes exactly while a valid slot exists. Each function runs a transaction of its own.
namespace tessera {

struct ReplicationSlot {
  [[nodiscard]] bool is_valid() const { return invalidation_reason.empty(); }
  [[nodiscard]] Timestamp get_position() const { return convert_lsn_to_position(confirmed_lsn); }

  std::string name;
  // Differs between successive slots of one name.
  uint64_t id = 0;
  uint32_t database_oid = 0;
  // 0 until its creation has finished. A value of release 0.4 stays until the position advances,
  // because clients compare it with the LSN that they have stored.
  Lsn confirmed_lsn = 0;
  // The process id of the session that has acquired it, or 0. That session can have died.
  int32_t owner_id = 0;
  // ClusterMap::abandonment_version at its creation.
  uint64_t abandonment_version = 0;
  // 0 means no limit.
  Duration max_lag{};
  std::string invalidation_reason{};
  // The commits below it have the LSNs of release 0.4. Empty for a slot of that release until
  // set_legacy_lsn_limit, and 0 for a newer slot.
  std::optional<Timestamp> legacy_lsn_limit = 0;
  // It keeps its owner, and ends with that session.
  bool is_temporary = false;
};

Task<std::vector<ReplicationSlot>> list_slots(LoopContext& loop);
// Throws 42704.
Task<ReplicationSlot> fetch_slot(LoopContext& loop, std::string name);
// Throws 42710, or 53400 if there are too many.
Task<> insert_slot(LoopContext& loop, ReplicationSlot slot);
// These two return false if the stored slot has another `id` or `owner_id` than `slot`.
// update_slot also requires that it is valid, and never lowers its LSN.
Task<bool> update_slot(LoopContext& loop, ReplicationSlot slot, int32_t new_owner_id);
Task<bool> delete_slot(LoopContext& loop, ReplicationSlot slot);
Task<> invalidate_slot(LoopContext& loop, ReplicationSlot slot, std::string reason);
// Sets `legacy_lsn_limit` of each slot that has none.
Task<> set_legacy_lsn_limit(LoopContext& loop, Timestamp limit);

// Whether a coordinator that answers has the session `slot.owner_id`.
Task<bool> is_slot_active(LoopContext& loop, const ReplicationSlot& slot);
// Deletes the temporary slots whose session has ended, and returns the other slots.
Task<std::vector<ReplicationSlot>> prune_slots(LoopContext& loop);
// Returns why the stream of `slot` cannot continue, or an empty string.
std::string find_invalidation_reason(const ReplicationSlot& slot, const ClusterMap& map);

}  // namespace tessera
