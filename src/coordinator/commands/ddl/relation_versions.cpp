#include "coordinator/commands/ddl/relation_versions.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <vector>

#include "catalog/table_indexes.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

// The deadlock detector does not know that the caller's transaction waits for the probe.
constexpr Duration kProbeLockTimeout = 1s;

// Returns those of `shard_ids` on which the relation does not exist.
Task<std::vector<ShardId>> list_shards_without_relation(LoopContext& loop, RelationId relation_id,
                                                        std::span<const ShardId> shard_ids) {
  std::vector<ShardId> empty_shard_ids;
  if (co_await has_relation_version(loop, {relation_id, kAnyRelationVersion}, shard_ids))
    co_return empty_shard_ids;
  for (const ShardId& shard_id : shard_ids) {
    if (co_await has_relation_version(loop, {relation_id, 0}, {&shard_id, 1}))
      empty_shard_ids.push_back(shard_id);
  }
  co_return empty_shard_ids;
}

}  // namespace

std::vector<StoredRelation> list_stored_relations(const LoopContext& loop,
                                                  const RelationDescriptor& table) {
  const std::vector<ShardId> shard_ids =
      list_relation_shards(table, loop.cluster_view.get_shard_count());
  std::vector<StoredRelation> relations{{table.get_relation_version(), shard_ids}};
  for (const RelationVersion& index : list_index_storage(table))
    relations.push_back({index, shard_ids});
  return relations;
}

Task<bool> has_relation_version(LoopContext& loop, RelationVersion relation,
                                std::span<const ShardId> shard_ids) {
  if (shard_ids.empty()) co_return true;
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

Task<> wait_for_replicas(LoopContext& loop, const StoredRelation& relation) {
  ShardRequest request{.relation = relation.version, .operation = ShardOperation::kAwaitReplicas};
  for (const ShardId shard_id : relation.shard_ids)
    request.shards.push_back({.shard_id = shard_id});
  const auto transaction = loop.transaction_driver->create_transaction();
  transaction->begin_statement({});
  const std::unique_ptr<ShardStream> stream = transaction->start_request(std::move(request));
  std::string batch;
  co_await stream->read_batch(batch);
}

Task<> force_relation_version(SessionContext& session, RelationVersion relation,
                              std::span<const ShardId> shard_ids) {
  if (co_await has_relation_version(session.loop, relation, shard_ids)) co_return;
  const std::vector<ShardId> empty_shard_ids =
      co_await list_shards_without_relation(session.loop, relation.relation_id, shard_ids);
  std::vector<ShardId> other_shard_ids;
  std::ranges::set_difference(shard_ids, empty_shard_ids, std::back_inserter(other_shard_ids));
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  session.transaction.begin_statement();
  co_await transaction.change_relation(
      {relation.relation_id, kAnyRelationVersion, relation.version}, other_shard_ids);
  if (relation.version == 0) co_return;
  session.transaction.begin_statement();
  co_await transaction.change_relation({relation.relation_id, 0, relation.version},
                                       empty_shard_ids);
}

}  // namespace tessera
