#pragma once

#include <string>

#include "coordinator/session_context.h"

// Data definition. Each function runs in the session's transaction. It first locks the table's
// catalog row, which orders DDL on one name, and then changes the relation on its shards, which
// waits for the transactions that use it.
namespace tessera {

Task<> create_table(SessionContext& session, ast::CreateTableStatement statement);
Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement);
Task<> drop_tables(SessionContext& session, const ast::DropTableStatement& statement);
Task<> truncate_tables(SessionContext& session, const ast::TruncateStatement& statement);
Task<> alter_column_options(SessionContext& session,
                            const ast::AlterColumnOptionsStatement& statement);

// Rewrites the table, because rows are stored by their primary key.
Task<> add_table_primary_key(SessionContext& session, const ast::AddPrimaryKeyStatement& statement);

// Replaces a table on one shard by a hash-distributed one with the same rows. `colocated_table`,
// if not null, must be distributed by a column of the same type.
Task<> distribute_table(SessionContext& session, ast::TableName table, std::string column_name,
                        DescriptorPtr colocated_table);

}  // namespace tessera
