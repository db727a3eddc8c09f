#include "coordinator/backup/archive_state.h"

#include "coordinator/backup/backup_records.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/logical/slot_store.h"

namespace tessera {
namespace {

constexpr const char* kArchiveRecordName = "archive";
// It outlives the archive, and no backup has it.
constexpr const char* kClusterIdRecordName = "cluster id";

Task<> load_archive_state(SessionContext& session, std::optional<proto::ArchiveState>& state) {
  if (const auto record = co_await read_backup_record(session, kArchiveRecordName))
    state = parse_backup_message<proto::ArchiveState>(*record);
}

Task<bool> insert_archive_state(SessionContext& session, proto::ArchiveState state) {
  co_await insert_backup_record(session, kClusterIdRecordName, std::to_string(state.cluster_id()));
  const auto cluster_id = co_await lock_backup_record(session, kClusterIdRecordName);
  state.set_cluster_id(std::stoull(cluster_id.value()));
  co_return co_await insert_backup_record(session, kArchiveRecordName, state.SerializeAsString());
}

Task<> store_archive_state(SessionContext& session,
                           const proto::BackupRequest::WriteArchiveState& request,
                           bool& is_applied) {
  if (!request.has_expected_owner_id()) {
    is_applied = co_await insert_archive_state(session, request.state());
    co_return;
  }
  const std::optional<std::string> record =
      co_await lock_backup_record(session, kArchiveRecordName);
  if (!record) co_return;
  const auto stored = parse_backup_message<proto::ArchiveState>(*record);
  is_applied = stored.owner_id() == request.expected_owner_id() &&
               stored.version() < request.state().version();
  if (is_applied)
    co_await update_backup_record(session, kArchiveRecordName, request.state().SerializeAsString());
}

}  // namespace

Task<std::optional<proto::ArchiveState>> read_archive_state(LoopContext& loop) {
  std::optional<proto::ArchiveState> state;
  co_await run_in_new_session(
      loop, [&](SessionContext& session) { return load_archive_state(session, state); });
  co_return state;
}

Task<bool> write_archive_state(LoopContext& loop,
                               const proto::BackupRequest::WriteArchiveState& request) {
  bool is_applied = false;
  co_await run_in_new_session(loop, [&](SessionContext& session) {
    return store_archive_state(session, request, is_applied);
  });
  co_return is_applied;
}

Task<> delete_archive_state(LoopContext& loop) {
  co_await run_in_new_session(loop, [](SessionContext& session) {
    return delete_backup_record(session, kArchiveRecordName);
  });
  co_await update_archive_slots(loop);
}

Task<> update_archive_slots(LoopContext& loop) {
  std::vector<ReplicationSlot> slots = co_await list_slots(loop);
  // The slot of a change feed belongs to a database, and can have any name.
  std::erase_if(slots, [](const ReplicationSlot& slot) {
    return slot.database_oid != 0 || !slot.name.starts_with(kArchiveSlotPrefix);
  });
  if (slots.empty()) co_return;
  // A slot is created only after the state names it, so the state is read last.
  const proto::ArchiveState state =
      (co_await read_archive_state(loop)).value_or(proto::ArchiveState());
  for (ReplicationSlot& slot : slots) {
    if (slot.name != state.slot_name()) {
      co_await delete_slot(loop, slot);
    } else if (slot.get_position() < state.retained_timestamp()) {
      slot.confirmed_lsn = convert_position_to_lsn(state.retained_timestamp());
      co_await update_slot(loop, slot, slot.owner_id);
    }
  }
}

}  // namespace tessera
