#include "coordinator/introspection/system_catalogs/partition_descriptions.h"

#include <set>

#include "catalog/column_order.h"
#include "catalog/object_dependencies.h"
#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "coordinator/introspection/system_catalogs/catalog_snapshot.h"
#include "coordinator/schema/catalog/column_numbering.h"
#include "sql/binder/binder.h"
#include "sql/binder/index_names.h"

namespace tessera {
namespace {

class PartitionDescriber {
 public:
  explicit PartitionDescriber(std::span<const DescriptorPtr> entries) {
    for (const DescriptorPtr& entry : entries) used_names_.insert(entry->get_qualified_name());
  }

  // Call it for a parent before its partitions.
  DescriptorPtr describe_table(RelationDescriptor projection) {
    const auto table =
        std::make_shared<RelationDescriptor>(omit_descendant_objects(std::move(projection)));
    if (table->is_partition()) copy_inherited_objects(*table);
    std::erase_if(table->comments,
                  [&](const auto& comment) { return !has_object(*table, comment.first); });
    return table;
  }

  absl::flat_hash_map<uint32_t, uint32_t> take_parent_oids() { return std::move(parent_oids_); }

 private:
  static bool has_object(const RelationDescriptor& table, uint32_t oid) {
    const auto has_oid = [&](const auto& objects) {
      return std::ranges::any_of(objects,
                                 [&](const auto& object) { return oid - object.oid < kOidStride; });
    };
    return oid == table.oid || oid - table.primary_key_oid < kOidStride || has_oid(table.indexes) ||
           has_oid(table.check_constraints) || has_oid(table.foreign_keys) ||
           has_oid(table.triggers) || has_oid(table.policies);
  }

  void copy_inherited_objects(RelationDescriptor& table) {
    const Partition& partition = table.partitioning.get_partition(table.oid);
    parent_oids_[table.oid] = partition.parent_oid;
    table.referencing_keys.clear();
    const auto copy_objects = [&](auto& objects) {
      for (auto& object : objects) {
        if (table.is_inherited(object.partition_oid))
          object.oid = derive_copy_oid(partition, object.oid);
      }
    };
    // RelationObject::is_primary_key and the choice of its name need only the OID.
    const std::optional<uint32_t> key_position =
        table.primary_key.empty() ? find_partition_primary_key(table) : std::nullopt;
    if (key_position) table.primary_key_oid = table.indexes[*key_position].oid;
    for (IndexDescriptor& index : table.indexes) {
      if (table.is_inherited(index.partition_oid)) index.name = choose_index_name(table, index);
    }
    if (!table.primary_key.empty()) {
      IndexDescriptor index = make_primary_key_index(table);
      index.oid = table.primary_key_oid;
      table.primary_key_name = choose_index_name(table, index);
      table.primary_key_oid = derive_copy_oid(partition, index.oid);
    }
    copy_objects(table.indexes);
    if (table.primary_key.empty())
      table.primary_key_oid = key_position ? table.indexes[*key_position].oid : 0;
    copy_objects(table.check_constraints);
    copy_objects(table.foreign_keys);
    copy_objects(table.triggers);
  }

  uint32_t derive_copy_oid(const Partition& partition, uint32_t oid) {
    // The constraint of an index or a trigger has the next OID.
    uint32_t copy_oid = 0;
    do {
      copy_oid = derive_oid(partition.oid, oid, used_oids_);
    } while (!used_oids_.insert(copy_oid + 1).second);
    copy_oids_[{partition.oid, oid}] = copy_oid;
    const auto parent_copy = copy_oids_.find({partition.parent_oid, oid});
    const uint32_t parent_oid = parent_copy != copy_oids_.end() ? parent_copy->second : oid;
    parent_oids_[copy_oid] = parent_oid;
    parent_oids_[copy_oid + 1] = parent_oid + 1;
    return copy_oid;
  }

  std::string choose_index_name(const RelationDescriptor& table, const IndexDescriptor& index) {
    const auto& names = table.partitioning.get_partition(table.oid).properties.index_names;
    if (const auto name = names.find(index.oid);
        name != names.end() && used_names_.insert({table.schema, name->second}).second)
      return name->second;
    const auto [columns, suffix] = get_inherited_name_parts(table, index);
    for (int number = 0;; ++number) {
      std::string name =
          join_name(table.name, columns, number == 0 ? suffix : suffix + std::to_string(number));
      if (used_names_.insert({table.schema, name}).second) return name;
    }
  }

  std::set<QualifiedName> used_names_;
  absl::flat_hash_set<uint32_t> used_oids_;
  // By the OIDs of the partition and of the inherited object.
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> copy_oids_;
  absl::flat_hash_map<uint32_t, uint32_t> parent_oids_;
};

// The system catalogs show the index of a column as its position.
void number_columns_in_order(std::vector<DescriptorPtr>& entries) {
  std::map<uint32_t, ColumnNumbering> numberings;
  for (DescriptorPtr& entry : entries) {
    if (!has_column_order(*entry)) continue;
    const ColumnNumbering& numbering = numberings.try_emplace(entry->oid, *entry).first->second;
    entry = std::make_shared<RelationDescriptor>(numbering.renumber_table(*entry));
  }
  if (numberings.empty()) return;
  for (DescriptorPtr& entry : entries) {
    std::set<uint32_t> used_oids = list_dependencies(*entry);
    for (const auto& [oid, subset] : entry->get_definition<PublicationDefinition>().subsets)
      used_oids.insert(oid);
    for (const uint32_t oid : used_oids) {
      const auto numbering = numberings.find(oid);
      if (numbering == numberings.end()) continue;
      const auto user = std::make_shared<RelationDescriptor>(*entry);
      numbering->second.renumber_user(oid, *user);
      entry = user;
    }
  }
}

}  // namespace

absl::flat_hash_map<uint32_t, uint32_t> describe_partitions(std::vector<DescriptorPtr>& entries) {
  const auto is_root = [](const DescriptorPtr& entry) {
    return static_cast<bool>(entry->partitioning);
  };
  if (std::ranges::none_of(entries, is_root)) return {};
  PartitionDescriber describer(entries);
  absl::flat_hash_map<uint32_t, DescriptorPtr> tables;
  for (const DescriptorPtr& root : entries) {
    if (!is_root(root)) continue;
    const PartitionProjector projector(*root);
    for (const Partition& partition : root->partitioning.get_tree().partitions) {
      tables[partition.oid] = describer.describe_table(
          partition.oid == root->oid ? *root : projector.project_partition(partition.oid));
    }
  }
  for (DescriptorPtr& entry : entries) {
    if (const auto table = tables.find(entry->oid); table != tables.end()) entry = table->second;
  }
  number_columns_in_order(entries);
  return describer.take_parent_oids();
}

}  // namespace tessera
