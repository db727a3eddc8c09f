#include "coordinator/locks/table_locks.h"

#include "coordinator/system_catalogs/system_table.h"

namespace tessera {
namespace {

// Each further attempt needs another concurrent change of the table's definition.
constexpr int kMaxAttemptCount = 8;

// A mode that blocks no statement needs only the first shard, which every other mode includes.
Task<> lock_on_shards(SessionContext& session, const RelationDescriptor& table, LockPolicy policy) {
  ShardRequest request{
      .relation = table.get_relation_version(), .takes_locks = true, .relation_lock = policy};
  for (const ShardId shard_id :
       list_relation_shards(table, session.loop.cluster_view.get_shard_count())) {
    request.shards.push_back({.shard_id = shard_id});
    if (policy.mode < LockMode::kShare) break;
  }
  session.transaction.begin_statement();
  const std::unique_ptr<ShardStream> stream =
      session.transaction.get_distributed_transaction().start_request(std::move(request));
  std::string batch;
  co_await stream->read_batch(batch);
}

// Returns false if a concurrent change has replaced the descriptor.
Task<bool> try_lock_table(SessionContext& session, const RelationDescriptor& table,
                          LockPolicy policy) {
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  const uint32_t savepoint_id = transaction.get_savepoint_id();
  try {
    co_await lock_on_shards(session, table, policy);
    co_return true;
  } catch (SqlError& error) {
    if (error.sqlstate == SqlState::kLockNotAvailable &&
        policy.wait_policy == LockWaitPolicy::kNoWait) {
      error.message = fmt::format(R"(could not obtain lock on relation "{}")", table.name);
    }
    if (error.sqlstate != SqlState::kStalePlan) throw;
  }
  transaction.start_rollback(savepoint_id);
  co_await transaction.finish_rollback();
  co_return false;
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

Task<> lock_tables(SessionContext& session, const ast::LockTableStatement& statement) {
  for (const ast::TableName& name : statement.tables)
    co_await lock_table(session, name, statement.policy);
}

}  // namespace tessera
