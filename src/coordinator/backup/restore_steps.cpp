#include "coordinator/backup/restore_steps.h"

#include "catalog/table_indexes.h"
#include "changes/block_load.h"
#include "coordinator/backup/backup_records.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_storage.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/catalog_setup.h"
#include "sql/plan/index_nodes.h"

namespace tessera {
namespace {

using proto::BackupRequest;

constexpr const char* kRestoreRecordName = "restore";

std::string make_step_record_name(std::string_view step_name) {
  return fmt::format("{} {}", kRestoreRecordName, step_name);
}

SqlError make_used_cluster_error(std::string_view reason) {
  return {SqlState::kObjectNotInPrerequisiteState, "a restore needs a new cluster, but {}", reason};
}

DescriptorPtr decode_restored_entry(std::string_view bytes) {
  return std::make_shared<RelationDescriptor>(decode_relation_descriptor(bytes));
}

// Throws unless `entry` is a database, or has nothing that a user has created.
void require_unused_entry(const RelationDescriptor& entry) {
  if (entry.kind == RelationKind::kRoleList) {
    const RoleDirectory roles(entry.get_definition<RoleListDefinition>().encoded_roles, "");
    for (const proto::Role& role : roles.get_list().roles()) {
      if (role.oid() >= kInitialDatabaseOid)
        throw make_used_cluster_error(fmt::format(R"(it has the role "{}")", role.name()));
    }
  } else if (entry.kind != RelationKind::kDatabase &&
             (entry.kind != RelationKind::kSchema ||
              (entry.oid != make_public_schema(0).oid && !is_temporary_schema(entry.name)))) {
    throw make_used_cluster_error(fmt::format(R"(it has the object "{}")", entry.name));
  }
}

// Returns all entries of the catalog, after require_unused_entry.
Task<std::vector<DescriptorPtr>> list_unused_entries(SessionContext& session) {
  co_await session.catalog.initialize_catalog();
  std::vector<DescriptorPtr> entries = co_await session.catalog.CatalogStore::list_entries(0);
  std::vector<uint32_t> database_oids{kRoleListDatabaseOid};
  for (const DescriptorPtr& database : entries) database_oids.push_back(database->oid);
  for (const uint32_t oid : database_oids) {
    for (DescriptorPtr& entry : co_await session.catalog.CatalogStore::list_entries(oid)) {
      require_unused_entry(*entry);
      entries.push_back(std::move(entry));
    }
  }
  co_return entries;
}

// Coordinators select the first database by their --database, and a restore drops no database.
void check_restored_databases(std::span<const DescriptorPtr> entries,
                              const BackupRequest::BeginRestore& request) {
  std::map<std::string, uint32_t> restored_oids;
  for (const std::string& bytes : request.databases()) {
    const RelationDescriptor database = decode_relation_descriptor(bytes);
    restored_oids[database.name] = database.oid;
  }
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind != RelationKind::kDatabase) continue;
    if (entry->oid == kInitialDatabaseOid && restored_oids[entry->name] != kInitialDatabaseOid) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(the source's first database is not "{}")", entry->name)
          .with_detail("Start the new cluster with the source's --database.");
    }
    if (entry->oid > kInitialDatabaseOid && !restored_oids.contains(entry->name))
      throw make_used_cluster_error(fmt::format(R"(it has the database "{}")", entry->name));
  }
}

Task<> add_sequence_state(SessionContext& session, const proto::SequenceState& state) {
  Row parameters{Value::from_integer(static_cast<int64_t>(state.id())),
                 Value::from_integer(state.base()), Value::from_integer(state.reserved_count()),
                 Value::from_integer(0)};
  co_await session.transaction.run_plan(session.loop.catalog_plans.reserve_sequence_values,
                                        std::move(parameters));
}

// The source itself can still have rows and cached descriptors of the relations that it dropped.
Task<> reject_source_cluster(SessionContext& session, const BackupRequest::BeginRestore& request) {
  if (request.cluster_name() != session.loop.options.node.cluster_name) co_return;
  for (const proto::SequenceState& counter : request.counters()) {
    Row key{Value::from_integer(static_cast<int64_t>(counter.id()))};
    if (co_await session.transaction.run_plan(session.loop.catalog_plans.select_sequence_state,
                                              std::move(key)))
      throw make_used_cluster_error("it has the source's name and has had objects");
  }
}

}  // namespace

Task<std::optional<proto::RestoreState>> read_restore_state(SessionContext& session) {
  const auto record = co_await read_backup_record(session, kRestoreRecordName);
  if (!record) co_return std::nullopt;
  if (co_await read_backup_record(session, make_step_record_name(kCatalogStepName)))
    throw make_used_cluster_error("it has been restored already");
  co_return parse_backup_message<proto::RestoreState>(*record);
}

Task<> begin_restore(SessionContext& session, const BackupRequest::BeginRestore& request) {
  const std::vector<DescriptorPtr> entries = co_await list_unused_entries(session);
  check_restored_databases(entries, request);
  proto::RestoreState new_state = request.state();
  new_state.set_abandonment_version(session.loop.cluster_view.get_map().abandonment_version);
  const std::string state = new_state.SerializeAsString();
  if (!co_await insert_backup_record(session, kRestoreRecordName, state)) {
    co_await reject_abandonment_since_restore(session);
    if (co_await read_backup_record(session, kRestoreRecordName) == state) co_return;
    throw make_used_cluster_error("a restore of another backup or time has begun in it");
  }
  co_await reject_source_cluster(session, request);
  for (const proto::SequenceState& counter : request.counters())
    co_await add_sequence_state(session, counter);
}

Task<bool> begin_restore_step(SessionContext& session, std::string_view name) {
  const bool is_new = co_await insert_backup_record(session, make_step_record_name(name), "");
  co_await reject_abandonment_since_restore(session);
  co_return is_new;
}

Task<> reject_abandonment_since_restore(SessionContext& session) {
  const uint64_t version = session.loop.cluster_view.get_map().abandonment_version;
  if (version == 0) co_return;
  const std::optional<std::string> record =
      co_await read_backup_record(session, kRestoreRecordName);
  if (parse_backup_message<proto::RestoreState>(record.value_or("")).abandonment_version() <
      version)
    throw make_used_cluster_error("a worker of this one was abandoned, so it can have lost rows");
}

Task<> create_restored_table(SessionContext& session, const BackupRequest::CreateTable& request) {
  const RelationDescriptor table = decode_relation_descriptor(request.table());
  std::vector<ShardId> shard_ids =
      list_relation_shards(table, session.loop.cluster_view.get_shard_count());
  std::erase_if(shard_ids, [&](ShardId shard_id) {
    return shard_id < request.first_shard_id() || shard_id >= request.end_shard_id();
  });
  if (shard_ids.empty()) co_return;
  session.transaction.begin_statement();
  co_await session.transaction.get_distributed_transaction().change_relation(
      {table.id, /*old_version=*/0, table.version}, shard_ids);
  if (const RelationId id = table.partitioning.get_tree().attachment_id; id != 0) {
    session.transaction.begin_statement();
    co_await session.transaction.get_distributed_transaction().change_relation(
        {id, /*old_version=*/0, kValidIndexVersion}, shard_ids);
  }
}

Task<> load_restored_rows(SessionContext& session, BackupRequest::LoadRows& request) {
  // Every shard has the built-in relations, whichever tables the blocks are for.
  ShardRequest load{.program = kBlockLoadProgram,
                    .relation = {kSequenceStateRelationId, 0},
                    .takes_locks = true,
                    .is_load = true};
  for (auto& [shard_id, block] : *request.mutable_blocks()) {
    if (shard_id >= session.loop.cluster_view.get_shard_count())
      throw SqlError(SqlState::kUndefinedObject, "shard {} does not exist", shard_id);
    load.shards.push_back({shard_id, std::move(block)});
  }
  if (load.shards.empty()) co_return;
  std::ranges::sort(load.shards, {}, &ShardInput::shard_id);
  co_await run_lock_request(session, std::move(load));
}

Task<> build_restored_index(SessionContext& session, const BackupRequest::BuildIndex& request) {
  const auto table =
      std::make_shared<RelationDescriptor>(decode_relation_descriptor(request.table()));
  // A standby has its own versions of a table.
  const DescriptorPtr stored =
      co_await session.catalog.find_entry(get_oid_key(*table), CatalogStore::Source::kCatalog);
  if (stored && stored->id == table->id) table->version = stored->version;
  const uint32_t position = request.has_position() ? request.position() : BoundIndex::kPrimaryKey;
  if (request.has_position() ? position >= table->indexes.size() : !has_global_primary_key(*table))
    throw SqlError(SqlState::kUndefinedObject, R"(table "{}" has no such index)", table->name);
  const IndexDescriptor index =
      request.has_position() ? table->indexes[position] : make_primary_key_index(*table);
  co_await change_table_storage(session, *table,
                                {index.id, /*old_version=*/0, get_index_storage(index).version});
  // No query reads the others.
  if (index.state == IndexState::kValid) co_await build_index(session, table, position);
}

Task<> clear_unused_catalog(SessionContext& session) {
  const std::vector<DescriptorPtr> entries = co_await list_unused_entries(session);
  co_await write_catalog_rows(session.transaction, session.loop.catalog_plans, entries, {});
  session.transaction.record_catalog_replacement();
}

Task<> insert_restored_entries(SessionContext& session,
                               const BackupRequest::InsertEntries& request) {
  std::vector<DescriptorPtr> entries;
  for (const std::string& bytes : request.descriptors())
    entries.push_back(decode_restored_entry(bytes));
  co_await write_catalog_rows(session.transaction, session.loop.catalog_plans, {}, entries);
  session.transaction.record_catalog_replacement();
  for (const proto::SequenceState& state : request.sequences())
    co_await add_sequence_state(session, state);
}

}  // namespace tessera
