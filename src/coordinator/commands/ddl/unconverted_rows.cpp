#include "coordinator/commands/ddl/unconverted_rows.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <optional>
#include <vector>

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/enum_label_log.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/binder/binding_context.h"
#include "sql/parser/parser.h"
#include "sql/plan/row_batch.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Plans a query of the keys that save_missing_rows selects.
Task<std::shared_ptr<const StatementPlan>> plan_missing_keys(
    SessionContext& session, const RelationDescriptor& table, const RelationDescriptor& relation,
    std::span<const ShardId> shard_ids, std::span<const uint32_t> column_indexes) {
  std::vector<DescriptorPtr> tables;
  const auto add_scan = [&](RelationDescriptor input) {
    std::vector<std::string> digests;
    for (const uint32_t index : column_indexes) {
      digests.push_back(fmt::format("pg_catalog.md5({}::pg_catalog.text)",
                                    format_name(input.columns[index].name)));
    }
    input.schema = fmt::format("input_{}", tables.size());
    // The global entries can be incomplete.
    input.primary_key.clear();
    tables.push_back(std::make_shared<RelationDescriptor>(strip_table(std::move(input))));
    return fmt::format(
        "SELECT {} AS key, pg_catalog.md5(ARRAY[{}]::pg_catalog.text) AS digest FROM {}",
        kRowKeyColumnName, absl::StrJoin(digests, ", "),
        format_qualified_name(tables.back()->get_qualified_name()));
  };
  std::vector<std::string> scans;
  for (const ShardId shard_id : shard_ids)
    scans.push_back(add_scan(select_relation_shard(relation, shard_id)));
  std::string text = fmt::format(
      "SELECT key FROM ({0} OFFSET 0) old_rows WHERE digest IN (SELECT digest FROM ({0} OFFSET 0) "
      "old_rows EXCEPT ALL SELECT digest FROM ({1} OFFSET 0) new_rows)",
      absl::StrJoin(scans, " UNION ALL "), add_scan(table));
  return plan_keyed_query(session, std::move(text), std::move(tables));
}

// Returns nothing if the result of `plan` exceeds kMaxListedKeyBytes.
Task<std::optional<std::vector<std::string>>> read_keys(SessionContext& session,
                                                        std::shared_ptr<const StatementPlan> plan) {
  const std::unique_ptr<StatementExecution> execution =
      session.transaction.start_plan(std::move(plan), {});
  execution->exclude_suspension();
  std::vector<std::string> keys;
  size_t key_bytes = 0;
  RowBatch batch;
  for (bool has_more_rows = true; has_more_rows;) {
    has_more_rows = co_await execution->read_rows(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count() && key_bytes <= kMaxListedKeyBytes;
         ++index)
      key_bytes += keys.emplace_back(batch.get_row(index).front().get_string()).size();
  }
  if (key_bytes > kMaxListedKeyBytes) co_return std::nullopt;
  co_return keys;
}

}  // namespace

Task<> save_unconverted_rows(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                             SavedTypes types, std::span<const std::string> keys) {
  if (shard_ids.empty()) co_return;
  RelationDescriptor saved{
      .schema = table.schema, .database_oid = table.database_oid, .owner_oid = table.owner_oid};
  saved.name = co_await session.catalog.choose_relation_name(table.schema, table.name,
                                                             /*column=*/"", "unconverted");
  RelationDescriptor source = relation;
  // Its rows can have later labels.
  for (const TypeId type : list_used_types(relation)) {
    if (!is_enum_type(type)) continue;
    EnumDefinition definition = get_enum_definition(type);
    const RelationDescriptor entry{.name = definition.name,
                                   .oid = get_type_entry_oid(type),
                                   .database_oid = table.database_oid};
    co_await add_recorded_labels(session, entry, definition);
    const TypeId later_type = intern_enum_type(std::move(definition));
    for (ColumnDescriptor& column : source.columns)
      column.type = replace_type_version(column.type, later_type);
  }
  ColumnValues values;
  for (const ColumnDescriptor& column : relation.columns) {
    const bool keeps_type =
        types == SavedTypes::kBuiltIn && !column.is_dropped && !is_defined_type(column.type.id);
    values[saved.columns.size()] =
        format_name(column.name) + (keeps_type ? "" : "::pg_catalog.text");
    saved.columns.push_back({.name = column.name,
                             .type = keeps_type ? column.type.id : TypeId::kText,
                             .is_dropped = column.is_dropped});
  }
  assign_relation_id(session, saved);
  assign_single_shard(session, saved);
  const DescriptorPtr stored = co_await session.catalog.insert_entry(std::move(saved));
  co_await create_on_shards(session, *stored);
  // A replay has the settings of its rewrite, which can round floating-point values.
  const SessionSettings initial_settings = session.settings;
  session.settings.change_setting("extra_float_digits", "1", /*is_local=*/true);
  const RowCopyOptions options{.selected_keys = keys};
  for (const ShardId shard_id : shard_ids) {
    co_await session.transaction.run_plan(co_await plan_row_copy(
        session, select_relation_shard(source, shard_id), *stored, values, options));
  }
  session.settings = initial_settings;
  spdlog::warn(R"(saving in table "{}" the rows that cannot be converted for table "{}")",
               stored->name, table.name);
}

Task<> save_missing_rows(SessionContext& session, const RelationDescriptor& table,
                         const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                         SavedTypes types, std::span<const uint32_t> column_indexes) {
  if (shard_ids.empty()) co_return;
  std::optional<std::vector<std::string>> keys;
  try {
    if (!column_indexes.empty()) {
      auto plan = co_await plan_missing_keys(session, table, relation, shard_ids, column_indexes);
      keys = co_await read_keys(session, std::move(plan));
    }
  } catch (const SqlError& error) {
    // Another attempt would repeat these two errors, and the table is refused until one succeeds.
    if (is_repeatable_failure(error) && error.sqlstate != SqlState::kOutOfMemory &&
        error.cause != ErrorCause::kOtherTypeVersion)
      throw;
    spdlog::warn(R"(could not compare table "{}" with its former rows: {})", table.name,
                 error.message);
  }
  if (!keys) {
    co_await save_unconverted_rows(session, table, relation, shard_ids, types);
  } else if (!keys->empty()) {
    co_await save_unconverted_rows(session, table, relation, shard_ids, types, *keys);
  }
}

}  // namespace tessera
