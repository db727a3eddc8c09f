#include "coordinator/schema/catalog/catalog_plans.h"

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "storage/change_index.h"

namespace tessera {

std::shared_ptr<const StatementPlan> plan_internal_statement(
    std::string_view text, std::initializer_list<RelationDescriptor> tables) {
  std::vector<std::shared_ptr<const RelationDescriptor>> descriptors;
  std::vector<std::string> search_path;
  for (const RelationDescriptor& table : tables) {
    descriptors.push_back(std::make_shared<RelationDescriptor>(table));
    search_path.push_back(table.schema);
  }
  return plan_statement(parse_statements(text).front(),
                        {.tables = descriptors, .search_path = search_path})
      .plan;
}

RelationDescriptor make_catalog_table(
    RelationId id, const std::string& name, uint32_t key_size,
    std::initializer_list<std::pair<const char*, TypeId>> columns) {
  RelationDescriptor table{.id = id, .name = name, .primary_key_name = name + "_pkey"};
  for (const auto& [column_name, type] : columns)
    table.columns.push_back({.name = column_name, .type = type, .is_not_null = true});
  for (uint32_t index = 0; index < key_size; ++index) table.primary_key.push_back(index);
  return table;
}

RelationDescriptor make_sequence_state_table() {
  RelationDescriptor sequences{.id = kSequenceStateRelationId,
                               .name = "tessera_sequences",
                               .primary_key = {0},
                               .primary_key_name = "tessera_sequences_pkey",
                               .placement = {.kind = RelationPlacement::Kind::kHashDistributed}};
  for (const char* name : {"id", "reset_count", "base", "reserved_count"}) {
    sequences.columns.push_back({.name = name, .type = TypeId::kInt8, .is_not_null = true});
  }
  return sequences;
}

RelationDescriptor make_record_table() {
  using enum TypeId;
  return make_catalog_table(
      kRecordRelationId, "tessera_catalog", 3,
      {{"database_oid", kInt8}, {"schema", kText}, {"name", kText}, {"descriptor", kBytea}});
}

CatalogPlans::CatalogPlans() {
  using enum TypeId;
  const std::initializer_list<RelationDescriptor> tables = {
      make_catalog_table(kObjectRelationId, "tessera_objects", 2,
                         {{"database_oid", kInt8}, {"oid", kInt8}, {"descriptor", kBytea}}),
      make_catalog_table(kNameRelationId, "tessera_names", 4,
                         {{"database_oid", kInt8},
                          {"schema", kText},
                          {"name", kText},
                          {"qualifier", kText},
                          {"oid", kInt8}}),
      make_catalog_table(kDependencyRelationId, "tessera_dependencies", 3,
                         {{"database_oid", kInt8}, {"referenced_oid", kInt8}, {"oid", kInt8}}),
      make_record_table()};
  const auto plan_text = [&](std::string_view text) {
    return plan_internal_statement(text, tables);
  };

  const std::string object_key = " WHERE database_oid = $1 AND oid = $2";
  const std::string object_query = "SELECT descriptor FROM tessera_objects" + object_key;
  select_object = plan_text(object_query);
  lock_object_for_update = plan_text(object_query + " FOR UPDATE");
  lock_object_for_no_key_update = plan_text(object_query + " FOR NO KEY UPDATE");
  try_lock_object = plan_text(object_query + " FOR NO KEY UPDATE SKIP LOCKED");
  lock_object_for_share = plan_text(object_query + " FOR SHARE");
  lock_object_for_key_share =
      plan_text("SELECT FROM tessera_objects" + object_key + " FOR KEY SHARE");
  insert_object = plan_text("INSERT INTO tessera_objects VALUES ($1, $2, $3)");
  update_object = plan_text("UPDATE tessera_objects SET descriptor = $3" + object_key);
  delete_object = plan_text("DELETE FROM tessera_objects" + object_key);
  select_objects = plan_text("SELECT descriptor FROM tessera_objects WHERE database_oid = $1");
  select_max_oid = plan_text("SELECT coalesce(max(oid), 0) FROM tessera_objects");
  select_objects_containing = plan_text(
      "SELECT descriptor FROM tessera_objects WHERE position($1::bytea IN descriptor) > 0 "
      "OR position($2::bytea IN descriptor) > 0 OR position($3::bytea IN descriptor) > 0");
  select_digest = plan_text(
      "SELECT sum(tessera_hash(descriptor)) FROM tessera_objects WHERE database_oid = $1");
  select_large_entry_size = plan_text(
      "SELECT coalesce(sum(length(descriptor)), 0) FROM tessera_objects "
      "WHERE length(descriptor) > $1");

  const std::string object_join = " JOIN tessera_objects USING (database_oid, oid)";
  const std::string name_key =
      " WHERE database_oid = $1 AND schema = $2 AND name = $3 AND qualifier = $4";
  select_named_object = plan_text("SELECT descriptor FROM tessera_names" + object_join + name_key);
  select_name = plan_text("SELECT oid FROM tessera_names" + name_key);
  select_overloads = plan_text(
      "SELECT oid FROM tessera_names "
      "WHERE database_oid = $1 AND schema = $2 AND name = $3 AND qualifier > ''");
  insert_name = plan_text("INSERT INTO tessera_names VALUES ($1, $2, $3, $4, $5)");
  delete_name = plan_text("DELETE FROM tessera_names" + name_key);
  select_temporary_schemas = plan_text(
      "SELECT database_oid, name FROM tessera_names "
      "WHERE database_oid > 0 AND schema = '' AND name LIKE 'pg\\_temp%'");

  const std::string referenced_key = " WHERE database_oid = $1 AND referenced_oid = $2";
  select_dependents =
      plan_text("SELECT descriptor FROM tessera_dependencies" + object_join + referenced_key);
  insert_dependency = plan_text("INSERT INTO tessera_dependencies VALUES ($1, $2, $3)");
  delete_dependency =
      plan_text("DELETE FROM tessera_dependencies" + referenced_key + " AND oid = $3");

  RelationDescriptor definition_log =
      make_catalog_table(kDefinitionLogId, "tessera_definition_log", 0,
                         {{"database_oid", kInt8},
                          {"oid", kInt8},
                          {"number", kInt8},
                          {"descriptor", kBytea},
                          {"hides_writes", kBool}});
  definition_log.primary_key_name.clear();
  insert_definition_change = plan_internal_statement(
      "INSERT INTO tessera_definition_log VALUES ($1, $2, $3, $4, $5)", {definition_log});

  const std::string query = "SELECT descriptor FROM tessera_catalog";
  lock_setup_record = plan_text(
      "INSERT INTO tessera_catalog VALUES (-1, '', '', '') "
      "ON CONFLICT (database_oid, schema, name) DO UPDATE SET descriptor = ''");
  select_legacy_entries = plan_text(query + " WHERE database_oid >= 0");
  select_legacy_databases = plan_text(query + " WHERE database_oid = 0");
  delete_legacy_entries = plan_text("DELETE FROM tessera_catalog WHERE database_oid >= 0");

  // The database OID -2 is that of ddl/staging_records.cpp.
  insert_announcement = plan_text(
      "INSERT INTO tessera_catalog VALUES (-3, $1::int8::text, $2::int8::text, '') "
      "ON CONFLICT DO NOTHING");
  delete_announcement = plan_text(
      "DELETE FROM tessera_catalog "
      "WHERE database_oid = -3 AND schema = $1::int8::text AND name = $2::int8::text");
  select_announcements =
      plan_text("SELECT schema::int8, name::int8 FROM tessera_catalog WHERE database_oid = -3");
  raise_map_version = plan_text(
      "INSERT INTO tessera_catalog AS stored VALUES (-4, '', '', $1) "
      "ON CONFLICT (database_oid, schema, name) DO UPDATE SET descriptor = $1 "
      "WHERE stored.descriptor < $1");
  select_map_version = plan_text(query + " WHERE database_oid = -4 AND schema = '' AND name = ''");
  // Releases up to 0.8 have left a row under each of -5 and -7, and -8 is that of
  // backup_records.cpp.
  append_to_change_log = plan_text(R"(
      INSERT INTO tessera_catalog AS stored VALUES (-9, '', '', $2::bytea), (-9, $5::text, '', $1::bytea)
      ON CONFLICT (database_oid, schema, name) DO UPDATE SET descriptor = CASE
        WHEN stored.schema <> '' OR stored.descriptor < $3::bytea THEN excluded.descriptor
        ELSE decode(lpad((encode(substr(stored.descriptor, 1, 20), 'escape')::int8 +
                          length($1))::text, 20, '0'), 'escape') ||
             substr(stored.descriptor || $1,
                    greatest(20, length(stored.descriptor) + length($1) - $4::int4) + 1) END
      RETURNING schema, substr(descriptor, 1, 20))");
  select_change_log =
      plan_text("SELECT schema, descriptor FROM tessera_catalog WHERE database_oid = -9");
  delete_pending_change = plan_text(
      "DELETE FROM tessera_catalog WHERE database_oid = -9 AND schema = $1 AND name = ''");
  insert_uncommitted_sequence = plan_text(
      "INSERT INTO tessera_catalog VALUES (-6, $1::int8::text, "
      "$2::int8::text || ' ' || $3::int8::text || ' ' || $4::int8::text, '') "
      "ON CONFLICT DO NOTHING");
  delete_uncommitted_sequence =
      plan_text("DELETE FROM tessera_catalog WHERE database_oid = -6 AND schema = $1::int8::text");
  select_uncommitted_sequences = plan_text(
      "SELECT schema::int8, split_part(name, ' ', 1)::int8, split_part(name, ' ', 2)::int8, "
      "split_part(name, ' ', 3)::int8 FROM tessera_catalog WHERE database_oid = -6");

  const RelationDescriptor sequences = make_sequence_state_table();
  reserve_sequence_values = plan_internal_statement(
      "INSERT INTO tessera_sequences AS stored VALUES ($1, 0, $2, $3::int8 + $4) "
      "ON CONFLICT (id) DO UPDATE "
      "SET reserved_count = stored.reserved_count + "
      "CASE WHEN stored.reset_count < 0 THEN 0 ELSE $3 END "
      "RETURNING reset_count, base, reserved_count",
      {sequences});
  reset_sequence = plan_internal_statement(
      "INSERT INTO tessera_sequences AS stored VALUES ($1, 1, $2, $3) ON CONFLICT (id) DO UPDATE "
      "SET reset_count = stored.reset_count + 1, base = $2, reserved_count = $3 "
      "RETURNING reset_count",
      {sequences});
  select_sequence_state = plan_internal_statement(
      "SELECT reset_count, base, reserved_count FROM tessera_sequences WHERE id = $1", {sequences});
  delete_sequence_state =
      plan_internal_statement("DELETE FROM tessera_sequences WHERE id = $1", {sequences});
  select_retired_sequences = plan_internal_statement(
      "SELECT id FROM tessera_sequences WHERE reset_count < 0", {sequences});
  revive_sequence = plan_internal_statement(
      "UPDATE tessera_sequences SET reset_count = 0 WHERE id = $1 AND reset_count < 0",
      {sequences});
  retire_sequence = plan_internal_statement(
      "INSERT INTO tessera_sequences VALUES ($1, -1e18, $2, $3) ON CONFLICT (id) DO UPDATE "
      "SET reset_count = -1e18 RETURNING reset_count, base, reserved_count",
      {sequences});
}

}  // namespace tessera
