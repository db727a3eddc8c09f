#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

// Creating, changing and removing partitions. Each function changes the descriptor of their root.
// Each table is locked.
namespace tessera {

// Applies PARTITION BY to a `table` that has not been stored yet.
Task<> add_partition_key(SessionContext& session, const ast::PartitionKey& key,
                         RelationDescriptor& table);
// PARTITION OF. `table` has only the name, the owner and the options.
Task<> create_partition(SessionContext& session, const ast::CreateTableStatement& statement,
                        RelationDescriptor table);
// The caller has dropped the foreign keys and the dependents of `partition` and its descendants.
Task<> drop_partition(SessionContext& session, DescriptorPtr partition);
Task<> truncate_partition(SessionContext& session, DescriptorPtr partition);

// Throws unless ALTER TABLE can run `action` on `table`, which has a Partitioning.
void check_partition_action(const RelationDescriptor& table, const ast::AlterAction& action);
// Applies `action` to the defaults and NOT NULL constraints that the partitions of `table` have of
// their own. Call it before the action changes `table`.
void apply_to_partitions(const ast::AlterAction& action, RelationDescriptor& table);
Task<> add_partition_primary_key(SessionContext& session, DescriptorPtr partition,
                                 const ast::PrimaryKeyConstraint& key);

// The parts that ATTACH and DETACH share with the functions above.

// Returns the newest version of the root of `table`.
Task<DescriptorPtr> lock_root_table(SessionContext& session, const RelationDescriptor& table);
// Throws unless `table` can become a partition of `parent`.
Task<> check_partition_parent(SessionContext& session, const RelationDescriptor& parent,
                              const RelationDescriptor& table);
// Stores `changed`, with `tree`, as the next version of `root`. Creates and drops the storage of
// the indexes that only one of the two has.
Task<> store_partition_tree(SessionContext& session, DescriptorPtr root, RelationDescriptor changed,
                            PartitionTree tree);
// Stores a version of the partition's root in which `edit` has changed its properties.
Task<> edit_partition_properties(
    SessionContext& session, const RelationDescriptor& partition,
    absl::FunctionRef<void(PartitionTree&, PartitionProperties&)> edit);

}  // namespace tessera
