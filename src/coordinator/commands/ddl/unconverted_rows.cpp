#include "coordinator/commands/ddl/unconverted_rows.h"

#include <spdlog/spdlog.h>

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/enum_label_log.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/parser/parser.h"
#include "types/type_dependencies.h"

namespace tessera {

Task<> save_unconverted_rows(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                             std::span<const std::string> keys) {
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
    values[saved.columns.size()] = format_name(column.name) + "::pg_catalog.text";
    saved.columns.push_back(
        {.name = column.name, .type = TypeId::kText, .is_dropped = column.is_dropped});
  }
  assign_relation_id(session, saved);
  assign_single_shard(session, saved);
  const DescriptorPtr stored = co_await session.catalog.insert_entry(std::move(saved));
  co_await create_on_shards(session, *stored);
  const RowCopyOptions options{.selected_keys = keys};
  for (const ShardId shard_id : shard_ids) {
    co_await session.transaction.run_plan(co_await plan_row_copy(
        session, select_relation_shard(source, shard_id), *stored, values, options));
  }
  spdlog::warn(R"(saving in table "{}" the rows that cannot be converted for table "{}")",
               stored->name, table.name);
}

}  // namespace tessera
