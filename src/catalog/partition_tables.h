#pragma once

#include <memory>
#include <vector>

#include "catalog/relation_descriptor.h"

// The descriptor of a root stores all of its partitions, with their own indexes, constraints and
// triggers. Statements and DDL use a projection of it for a partition: a table with the root's id,
// version and Partitioning, and with the partition's OID and properties.
namespace tessera {

// Projects the partitions of one root, which must outlive it.
class PartitionProjector {
 public:
  explicit PartitionProjector(const RelationDescriptor& root);

  // The result has the objects of the partition, of its ancestors and of its descendants.
  [[nodiscard]] RelationDescriptor project_partition(uint32_t oid) const;

 private:
  const RelationDescriptor& root_;
  // What all projections have in common.
  RelationDescriptor base_;
};

// Returns null unless `root`, which can be null, has the partition `oid`.
std::shared_ptr<const RelationDescriptor> project_partition(
    const std::shared_ptr<const RelationDescriptor>& root, uint32_t oid);
// Replaces each kPartition entry by its projection. `entries` has their roots.
void project_listed_partitions(std::vector<std::shared_ptr<const RelationDescriptor>>& entries);

// Returns `root` with the changes from the projection `partition` to `changed`. Throws 0A000 or
// 42P16 for a change that a partition cannot have by itself.
RelationDescriptor merge_partition(RelationDescriptor root, const RelationDescriptor& partition,
                                   const RelationDescriptor& changed);
// Returns the properties of a partition or of a table that becomes one.
PartitionProperties get_partition_properties(const RelationDescriptor& table);
// Returns the position of the index that stands for the primary key of `partition` or of an
// ancestor other than the root.
std::optional<uint32_t> find_partition_primary_key(const RelationDescriptor& partition);

// Returns the indexes that can have entries for the rows of the partition `oid`.
std::vector<RelationId> list_index_ids(const RelationDescriptor& root, uint32_t oid);

void sort_checks_and_triggers(RelationDescriptor& root);
// Throws unless the keys, constraints and triggers of `root` are valid for its partitions.
void validate_partitioned_table(const RelationDescriptor& root);

// Removes the indexes, constraints and triggers whose `partition_oid` satisfies `predicate`.
template <typename Predicate>
void erase_partition_objects(RelationDescriptor& table, const Predicate& predicate) {
  const auto is_selected = [&](const auto& object) { return predicate(object.partition_oid); };
  std::erase_if(table.indexes, is_selected);
  std::erase_if(table.check_constraints, is_selected);
  std::erase_if(table.foreign_keys, is_selected);
  std::erase_if(table.triggers, is_selected);
}
// Returns `table` without the objects that only some of its partitions have.
RelationDescriptor omit_descendant_objects(RelationDescriptor table);

// Throws 0A000, naming `action`, if `table` is a partition.
void reject_partition(const RelationDescriptor& table, std::string_view action);
// The same if it is a partition or has partitions.
void reject_partitioned_table(const RelationDescriptor& table, std::string_view action);

}  // namespace tessera
