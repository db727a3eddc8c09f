#include "coordinator/commands/ddl/transferred_rows.h"

#include "catalog/partition_tables.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "transaction/index_versions.h"

namespace tessera {
namespace {

std::vector<uint32_t> list_leaf_numbers(const RelationDescriptor& table, uint32_t oid) {
  return table.partitioning ? table.partitioning.list_storage_numbers(oid, PartitionScope::kSubtree)
                            : std::vector<uint32_t>();
}

// Whether statements see the rows of `relation`. `table` replaces its entry in the catalog.
Task<bool> is_in_use(SessionContext& session, const RelationDescriptor& table,
                     const RelationDescriptor& relation) {
  const auto has_same_rows = [&](const RelationDescriptor& owner) {
    return owner.id == relation.id &&
           list_leaf_numbers(owner, relation.oid) == list_leaf_numbers(relation, relation.oid);
  };
  if (table.contains_table(relation.oid)) co_return has_same_rows(table);
  const DescriptorPtr owner =
      co_await session.catalog.find_object(relation.oid, SessionCatalog::Source::kCatalog);
  co_return owner&& has_same_rows(*owner);
}

std::vector<RelationDescriptor> list_copied_relations(const RewriteRecord& record) {
  const uint32_t target_oid = record.target.oid;
  if (!record.is_transfer() || !record.source.contains_table(target_oid)) return {record.source};
  return {PartitionProjector(record.source).project_partition(target_oid), record.target};
}

}  // namespace

Task<> retire_attached_table(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& root) {
  if (table.persistence == RelationPersistence::kTemporary)
    co_return co_await drop_from_shards(session, table);
  co_await drop_from_shards(session, table, kRetiredRelationVersion);
  // The id of the target identifies a record.
  const RewriteRecord record{
      table, {.id = root.partitioning.get_tree().attachment_id, .oid = root.oid}, {}};
  co_await add_transfer_record(session, record);
}

Task<> record_detached_table(SessionContext& session, const RelationDescriptor& root,
                             const RelationDescriptor& table) {
  if (table.persistence == RelationPersistence::kTemporary) co_return;
  const RewriteRecord record{root, table, {}};
  co_await add_transfer_record(session, record);
}

Task<std::vector<TransferredRows>> find_transferred_rows(SessionContext& session,
                                                         const RelationDescriptor& table,
                                                         std::vector<RewriteRecord> records) {
  std::erase_if(records, [](const RewriteRecord& record) { return !record.is_transfer(); });
  if (table.partitioning) {
    // These include the rewrites that have preceded an ATTACH.
    for (RewriteRecord& record : co_await list_catalog_rewrites(session)) {
      if (record.source.oid != table.oid && table.contains_table(record.source.oid))
        records.push_back(std::move(record));
    }
  }
  std::vector<TransferredRows> result;
  for (const RewriteRecord& record : records) {
    for (RelationDescriptor& relation : list_copied_relations(record)) {
      if (co_await is_in_use(session, table, relation)) continue;
      std::vector<ShardId> shard_ids =
          list_relation_shards(relation, session.loop.cluster_view.get_shard_count());
      // The repair creates the relation of `table` where it is missing.
      if (relation.id != table.id) {
        const std::vector<ShardId> missing_ids =
            co_await list_shards_without_relation(session.loop, relation.id, shard_ids);
        std::erase_if(shard_ids, [&](ShardId shard_id) {
          return std::ranges::binary_search(missing_ids, shard_id);
        });
      }
      result.push_back({std::move(relation), std::move(shard_ids)});
    }
  }
  co_return result;
}

}  // namespace tessera
