#include "coordinator/commands/partitions/table_grafting.h"

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "common/sql_error.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Returns the index with only the members that determine its entries and its effect.
IndexDescriptor get_index_definition(IndexDescriptor index) {
  index.id = index.oid = index.partition_oid = 0;
  index.name.clear();
  index.is_constraint = false;
  return index;
}

// A table has its rows in the order of its primary key, and a partition in that of the root's.
void replace_primary_key(RelationDescriptor& table, const RelationDescriptor& parent,
                         Partition& partition) {
  if (table.primary_key.empty()) return;
  if (!parent.primary_key.empty() && parent.primary_key != table.primary_key) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   R"(multiple primary keys for table "{}" are not allowed)", table.name);
  }
  table.indexes.push_back(make_primary_key_index(table));
  partition.properties.primary_key_oid = table.indexes.back().oid = table.primary_key_oid;
}

void remove_inherited_checks(RelationDescriptor& table, const RelationDescriptor& parent) {
  for (const CheckConstraint& inherited : parent.check_constraints) {
    if (!parent.is_covered(inherited.partition_oid)) continue;
    const auto is_same_check = [&](const CheckConstraint& check) {
      return check.name == inherited.name && check.partition_oid == 0;
    };
    if (std::erase_if(table.check_constraints, is_same_check) > 0) continue;
    throw SqlError(SqlState::kDatatypeMismatch, R"(child table is missing constraint "{}")",
                   inherited.name);
  }
}

void graft_columns(const RelationDescriptor& table, const RelationDescriptor& parent,
                   Partition& partition, RelationDescriptor& root) {
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    const ColumnDescriptor& column = table.columns[index];
    const ColumnDescriptor& inherited = parent.columns[index];
    if (column.is_generated != inherited.is_generated ||
        (column.is_generated && column.default_expression != inherited.default_expression)) {
      throw SqlError(SqlState::kDatatypeMismatch,
                     R"(column "{}" in child table must be generated like that of its parent)",
                     column.name);
    }
    if (column.is_not_null && !inherited.is_not_null) partition.not_null_columns.push_back(index);
    const bool has_identity = inherited.identity != ColumnIdentity::kNone;
    if (column.default_expression != (has_identity ? "" : inherited.default_expression))
      root.partition_defaults[{table.oid, index}] = column.default_expression;
  }
  root.partition_defaults.insert(table.partition_defaults.begin(), table.partition_defaults.end());
}

template <typename Object>
void graft_objects(std::vector<Object> objects, uint32_t partition_oid,
                   std::vector<Object>& root_objects) {
  for (Object& object : objects) {
    if (object.partition_oid == 0) object.partition_oid = partition_oid;
    root_objects.push_back(std::move(object));
  }
}

}  // namespace

ColumnNumbering match_columns(const RelationDescriptor& table, const RelationDescriptor& parent) {
  for (const ColumnDescriptor& column : parent.columns) {
    if (!column.is_dropped && !table.find_column(column.name))
      throw SqlError(SqlState::kDatatypeMismatch, R"(child table is missing column "{}")",
                     column.name);
  }
  std::vector<std::optional<uint32_t>> indexes;
  for (const ColumnDescriptor& column : table.columns) {
    const std::optional<uint32_t> index = parent.find_column(column.name);
    indexes.push_back(column.is_dropped ? std::nullopt : index);
    if (column.is_dropped) continue;
    if (!index) {
      throw SqlError(SqlState::kDatatypeMismatch,
                     R"(table "{}" contains column "{}" not found in parent "{}")", table.name,
                     column.name, parent.name);
    }
    const ColumnDescriptor& inherited = parent.columns[*index];
    if (get_type_oid(column.type.get_declared_type()) !=
            get_type_oid(inherited.type.get_declared_type()) ||
        column.type.typmod != inherited.type.typmod ||
        column.type.collation != inherited.type.collation) {
      throw SqlError(SqlState::kDatatypeMismatch,
                     R"(child table "{}" has different type for column "{}")", table.name,
                     column.name);
    }
    if (inherited.is_not_null && !column.is_not_null) {
      throw SqlError(SqlState::kDatatypeMismatch,
                     R"(column "{}" in child table must be marked NOT NULL)", column.name);
    }
  }
  return {std::move(indexes), parent.columns};
}

bool is_key_inherited(const RelationDescriptor& parent, const ForeignKey& key) {
  return std::ranges::any_of(parent.foreign_keys, [&](ForeignKey inherited) {
    if (!parent.is_covered(inherited.partition_oid)) return false;
    inherited.name = key.name;
    inherited.oid = key.oid;
    inherited.partition_oid = key.partition_oid;
    return inherited == key;
  });
}

uint32_t find_equivalent_index(const RelationDescriptor& table, const IndexDescriptor& index,
                               uint32_t required_oid) {
  std::vector<IndexDescriptor> candidates = table.indexes;
  if (!table.primary_key.empty())
    candidates.insert(candidates.begin(), make_primary_key_index(table))->oid =
        table.primary_key_oid;
  for (const IndexDescriptor& candidate : candidates) {
    if (candidate.oid != index.oid && (required_oid == 0 || candidate.oid == required_oid) &&
        table.is_covered(candidate.partition_oid) &&
        (index.partition_oid == 0 || candidate.partition_oid != index.partition_oid) &&
        get_index_definition(candidate) == get_index_definition(index))
      return candidate.oid;
  }
  return 0;
}

void replace_inherited_index(const IndexDescriptor& index, uint32_t partition_oid,
                             uint32_t inherited_oid, PartitionTree& tree) {
  for (Partition& partition : tree.partitions) {
    std::map<uint32_t, std::string>& names = partition.properties.index_names;
    if (partition.oid == partition_oid) names[inherited_oid] = index.name;
    if (const auto name = names.extract(index.oid)) names[inherited_oid] = name.mapped();
  }
}

PartitionTree graft_table(RelationDescriptor table, const RelationDescriptor& parent,
                          const PartitionBound& bound, std::vector<uint32_t> column_order,
                          absl::FunctionRef<RelationId()> allocate_id, RelationDescriptor& root) {
  std::vector<Partition> partitions = table.partitioning.get_tree().partitions;
  if (partitions.empty()) partitions.push_back({.oid = table.oid});
  Partition& top = partitions.front();
  top.parent_oid = parent.oid;
  top.bound = bound;
  top.properties = get_partition_properties(table);
  top.properties.column_order = std::move(column_order);
  graft_columns(table, parent, top, root);
  replace_primary_key(table, parent, top);
  remove_inherited_checks(table, parent);
  PartitionTree tree = root.partitioning.get_tree();
  for (Partition& partition : partitions) {
    if (partition.is_leaf()) partition.storage_number = tree.next_storage_number++;
    tree.partitions.push_back(std::move(partition));
  }
  for (IndexDescriptor& index : table.indexes) {
    index.has_outdated_entries = false;
    const uint32_t inherited_oid =
        index.partition_oid == 0 ? find_equivalent_index(parent, index) : 0;
    if (inherited_oid != 0) replace_inherited_index(index, table.oid, inherited_oid, tree);
    index.id = inherited_oid != 0 ? 0 : allocate_id();
  }
  std::erase_if(table.indexes, [](const IndexDescriptor& index) { return index.id == 0; });
  graft_objects(std::move(table.indexes), table.oid, root.indexes);
  graft_objects(std::move(table.check_constraints), table.oid, root.check_constraints);
  graft_objects(std::move(table.foreign_keys), table.oid, root.foreign_keys);
  graft_objects(std::move(table.triggers), table.oid, root.triggers);
  sort_checks_and_triggers(root);
  root.comments.merge(table.comments);
  for (const ObjectReference& reference : table.references) {
    if (std::ranges::count(root.references, reference.oid, &ObjectReference::oid) == 0)
      root.references.push_back(reference);
  }
  return tree;
}

void extract_partition(const RelationDescriptor& partition, RelationDescriptor& table) {
  const Partitioning& partitioning = partition.partitioning;
  std::erase_if(table.triggers, [&](const TriggerDescriptor& trigger) {
    return partition.is_inherited(trigger.partition_oid);
  });
  const auto adopt_objects = [&](auto& objects) {
    for (auto& object : objects) {
      if (partition.is_covered(object.partition_oid)) object.partition_oid = 0;
    }
  };
  adopt_objects(table.indexes);
  adopt_objects(table.check_constraints);
  adopt_objects(table.foreign_keys);
  adopt_objects(table.triggers);
  if (const auto position = find_partition_primary_key(partition);
      position && table.primary_key.empty()) {
    const auto own_key = table.indexes.begin() + *position;
    for (const IndexKey& key : own_key->keys) table.primary_key.push_back(key.column.value());
    table.primary_key_name = own_key->name;
    table.primary_key_oid = own_key->oid;
    table.indexes.erase(own_key);
  }
  std::erase_if(table.partition_defaults, [&](const auto& entry) {
    const uint32_t oid = entry.first.first;
    return oid == table.oid || !partitioning.is_within(oid, table.oid);
  });
  table.missing_values.clear();
  table.disabled_foreign_key_oids.clear();
  table.partitioning = {};
  if (partition.is_partitioned()) {
    PartitionTree tree{.next_storage_number = partitioning.get_tree().next_storage_number};
    for (const Partition* kept : partitioning.list_subtree(table.oid))
      tree.partitions.push_back(*kept);
    Partition& top = tree.partitions.front();
    top = {.oid = top.oid, .strategy = top.strategy, .key_columns = top.key_columns};
    table.partitioning = Partitioning(std::move(tree));
  }
  remove_unused_references(table);
}

}  // namespace tessera
