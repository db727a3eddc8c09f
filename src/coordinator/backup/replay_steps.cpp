#include "coordinator/backup/replay_steps.h"

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "coordinator/backup/backup_records.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/index_definition.h"

namespace tessera {
namespace {

using proto::BackupRequest;

bool has_relation(std::span<const RelationVersion> relations, RelationId id) {
  return std::ranges::count(relations, id, &RelationVersion::relation_id) > 0;
}

// Binds the valid indexes of `table` that have entries in the relations of `stored`.
IndexList bind_retained_indexes(const RelationDescriptor& table, const RelationDescriptor& stored,
                                const BindingContext& context) {
  const std::vector<RelationVersion> storage = list_index_storage(stored);
  IndexList indexes;
  if (has_global_primary_key(table) && has_relation(storage, table.primary_key_index_id))
    indexes.push_back(bind_table_index(table, BoundIndex::kPrimaryKey, context));
  for (uint32_t position = 0; position < table.indexes.size(); ++position) {
    const IndexDescriptor& index = table.indexes[position];
    if (index.state == IndexState::kValid && has_relation(storage, index.id))
      indexes.push_back(bind_table_index(table, position, context));
  }
  return indexes;
}

// A batch can delete the last rows of a partition that `table` no longer mentions. Adds those to
// its retired rows, so that the indexes of single partitions still cover them.
void retain_removed_partitions(RelationDescriptor& table, const RelationDescriptor& stored_table) {
  const Partitioning& stored = stored_table.partitioning;
  if (!table.partitioning || !stored) return;
  PartitionTree tree = table.partitioning.get_tree();
  const auto retain_rows = [&](uint32_t storage_number, uint32_t oid,
                               std::vector<RelationId> index_ids) {
    if (table.partitioning.find_leaf(storage_number) != nullptr ||
        std::ranges::count(tree.retired_rows, storage_number, &RetiredRows::storage_number) > 0)
      return;
    while (table.partitioning.find_partition(oid) == nullptr)
      oid = stored.get_partition(oid).parent_oid;
    tree.retired_rows.push_back({storage_number, oid, std::nullopt, std::move(index_ids)});
  };
  for (const Partition& partition : stored.get_tree().partitions) {
    if (partition.is_leaf())
      retain_rows(partition.storage_number, partition.oid,
                  list_index_ids(stored_table, partition.oid));
  }
  for (const RetiredRows& rows : stored.get_tree().retired_rows)
    retain_rows(rows.storage_number, rows.ancestor_oid, rows.index_ids);
  table.partitioning = Partitioning(std::move(tree));
}

// Changes the shards from `table` to `successor`, which is null if the table is dropped.
Task<> replace_table_storage(SessionContext& session, const RelationDescriptor& table,
                             RelationDescriptor* successor) {
  if (successor == nullptr || successor->id != table.id)
    co_return co_await drop_from_shards(session, table);
  // A revocation of locks can have replaced the source's version.
  successor->version = session.catalog.allocate_version();
  co_await change_table_storage(session, table, {table.id, table.version, successor->version});
  const std::vector<RelationVersion> retained_storage = list_index_storage(*successor);
  for (const auto& [id, version] : list_index_storage(table)) {
    const auto retained = std::ranges::find(retained_storage, id, &RelationVersion::relation_id);
    // An index that becomes invalid loses its relation too.
    if (retained == retained_storage.end() || retained->version != version)
      co_await change_table_storage(session, table, {id, version, /*new_version=*/0});
  }
}

// Locks and returns the entry that `successor` replaces, if any. `successor` can be null.
Task<DescriptorPtr> retire_entry(SessionContext& session, CatalogKey key,
                                 RelationDescriptor* successor) {
  DescriptorPtr entry = co_await session.catalog.lock_entry(std::move(key));
  // The entries of indexes and partitions change with their table's.
  if (!entry || entry->kind == RelationKind::kIndex || entry->is_partition()) co_return nullptr;
  entry = co_await exclude_table_readers(session, entry);
  if (successor != nullptr) successor->lock_revocation_count = entry->lock_revocation_count;
  if (entry->kind == RelationKind::kTable)
    co_await replace_table_storage(session, *entry, successor);
  co_return entry;
}

}  // namespace

Task<> list_all_tables(SessionContext& session, proto::BackupResponse& response) {
  for (const DescriptorPtr& database : co_await session.catalog.list_entries(0)) {
    for (const DescriptorPtr& entry : co_await session.catalog.list_entries(database->oid)) {
      if (entry->kind == RelationKind::kTable)
        response.add_tables(encode_relation_descriptor(*entry));
    }
  }
}

Task<> replay_rows(SessionContext& session, const BackupRequest::ReplayRows& request) {
  using enum IndexTaskNode::Kind;
  const auto table = std::make_shared<RelationDescriptor>(
      request.table().empty() ? make_sequence_state_table()
                              : decode_relation_descriptor(request.table()));
  IndexTaskNode task{request.is_insertion() ? kReplayInsertions : kReplay, {}};
  if (!request.table().empty()) {
    const DescriptorPtr stored =
        co_await session.catalog.find_entry(get_oid_key(*table), CatalogStore::Source::kCatalog);
    if (!stored || stored->id != table->id) throw make_undefined_table_error({.name = table->name});
    table->version = stored->version;
    retain_removed_partitions(*table, *stored);
    co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
      task.indexes = bind_retained_indexes(*table, *stored, context);
    });
  }
  ValuesNode inputs;
  for (const auto& [shard_id, input] : request.inputs()) {
    if (shard_id >= session.loop.cluster_view.get_shard_count())
      throw SqlError(SqlState::kUndefinedObject, "shard {} does not exist", shard_id);
    inputs.rows.push_back({make_constant(Value::from_integer(shard_id), TypeId::kInt8),
                           make_constant(Value::from_string(input), TypeId::kBytea)});
  }
  if (inputs.rows.empty()) co_return;
  PlanNodePtr fragment =
      make_plan_node(std::move(task), make_plan_node(ScanNode{.relation = table}));
  co_await session.transaction.run_plan(create_internal_plan(
      make_plan_node(KeyedGatherNode{}, make_plan_node(std::move(inputs)), std::move(fragment))));
}

Task<> replay_entries(SessionContext& session, const BackupRequest::ReplayEntries& request) {
  std::vector<DescriptorPtr> old_entries;
  std::vector<DescriptorPtr> new_entries;
  for (const std::string& bytes : request.descriptors()) {
    const auto entry = std::make_shared<RelationDescriptor>(decode_relation_descriptor(bytes));
    if (entry->kind == RelationKind::kRoleList) {
      // Every change of privileges replaces it, and each loop must notice that.
      co_await session.access.overwrite_roles(parse_backup_message<proto::RoleList>(
          entry->get_definition<RoleListDefinition>().encoded_roles));
      continue;
    }
    entry->lock_revocation_count = 0;
    old_entries.push_back(co_await retire_entry(session, get_oid_key(*entry), entry.get()));
    new_entries.push_back(entry);
  }
  for (const uint32_t oid : request.deleted_oids()) {
    CatalogKey key{.database_oid = request.database_oid(), .oid = oid};
    old_entries.push_back(co_await retire_entry(session, std::move(key), nullptr));
  }
  std::erase(old_entries, nullptr);
  co_await session.catalog.overwrite_entries(old_entries, new_entries);
}

}  // namespace tessera
