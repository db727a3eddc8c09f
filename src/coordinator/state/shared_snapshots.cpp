#include "coordinator/state/shared_snapshots.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace tessera {
namespace {

void require_repeatable_read(const SessionContext& session, std::string_view action) {
  if (session.settings.get_transaction_modes().isolation_level ==
      ast::IsolationLevel::kRepeatableRead)
    return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "{} a snapshot is supported only at isolation level REPEATABLE READ", action);
}

uint64_t get_abandonment_version(const SessionContext& session) {
  return session.loop.cluster_view.get_map().abandonment_version;
}

}  // namespace

Task<std::string> export_snapshot(SessionContext& session) {
  require_repeatable_read(session, "exporting");
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  co_await transaction.acquire_snapshot(SnapshotKind::kStable);
  co_return format_snapshot_id(session, transaction.get_shareable_snapshot());
}

std::string format_snapshot_id(const SessionContext& session, Timestamp snapshot) {
  std::string id = fmt::format("{}-{}", session.process_id, snapshot);
  if (const uint64_t version = get_abandonment_version(session)) id += fmt::format("-{}", version);
  return id;
}

Task<> import_snapshot(SessionContext& session, std::string id) {
  if (session.settings.has_started_query()) {
    throw SqlError(SqlState::kActiveSqlTransaction,
                   "SET TRANSACTION SNAPSHOT must be called before any query");
  }
  require_repeatable_read(session, "importing");
  const std::vector<std::string> fields = absl::StrSplit(id, '-');
  int32_t process_id = 0;
  Timestamp snapshot = 0;
  uint64_t abandonment_version = 0;
  bool is_valid = (fields.size() == 2 ||
                   (fields.size() == 3 && absl::SimpleAtoi(fields[2], &abandonment_version))) &&
                  absl::SimpleAtoi(fields[0], &process_id) &&
                  absl::SimpleAtoi(fields[1], &snapshot) && snapshot != 0;
  // Any other timestamp can be unstable, or below the garbage collection horizon.
  if (is_valid) is_valid = co_await is_snapshot_in_use(session.loop, process_id, snapshot);
  if (!is_valid)
    throw SqlError(SqlState::kInvalidParameterValue, R"(invalid snapshot identifier: "{}")", id);
  // Only the exporter's SnapshotValidity knows whether the snapshot is still stable.
  if (abandonment_version < get_abandonment_version(session)) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not import the snapshot: a worker was abandoned after its export");
  }
  adopt_shared_snapshot(session, snapshot);
}

void adopt_shared_snapshot(SessionContext& session, Timestamp snapshot) {
  session.transaction.begin_statement();
  session.transaction.get_distributed_transaction().adopt_snapshot(snapshot);
  session.access_share_locks.allow_overtaking();
  session.system_catalog.record_snapshot_import();
}

}  // namespace tessera
