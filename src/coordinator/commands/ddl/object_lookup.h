#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

// Finds the object that a DDL statement names.
namespace tessera {

// Returns "table", "view" and so on.
std::string_view get_kind_name(RelationKind kind);
std::string_view get_kind_name(ast::ObjectKind kind);
RelationKind convert_object_kind(ast::ObjectKind kind);
// Returns the kind and the name, as in "table orders".
std::string describe_entry(const RelationDescriptor& entry);

// Returns null if there is no such object. Every kind of relation matches every other.
Task<DescriptorPtr> lock_named_entry(SessionCatalog& catalog, const ast::ObjectName& object);
// Locks the entry. Any relation matches kTable unless `requires_kind`. If there is no such object,
// throws or, with IF EXISTS, sends a notice and returns null.
Task<DescriptorPtr> lock_object(SessionContext& session, const ast::ObjectName& object,
                                bool requires_kind);
// Throws 42809, naming `action`, if `relation` is one.
void reject_materialized_view(const RelationDescriptor& relation, std::string_view action);
// Locks the table of a kIndex entry.
Task<DescriptorPtr> lock_index_table(SessionContext& session, const RelationDescriptor& index);

// Sends `error` as a notice that ends in ", skipping".
void send_skip_notice(SessionContext& session, SqlError error);

}  // namespace tessera
