#include "coordinator/commands/ddl/relation_versions.h"

#include <memory>
#include <vector>

#include "transaction/request_shards.h"

namespace tessera {
namespace {

// The deadlock detector does not know that the caller's transaction waits for the probe.
constexpr Duration kProbeLockTimeout = 1s;

}  // namespace

Task<bool> has_relation_version(LoopContext& loop, RelationVersion relation,
                                std::span<const ShardId> shard_ids) {
  ShardRequest request{
      .relation = relation, .takes_locks = true, .relation_lock = {LockMode::kAccessShare}};
  for (const ShardId shard_id : shard_ids) request.shards.push_back({.shard_id = shard_id});
  const auto transaction = loop.transaction_driver->create_transaction();
  transaction->begin_statement({.lock_timeout = kProbeLockTimeout});
  bool has_version = true;
  try {
    const std::unique_ptr<ShardStream> stream = transaction->start_request(std::move(request));
    std::string batch;
    co_await stream->read_batch(batch);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kStalePlan) throw;
    has_version = false;
  }
  transaction->abort_transaction();
  co_return has_version;
}

Task<size_t> force_relation_version(SessionContext& session, RelationVersion relation,
                                    std::span<const ShardId> shard_ids) {
  if (co_await has_relation_version(session.loop, relation, shard_ids)) co_return 0;
  std::vector<ShardId> empty_shard_ids;
  std::vector<ShardId> other_shard_ids;
  for (const ShardId& shard_id : shard_ids) {
    const bool is_missing =
        co_await has_relation_version(session.loop, {relation.relation_id, 0}, {&shard_id, 1});
    (is_missing ? empty_shard_ids : other_shard_ids).push_back(shard_id);
  }
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  session.transaction.begin_statement();
  co_await transaction.change_relation(
      {relation.relation_id, kAnyRelationVersion, relation.version}, other_shard_ids);
  if (relation.version == 0) co_return 0;
  session.transaction.begin_statement();
  co_await transaction.change_relation({relation.relation_id, 0, relation.version},
                                       empty_shard_ids);
  co_return empty_shard_ids.size();
}

}  // namespace tessera
