#include "coordinator/logical/slot_commands.h"

#include "changes/resolved_timestamp.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "transaction/real_time_order.h"

namespace tessera {
namespace {

constexpr size_t kMaxSlotNameSize = 63;
constexpr Duration kSlotPollInterval = 100ms;

SqlError make_active_slot_error(const ReplicationSlot& slot) {
  return {SqlState::kObjectInUse, R"(replication slot "{}" is active for PID {})", slot.name,
          slot.owner_id};
}

Task<bool> is_used_by_other_session(SessionContext& session, const ReplicationSlot& slot) {
  co_return slot.owner_id != session.process_id&& co_await is_slot_active(session.loop, slot);
}

// A standby loads a rewritten table with its final rows, so a stream would miss the changes that
// it replays together with the rewrite.
void reject_decoding_on_standby(const SessionContext& session) {
  if (session.loop.cluster_view.get_map().is_standby)
    throw SqlError(SqlState::kFeatureNotSupported,
                   "logical decoding cannot be used while in recovery");
}

}  // namespace

void validate_slot_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxSlotNameSize &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos)
    return;
  throw SqlError(SqlState::kInvalidName, R"(replication slot name "{}" is invalid)", name)
      .with_hint(
          fmt::format("Use 1 to {} lower case letters, digits and underscores.", kMaxSlotNameSize));
}

// After the first wait,
// each primary has its change index. After the second, it has applied the entries that precede the
// index in its log, which its followers do not index. The third passes their commit timestamps.
Task<Timestamp> find_consistent_point(SessionContext& session) {
  ResolvedTimestampTracker& resolved = *session.loop.resolved_timestamp;
  Timestamp point = co_await fetch_current_timestamp(session);
  for (int wait_count = 0; wait_count < 3; ++wait_count) {
    if (wait_count > 0) point = resolved.get_max_clock();
    while (resolved.get_timestamp() < point) {
      co_await resolved.wait_for_advance();
      session.transaction.throw_if_canceled();
    }
  }
  co_return point;
}

Task<Timestamp> fetch_current_timestamp(SessionContext& session) {
  RealTimeOrder& order = session.transaction.get_distributed_transaction().get_order();
  const QuorumValues bound = co_await order.wait_for_bound(order.request_round());
  order.reveal_timestamp(bound.timestamp);
  co_await order.wait_until_stable();
  co_return bound.timestamp;
}

Task<Lsn> fetch_current_lsn(SessionContext& session) {
  co_await migrate_legacy_slots(session);
  co_return convert_position_to_lsn(co_await fetch_current_timestamp(session) + 1);
}

void validate_output_plugin(std::string_view name) {
  if (name == "pgoutput") return;
  throw SqlError(SqlState::kFeatureNotSupported, R"(output plugin "{}" is not supported)", name)
      .with_hint("Use pgoutput.");
}

Task<> require_replication_privilege(SessionContext& session, std::string_view action) {
  const RoleRights rights = co_await session.access.load_rights();
  const auto roles = co_await session.access.load_roles();
  if (!rights.is_superuser() && !roles->get_role(rights.get_role_oid()).can_replicate())
    throw SqlError(SqlState::kInsufficientPrivilege, "must be superuser or replication role to {}",
                   action);
}

Task<> migrate_legacy_slots(SessionContext& session) {
  const std::vector<ReplicationSlot> slots = co_await list_slots(session.loop);
  if (std::ranges::all_of(slots,
                          [](const auto& slot) { return slot.legacy_lsn_limit.has_value(); }))
    co_return;
  const Timestamp limit = co_await fetch_current_timestamp(session) + 1;
  co_await set_legacy_lsn_limit(session.loop, limit);
}

Task<Timestamp> create_slot(SessionContext& session, std::string name, bool is_temporary) {
  reject_decoding_on_standby(session);
  validate_slot_name(name);
  co_await prune_slots(session.loop);
  co_await migrate_legacy_slots(session);
  ReplicationSlot slot{
      .name = std::move(name),
      .id = session.loop.id_allocator.allocate_unique_id(),
      .database_oid = session.catalog.get_database_oid(),
      .owner_id = session.process_id,
      .abandonment_version = session.loop.cluster_view.get_map().abandonment_version,
      .max_lag = session.settings.get_values().max_slot_lag,
      .is_temporary = is_temporary};
  co_await insert_slot(session.loop, slot);
  std::exception_ptr failure;
  try {
    slot.confirmed_lsn = convert_position_to_lsn(co_await find_consistent_point(session) + 1);
    if (co_await release_slot(session, slot)) co_return slot.get_position() - 1;
    throw SqlError(SqlState::kSerializationFailure,
                   R"(replication slot "{}" was dropped during its creation)", slot.name);
  } catch (const SqlError&) {
    failure = std::current_exception();
  }
  co_await delete_slot(session.loop, slot);
  std::rethrow_exception(failure);
}

Task<> drop_slot(SessionContext& session, std::string name, bool waits) {
  while (true) {
    const ReplicationSlot slot = co_await fetch_slot(session.loop, name);
    // The slots of archives and backups belong to no database.
    if (slot.database_oid == 0) {
      (co_await session.access.load_rights())
          .require_superuser("drop the replication slot of an archive or a backup");
    }
    if (!co_await is_used_by_other_session(session, slot)) {
      if (co_await delete_slot(session.loop, slot)) co_return;
    } else if (!waits) {
      throw make_active_slot_error(slot);
    }
    co_await session.transaction.sleep_for(kSlotPollInterval);
  }
}

Task<> drop_database_slots(SessionContext& session, uint32_t database_oid) {
  for (const ReplicationSlot& slot : co_await prune_slots(session.loop)) {
    if (slot.database_oid == database_oid) co_await drop_slot(session, slot.name, /*waits=*/false);
  }
}

Task<ReplicationSlot> acquire_slot(SessionContext& session, std::string name) {
  reject_decoding_on_standby(session);
  co_await migrate_legacy_slots(session);
  while (true) {
    ReplicationSlot slot = co_await fetch_slot(session.loop, name);
    if (co_await is_used_by_other_session(session, slot)) throw make_active_slot_error(slot);
    if (slot.database_oid != session.catalog.get_database_oid() || slot.confirmed_lsn == 0) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(replication slot "{}" was not created {})", name,
                     slot.confirmed_lsn == 0 ? "completely" : "in this database");
    }
    check_slot_is_valid(session, slot);
    // The previous owner can have advanced the slot since the first read.
    if (co_await update_slot(session.loop, slot, session.process_id)) {
      slot = co_await fetch_slot(session.loop, name);
      if (slot.owner_id == session.process_id) co_return slot;
    }
    co_await session.transaction.sleep_for(kSlotPollInterval);
  }
}

Task<bool> release_slot(SessionContext& session, const ReplicationSlot& slot) {
  return update_slot(session.loop, slot, slot.is_temporary ? slot.owner_id : 0);
}

void check_slot_is_valid(const SessionContext& session, const ReplicationSlot& slot) {
  const std::string reason = find_invalidation_reason(slot, session.loop.cluster_view.get_map());
  if (reason.empty()) return;
  throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                 R"(cannot read from logical replication slot "{}")", slot.name)
      .with_detail(fmt::format("This slot has been invalidated because {}.", reason))
      .with_hint("Drop the slot, create a new one, and copy the tables again.");
}

}  // namespace tessera
