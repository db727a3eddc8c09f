#include "coordinator/commands/ddl/relation_versions.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <vector>

#include "catalog/table_indexes.h"
#include "transaction/lock_revocation.h"
#include "transaction/peer_groups.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

// The deadlock detector does not know that the caller's transaction waits for the probe.
constexpr Duration kProbeLockTimeout = 1s;

// Some shards can lack the relation that scans name after an ATTACH, and a rewrite drops it.
void clear_attachment_id(RelationDescriptor& table) {
  if (!table.partitioning) return;
  PartitionTree tree = table.partitioning.get_tree();
  tree.attachment_id = 0;
  table.partitioning = Partitioning(std::move(tree));
}

}  // namespace

std::vector<StoredRelation> list_stored_relations(const LoopContext& loop,
                                                  const RelationDescriptor& table) {
  const std::vector<ShardId> shard_ids =
      list_relation_shards(table, loop.cluster_view.get_shard_count());
  std::vector<StoredRelation> relations{{table.get_relation_version(), shard_ids}};
  for (const RelationVersion& index : list_index_storage(table))
    relations.push_back({index, shard_ids});
  relations.push_back({{make_revocation_relation_id(table.oid), table.lock_revocation_count},
                       list_all_shards(loop.cluster_view)});
  return relations;
}

RelationDescriptor select_relation_shard(RelationDescriptor relation, ShardId shard_id) {
  relation.version = kAnyRelationVersion;
  relation.placement = {.shard_id = shard_id};
  relation.indexes.clear();
  clear_attachment_id(relation);
  return relation;
}

RelationDescriptor strip_table(RelationDescriptor table) {
  table.indexes.clear();
  table.check_constraints.clear();
  table.triggers.clear();
  table.foreign_keys.clear();
  table.referencing_keys.clear();
  table.definition = {};
  clear_attachment_id(table);
  return table;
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

Task<uint32_t> find_max_revocation_count(LoopContext& loop, uint32_t oid, uint32_t catalog_count) {
  const RelationId id = make_revocation_relation_id(oid);
  const std::vector<ShardId> shard_ids = list_all_shards(loop.cluster_view);
  uint32_t max_count = catalog_count;
  if (co_await has_relation_version(loop, {id, max_count}, shard_ids)) co_return max_count;
  // The counts differ by the number of lost revocations.
  for (const ShardId& shard_id : shard_ids) {
    for (uint32_t distance = 0;; ++distance) {
      if (co_await has_relation_version(loop, {id, max_count + distance}, {&shard_id, 1})) {
        max_count += distance;
        break;
      }
      if (distance > 0 && distance <= max_count &&
          co_await has_relation_version(loop, {id, max_count - distance}, {&shard_id, 1}))
        break;
    }
  }
  co_return max_count;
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

Task<size_t> force_relation_version(SessionContext& session, RelationVersion relation,
                                    std::span<const ShardId> shard_ids) {
  if (co_await has_relation_version(session.loop, relation, shard_ids)) co_return 0;
  const std::vector<ShardId> empty_shard_ids =
      co_await list_shards_without_relation(session.loop, relation.relation_id, shard_ids);
  std::vector<ShardId> other_shard_ids;
  std::ranges::set_difference(shard_ids, empty_shard_ids, std::back_inserter(other_shard_ids));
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
