#include "coordinator/locks/table_locks.h"

#include "coordinator/ddl/table_storage.h"
#include "coordinator/locks/target_locks.h"
#include "coordinator/system_catalogs/system_table.h"

namespace tessera {
namespace {

// Each further attempt needs another concurrent change of the table's definition.
constexpr int kMaxAttemptCount = 8;
// Long enough for the controller to mark a coordinator that has just exited as dead.
constexpr Duration kCoordinatorTimeout = 5s;

// A transaction that has read `table` on an unreachable coordinator could still commit.
Task<> announce_table_lock(SessionContext& session, const RelationDescriptor& table) {
  if (co_await session.access_share_locks.announce_lock(table.oid, kCoordinatorTimeout) ==
      AnnouncementResult::kIncomplete) {
    throw SqlError(SqlState::kSerializationFailure,
                   R"(could not lock table "{}": a coordinator is unreachable)", table.name)
        .with_hint("Retry the transaction. Remove a coordinator that is permanently down.");
  }
}

Task<> exclude_readers(SessionContext& session, const RelationDescriptor& table,
                       LockWaitPolicy wait_policy) {
  co_await announce_table_lock(session, table);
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
  if (is_shared && policy.mode == LockMode::kAccessExclusive) {
    co_await exclude_readers(session, table, policy.wait_policy);
  } else {
    co_await session.access_share_locks.lock_table(table, policy.wait_policy);
  }
  if (is_shared && policy.mode >= LockMode::kShare && policy.mode < LockMode::kAccessExclusive) {
    co_await announce_table_lock(session, table);
    co_await wait_for_target_statements(session, table, policy);
  }
  co_return co_await try_lock_on_shards(session, table, policy);
}

Task<> lock_table(SessionContext& session, const ast::TableName& name, LockPolicy policy) {
  if (is_system_table(name)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "LOCK TABLE of a system catalog is not supported");
  }
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const DescriptorPtr relation =
        co_await session.catalog.find_relation(name, SessionCatalog::Source::kCatalog);
    if (!relation) {
      co_await session.catalog.check_schema(name);
      throw make_undefined_table_error(name);
    }
    if (relation->kind == RelationKind::kView) {
      co_await session.access_share_locks.lock_table(*relation, policy.wait_policy);
      const std::vector<DescriptorPtr> sources =
          co_await session.catalog.find_tables({&name, 1}, SessionCatalog::Source::kCatalog);
      for (const DescriptorPtr& source : sources) {
        const ast::TableName source_name = make_table_name({source->schema, source->name});
        if (source->kind == RelationKind::kTable) co_await lock_table(session, source_name, policy);
      }
      co_return;
    }
    if (relation->kind != RelationKind::kTable) {
      throw SqlError(SqlState::kWrongObjectType, R"(cannot lock relation "{}")", name.name);
    }
    if (co_await try_lock_table(session, *relation, policy)) co_return;
  }
  throw SqlError(SqlState::kSerializationFailure,
                 R"(could not lock table "{}" due to concurrent changes of its definition)",
                 name.name);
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

Task<> lock_tables(SessionContext& session, const ast::LockTableStatement& statement) {
  for (const ast::TableName& name : statement.tables)
    co_await lock_table(session, name, statement.policy);
}

}  // namespace tessera
