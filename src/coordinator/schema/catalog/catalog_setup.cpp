#include "coordinator/schema/catalog/catalog_setup.h"

#include <spdlog/spdlog.h>

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/acl.h"
#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "coordinator/schema/catalog/legacy_text.h"
#include "coordinator/state/session_context.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// The descriptor format of release 0.5. A catalog with an earlier one needs upgrade_bodies.
constexpr uint32_t kBoundBodyFormatVersion = 5;

// As in PostgreSQL.
constexpr uint32_t kPublicSchemaOid = 2200;
constexpr uint32_t kPostgresDatabaseOid = 5;

RelationDescriptor make_database(std::string name, uint32_t oid) {
  return {.id = oid,
          .version = 1,
          .name = std::move(name),
          .schema = "",
          .oid = oid,
          .kind = RelationKind::kDatabase};
}

// Release 0.2 stored some misspelled options, which had no effect, and no owner of an extension.
void upgrade_options(RelationDescriptor& entry) {
  if (entry.kind != RelationKind::kSchema) {
    std::erase_if(entry.options, [&](const auto& option) {
      return !is_valid_relation_option(option.first, option.second, entry.kind);
    });
    return;
  }
  for (auto& [name, text] : entry.options) {
    if (text.find(' ') == std::string::npos)
      text = encode_extension({static_cast<uint32_t>(std::stoul(text))});
  }
}

Task<std::vector<DescriptorPtr>> read_entries(SessionContext& session, uint32_t database_oid) {
  Row parameters{Value::from_integer(database_oid)};
  const std::vector<Row> rows = co_await session.transaction.read_rows_separately(
      session.loop.catalog_plans.select_objects, std::move(parameters));
  std::vector<DescriptorPtr> entries;
  entries.reserve(rows.size());
  for (const Row& row : rows) entries.push_back(make_queryable(decode_catalog_row(row)));
  co_return entries;
}

// Returns the input of RoleDirectory. SessionAccess would wait for this set-up of the catalog.
Task<std::string> read_encoded_roles(SessionContext& session) {
  for (const DescriptorPtr& entry : co_await read_entries(session, kRoleListDatabaseOid)) {
    if (const auto* list = std::get_if<RoleListDefinition>(&entry->definition))
      co_return list->encoded_roles;
  }
  co_return "";
}

// In release 0.4, CREATE OR REPLACE VIEW removed the references of the conditions of the view's
// triggers. `entries` are those of its database.
void restore_trigger_references(std::span<const DescriptorPtr> entries, RelationDescriptor& view) {
  for (const TriggerDescriptor& trigger : view.triggers) {
    for (const Placeholder& placeholder : list_placeholders(trigger.condition)) {
      if (!placeholder.has_oid() ||
          std::ranges::count(view.references, placeholder.id, &ObjectReference::oid) > 0)
        continue;
      for (const DescriptorPtr& entry : entries) {
        if (entry->kind == RelationKind::kRoutine) {
          if (entry->oid == placeholder.id) add_function_reference(*entry, view);
        } else if (placeholder.is_relation()) {
          if (entry->oid == placeholder.id)
            add_relation_reference(make_relation_reference(*entry), view);
        } else if (const TypeId type = find_entry_type(*entry);
                   type != TypeId::kNone && get_type_oid(type) == placeholder.id) {
          add_named_type_reference(type, view);
        }
      }
    }
  }
}

// Binds the unquoted bodies of release 0.4. `initial_database` then gets the present format
// version, which records the upgrade and keeps that release from starting.
Task<> upgrade_bodies(SessionContext& session, DescriptorPtr initial_database) {
  const CatalogPlans& plans = session.loop.catalog_plans;
  const std::string encoded_roles = co_await read_encoded_roles(session);
  const RoleDirectory roles(encoded_roles, session.loop.options.user);
  for (const DescriptorPtr& database : co_await read_entries(session, /*database_oid=*/0)) {
    if (database->kind != RelationKind::kDatabase) continue;
    const std::vector<DescriptorPtr> entries = co_await read_entries(session, database->oid);
    std::map<uint32_t, DescriptorPtr> bound_routines;
    for (const DescriptorPtr& entry : entries) {
      if (entry->get_routine().body_form == RoutineDefinition::BodyForm::kString ||
          entry->get_routine().has_bound_body)
        continue;
      const proto::Role& owner = roles.get_role(get_owner_oid(*entry));
      if (const DescriptorPtr bound = bind_legacy_body(session, entries, *entry, owner))
        bound_routines[entry->oid] = bound;
      co_await session.transaction.yield_thread();
    }
    for (const DescriptorPtr& entry : entries) {
      const auto bound = bound_routines.find(entry->oid);
      RelationDescriptor upgraded = bound != bound_routines.end() ? *bound->second : *entry;
      if (upgraded.kind == RelationKind::kView) restore_trigger_references(entries, upgraded);
      // An index that calls a function has outdated entries, so its bound form can change too.
      for (const ObjectReference& reference : std::vector(upgraded.references)) {
        if (const auto function = bound_routines.find(reference.oid);
            function != bound_routines.end())
          add_function_reference(*function->second, upgraded);
      }
      co_await session.transaction.yield_thread();
      if (upgraded == *entry) continue;
      if (upgraded.kind == RelationKind::kTable) co_await bind_table_expressions(session, upgraded);
      const DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(upgraded));
      co_await write_catalog_rows(session.transaction, plans, {&entry, 1}, {&stored, 1});
    }
  }
  Row parameters = make_key_parameters(get_oid_key(*initial_database));
  parameters.push_back(Value::from_string(encode_relation_descriptor(*initial_database)));
  co_await session.transaction.run_plan(plans.update_object, std::move(parameters));
}

Task<> fill_empty_catalog(SessionContext& session) {
  const CatalogPlans& plans = session.loop.catalog_plans;
  SessionTransaction& transaction = session.transaction;
  co_await transaction.run_plan(plans.lock_setup_record);
  // Binding evaluates literals such as 'now'.
  transaction.update_timestamps();
  const CatalogKey database_key{.oid = kInitialDatabaseOid};
  if (const std::optional<Row> row =
          co_await transaction.run_plan(plans.select_object, make_key_parameters(database_key))) {
    if (!is_catalog_current(row)) co_await upgrade_bodies(session, decode_catalog_row(row));
    co_return;
  }
  const std::vector<Row> rows =
      co_await transaction.read_rows_separately(plans.select_legacy_entries, {});
  LegacyCatalog catalog{make_initial_entries(session.loop.options.database), {}};
  if (!rows.empty()) {
    spdlog::info("upgrading {} catalog entries of an earlier release", rows.size());
    std::vector<std::string_view> encoded_entries;
    encoded_entries.reserve(rows.size());
    for (const Row& row : rows) encoded_entries.push_back(row[0].get_string());
    catalog = decode_legacy_catalog(encoded_entries);
    co_await transaction.run_plan(plans.delete_legacy_entries);
  }
  const std::vector<DescriptorPtr> entries = co_await bind_legacy_text(session, std::move(catalog));
  for (const DescriptorPtr& entry : entries) {
    RelationDescriptor upgraded = *entry;
    upgrade_options(upgraded);
    if (upgraded.kind == RelationKind::kTable) co_await bind_table_expressions(session, upgraded);
    const DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(upgraded));
    co_await write_catalog_rows(transaction, plans, {}, {&stored, 1});
  }
}

}  // namespace

// Tools connect to "postgres" to create and drop other databases.
std::vector<RelationDescriptor> make_initial_entries(const std::string& database_name) {
  return {make_database(database_name, kInitialDatabaseOid),
          make_public_schema(kInitialDatabaseOid),
          make_database(database_name == "postgres" ? "tessera" : "postgres", kPostgresDatabaseOid),
          make_public_schema(kPostgresDatabaseOid)};
}

RelationDescriptor make_public_schema(uint32_t database_oid) {
  return {.id = kPublicSchemaOid,
          .version = 1,
          .name = "public",
          .schema = "",
          .oid = kPublicSchemaOid,
          .kind = RelationKind::kSchema,
          .database_oid = database_oid};
}

bool is_catalog_current(const std::optional<Row>& database_row) {
  return database_row && decode_descriptor_format_version(database_row->front().get_string()) >=
                             kBoundBodyFormatVersion;
}

Task<> set_up_catalog(LoopContext& loop) {
  const std::unique_ptr<SqlError> failure =
      co_await try_in_new_session(loop, /*database_oid=*/0, fill_empty_catalog);
  if (!failure) co_return;
  if (failure->sqlstate != SqlState::kTransactionResolutionUnknown) throw SqlError(*failure);
  // The unknown outcome is not that of the client's transaction.
  throw SqlError(SqlState::kSerializationFailure, "could not set up the catalog: {}",
                 failure->message);
}

}  // namespace tessera
