// The views of pg_catalog that describe relations.

#include <absl/strings/str_join.h>

#include "catalog/row_expiry.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/state/session_context.h"
#include "sql/functions/quoting.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

using Kind = RelationObject::Kind;

void write_tables(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (table.kind != Kind::kTable || table.is_materialized_view()) continue;
    rows.add_values({table.schema->name,
                     table.name,
                     catalog.get_owner_name(table),
                     {},
                     table.has_indexes(),
                     false,
                     table.has_triggers(),
                     table.descriptor->has_row_security});
  }
}

// The counters are not kept, and are NULL.
void write_table_statistics(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (table.kind != Kind::kTable) continue;
    rows.add_values({oid, table.schema->name, table.name});
  }
}

void write_indexes(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, index] : catalog.get_objects().relations) {
    if (index.kind != Kind::kIndex) continue;
    rows.add_values({index.schema->name,
                     index.descriptor->name,
                     index.name,
                     {},
                     format_index(catalog, index, /*is_pretty=*/false)});
  }
}

void write_views(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, view] : catalog.get_objects().relations) {
    if (view.kind != Kind::kView) continue;
    rows.add_values({view.schema->name, view.name, catalog.get_owner_name(view)});
    if (!view.is_system()) rows.set_fields({{"definition", format_view(catalog, view)}});
  }
}

void write_materialized_views(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, view] : catalog.get_objects().relations) {
    if (!view.is_materialized_view()) continue;
    rows.add_values({view.schema->name,
                     view.name,
                     catalog.get_owner_name(view),
                     {},
                     view.has_indexes(),
                     view.descriptor->get_view().is_populated,
                     format_view(catalog, view)});
  }
}

// Returns NULL if the sequence is unused or unreadable, or has been dropped since the snapshot.
Task<Value> fetch_last_value(SessionContext& session, const RelationDescriptor& sequence) {
  try {
    const SequencePosition position =
        co_await read_sequence_position(session, {.oid = sequence.oid}, /*follows_name=*/false);
    if (position.is_called) co_return Value::from_integer(position.last_value);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kUndefinedTable &&
        error.sqlstate != SqlState::kInsufficientPrivilege &&
        error.sqlstate != SqlState::kInvalidSchemaName)
      throw;
  }
  co_return Value();
}

Task<> write_sequences(SessionContext& session, SystemRows& rows) {
  const auto reader = co_await session.system_catalog.load_reader();
  const CatalogReader& catalog = *reader;
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    const auto* sequence = relation.descriptor->find_sequence();
    if (!sequence) continue;
    const Value last_value = co_await fetch_last_value(session, *relation.descriptor);
    rows.add_values({relation.schema->name, relation.name, catalog.get_owner_name(relation),
                     make_oid_alias(get_type_oid(sequence->type), format_type_name(sequence->type)),
                     sequence->start_value, sequence->min_value, sequence->max_value,
                     sequence->increment, sequence->is_cyclic, sequence->cache_size, last_value});
  }
}

// Returns the statements that give `table` the properties that PostgreSQL does not have.
std::vector<std::string> list_distribution_commands(const RelationObject& table) {
  const RelationDescriptor& descriptor = *table.descriptor;
  const std::string name = format_with_schema(*table.schema, table.name);
  std::vector<std::string> commands;
  // It gets them from its root.
  if (descriptor.is_partition()) return commands;
  if (descriptor.is_hash_distributed()) {
    commands.push_back(fmt::format(
        "SELECT create_distributed_table({}, {})", quote_literal(name),
        quote_literal(descriptor.columns[descriptor.placement.distribution_column].name)));
  } else if (descriptor.placement.is_reference) {
    commands.push_back(fmt::format("SELECT create_reference_table({})", quote_literal(name)));
  }
  for (uint32_t index = 0; index < descriptor.columns.size(); ++index) {
    const ColumnDescriptor& column = descriptor.columns[index];
    if (!column.is_escrow || column.is_dropped || descriptor.is_key_column(index)) continue;
    commands.push_back(fmt::format("ALTER TABLE {} ALTER COLUMN {} SET (escrow = true)", name,
                                   quote_identifier(column.name)));
  }
  if (const auto expiry = parse_row_expiry(descriptor)) {
    commands.push_back(fmt::format("ALTER TABLE {} SET ({} = {}, {} = {})", name,
                                   kExpiryColumnOption,
                                   quote_literal(descriptor.columns[expiry->column_index].name),
                                   kExpiryAgeOption, quote_literal(expiry->age)));
  }
  return commands;
}

void write_distributions(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (table.kind != Kind::kTable || table.is_system()) continue;
    const RelationPlacement& placement = table.descriptor->placement;
    rows.add_row(
        {{"table_name", make_oid_alias(oid, catalog.format_relation(table))},
         {"command", make_optional_text(absl::StrJoin(list_distribution_commands(table), "; "))}});
    if (table.descriptor->is_hash_distributed()) {
      rows.set_fields(
          {{"table_type", "distributed"},
           {"distribution_column", table.descriptor->columns[placement.distribution_column].name}});
    } else {
      rows.set_fields({{"table_type", placement.is_reference ? "reference" : "local"},
                       {"shard_id", placement.shard_id}});
    }
  }
}

}  // namespace

void add_system_views(SystemTableList& list) {
  list.add_view(
      kSystemSchemaName, "pg_tables",
      "schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool, "
      "hasrules bool, hastriggers bool, rowsecurity bool",
      write_tables);
  list.add_view(kSystemSchemaName, "pg_indexes",
                "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
                write_indexes);
  list.add_view(
      kSystemSchemaName, "pg_matviews",
      "schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool, "
      "ispopulated bool, definition text",
      write_materialized_views);
  list.add_view(kSystemSchemaName, "pg_views",
                "schemaname name, viewname name, viewowner name, definition text", write_views);
  list.add_session_view(
      "pg_sequences",
      "schemaname name, sequencename name, sequenceowner name, data_type regtype, "
      "start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool, "
      "cache_size int8, last_value int8",
      write_sequences);
  list.add_view(
      kSystemSchemaName, "pg_statio_all_tables",
      "relid oid, schemaname name, relname name, heap_blks_read int8, heap_blks_hit int8, "
      "idx_blks_read int8, idx_blks_hit int8, toast_blks_read int8, toast_blks_hit int8, "
      "tidx_blks_read int8, tidx_blks_hit int8",
      write_table_statistics);
  list.add_view(kSystemSchemaName, "tessera_tables",
                "table_name regclass, table_type text, distribution_column name, "
                "shard_id int8, command text",
                write_distributions);
}

}  // namespace tessera
