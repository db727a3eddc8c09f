#include "coordinator/commands/ddl/rename.h"

#include "catalog/object_dependencies.h"
#include "catalog/row_expiry.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/domains.h"
#include "coordinator/commands/ddl/function_users.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/namespaces.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_alteration.h"
#include "coordinator/commands/ddl/trigger_ddl.h"
#include "coordinator/commands/ddl/type_users.h"
#include "sql/binder/routine_definition.h"
#include "sql/binder/scope.h"
#include "sql/binder/stored_query_writer.h"

namespace tessera {
namespace {

using Part = ast::RenameStatement::Part;

// Gives the locked `entry`, which is not an index, the name `name`. Its sequences follow it to
// another schema. For `is_schema_renamed`, see update_function_users.
Task<> move_entry(SessionContext& session, DescriptorPtr entry, QualifiedName name,
                  bool is_schema_renamed = false) {
  RelationDescriptor changed = *entry;
  changed.schema = name.schema;
  changed.name = name.name;
  if (name == entry->get_qualified_name()) throw make_duplicate_entry_error(changed);
  reject_hidden_overload(changed, session.create_binding_context({}));
  // A recursive routine is not among its own users.
  if (entry->kind == RelationKind::kRoutine && name.name != entry->name)
    add_call_aliases(changed, entry->oid, entry->name);
  const DescriptorPtr moved = co_await store_entry(session, entry, std::move(changed));
  co_await reject_rename_in_bodies(session, *entry, /*is_column=*/false);
  if (moved->kind == RelationKind::kRoutine)
    co_await update_function_users(session, moved, is_schema_renamed);
  co_await follow_type_rename(session, moved);
  if (name.schema == entry->schema) co_return;
  const std::vector<DescriptorPtr> sequences = co_await lock_owned_sequences(session, *entry);
  for (const DescriptorPtr& sequence : sequences) {
    QualifiedName sequence_name{name.schema, sequence->name};
    co_await move_entry(session, sequence, std::move(sequence_name));
  }
}

Task<> change_schema(SessionContext& session, DescriptorPtr entry, std::string schema) {
  if (entry->kind == RelationKind::kIndex) {
    throw SqlError(SqlState::kWrongObjectType, R"(cannot change schema of index "{}")",
                   entry->name);
  }
  if (get_owner_table_oid(*entry) != 0) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot move an owned sequence into another schema");
  }
  const ast::TableName name{.schema = std::move(schema), .name = entry->name};
  const RelationDescriptor target = co_await session.catalog.prepare_entry(name, entry->kind);
  if (entry->persistence == RelationPersistence::kTemporary ||
      target.persistence == RelationPersistence::kTemporary) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot move objects into or out of temporary schemas");
  }
  if (target.schema != entry->schema)
    co_await move_entry(session, entry, target.get_qualified_name());
}

Task<> rename_schema(SessionContext& session, DescriptorPtr schema, std::string name) {
  validate_schema_name(name);
  RelationDescriptor changed = *schema;
  changed.name = name;
  if (name == schema->name || is_system_schema(name)) throw make_duplicate_entry_error(changed);
  co_await session.catalog.replace_entry(*schema, std::move(changed));
  const std::vector<DescriptorPtr> entries = co_await lock_schema_contents(session, *schema);
  for (const DescriptorPtr& listed : entries) {
    // Moving an earlier entry can have changed this one.
    DescriptorPtr entry = co_await session.catalog.lock_entry(get_oid_key(*listed));
    QualifiedName new_name{name, listed->name};
    if (entry)
      co_await move_entry(session, std::move(entry), std::move(new_name),
                          /*is_schema_renamed=*/true);
  }
}

Task<> rename_column(SessionContext& session, DescriptorPtr entry, std::string old_name,
                     std::string new_name) {
  if (entry->kind != RelationKind::kTable && entry->columns.empty()) {
    throw SqlError(SqlState::kWrongObjectType, "cannot rename columns of {}",
                   describe_entry(*entry));
  }
  const std::optional<uint32_t> index = entry->find_column(old_name);
  if (!index) throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" does not exist)", old_name);
  if (entry->find_column(new_name) || is_system_column_name(new_name)) {
    throw SqlError(SqlState::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)",
                   new_name, entry->name);
  }
  RelationDescriptor changed = *entry;
  bind_trigger_fields(changed);
  changed.columns[*index].name = new_name;
  if (const auto expiry = parse_row_expiry(*entry); expiry && expiry->column_index == *index)
    changed.options[std::string(kExpiryColumnOption)] = new_name;
  co_await reject_rename_in_bodies(session, *entry, /*is_column=*/true);
  entry = co_await store_entry(session, entry, std::move(changed));
  co_await follow_type_rename(session, std::move(entry));
}

SqlError make_duplicate_constraint_error(const RelationDescriptor& table, std::string_view name) {
  return {SqlState::kDuplicateObject, R"(constraint "{}" for relation "{}" already exists)", name,
          table.name};
}

// Also renames the constraint that the index implements.
Task<> rename_index(SessionContext& session, DescriptorPtr table, std::string old_name,
                    std::string new_name) {
  CatalogKey key{table->database_oid, table->schema, new_name};
  if (co_await session.catalog.find_entry(std::move(key), SessionCatalog::Source::kCatalog)) {
    throw make_duplicate_table_error(new_name);
  }
  const IndexDescriptor* index = find_index(*table, old_name);
  if ((index == nullptr || index->is_constraint) && has_constraint(*table, new_name)) {
    throw make_duplicate_constraint_error(*table, new_name);
  }
  if (index == nullptr || index->is_constraint)
    co_await reject_key_rename_in_bodies(session, *table, old_name);
  RelationDescriptor changed = *table;
  (index != nullptr ? changed.indexes[index - table->indexes.data()].name
                    : changed.primary_key_name) = std::move(new_name);
  co_await store_table_version(session, table, std::move(changed));
}

Task<> rename_constraint(SessionContext& session, DescriptorPtr table, std::string old_name,
                         std::string new_name) {
  if (!has_constraint(*table, old_name)) throw make_undefined_constraint_error(*table, old_name);
  RelationDescriptor changed = *table;
  const auto check = std::ranges::find(changed.check_constraints, old_name, &CheckConstraint::name);
  const auto key = std::ranges::find(changed.foreign_keys, old_name, &ForeignKey::name);
  if (check == changed.check_constraints.end() && key == changed.foreign_keys.end()) {
    co_return co_await rename_index(session, table, old_name, new_name);
  }
  if (has_constraint(*table, new_name)) throw make_duplicate_constraint_error(*table, new_name);
  if (key != changed.foreign_keys.end()) {
    key->name = std::move(new_name);
    co_await replace_foreign_key(session, table, old_name, *key);
    co_return;
  }
  check->name = std::move(new_name);
  std::ranges::sort(changed.check_constraints, {}, &CheckConstraint::name);
  co_await store_table_version(session, table, std::move(changed));
}

}  // namespace

Task<> rename_object(SessionContext& session, const ast::RenameStatement& statement) {
  // Like ALTER TABLE, ALTER INDEX renames any relation.
  ast::ObjectName object = statement.object;
  if (object.kind == ast::ObjectKind::kIndex) object.kind = ast::ObjectKind::kTable;
  const DescriptorPtr entry = co_await lock_object(session, object, /*requires_kind=*/false);
  if (!entry) co_return;
  const std::string& name = statement.new_name;
  if (statement.part == Part::kSchema) {
    co_await change_schema(session, entry, name);
  } else if (statement.part == Part::kTrigger) {
    RelationDescriptor changed = *entry;
    rename_trigger(changed, statement.old_name, name);
    co_await store_entry(session, entry, std::move(changed));
  } else if (statement.part == Part::kColumn) {
    co_await rename_column(session, entry, statement.old_name, name);
  } else if (statement.part == Part::kConstraint && object.kind == ast::ObjectKind::kDomain) {
    co_await rename_domain_constraint(session, entry, statement.old_name, name);
  } else if (statement.part == Part::kConstraint) {
    co_await rename_constraint(session, entry, statement.old_name, name);
  } else if (entry->kind == RelationKind::kSchema) {
    co_await rename_schema(session, entry, name);
  } else if (entry->kind == RelationKind::kIndex) {
    DescriptorPtr table = co_await lock_index_table(session, *entry);
    co_await rename_index(session, std::move(table), entry->name, name);
  } else {
    if (entry->kind == RelationKind::kDatabase) co_await check_database_is_unused(session, *entry);
    QualifiedName new_name{entry->schema, name};
    co_await move_entry(session, entry, std::move(new_name));
  }
}

}  // namespace tessera
