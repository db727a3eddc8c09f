#include "coordinator/schema/catalog/catalog_plans.h"

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"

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

CatalogPlans::CatalogPlans() {
  const RelationDescriptor catalog{
      .id = kCatalogRelationId,
      .name = "tessera_catalog",
      .columns = {{.name = "database_oid", .type = TypeId::kInt8, .is_not_null = true},
                  {.name = "schema", .type = TypeId::kText, .is_not_null = true},
                  {.name = "name", .type = TypeId::kText, .is_not_null = true},
                  {.name = "descriptor", .type = TypeId::kBytea, .is_not_null = true}},
      .primary_key = {0, 1, 2},
      .primary_key_name = "tessera_catalog_pkey"};
  const auto plan_text = [&](std::string_view text) {
    return plan_internal_statement(text, {catalog});
  };
  const std::string key_condition = " WHERE database_oid = $1 AND schema = $2 AND name = $3";
  const std::string query = "SELECT descriptor FROM tessera_catalog";
  select_row = plan_text(query + key_condition);
  lock_row = plan_text(query + key_condition + " FOR UPDATE");
  try_lock_row = plan_text(query + key_condition + " FOR UPDATE SKIP LOCKED");
  share_row = plan_text(query + key_condition + " FOR KEY SHARE");
  insert_row = plan_text("INSERT INTO tessera_catalog VALUES ($1, $2, $3, $4)");
  update_row = plan_text("UPDATE tessera_catalog SET descriptor = $4" + key_condition);
  delete_row = plan_text("DELETE FROM tessera_catalog" + key_condition);
  select_rows = plan_text(query + " WHERE database_oid = $1");
  select_digest = plan_text(
      "SELECT sum(tessera_hash(descriptor)) FROM tessera_catalog WHERE database_oid = $1");
  select_large_entry_size = plan_text(
      "SELECT coalesce(sum(length(descriptor)), 0) FROM tessera_catalog "
      "WHERE database_oid >= 0 AND length(descriptor) > $1");
  select_temporary_schemas =
      plan_text(query + " WHERE database_oid > 0 AND schema = '' AND name LIKE 'pg\\_temp%'");
  insert_initial_rows = plan_text(
      "WITH marker AS (INSERT INTO tessera_catalog VALUES (-1, '', '', '') ON CONFLICT DO NOTHING "
      "RETURNING name) INSERT INTO tessera_catalog SELECT initial.* FROM marker, (VALUES "
      "($1::int8, $2::text, $3::text, $4::bytea), ($5, $6, $7, $8), ($9, $10, $11, $12), "
      "($13, $14, $15, $16)) initial");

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
  record_lost_invalidation = plan_text(
      "INSERT INTO tessera_catalog VALUES (-5, '', '', $1) "
      "ON CONFLICT (database_oid, schema, name) DO UPDATE SET descriptor = $1");
  select_lost_invalidation =
      plan_text(query + " WHERE database_oid = -5 AND schema = '' AND name = ''");

  RelationDescriptor sequences{.id = kSequenceStateRelationId,
                               .name = "tessera_sequences",
                               .primary_key = {0},
                               .primary_key_name = "tessera_sequences_pkey",
                               .placement = {.kind = RelationPlacement::Kind::kHashDistributed}};
  for (const char* name : {"id", "reset_count", "base", "reserved_count"}) {
    sequences.columns.push_back({.name = name, .type = TypeId::kInt8, .is_not_null = true});
  }
  reserve_sequence_values = plan_internal_statement(
      "INSERT INTO tessera_sequences AS stored VALUES ($1, 0, $2, $3) ON CONFLICT (id) DO UPDATE "
      "SET reserved_count = stored.reserved_count + $3 RETURNING reset_count, base, reserved_count",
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
  retire_sequence = plan_internal_statement(
      "INSERT INTO tessera_sequences VALUES ($1, -1e18, $2, 0) ON CONFLICT (id) DO UPDATE "
      "SET reset_count = -1e18 RETURNING reset_count, base, reserved_count",
      {sequences});
}

}  // namespace tessera
