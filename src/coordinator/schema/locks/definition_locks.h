#pragma once

#include "coordinator/state/session_context.h"

// The locks with which DDL waits for the readers of a table, where PostgreSQL takes ACCESS
// EXCLUSIVE (journal/table-locks.md). Views and sequences count as tables, and nextval as a reader.
namespace tessera {

// Precedes the statement's locks on catalog entries, which the transactions that it waits for can
// need. It thus also precedes the authorization, and skips the tables of other owners. A concurrent
// index operation takes ACCESS SHARE, so that such DDL waits for it.
Task<> lock_owned_tables(SessionContext& session, const ast::Statement& statement);
// Follows the authorization, and calls exclude_table_readers for the statement's tables.
Task<> lock_altered_tables(SessionContext& session, const ast::Statement& statement);
// The catalog entry of `table` is locked. Returns its current version, which is a new one if a
// coordinator is unreachable: see RelationDescriptor::lock_revocation_count.
Task<DescriptorPtr> exclude_table_readers(SessionContext& session, DescriptorPtr table);

// Whether `statement` is DROP TABLE, DROP SCHEMA or DROP DATABASE.
bool can_drop_tables(const ast::Statement& statement);

}  // namespace tessera
