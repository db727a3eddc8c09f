#include "coordinator/backup/standby_state.h"

#include "coordinator/backup/backup_records.h"
#include "coordinator/backup/restore_steps.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/routines/admin_requests.h"

namespace tessera {
namespace {

constexpr const char* kStandbyRecordName = "standby";
// Bounds the delay with which a promotion that waits for the replay notices a cancellation.
constexpr std::string_view kPromotionLockTimeout = "2s";

Task<> load_standby_state(SessionContext& session, std::optional<proto::StandbyState>& state) {
  if (const auto record = co_await read_backup_record(session, kStandbyRecordName))
    state = parse_backup_message<proto::StandbyState>(*record);
}

Task<> mark_standby_promoted(SessionContext& session, proto::StandbyState& state) {
  session.settings.change_setting("lock_timeout", kPromotionLockTimeout, /*is_local=*/false);
  const std::optional<std::string> record =
      co_await lock_backup_record(session, kStandbyRecordName);
  if (!record) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "the standby has not finished restoring its base backup")
        .with_hint("Repeat tessera restore --follow.");
  }
  state = parse_backup_message<proto::StandbyState>(*record);
  state.set_is_promoted(true);
  co_await update_backup_record(session, kStandbyRecordName, state.SerializeAsString());
}

}  // namespace

Task<std::optional<proto::StandbyState>> read_standby_state(LoopContext& loop) {
  std::optional<proto::StandbyState> state;
  co_await run_in_new_session(
      loop, [&](SessionContext& session) { return load_standby_state(session, state); });
  co_return state;
}

Task<bool> write_standby_state(SessionContext& session,
                               const proto::BackupRequest::WriteStandbyState& request) {
  const std::string value = request.state().SerializeAsString();
  if (request.expected_timestamp() == 0)
    co_return co_await insert_backup_record(session, kStandbyRecordName, value);
  const std::optional<std::string> record =
      co_await lock_backup_record(session, kStandbyRecordName);
  const auto stored = parse_backup_message<proto::StandbyState>(record.value_or(""));
  if (stored.is_promoted() || stored.position().timestamp() != request.expected_timestamp())
    co_return false;
  co_await reject_abandonment_since_restore(session);
  co_await update_backup_record(session, kStandbyRecordName, value);
  co_return true;
}

Task<> change_standby_mode(SessionContext& session, bool is_standby, TransactionId source_id) {
  proto::AdminRequest request;
  request.set_kind(proto::AdminRequest::SKIP_TRANSACTION_IDS);
  request.set_transaction_id(source_id);
  request.set_is_standby(is_standby);
  co_await run_session_admin_request(session, std::move(request));
  if (session.loop.cluster_view.get_map().is_standby != is_standby) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "the controller has not changed the standby mode")
        .with_hint("All nodes of a standby must run this release.");
  }
}

Task<> promote_standby(SessionContext& session) {
  if (!session.loop.cluster_view.get_map().is_standby)
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, "recovery is not in progress");
  proto::StandbyState state;
  while (const std::unique_ptr<SqlError> error = co_await try_in_new_session(
             session.loop, /*database_oid=*/0, [&](SessionContext& new_session) {
               return mark_standby_promoted(new_session, state);
             })) {
    if (error->sqlstate != SqlState::kLockNotAvailable) throw SqlError(*error);
    session.transaction.throw_if_canceled();
  }
  co_await change_standby_mode(session, /*is_standby=*/false, state.transaction_id());
}

}  // namespace tessera
