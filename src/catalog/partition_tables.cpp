#include "catalog/partition_tables.h"

#include <set>

#include "catalog/row_expiry.h"
#include "catalog/table_indexes.h"
#include "common/sql_error.h"

namespace tessera {
namespace {

template <typename Object>
bool is_projected(const Object& object, const Partitioning& partitioning, uint32_t oid) {
  // A statement trigger belongs to one table.
  if constexpr (std::is_same_v<Object, TriggerDescriptor>) {
    if ((object.type & kRowTrigger) == 0 && object.partition_oid != oid &&
        partitioning.is_within(oid, object.partition_oid))
      return false;
  }
  return partitioning.is_within(oid, object.partition_oid) ||
         partitioning.is_within(object.partition_oid, oid);
}

template <typename Object>
std::vector<Object> project_objects(const std::vector<Object>& objects,
                                    const Partitioning& partitioning, uint32_t oid) {
  std::vector<Object> projected;
  for (const Object& object : objects) {
    if (is_projected(object, partitioning, oid)) projected.push_back(object);
  }
  return projected;
}

// Applies the change from the member `objects` of `partition` to that of `changed` to `root`.
template <typename Object>
void merge_objects(std::vector<Object> RelationDescriptor::* objects, std::string_view kind,
                   RelationDescriptor& root, const RelationDescriptor& partition,
                   const RelationDescriptor& changed) {
  const std::vector<Object>& old_objects = partition.*objects;
  if (old_objects == changed.*objects) return;
  for (const Object& object : old_objects) {
    if (!partition.is_inherited(object.partition_oid)) continue;
    const auto kept = std::ranges::find(changed.*objects, object.oid, &Object::oid);
    if (kept == (changed.*objects).end()) {
      throw SqlError(
          std::is_same_v<Object, TriggerDescriptor> ? SqlState::kDependentObjectsStillExist
                                                    : SqlState::kInvalidTableDefinition,
          R"(cannot drop inherited {} "{}" of relation "{}")", kind, object.name, partition.name);
    }
    if (*kept != object)
      reject_partition(partition, fmt::format(R"(changing inherited {} "{}")", kind, object.name));
  }
  std::erase_if(root.*objects, [&](const Object& object) {
    return is_projected(object, partition.partitioning, partition.oid);
  });
  for (Object object : changed.*objects) {
    if (object.partition_oid == 0 && std::ranges::count(old_objects, object) == 0)
      object.partition_oid = partition.oid;
    (root.*objects).push_back(std::move(object));
  }
}

// Sets the defaults and NOT NULL constraints of the partition `oid` in `columns`, the root's.
void apply_column_properties(const RelationDescriptor& root, uint32_t oid,
                             std::vector<ColumnDescriptor>& columns) {
  const Partition& partition = root.partitioning.get_partition(oid);
  if (partition.parent_oid == 0) return;
  apply_column_properties(root, partition.parent_oid, columns);
  for (uint32_t index = 0; index < columns.size(); ++index) {
    ColumnDescriptor& column = columns[index];
    if (column.is_dropped) continue;
    // As in PostgreSQL 15, a partition inherits no privileges and no identity.
    column.acl.clear();
    if (std::exchange(column.identity, ColumnIdentity::kNone) != ColumnIdentity::kNone)
      column.default_expression.clear();
    if (const auto own = root.partition_defaults.find({oid, index});
        own != root.partition_defaults.end())
      column.default_expression = own->second;
    column.is_not_null |= std::ranges::count(partition.not_null_columns, index) > 0;
    const auto comment = partition.properties.column_comments.find(index);
    column.comment = comment != partition.properties.column_comments.end() ? comment->second : "";
  }
}

void merge_columns(RelationDescriptor& root, const RelationDescriptor& changed, Partition& stored) {
  std::vector<ColumnDescriptor> inherited_columns = root.columns;
  apply_column_properties(root, stored.parent_oid, inherited_columns);
  if (changed.columns.size() != inherited_columns.size())
    throw SqlError(SqlState::kWrongObjectType, "cannot add column to a partition");
  stored.not_null_columns.clear();
  for (uint32_t index = 0; index < changed.columns.size(); ++index) {
    ColumnDescriptor column = changed.columns[index];
    ColumnDescriptor& inherited = inherited_columns[index];
    if (std::exchange(inherited.identity, ColumnIdentity::kNone) != ColumnIdentity::kNone)
      inherited.default_expression.clear();
    root.partition_defaults.erase({changed.oid, index});
    if (column.default_expression != inherited.default_expression && !column.is_generated) {
      root.partition_defaults[{changed.oid, index}] =
          std::exchange(column.default_expression, inherited.default_expression);
    }
    if (column.is_not_null && !inherited.is_not_null) {
      stored.not_null_columns.push_back(index);
      column.is_not_null = false;
    }
    if (!column.acl.empty()) reject_partition(changed, "a column privilege");
    column.acl = inherited.acl;
    column.comment = inherited.comment;
    if (column != inherited) {
      throw SqlError(SqlState::kInvalidTableDefinition, R"(cannot alter inherited column "{}")",
                     inherited.name);
    }
  }
}

void reject_shared_changes(const RelationDescriptor& partition, const RelationDescriptor& changed) {
  const auto reject_change = [&](auto RelationDescriptor::* member, std::string_view action) {
    if (partition.*member != changed.*member) reject_partition(partition, action);
  };
  reject_change(&RelationDescriptor::id, "rewriting");
  reject_change(&RelationDescriptor::placement, "changing the distribution");
  reject_change(&RelationDescriptor::primary_key_name, "changing the inherited primary key");
  reject_change(&RelationDescriptor::primary_key_index_id, "rebuilding the inherited primary key");
  reject_change(&RelationDescriptor::referencing_keys, "REFERENCES");
  reject_change(&RelationDescriptor::persistence, "changing the logged status");
  reject_change(&RelationDescriptor::replica_identity_index_oid, "REPLICA IDENTITY USING INDEX");
  reject_change(&RelationDescriptor::disabled_foreign_key_oids, "disabling foreign keys");
  reject_change(&RelationDescriptor::has_row_security, "row-level security");
  reject_change(&RelationDescriptor::forces_row_security, "row-level security");
  reject_change(&RelationDescriptor::policies, "row-level security");
  for (const auto& [name, value] : changed.options) {
    if (is_expiry_option(name)) reject_partition(partition, "row expiry");
  }
}

void validate_unique_key(const RelationDescriptor& root, const IndexDescriptor& index) {
  if (!index.is_unique) return;
  for (const uint32_t column :
       root.partitioning.list_key_columns(root.get_declaring_oid(index.partition_oid))) {
    if (index.is_exclusion) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "exclusion constraints are not supported on partitioned tables");
    }
    if (std::ranges::count(index.keys, column, &IndexKey::column) > 0) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "unique constraint on partitioned table must include all partitioning columns")
        .with_detail(
            fmt::format(R"(Index "{}" lacks column "{}".)", index.name, root.columns[column].name));
  }
}

// DDL finds an object by its name among those of a partition, its ancestors and its descendants.
template <typename... Lists>
void reject_inherited_names(const RelationDescriptor& root, const Lists&... lists) {
  std::set<std::pair<uint32_t, std::string_view>> names;
  const auto add_names = [&](const auto& objects) {
    for (const auto& object : objects)
      names.emplace(root.get_declaring_oid(object.partition_oid), object.name);
  };
  (add_names(lists), ...);
  for (const auto& [oid, name] : names) {
    const Partition& partition = root.partitioning.get_partition(oid);
    for (uint32_t ancestor_oid = partition.parent_oid; ancestor_oid != 0;
         ancestor_oid = root.partitioning.get_partition(ancestor_oid).parent_oid) {
      if (!names.contains({ancestor_oid, name})) continue;
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(using the name "{}" for objects of both partition "{}" and its parent is )"
                     "not supported",
                     name, partition.properties.name);
    }
  }
}

}  // namespace

PartitionProjector::PartitionProjector(const RelationDescriptor& root) : root_(root), base_(root) {
  erase_partition_objects(base_, [](uint32_t /*partition_oid*/) { return true; });
  base_.has_row_security = base_.forces_row_security = false;
  base_.policies.clear();
  base_.replica_identity_index_oid = 0;
}

RelationDescriptor PartitionProjector::project_partition(uint32_t oid) const {
  const Partitioning& partitioning = root_.partitioning;
  const PartitionProperties& properties = partitioning.get_partition(oid).properties;
  RelationDescriptor table = base_;
  table.oid = oid;
  table.schema = properties.schema;
  table.name = properties.name;
  table.owner_oid = properties.owner_oid;
  table.acl = properties.acl;
  table.options = properties.options;
  table.replica_identity = static_cast<ReplicaIdentity>(properties.replica_identity);
  apply_column_properties(root_, oid, table.columns);
  table.indexes = project_objects(root_.indexes, partitioning, oid);
  table.check_constraints = project_objects(root_.check_constraints, partitioning, oid);
  table.foreign_keys = project_objects(root_.foreign_keys, partitioning, oid);
  table.triggers = project_objects(root_.triggers, partitioning, oid);
  return table;
}

std::shared_ptr<const RelationDescriptor> project_partition(
    const std::shared_ptr<const RelationDescriptor>& root, uint32_t oid) {
  if (!root || root->partitioning.find_partition(oid) == nullptr) return nullptr;
  if (root->oid == oid) return root;
  return std::make_shared<RelationDescriptor>(PartitionProjector(*root).project_partition(oid));
}

void project_listed_partitions(std::vector<std::shared_ptr<const RelationDescriptor>>& entries) {
  std::map<uint32_t, PartitionProjector> projectors;
  for (const auto& entry : entries) {
    if (entry->partitioning) projectors.try_emplace(entry->oid, *entry);
  }
  for (auto& entry : entries) {
    if (entry->kind != RelationKind::kPartition) continue;
    entry = std::make_shared<RelationDescriptor>(
        projectors.at(entry->get_indexed_table_oid()).project_partition(entry->oid));
  }
}

PartitionProperties get_partition_properties(const RelationDescriptor& table) {
  const Partition* stored = table.partitioning.find_partition(table.oid);
  PartitionProperties properties = stored != nullptr ? stored->properties : PartitionProperties{};
  properties.schema = table.schema;
  properties.name = table.name;
  properties.owner_oid = table.owner_oid;
  properties.acl = table.acl;
  properties.options = table.options;
  properties.replica_identity = static_cast<char>(table.replica_identity);
  properties.column_comments.clear();
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (const std::string& comment = table.columns[index].comment; !comment.empty())
      properties.column_comments[index] = comment;
  }
  return properties;
}

std::optional<uint32_t> find_partition_primary_key(const RelationDescriptor& partition) {
  for (uint32_t oid = partition.oid; oid != 0;) {
    const Partition& ancestor = partition.partitioning.get_partition(oid);
    const auto index = std::ranges::find(partition.indexes, ancestor.properties.primary_key_oid,
                                         &IndexDescriptor::oid);
    if (index != partition.indexes.end()) return index - partition.indexes.begin();
    oid = ancestor.parent_oid;
  }
  return std::nullopt;
}

RelationDescriptor merge_partition(RelationDescriptor root, const RelationDescriptor& partition,
                                   const RelationDescriptor& changed) {
  reject_shared_changes(partition, changed);
  merge_objects(&RelationDescriptor::indexes, "index", root, partition, changed);
  merge_objects(&RelationDescriptor::check_constraints, "constraint", root, partition, changed);
  merge_objects(&RelationDescriptor::foreign_keys, "constraint", root, partition, changed);
  merge_objects(&RelationDescriptor::triggers, "trigger", root, partition, changed);
  sort_checks_and_triggers(root);
  // `root` can have had other changes since the projection.
  const auto merge_member = [&](auto RelationDescriptor::* member) {
    if (changed.*member != partition.*member) root.*member = changed.*member;
  };
  merge_member(&RelationDescriptor::partition_defaults);
  merge_member(&RelationDescriptor::partitioning);
  merge_member(&RelationDescriptor::version);
  merge_member(&RelationDescriptor::lock_revocation_count);
  merge_member(&RelationDescriptor::comments);
  PartitionTree tree = root.partitioning.get_tree();
  Partition& stored = *std::ranges::find(tree.partitions, changed.oid, &Partition::oid);
  stored.properties = get_partition_properties(changed);
  merge_columns(root, changed, stored);
  root.partitioning = Partitioning(std::move(tree));
  for (const ObjectReference& reference : changed.references) {
    std::erase_if(root.references, [&](const auto& other) { return other.oid == reference.oid; });
    root.references.push_back(reference);
  }
  root.bound_expressions.insert(changed.bound_expressions.begin(), changed.bound_expressions.end());
  return root;
}

std::vector<RelationId> list_index_ids(const RelationDescriptor& root, uint32_t oid) {
  std::vector<RelationId> ids{root.primary_key_index_id};
  for (const IndexDescriptor& index : root.indexes) {
    if (root.partitioning.is_within(oid, index.partition_oid) ||
        root.partitioning.is_within(index.partition_oid, oid))
      ids.push_back(index.id);
  }
  return ids;
}

void sort_checks_and_triggers(RelationDescriptor& root) {
  const auto get_order = [](const auto& object) {
    return std::tie(object.name, object.partition_oid);
  };
  std::ranges::sort(root.check_constraints, {}, get_order);
  std::ranges::sort(root.triggers, {}, get_order);
}

void validate_partitioned_table(const RelationDescriptor& root) {
  if (!root.primary_key.empty()) validate_unique_key(root, make_primary_key_index(root));
  for (const IndexDescriptor& index : root.indexes) validate_unique_key(root, index);
  for (const TriggerDescriptor& trigger : root.triggers) {
    if (trigger.partition_oid != 0 && (trigger.type & kTruncateEvent) != 0) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(TRUNCATE trigger "{}" on a partition is not supported)", trigger.name);
    }
    if ((trigger.type & kRowTrigger) == 0 || !trigger.has_transition_table()) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "ROW triggers with transition tables are not supported on partitions");
  }
  reject_inherited_names(root, root.check_constraints, root.foreign_keys);
  std::vector<TriggerDescriptor> row_triggers = root.triggers;
  std::erase_if(row_triggers,
                [](const auto& trigger) { return (trigger.type & kRowTrigger) == 0; });
  reject_inherited_names(root, row_triggers);
}

RelationDescriptor omit_descendant_objects(RelationDescriptor table) {
  erase_partition_objects(table,
                          [&](uint32_t partition_oid) { return !table.is_covered(partition_oid); });
  return table;
}

void reject_partition(const RelationDescriptor& table, std::string_view action) {
  if (table.is_partition()) reject_partitioned_table(table, action);
}

void reject_partitioned_table(const RelationDescriptor& table, std::string_view action) {
  if (!table.partitioning) return;
  throw SqlError(SqlState::kFeatureNotSupported, R"({} is not supported for {} "{}")", action,
                 table.is_partition() ? "partition" : "partitioned table", table.name);
}

}  // namespace tessera
