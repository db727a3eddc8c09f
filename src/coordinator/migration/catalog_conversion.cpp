#include "coordinator/migration/catalog_conversion.h"

#include <spdlog/spdlog.h>

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/migration/legacy_queries.h"
#include "coordinator/migration/legacy_text.h"
#include "coordinator/schema/access_control/acl.h"
#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// The descriptor format of release 0.5.
constexpr uint32_t kBoundBodyFormatVersion = 5;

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

// Converts the stored queries among the `entries` of one database.
Task<> convert_queries(SessionContext& session, std::vector<DescriptorPtr>& entries) {
  // A query binds only after those that it uses, so the failed ones are tried again.
  std::map<size_t, std::string> errors_by_index;
  for (size_t index = 0; index < entries.size(); ++index) {
    const RelationDescriptor& entry = *entries[index];
    if ((entry.kind == RelationKind::kView && !entry.get_view().is_sequence) ||
        entry.get_routine().has_bound_body)
      errors_by_index[index] = "";
  }
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (const auto& [index, error] : std::exchange(errors_by_index, {})) {
      RelationDescriptor entry = *entries[index];
      const ConvertedQuery converted =
          convert_stored_query(session.create_binding_context(entries), entry);
      if (!converted.error.empty()) errors_by_index[index] = converted.error;
      if (!converted.warning.empty())
        spdlog::warn("verify {}.{}: {}", entry.schema, entry.name, converted.warning);
      if (converted.text != entry.get_query_text()) {
        has_progress = true;
        *list_query_texts(entry).front() = converted.text;
        ++entry.version;
        entries[index] = std::make_shared<RelationDescriptor>(std::move(entry));
      }
      co_await session.transaction.yield_thread();
    }
  }
  for (const auto& [index, error] : errors_by_index) {
    spdlog::warn("cannot convert {}.{}, which must be replaced: {}", entries[index]->schema,
                 entries[index]->name, error);
  }
}

// Binds the unquoted bodies of release 0.4 among the `entries` of one database.
Task<> bind_bodies(SessionContext& session, const RoleDirectory& roles,
                   std::vector<DescriptorPtr>& entries) {
  const std::vector<DescriptorPtr> old_entries = entries;
  for (DescriptorPtr& entry : entries) {
    if (entry->kind == RelationKind::kView) {
      const auto view = std::make_shared<RelationDescriptor>(*entry);
      restore_trigger_references(old_entries, *view);
      entry = view;
    } else if (entry->get_routine().body_form != RoutineDefinition::BodyForm::kString &&
               !entry->get_routine().has_bound_body) {
      const proto::Role& owner = roles.get_role(get_owner_oid(*entry));
      if (DescriptorPtr bound = bind_legacy_body(session, old_entries, *entry, owner))
        entry = std::move(bound);
    }
    co_await session.transaction.yield_thread();
  }
}

// Stores the `entries` that differ from `old_entries`, and the copies of the changed routines.
Task<> store_changed_entries(SessionContext& session, std::span<const DescriptorPtr> old_entries,
                             std::span<const DescriptorPtr> entries) {
  std::map<uint32_t, DescriptorPtr> changed_routines;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index]->kind == RelationKind::kRoutine && entries[index] != old_entries[index])
      changed_routines[entries[index]->oid] = entries[index];
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    RelationDescriptor entry = *entries[index];
    // An index that calls a function has outdated entries, so its bound form can change too.
    for (const ObjectReference& reference : entries[index]->references) {
      if (const auto routine = changed_routines.find(reference.oid);
          routine != changed_routines.end())
        add_function_reference(*routine->second, entry);
    }
    co_await session.transaction.yield_thread();
    if (entry == *old_entries[index]) continue;
    if (entry.kind == RelationKind::kTable) co_await bind_table_expressions(session, entry);
    const DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(entry));
    co_await write_catalog_rows(session.transaction, session.loop.catalog_plans,
                                old_entries.subspan(index, 1), {&stored, 1});
  }
}

}  // namespace

Task<> convert_catalog(SessionContext& session, Row database_row) {
  const bool has_bound_bodies = decode_descriptor_format_version(
                                    database_row.front().get_string()) >= kBoundBodyFormatVersion;
  const std::string encoded_roles = co_await read_encoded_roles(session);
  const RoleDirectory roles(encoded_roles, session.loop.options.user);
  for (const DescriptorPtr& database : co_await read_entries(session, /*database_oid=*/0)) {
    if (database->kind != RelationKind::kDatabase) continue;
    const std::vector<DescriptorPtr> old_entries = co_await read_entries(session, database->oid);
    std::vector<DescriptorPtr> entries = old_entries;
    co_await convert_queries(session, entries);
    if (!has_bound_bodies) co_await bind_bodies(session, roles, entries);
    co_await store_changed_entries(session, old_entries, entries);
  }
  const DescriptorPtr initial_database = decode_catalog_row(database_row);
  Row parameters = make_key_parameters(get_oid_key(*initial_database));
  parameters.push_back(Value::from_string(encode_relation_descriptor(*initial_database)));
  co_await session.transaction.run_plan(session.loop.catalog_plans.update_object,
                                        std::move(parameters));
}

Task<bool> convert_named_catalog(SessionContext& session) {
  const CatalogPlans& plans = session.loop.catalog_plans;
  SessionTransaction& transaction = session.transaction;
  const std::vector<Row> rows =
      co_await transaction.read_rows_separately(plans.select_legacy_entries, {});
  if (rows.empty()) co_return false;
  spdlog::info("upgrading {} catalog entries of an earlier release", rows.size());
  std::vector<std::string_view> encoded_entries;
  encoded_entries.reserve(rows.size());
  for (const Row& row : rows) encoded_entries.push_back(row[0].get_string());
  LegacyCatalog catalog = decode_legacy_catalog(encoded_entries);
  co_await transaction.run_plan(plans.delete_legacy_entries);
  std::map<uint32_t, std::vector<DescriptorPtr>> entries_by_database;
  for (const DescriptorPtr& entry : co_await bind_legacy_text(session, std::move(catalog)))
    entries_by_database[entry->database_oid].push_back(entry);
  for (const auto& [database_oid, entries] : entries_by_database) {
    std::vector<DescriptorPtr> converted_entries;
    std::ranges::transform(entries, std::back_inserter(converted_entries), make_queryable);
    co_await convert_queries(session, converted_entries);
    for (size_t index = 0; index < entries.size(); ++index) {
      const bool is_view = entries[index]->kind == RelationKind::kView;
      RelationDescriptor upgraded = *(is_view ? converted_entries : entries)[index];
      upgrade_options(upgraded);
      if (upgraded.kind == RelationKind::kTable) co_await bind_table_expressions(session, upgraded);
      const DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(upgraded));
      co_await write_catalog_rows(transaction, plans, {}, {&stored, 1});
    }
  }
  co_return true;
}

}  // namespace tessera
