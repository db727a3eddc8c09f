#pragma once

#include <span>
#include <string_view>

#include "coordinator/state/session_context.h"

// Changes of a table on its shards. Each function runs in the session's transaction, and waits for
// the transactions that use the table. The caller has locked the table's catalog entry, which
// orders DDL on one name.
namespace tessera {

// Like SessionCatalog::lock_table, but throws 42P01 or 3F000 instead of returning null.
Task<DescriptorPtr> lock_existing_table(SessionContext& session, const ast::TableName& name);

// Plans `text`, a statement that DDL has composed, over `tables`.
Task<std::shared_ptr<const StatementPlan>> plan_definition_query(SessionContext& session,
                                                                 std::string text,
                                                                 std::vector<DescriptorPtr> tables);

// No name and no type may remain in use. Stored values decode without their type.
ColumnDescriptor make_dropped_column(size_t index);

// Gives `relation` and its indexes new ids and the first version.
void assign_relation_id(SessionContext& session, RelationDescriptor& relation);
// These four change nothing in the catalog. The first changes one relation on the shards of
// `table`, and the next two include its indexes.
Task<> change_table_storage(SessionContext& session, const RelationDescriptor& table,
                            RelationChange change);
Task<> create_on_shards(SessionContext& session, const RelationDescriptor& relation);
Task<> drop_from_shards(SessionContext& session, const RelationDescriptor& relation);
// Throws 0A000, naming `action`, if the transaction's snapshot could miss rows of `table`.
void require_latest_rows(const SessionContext& session, const RelationDescriptor& table,
                         std::string_view action);
// Calls that, and excludes all other writers from the table, so that later statements of this
// transaction see its final rows.
Task<> lock_table_rows(SessionContext& session, const RelationDescriptor& table,
                       std::string_view action, LockMode mode = LockMode::kAccessExclusive);
// Takes the same lock, for a caller that reads no rows.
Task<> lock_on_shards(SessionContext& session, const RelationDescriptor& table);
Task<> lock_on_shards(SessionContext& session, const RelationDescriptor& table, LockPolicy policy);
// The two parts of that function, for a lock that needs only one request.
ShardRequest make_lock_request(const SessionContext& session, const RelationDescriptor& table,
                               LockPolicy policy);
Task<> run_lock_request(SessionContext& session, ShardRequest request);

// Call it before storing a `table` whose expressions or column types can have changed.
Task<> bind_table_expressions(SessionContext& session, RelationDescriptor& table,
                              const RelationDescriptor* previous = nullptr);

// Makes `changed` the next version of `table`, on its shards and in the catalog, and returns it.
// The stored rows stay as they are. A change of only options, index names and the validity of
// constraints keeps the version, and takes kOnlineChangeLock. Adding only indexes and foreign keys
// takes kWriteBlockingChangeLock.
Task<DescriptorPtr> store_table_version(SessionContext& session, DescriptorPtr table,
                                        RelationDescriptor changed);
// The same for a table, and replace_entry for another entry.
Task<DescriptorPtr> store_entry(SessionContext& session, DescriptorPtr entry,
                                RelationDescriptor changed);
// Gives `table` a new version with the same definition, under SHARE UPDATE EXCLUSIVE.
Task<> invalidate_table_plans(SessionContext& session, DescriptorPtr table);

// By column index, SQL expressions over the old row.
using ColumnValues = std::map<uint32_t, std::string>;
// Plans the insertion of all rows of `source` into `target`, without triggers and foreign keys.
// With `keeps_row_keys`, neither has a primary key, and the rows keep their generated keys.
Task<std::shared_ptr<const StatementPlan>> plan_row_copy(SessionContext& session,
                                                         RelationDescriptor source,
                                                         RelationDescriptor target,
                                                         const ColumnValues& new_values,
                                                         bool keeps_row_keys = false);
// Replaces `table` by a new relation with the definition `changed` and the same rows, and returns
// it. Columns that `table` lacks get their defaults. `action` is for errors.
Task<DescriptorPtr> rewrite_table(SessionContext& session, DescriptorPtr table,
                                  RelationDescriptor changed, std::string_view action,
                                  ColumnValues new_values = {});
// Replaces `table` by a new relation without rows.
Task<DescriptorPtr> replace_with_empty_table(SessionContext& session, DescriptorPtr table);

}  // namespace tessera
