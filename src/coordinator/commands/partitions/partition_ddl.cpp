#include "coordinator/commands/partitions/partition_ddl.h"

#include "catalog/partition_tables.h"
#include "catalog/row_expiry.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/alter_table.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/partitions/partition_bounds.h"
#include "coordinator/commands/partitions/retired_rows.h"

namespace tessera {
namespace {

using ActionKind = ast::AlterAction::Kind;

// Each request to a worker contains the bounds of all partitions of its table.
constexpr size_t kMaxPartitionCount = 10'000;

// Returns the actions that give a new partition its own defaults and constraints.
std::vector<ast::AlterAction> list_creation_actions(const ast::CreateTableStatement& statement) {
  std::vector<ast::AlterAction> actions;
  for (const ast::ColumnDefinition& column : statement.columns) {
    if (column.generation != ast::ColumnDefinition::Generation::kNone) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "identity and generated columns are not supported on partitions");
    }
    actions.push_back(
        {.kind = column.is_not_null ? ActionKind::kSetNotNull : ActionKind::kTuneColumn,
         .name = column.name.name});
    if (column.default_value)
      actions.push_back(
          {.kind = ActionKind::kSetDefault, .name = column.name.name, .column = column});
  }
  const ast::TableConstraints& constraints = statement.constraints;
  if (constraints.primary_key || !constraints.unique_constraints.empty() ||
      !constraints.checks.empty() || !constraints.foreign_keys.empty())
    actions.push_back({.kind = ActionKind::kAddConstraint, .constraints = constraints});
  return actions;
}

}  // namespace

Task<DescriptorPtr> lock_root_table(SessionContext& session, const RelationDescriptor& table) {
  if (DescriptorPtr root =
          co_await session.catalog.lock_entry(session.catalog.make_oid_key(table.get_root_oid())))
    co_return root;
  // A failover of the catalog's shard can have released the lock.
  throw SqlError(SqlState::kSerializationFailure,
                 R"(could not serialize access: table "{}" was dropped concurrently)", table.name);
}

Task<> check_partition_parent(SessionContext& session, const RelationDescriptor& parent,
                              const RelationDescriptor& table) {
  (co_await session.access.load_rights()).require_ownership(parent);
  if (!parent.is_partitioned())
    throw SqlError(SqlState::kInvalidObjectDefinition, R"("{}" is not partitioned)", parent.name);
  if (table.persistence != parent.persistence) {
    const bool is_temporary =
        is_temporary_schema(table.schema) || is_temporary_schema(parent.schema);
    throw SqlError(is_temporary ? SqlState::kWrongObjectType : SqlState::kFeatureNotSupported,
                   R"(partition "{}" must be temporary or unlogged exactly if table "{}" is)",
                   table.name, parent.name);
  }
  if (table.options.contains(std::string(kExpiryColumnOption)))
    throw SqlError(SqlState::kFeatureNotSupported, "row expiry is not supported for a partition");
  if (parent.partitioning.get_tree().partitions.size() > kMaxPartitionCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "tables can have at most {} partitions",
                   kMaxPartitionCount);
  }
}

Task<> store_partition_tree(SessionContext& session, DescriptorPtr root, RelationDescriptor changed,
                            PartitionTree tree) {
  changed.partitioning = Partitioning(std::move(tree));
  std::map<RelationId, RelationChange> changes;
  for (const auto& [id, version] : list_index_storage(*root)) changes[id] = {id, version, 0};
  for (const auto& [id, version] : list_index_storage(changed)) {
    if (changes.erase(id) == 0) changes[id] = {id, 0, version};
  }
  root = co_await store_table_version(session, root, std::move(changed));
  for (const auto& [id, change] : changes) co_await change_table_storage(session, *root, change);
  co_await delete_conflicting_rows(session, root);
}

Task<> edit_partition_properties(
    SessionContext& session, const RelationDescriptor& partition,
    absl::FunctionRef<void(PartitionTree&, PartitionProperties&)> edit) {
  const DescriptorPtr root = co_await lock_root_table(session, partition);
  RelationDescriptor changed = *root;
  PartitionTree tree = root->partitioning.get_tree();
  edit(tree, std::ranges::find(tree.partitions, partition.oid, &Partition::oid)->properties);
  changed.partitioning = Partitioning(std::move(tree));
  // No plan depends on the properties, so the table keeps its version.
  co_await session.catalog.replace_entry(*root, std::move(changed));
}

Task<> add_partition_key(SessionContext& session, const ast::PartitionKey& key,
                         RelationDescriptor& table) {
  if (table.oid == 0) table.oid = co_await session.catalog.allocate_oid();
  Partition root{.oid = table.oid};
  bind_partition_key(session, key, table, root);
  table.partitioning = Partitioning({.partitions = {std::move(root)}});
}

Task<> create_partition(SessionContext& session, const ast::CreateTableStatement& statement,
                        RelationDescriptor table) {
  const ast::PartitionLink& link = statement.parent.value();
  const DescriptorPtr parent = co_await lock_existing_table(session, link.table);
  co_await check_partition_parent(session, *parent, table);
  if (statement.commit_action != ast::CreateTableStatement::CommitAction::kNone)
    throw SqlError(SqlState::kFeatureNotSupported, "ON COMMIT is not supported for a partition");
  Partition partition{.parent_oid = parent->oid, .properties = get_partition_properties(table)};
  partition.properties.column_order = get_partition_properties(*parent).column_order;
  partition.bound = co_await bind_partition_bound(session, parent, link.bound, table.name);
  partition.oid = table.oid = co_await session.catalog.allocate_oid();
  if (statement.partition_key)
    bind_partition_key(session, *statement.partition_key, *parent, partition);
  const DescriptorPtr root = co_await lock_root_table(session, *parent);
  PartitionTree tree = root->partitioning.get_tree();
  if (partition.is_leaf()) partition.storage_number = tree.next_storage_number++;
  tree.partitions.push_back(std::move(partition));
  co_await store_partition_tree(session, root, *root, std::move(tree));
  const std::vector<ast::AlterAction> actions = list_creation_actions(statement);
  if (actions.empty()) co_return;
  const DescriptorPtr stored = co_await session.catalog.lock_entry(get_oid_key(table));
  co_await alter_table(session, stored, actions);
}

Task<> drop_partition(SessionContext& session, DescriptorPtr partition) {
  const DescriptorPtr root = co_await lock_root_table(session, *partition);
  const Partitioning& partitioning = root->partitioning;
  const Partition& removed = partitioning.get_partition(partition->oid);
  const auto is_removed = [&](uint32_t oid) { return partitioning.is_within(oid, removed.oid); };
  const std::vector<RelationId> index_ids = list_index_ids(*root, removed.oid);
  PartitionTree tree = partitioning.get_tree();
  for (RetiredRows& rows : tree.retired_rows) {
    if (!is_removed(rows.ancestor_oid)) continue;
    rows.ancestor_oid = removed.parent_oid;
    rows.bound = removed.bound;
  }
  for (const uint32_t number :
       partitioning.list_storage_numbers(removed.oid, PartitionScope::kSubtree))
    tree.retired_rows.push_back({number, removed.parent_oid, removed.bound, index_ids});
  std::erase_if(tree.partitions, [&](const Partition& other) { return is_removed(other.oid); });
  RelationDescriptor changed = *root;
  erase_partition_objects(changed, is_removed);
  std::erase_if(changed.partition_defaults,
                [&](const auto& entry) { return is_removed(entry.first.first); });
  co_await store_partition_tree(session, root, std::move(changed), std::move(tree));
}

Task<> truncate_partition(SessionContext& session, DescriptorPtr partition) {
  const DescriptorPtr root = co_await lock_root_table(session, *partition);
  PartitionTree tree = root->partitioning.get_tree();
  const std::vector<RelationId> index_ids = list_index_ids(*root, partition->oid);
  for (Partition& member : tree.partitions) {
    if (!root->partitioning.is_within(member.oid, partition->oid)) continue;
    ++member.properties.truncation_count;
    if (!member.is_leaf()) continue;
    tree.retired_rows.push_back({std::exchange(member.storage_number, tree.next_storage_number++),
                                 member.oid, std::nullopt, index_ids});
  }
  co_await store_partition_tree(session, root, *root, std::move(tree));
}

void check_partition_action(const RelationDescriptor& table, const ast::AlterAction& action) {
  using enum ast::AlterAction::Kind;
  const bool changes_column = action.kind == kDropColumn || action.kind == kAlterType;
  const std::optional<uint32_t> column_index = table.find_column(action.name);
  if (changes_column && column_index &&
      (table.is_partition() || table.partitioning.is_key_column(*column_index))) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(cannot {} {} column "{}")",
                   action.kind == kDropColumn ? "drop" : "alter",
                   table.is_partition() ? "inherited" : "partition key", action.name);
  }
  if (table.is_partition() && action.kind == kAddColumn)
    throw SqlError(SqlState::kWrongObjectType, "cannot add column to a partition");
  if (action.kind == kAddIdentity) reject_partition(table, "an identity column");
  if (action.constraints.index_constraint) reject_partitioned_table(table, "USING INDEX");
}

void apply_to_partitions(const ast::AlterAction& action, RelationDescriptor& table) {
  using enum ast::AlterAction::Kind;
  const std::optional<uint32_t> index = table.find_column(action.name);
  if (!index) return;
  const bool changes_default = action.kind == kSetDefault || action.kind == kDropDefault;
  PartitionTree tree = table.partitioning.get_tree();
  for (Partition& partition : tree.partitions) {
    if (partition.oid == table.oid || !table.partitioning.is_within(partition.oid, table.oid))
      continue;
    const std::pair key(partition.oid, *index);
    if (action.kind == kDropColumn || (changes_default && !action.is_only)) {
      table.partition_defaults.erase(key);
    } else if (changes_default && partition.parent_oid == table.oid) {
      table.partition_defaults.try_emplace(key, table.columns[*index].default_expression);
    }
    if (action.kind == kDropColumn || action.kind == kDropNotNull)
      std::erase(partition.not_null_columns, *index);
  }
  table.partitioning = Partitioning(std::move(tree));
}

// A dump adds the primary key of each partition after or before that of the root.
Task<> add_partition_primary_key(SessionContext& session, DescriptorPtr partition,
                                 const ast::PrimaryKeyConstraint& key) {
  const uint32_t own_key_oid = get_partition_properties(*partition).primary_key_oid;
  const bool is_inherited_key = std::ranges::equal(
      key.columns, partition->primary_key, {}, {},
      [&](uint32_t index) -> const std::string& { return partition->columns[index].name; });
  if (is_inherited_key) {
    const auto set_name = [&](PartitionTree& /*tree*/, PartitionProperties& properties) {
      if (!key.name.empty()) properties.index_names[partition->primary_key_oid] = key.name;
    };
    co_return co_await edit_partition_properties(session, *partition, set_name);
  }
  if (!partition->primary_key.empty() ||
      std::ranges::count(partition->indexes, own_key_oid, &IndexDescriptor::oid) > 0) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   R"(multiple primary keys for table "{}" are not allowed)", partition->name);
  }
  ast::IndexDefinition index{.name = key.name, .is_unique = true, .is_constraint = true};
  if (index.name.empty()) {
    index.name = co_await session.catalog.choose_relation_name(partition->schema, partition->name,
                                                               "", "pkey");
  }
  std::vector<ast::AlterAction> actions;
  for (const std::string& name : key.columns) {
    actions.push_back({.kind = ActionKind::kSetNotNull, .name = name});
    index.elements.push_back({.column_name = name});
  }
  actions.push_back(
      {.kind = ActionKind::kAddConstraint, .constraints = {.unique_constraints = {index}}});
  co_await alter_table(session, partition, actions);
  partition = co_await session.catalog.lock_entry(get_oid_key(*partition));
  const auto set_key = [&](PartitionTree& /*tree*/, PartitionProperties& properties) {
    properties.primary_key_oid = find_index(*partition, index.name)->oid;
  };
  co_await edit_partition_properties(session, *partition, set_key);
}

}  // namespace tessera
