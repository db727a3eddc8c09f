#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/session_context.h"

// Changes of foreign keys, which keep the copy in the referenced table equal. Each `table` is
// locked and stored. Functions that return a descriptor return the newest one of `table`; other
// tables can have changed too.
namespace tessera {

// Also checks the existing rows, unless the key is NOT VALID.
Task<DescriptorPtr> add_foreign_key(SessionContext& session, DescriptorPtr table,
                                    const ast::ForeignKeyConstraint& syntax);
// Stores the copy of `key`, a key of the table `table_oid`, in the table that it references.
Task<> add_referencing_key(SessionContext& session, uint32_t table_oid, const ForeignKey& key);
// Drops the key called `name`, which must exist, or replaces it by `key`: the same key with another
// name, timing or validity. Checks the existing rows if it becomes validated.
Task<DescriptorPtr> replace_foreign_key(SessionContext& session, DescriptorPtr table,
                                        std::string name, std::optional<ForeignKey> key);

// Call it after changing a column's type. Checks the types and rows of the keys that use it,
// and selects the unique key again for those that reference it.
Task<> revalidate_foreign_keys(SessionContext& session, DescriptorPtr table, uint32_t column_index);

// These three drop the keys that depend on an object. Without `is_cascading`, they throw 2BP01 for
// a key that is not part of that object.
// Call it before dropping the column.
Task<DescriptorPtr> drop_column_foreign_keys(SessionContext& session, DescriptorPtr table,
                                             uint32_t column_index, bool is_cascading);
// Call it after dropping the primary key or unique index `index_oid`. `object` is as in "index
// name".
Task<DescriptorPtr> drop_unindexed_foreign_keys(SessionContext& session, DescriptorPtr table,
                                                uint32_t index_oid, std::string object,
                                                bool is_cascading);
// Call it before dropping the tables among `relations`.
Task<> drop_table_foreign_keys(SessionContext& session, std::span<const DescriptorPtr> relations,
                               bool is_cascading);

// Appends the tables that TRUNCATE must also empty, or throws 0A000 without `is_cascading`.
Task<> add_truncated_tables(SessionContext& session, std::vector<DescriptorPtr>& tables,
                            bool is_cascading);

}  // namespace tessera
