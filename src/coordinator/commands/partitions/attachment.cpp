#include "coordinator/commands/partitions/attachment.h"

#include "catalog/column_order.h"
#include "catalog/entry_types.h"
#include "catalog/object_dependencies.h"
#include "catalog/partition_tables.h"
#include "catalog/policies.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/commands/partitions/partition_bounds.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/commands/partitions/table_grafting.h"
#include "coordinator/events/foreign_keys/key_statements.h"
#include "coordinator/logical/published_subsets.h"
#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/schema/catalog/definition_log.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/index_names.h"
#include "sql/binder/stored_expressions.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

Task<bool> has_stored_row(SessionContext& session, DescriptorPtr table) {
  const std::string query = fmt::format("SELECT FROM {}.{} LIMIT 1", format_name(table->schema),
                                        format_name(table->name));
  std::vector<DescriptorPtr> tables{std::move(table)};
  const auto plan = co_await plan_definition_query(session, query, std::move(tables));
  co_return (co_await session.transaction.run_plan(plan, {}, IsolationLevel::kReadCommitted))
      .has_value();
}

// False if the session's transaction has created `table`.
Task<bool> has_committed_entry(SessionContext& session, const RelationDescriptor& table) {
  co_return (co_await session.transaction.run_plan_separately(
                 session.loop.catalog_plans.select_object, make_key_parameters(get_oid_key(table))))
      .has_value();
}

void check_attached_table(const RelationDescriptor& parent, const RelationDescriptor& table) {
  reject_materialized_view(table, "ATTACH PARTITION");
  if (table.is_partition())
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is already a partition)", table.name);
  if (table.oid == parent.get_root_oid())
    throw SqlError(SqlState::kDuplicateTable, "circular inheritance not allowed");
  const auto reject_if = [&](bool is_unsupported, std::string_view property) {
    if (!is_unsupported) return;
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(attaching table "{}" is not supported, because it has {})", table.name,
                   property);
  };
  reject_if(!table.referencing_keys.empty(), "a referencing foreign key");
  reject_if(table.has_row_security || !table.policies.empty(), "row-level security");
  reject_if(!table.disabled_foreign_key_oids.empty(), "disabled foreign keys");
  reject_if(table.replica_identity == ReplicaIdentity::kIndex, "REPLICA IDENTITY USING INDEX");
  for (const ColumnDescriptor& column : table.columns) {
    reject_if(column.identity != ColumnIdentity::kNone, "an identity column");
    reject_if(!column.is_dropped && !column.acl.empty(), "a column privilege");
  }
  for (const IndexDescriptor& index : table.indexes)
    reject_if(index.state != IndexState::kValid, "an invalid index");
}

// A check of `table` is replaced by the one of `parent` that has its name. Their stored texts can
// differ in casts, so this compares the bound expressions.
void compare_inherited_checks(const BindingContext& context, const DescriptorPtr& parent,
                              const DescriptorPtr& table) {
  const auto parent_expressions = StoredExpressionCache::load_expressions(context, parent);
  const auto expressions = StoredExpressionCache::load_expressions(context, table);
  for (size_t index = 0; index < table->check_constraints.size(); ++index) {
    const CheckConstraint& check = table->check_constraints[index];
    const auto& inherited_checks = parent->check_constraints;
    const auto inherited = std::ranges::find_if(inherited_checks, [&](const auto& other) {
      return other.name == check.name && parent->is_covered(other.partition_oid);
    });
    if (check.partition_oid != 0 || inherited == inherited_checks.end() ||
        inherited->expression == check.expression ||
        are_expressions_equal(*expressions->checks[index],
                              *parent_expressions->checks[inherited - inherited_checks.begin()]))
      continue;
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(child table "{}" has different definition for check constraint "{}")",
                   table->name, check.name);
  }
}

// Returns the newest version of `table` after it has lost the keys that it will inherit.
Task<DescriptorPtr> drop_inherited_keys(SessionContext& session, const RelationDescriptor& parent,
                                        DescriptorPtr table) {
  const RelationDescriptor renumbered = match_columns(*table, parent).renumber_table(*table);
  for (const ForeignKey& key : renumbered.foreign_keys) {
    if (key.partition_oid == 0 && is_key_inherited(parent, key))
      table = co_await replace_foreign_key(session, table, key.name, std::nullopt);
  }
  co_return table;
}

// Throws 0A000 if an entry that uses `table` cannot follow it to the column indexes of `parent`.
Task<> check_renumbered_users(SessionContext& session, const RelationDescriptor& table,
                              const RelationDescriptor& parent, const ColumnNumbering& numbering) {
  const bool changes_row_type = std::ranges::any_of(table.columns, &ColumnDescriptor::is_dropped) ||
                                std::ranges::any_of(parent.columns, &ColumnDescriptor::is_dropped);
  const auto is_changed_type = [&](TypeId type) {
    return changes_row_type && table.contains_table(get_type_entry_oid(type));
  };
  const auto is_changed_source = [&](const ViewSource* source) {
    return table.contains_table(source->oid) && !numbering.can_renumber_source(*source);
  };
  for (const DescriptorPtr& user : co_await find_dependents(session, table)) {
    if (std::ranges::none_of(list_used_types(*user), is_changed_type) &&
        std::ranges::none_of(list_query_sources(*user), is_changed_source))
      continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(attaching table "{}" with other column positions is not supported while {} )"
                   "uses it",
                   table.name, describe_entry(*user))
        .with_hint("Drop that object, and create it again after attaching the table.");
  }
}

Task<> renumber_users(SessionContext& session, const RelationDescriptor& table,
                      const ColumnNumbering& numbering) {
  for (const DescriptorPtr& listed : co_await find_dependents(session, table)) {
    const DescriptorPtr user = co_await session.catalog.lock_entry(get_oid_key(*listed));
    if (!user) continue;
    RelationDescriptor changed = *user;
    for (const uint32_t oid : list_dependencies(*user)) {
      if (table.contains_table(oid)) numbering.renumber_user(oid, changed);
    }
    if (changed != *user) co_await store_entry(session, user, std::move(changed));
  }
}

// The referenced tables have copies of the foreign keys of `old_table`, which `table` has with
// other column indexes.
Task<> renumber_key_copies(SessionContext& session, const RelationDescriptor& old_table,
                           const RelationDescriptor& table) {
  for (const ForeignKey& key : table.foreign_keys) {
    if (std::ranges::count(old_table.foreign_keys, key.oid, &ForeignKey::oid) == 0) continue;
    const DescriptorPtr owner = co_await session.catalog.lock_entry(
        session.catalog.make_oid_key(table.get_declaring_oid(key.partition_oid)));
    co_await replace_foreign_key(session, owner, key.name, key);
  }
}

// Makes a copy into `table` match the columns by name.
ColumnValues list_named_values(const RelationDescriptor& table) {
  ColumnValues values;
  for (uint32_t index = 0; index < table.columns.size(); ++index)
    values[index] = format_name(table.columns[index].name);
  return values;
}

Task<> copy_attached_rows(SessionContext& session, const RelationDescriptor& table) {
  const DescriptorPtr partition = co_await session.catalog.lock_entry(get_oid_key(table));
  const ColumnValues values = list_named_values(*partition);
  const auto plan = co_await plan_row_copy(session, table, *partition, values);
  const DescriptorPtr root = co_await lock_root_table(session, *partition);
  co_await run_unpublished_writes(session.transaction, session.loop.catalog_plans, *root, plan);
  co_await session.deferred_events.verify_table_keys(partition);
  for (const ForeignKey& key : partition->foreign_keys) {
    if (!partition->is_inherited(key.partition_oid)) continue;
    KeyStatements statements(session, partition->oid, key, {});
    co_await statements.validate_table();
  }
}

Task<bool> is_name_used(SessionCatalog& catalog, const RelationDescriptor& table,
                        std::string name) {
  CatalogKey key{table.database_oid, table.schema, std::move(name)};
  co_return co_await catalog.find_entry(std::move(key), SessionCatalog::Source::kCatalog) !=
      nullptr;
}

// Gives the inherited indexes and constraints of `partition` OIDs and names of their own.
Task<> adopt_inherited_objects(SessionContext& session, const RelationDescriptor& partition,
                               RelationDescriptor& table) {
  SessionCatalog& catalog = session.catalog;
  const PartitionProperties properties = get_partition_properties(partition);
  std::vector<std::string> used_names;
  if (const auto position = find_partition_primary_key(partition);
      position && table.primary_key.empty())
    table.primary_key_oid = table.indexes[*position].oid;
  IndexDescriptor primary_key = make_primary_key_index(table);
  primary_key.oid = table.primary_key_oid;
  std::vector<IndexDescriptor*> indexes;
  if (!table.primary_key.empty()) indexes.push_back(&primary_key);
  for (IndexDescriptor& index : table.indexes) indexes.push_back(&index);
  for (IndexDescriptor* index : indexes) {
    if (!partition.is_inherited(index->partition_oid)) continue;
    const auto name = properties.index_names.find(index->oid);
    // An inherited index has no entry, so another relation can have taken its name.
    if (name != properties.index_names.end() && std::ranges::count(used_names, name->second) == 0 &&
        !co_await is_name_used(catalog, table, name->second)) {
      index->name = name->second;
    } else {
      auto [columns, label] = get_inherited_name_parts(table, *index);
      index->name = co_await catalog.choose_relation_name(
          table.schema, table.name, std::move(columns), std::move(label), used_names);
    }
    used_names.push_back(index->name);
    index->oid = co_await catalog.allocate_oid();
  }
  table.primary_key_name = primary_key.name;
  table.primary_key_oid = primary_key.oid;
  for (CheckConstraint& check : table.check_constraints) {
    if (partition.is_inherited(check.partition_oid)) check.oid = 0;
  }
  for (ForeignKey& key : table.foreign_keys) {
    if (partition.is_inherited(key.partition_oid)) key.oid = co_await catalog.allocate_oid();
  }
}

bool has_index_named(const CatalogSnapshot& objects, const SessionCatalog& catalog,
                     const ast::TableName& name) {
  const std::span<const std::string> schemas =
      name.schema.empty() ? catalog.get_search_path() : std::span(&name.schema, 1);
  return std::ranges::any_of(schemas, [&](const std::string& schema) {
    const RelationObject* relation = objects.find_relation(schema, name.name);
    return relation != nullptr && relation->index != nullptr && relation->descriptor->partitioning;
  });
}

}  // namespace

Task<> attach_partition(SessionContext& session, DescriptorPtr parent,
                        const ast::PartitionLink& link) {
  DescriptorPtr table = co_await lock_existing_table(session, link.table);
  (co_await session.access.load_rights()).require_ownership(*table);
  co_await check_partition_parent(session, *parent, *table);
  check_attached_table(*parent, *table);
  session.deferred_events.reject_pending_events(*table, "ALTER TABLE");
  const PartitionBound bound =
      co_await bind_partition_bound(session, parent, link.bound, table->name);
  table = co_await exclude_table_readers(session, table);
  table = co_await drop_inherited_keys(session, *parent, table);
  const ColumnNumbering numbering = match_columns(*table, *parent);
  if (!numbering.is_identity()) {
    co_await check_renumbered_users(session, *table, *parent, numbering);
    co_await renumber_users(session, *table, numbering);
  }
  const DescriptorPtr renumbered =
      std::make_shared<RelationDescriptor>(numbering.renumber_table(*table));
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    compare_inherited_checks(context, parent, renumbered);
  });
  co_await lock_table_rows(session, *table, "attaching");
  const bool has_rows = co_await has_stored_row(session, table);
  const DescriptorPtr root = co_await lock_root_table(session, *parent);
  RelationDescriptor changed = *root;
  const auto allocate_id = [&] { return session.loop.id_allocator.allocate_unique_id(); };
  PartitionTree tree =
      graft_table(*renumbered, *parent, bound,
                  numbering.renumber_order(list_ordered_columns(*table)), allocate_id, changed);
  // An older snapshot can see rows in a table that is empty now.
  if (has_rows || co_await has_committed_entry(session, *table)) tree.attachment_id = allocate_id();
  co_await session.catalog.delete_entry(*table);
  if (!numbering.is_identity()) co_await renumber_published_subsets(session, *table, numbering);
  co_await store_partition_tree(session, root, changed, std::move(tree));
  if (has_rows) co_await copy_attached_rows(session, *table);
  co_await drop_from_shards(session, *table);
  if (!numbering.is_identity()) co_await renumber_key_copies(session, *table, changed);
  // A row type lists the ancestors of its table.
  DescriptorPtr partition = co_await session.catalog.lock_entry(get_oid_key(*table));
  co_await follow_row_type_change(session, std::move(partition));
}

Task<> detach_partition(SessionContext& session, DescriptorPtr parent, const ast::TableName& name) {
  if (!parent->is_partitioned())
    throw SqlError(SqlState::kInvalidObjectDefinition, R"("{}" is not partitioned)", parent->name);
  DescriptorPtr partition = co_await lock_existing_table(session, name);
  const Partition* stored = parent->partitioning.find_partition(partition->oid);
  if (stored == nullptr || stored->parent_oid != parent->oid) {
    throw SqlError(SqlState::kUndefinedTable,
                   R"(relation "{}" is not a partition of relation "{}")", partition->name,
                   parent->name);
  }
  if (!partition->referencing_keys.empty())
    reject_partition(*partition, "DETACH from a table that a foreign key references");
  session.deferred_events.reject_pending_events(*partition, "ALTER TABLE");
  partition = co_await exclude_table_readers(session, partition);
  co_await lock_table_rows(session, *partition, "detaching a partition of");
  const ColumnNumbering numbering(*partition);
  const RelationDescriptor renumbered =
      numbering.is_identity() ? *partition : numbering.renumber_table(*partition);
  RelationDescriptor table = renumbered;
  co_await adopt_inherited_objects(session, renumbered, table);
  extract_partition(renumbered, table);
  assign_relation_id(session, table);
  co_await bind_table_expressions(session, table);
  const ColumnValues values = numbering.is_identity() ? ColumnValues() : list_named_values(table);
  const auto plan = co_await plan_row_copy(session, *partition, table, values);
  co_await load_new_table(session, table, plan);
  co_await drop_partition(session, partition);
  const DescriptorPtr detached = co_await session.catalog.insert_entry(std::move(table));
  co_await session.deferred_events.verify_table_keys(detached);
  for (const ForeignKey& key : detached->foreign_keys) {
    if (std::ranges::count(partition->foreign_keys, key.oid, &ForeignKey::oid) == 0)
      co_await add_referencing_key(session, detached->oid, key);
  }
  if (!numbering.is_identity()) {
    co_await renumber_key_copies(session, *partition, *detached);
    co_await renumber_users(session, *detached, numbering);
    co_await renumber_published_subsets(session, *detached, numbering);
  }
  co_await follow_row_type_change(session, detached);
}

Task<> attach_partition_index(SessionContext& session, const ast::TableName& parent_name,
                              const ast::TableName& name) {
  const DescriptorPtr parent_entry = co_await session.catalog.lock_relation(parent_name);
  const DescriptorPtr entry = co_await session.catalog.lock_relation(name);
  // An inherited index has no entry.
  for (const ast::TableName* absent_name :
       {parent_entry ? nullptr : &parent_name, entry ? nullptr : &name}) {
    if (absent_name == nullptr) continue;
    const auto reader = co_await session.system_catalog.load_reader();
    if (!has_index_named(reader->get_objects(), session.catalog, *absent_name))
      throw make_undefined_table_error(*absent_name);
  }
  if (!entry) co_return;
  if (entry->kind != RelationKind::kIndex)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not an index)", entry->name);
  const DescriptorPtr partition = co_await lock_index_table(session, *entry);
  (co_await session.access.load_rights()).require_ownership(*partition);
  const auto index = std::ranges::find(partition->indexes, entry->oid, &IndexDescriptor::oid);
  const uint32_t inherited_oid =
      partition->is_partition() && index != partition->indexes.end()
          ? find_equivalent_index(*partition, *index, parent_entry ? parent_entry->oid : 0)
          : 0;
  if (inherited_oid == 0) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   R"(cannot attach index "{}" as a partition of index "{}")", name.name,
                   parent_name.name)
        .with_detail("The tables or the index definitions do not match.");
  }
  const DescriptorPtr root = co_await lock_root_table(session, *partition);
  RelationDescriptor changed = *root;
  std::erase_if(changed.indexes,
                [&](const IndexDescriptor& other) { return other.oid == entry->oid; });
  PartitionTree tree = root->partitioning.get_tree();
  replace_inherited_index(*index, partition->oid, inherited_oid, tree);
  co_await store_partition_tree(session, root, std::move(changed), std::move(tree));
}

}  // namespace tessera
