#include "cli/backup/table_restore.h"

#include <fmt/core.h>

#include <algorithm>

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "cli/backup/backup_caller.h"
#include "cli/backup/relation_loading.h"
#include "cli/backup/restore_session.h"
#include "cli/backup/restore_source.h"
#include "coordinator/schema/catalog/session_catalog.h"

namespace tessera::backup {
namespace {

QualifiedName parse_name_option(std::string_view option, const std::string& text,
                                const std::string& default_schema) try {
  const ast::TableName name = parse_table_name(text);
  return {name.schema.empty() ? default_schema : name.schema, name.name};
} catch (const SqlError&) {
  throw std::runtime_error(
      fmt::format(R"(invalid {} "{}": expected TABLE or SCHEMA.TABLE)", option, text));
}

RelationDescriptor read_source_table(const RestorePlan& plan, size_t thread_count,
                                     const std::string& database_name, const QualifiedName& name) {
  const RestoreSource source(plan, thread_count, RestoreSource::Use::kCatalog);
  const auto find_entry = [&](const CatalogKey& key,
                              const std::string& description) -> const RelationDescriptor& {
    for (const auto& [row_key, entry] : source.get_catalog().get_entries()) {
      if ((key.is_name() ? get_name_key(entry) : get_oid_key(entry)) == key) return entry;
    }
    throw std::runtime_error(fmt::format(R"("{}" has no {} at {})", plan.files->get_url(),
                                         description, format_wall_time(plan.point.wall_time())));
  };
  const uint32_t database_oid =
      find_entry({.name = database_name}, fmt::format(R"(database "{}")", database_name)).oid;
  const RelationDescriptor& table = find_entry(
      {database_oid, name.schema, name.name},
      fmt::format(R"(table "{}.{}" in database "{}")", name.schema, name.name, database_name));
  if (table.kind == RelationKind::kPartition) {
    const CatalogKey root_key{.database_oid = database_oid, .oid = table.get_indexed_table_oid()};
    return PartitionProjector(find_entry(root_key, "root of the partition"))
        .project_partition(table.oid);
  }
  if (table.kind != RelationKind::kTable)
    throw std::runtime_error(fmt::format(R"("{}.{}" is not a table)", name.schema, name.name));
  return table;
}

// Returns the row count.
uint64_t load_table_copy(SqlConnection& connection, const RestoreSource& source,
                         const RelationDescriptor& source_table, const RelationDescriptor& table,
                         ShardMapping mapping) {
  create_relation(connection, table, 0, mapping.target_count);
  ProgressMeter progress("Restored", 0);
  RangeLoader loader(connection, mapping, 0, mapping.target_count, &progress,
                     /*renumbers_rows=*/true);
  const std::vector<ShardId> shard_ids = list_relation_shards(source_table, mapping.source_count);
  std::vector<uint32_t> storage_numbers;
  if (source_table.partitioning) {
    storage_numbers =
        source_table.partitioning.list_storage_numbers(source_table.oid, PartitionScope::kSubtree);
  }
  source.read_shards(shard_ids.front(), shard_ids.back() + 1, [&](BlockRow row) {
    if (row.relation_id != source_table.id) return;
    if (source_table.partitioning) {
      if (!std::ranges::binary_search(storage_numbers, decode_storage_number(row.key))) return;
      row.key.remove_prefix(kStorageNumberSize);
    }
    loader.add_row(table, row);
  });
  loader.send_rows();
  progress.print_progress();
  if (has_global_primary_key(table)) load_index(connection, table, std::nullopt);
  for (uint32_t position = 0; position < table.indexes.size(); ++position)
    load_index(connection, table, position);
  return loader.get_row_count();
}

}  // namespace

void restore_table(const BackupOptions& options, const std::string& name,
                   const std::string& new_name) {
  const QualifiedName source_name = parse_name_option("--table", name, "public");
  const QualifiedName target_name = parse_name_option("--as", new_name, source_name.schema);
  const uint32_t shard_count =
      create_sql_caller()(make_request(&proto::BackupRequest::mutable_describe_cluster))
          .shard_count();
  RestoreSession session("");
  const std::string database_name = session.fetch_rows("SELECT current_database()").at(0).at(0);
  const RestorePlan plan = plan_restore(options, {});
  const RelationDescriptor source_table =
      read_source_table(plan, options.thread_count, database_name, source_name);
  const RestoreSource source(plan, options.thread_count, RestoreSource::Use::kTable,
                             source_table.id);
  proto::BackupRequest request;
  request.mutable_insert_table_copy()->set_table(encode_relation_descriptor(source_table));
  request.mutable_insert_table_copy()->set_schema(target_name.schema);
  request.mutable_insert_table_copy()->set_name(target_name.name);
  proto::BackupResponse response;
  uint64_t row_count = 0;
  const auto create_table = [&](SqlConnection& connection) {
    response = send_backup_request(connection, request);
    row_count = load_table_copy(connection, source, source_table,
                                decode_relation_descriptor(response.table()),
                                {plan.base.shard_count(), shard_count});
  };
  if (const auto refusal = session.try_transaction(create_table, /*has_skipped_ids=*/false))
    throw std::runtime_error(refusal->what());
  for (const std::string& notice : response.notices()) fmt::print(stderr, "Note: {}\n", notice);
  fmt::print(stderr, "Table {} has the {} rows that {} had at {}\n",
             format_qualified_name(target_name), row_count, format_qualified_name(source_name),
             format_wall_time(plan.point.wall_time()));
}

}  // namespace tessera::backup
