#include "coordinator/commands/table_locks.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/schema/locks/lock_announcements.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/state/undo_scope.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// Each further attempt needs another concurrent change of the table's definition.
constexpr int kMaxAttemptCount = 8;
// Long enough for the controller to mark a coordinator that has just exited as dead.
constexpr Duration kCoordinatorTimeout = 5s;

SqlError make_unreachable_coordinator_error(const RelationDescriptor& table) {
  return SqlError(SqlState::kSerializationFailure,
                  R"(could not lock table "{}": a coordinator is unreachable)", table.name)
      .with_hint("Retry the transaction. Remove a coordinator that is permanently down.");
}

// A transaction that has read `table` on an unreachable coordinator could still commit.
Task<> announce_table_lock(SessionContext& session, const RelationDescriptor& table,
                           uint32_t announced_oid) {
  if (co_await session.access_share_locks.announce_lock(announced_oid, kCoordinatorTimeout) ==
      AnnouncementResult::kIncomplete) {
    throw make_unreachable_coordinator_error(table);
  }
}

// A statement that still runs after the wait has lost its advisory lock, and gets another one.
Task<> wait_for_running_statements(SessionContext& session, const RelationDescriptor& table,
                                   LockPolicy policy) {
  co_await announce_table_lock(session, table, make_writer_oid(table.get_root_oid()));
  const TransactionId id =
      co_await session.transaction.get_distributed_transaction().acquire_transaction_id();
  const LockAnnouncement announcement{{make_writer_oid(table.get_root_oid())}, id};
  while (true) {
    co_await wait_for_target_statements(session, table, policy);
    const std::optional<LockModes> modes = co_await fetch_target_modes(
        session.loop, session.transaction, announcement, kCoordinatorTimeout);
    if (!modes) throw make_unreachable_coordinator_error(table);
    if ((*modes & get_conflicting_modes(policy.mode)) == 0) co_return;
  }
}

Task<> exclude_readers(SessionContext& session, const RelationDescriptor& table,
                       LockWaitPolicy wait_policy) {
  co_await announce_table_lock(session, table, table.get_root_oid());
  if (!co_await session.access_share_locks.exclude_other_sessions(table, wait_policy)) {
    throw SqlError(SqlState::kSerializationFailure,
                   R"(could not lock table "{}": a reader that lost its lock can be committing)",
                   table.name)
        .with_hint("Retry the transaction.");
  }
}

// Returns false if a concurrent change has replaced the descriptor.
Task<bool> try_lock_table(SessionContext& session, const RelationDescriptor& table,
                          LockPolicy policy) {
  const bool is_shared = table.persistence != RelationPersistence::kTemporary;
  const size_t lock_count = session.access_share_locks.get_lock_count();
  if (is_shared && policy.mode == LockMode::kAccessExclusive) {
    co_await exclude_readers(session, table, policy.wait_policy);
  } else {
    co_await session.access_share_locks.lock_table(table, policy.wait_policy);
  }
  // DDL that holds or awaits the shards' locks can be waiting for the snapshot's exporter.
  if (policy.mode == LockMode::kAccessShare && session.system_catalog.has_imported_snapshot())
    co_return true;
  if (is_shared && policy.mode >= LockMode::kShare && policy.mode < LockMode::kAccessExclusive)
    co_await wait_for_running_statements(session, table, policy);
  if (policy.wait_policy == LockWaitPolicy::kWait && policy.mode < LockMode::kAccessExclusive) {
    UndoScope scope(session.transaction);
    if (!co_await wait_for_announced_lock(session, table, policy.mode, lock_count)) co_return false;
    // A writer that this transaction waits for can go on to take ACCESS EXCLUSIVE.
    if (is_shared && policy.mode >= LockMode::kShare &&
        !co_await wait_for_shard_locks(session, table, policy.mode, lock_count)) {
      co_await scope.undo_requests();
      co_return false;
    }
  }
  const bool is_locked = co_await try_lock_on_shards(session, table, policy);
  if (session.access_share_locks.is_announced_by_other(make_writer_oid(table.get_root_oid())))
    session.access_share_locks.record_wait();
  co_return is_locked;
}

// Returns false if a concurrent change has replaced the descriptor. Skips the views in
// `visited_oids`, because definitions can be circular.
Task<bool> try_lock_view(SessionContext& session, DescriptorPtr view, LockPolicy policy,
                         std::set<uint32_t>& visited_oids) {
  if (!visited_oids.insert(view->oid).second) co_return true;
  SessionCatalog& catalog = session.catalog;
  co_await session.access_share_locks.lock_table(*view, policy.wait_policy);
  if (!is_same_version(view, co_await catalog.find_entry(get_oid_key(*view), Source::kCatalog)))
    co_return false;
  for (const ViewSource& view_source : view->get_view().sources) {
    const DescriptorPtr source = co_await catalog.find_object(view_source.oid, Source::kCatalog);
    if (source && source->kind == RelationKind::kView) {
      if (!co_await try_lock_view(session, source, policy, visited_oids)) co_return false;
    } else if (source && source->kind == RelationKind::kTable) {
      if (!co_await try_lock_table(session, *source, policy)) co_return false;
    }
  }
  co_return true;
}

// Returns `relation`, or null if a concurrent change has replaced it.
Task<DescriptorPtr> try_lock_relation(SessionContext& session, DescriptorPtr relation,
                                      LockPolicy policy) {
  const bool is_view = relation->kind == RelationKind::kView;
  if (!is_view && relation->kind != RelationKind::kTable)
    throw SqlError(SqlState::kWrongObjectType, R"(cannot lock relation "{}")", relation->name);
  std::set<uint32_t> visited_oids;
  const bool is_locked = co_await (is_view ? try_lock_view(session, relation, policy, visited_oids)
                                           : try_lock_table(session, *relation, policy));
  co_return is_locked ? relation : nullptr;
}

Task<> lock_table(SessionContext& session, const ast::TableName& name, LockPolicy policy) {
  if (is_system_table(name)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "LOCK TABLE of a system catalog is not supported");
  }
  int attempt_count = 0;
  const auto lock = [&](DescriptorPtr relation) {
    if (attempt_count++ > kMaxAttemptCount) throw make_changing_table_error(name.name);
    return try_lock_relation(session, std::move(relation), policy);
  };
  if (co_await session.catalog.resolve_and_lock(name, lock)) co_return;
  co_await session.catalog.check_schema(name);
  throw make_undefined_table_error(name);
}

enum class LockAttemptResult : uint8_t {
  kLocked,
  // The request was a deadlock's victim, and has been undone.
  kUndone,
  // The descriptor is stale, or its ACCESS SHARE lock has been released.
  kNeedsLookup,
};

Task<LockAttemptResult> try_lock_as_victim(SessionContext& session, const RelationDescriptor& table,
                                           LockMode mode, size_t kept_lock_count,
                                           bool locks_all_shards) {
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  const uint32_t savepoint_id = transaction.begin_attempt();
  ShardRequest request = make_lock_request(session, table, {mode});
  if (!locks_all_shards) request.shards.resize(1);
  request.is_tentative = mode >= LockMode::kShareUpdateExclusive;
  // This makes the request a deadlock's preferred victim, once.
  request.is_concurrent = true;
  std::unique_ptr<SqlError> failure;
  try {
    co_await run_lock_request(session, std::move(request));
    co_return LockAttemptResult::kLocked;
  } catch (SqlError& error) {
    if (error.sqlstate != SqlState::kDeadlockDetected && error.sqlstate != SqlState::kStalePlan)
      throw;
    failure = std::make_unique<SqlError>(std::move(error));
  }
  if (!co_await transaction.try_undo_statement(savepoint_id, get_undo_reason(*failure)))
    throw SqlError(std::move(*failure));
  if (failure->sqlstate == SqlState::kStalePlan) co_return LockAttemptResult::kNeedsLookup;
  if (!session.access_share_locks.has_transferred_lock(kept_lock_count))
    co_return LockAttemptResult::kUndone;
  session.access_share_locks.release_locks(kept_lock_count);
  co_return LockAttemptResult::kNeedsLookup;
}

}  // namespace

Task<bool> try_lock_on_shards(SessionContext& session, const RelationDescriptor& table,
                              LockPolicy policy) {
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  const uint32_t savepoint_id = transaction.get_savepoint_id();
  try {
    co_await lock_on_shards(session, table, policy);
    co_return true;
  } catch (SqlError& error) {
    if (error.sqlstate == SqlState::kLockNotAvailable &&
        policy.wait_policy == LockWaitPolicy::kNoWait) {
      throw make_table_lock_error(table);
    }
    if (error.sqlstate != SqlState::kStalePlan) throw;
  }
  transaction.start_rollback(savepoint_id);
  co_await transaction.finish_rollback();
  co_return false;
}

Task<bool> try_lock_first_shard(SessionContext& session, const RelationDescriptor& table,
                                LockMode mode, size_t kept_lock_count) {
  auto result = LockAttemptResult::kUndone;
  // The repeated request is an ordinary member of the cycle, and its deadlock is final.
  while (result == LockAttemptResult::kUndone) {
    result = co_await try_lock_as_victim(session, table, mode, kept_lock_count,
                                         /*locks_all_shards=*/false);
  }
  co_return result == LockAttemptResult::kLocked;
}

Task<bool> wait_for_shard_locks(SessionContext& session, const RelationDescriptor& table,
                                LockMode mode, size_t kept_lock_count) {
  for (const bool locks_all_shards : {false, true}) {
    const LockAttemptResult result =
        co_await try_lock_as_victim(session, table, mode, kept_lock_count, locks_all_shards);
    if (result != LockAttemptResult::kLocked) co_return result == LockAttemptResult::kUndone;
  }
  co_return true;
}

Task<bool> wait_for_announced_lock(SessionContext& session, const RelationDescriptor& table,
                                   LockMode mode, size_t kept_lock_count) {
  if (!session.access_share_locks.is_announced_by_other(make_writer_oid(table.get_root_oid())))
    co_return true;
  co_return co_await try_lock_first_shard(session, table, mode, kept_lock_count);
}

SqlError make_changing_table_error(std::string_view table_name) {
  return {SqlState::kSerializationFailure,
          R"(could not lock table "{}" due to concurrent changes of its definition)", table_name};
}

Task<> lock_tables(SessionContext& session, const ast::LockTableStatement& statement) {
  // As in PostgreSQL. A stronger lock would block the replay.
  if (session.loop.cluster_view.get_map().is_standby &&
      statement.policy.mode > LockMode::kRowExclusive)
    session.transaction.check_writable("LOCK TABLE");
  // It takes no snapshot, so SET TRANSACTION can follow it.
  session.transaction.lower_isolation_level();
  const absl::Cleanup restore_mark = [&session, is_marked = session.settings.has_started_query()] {
    if (!is_marked) session.settings.unmark_query_started();
  };
  for (const ast::TableName& name : statement.tables)
    co_await lock_table(session, name, statement.policy);
}

}  // namespace tessera
