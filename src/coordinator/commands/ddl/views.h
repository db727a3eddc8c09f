#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_view(SessionContext& session, const ast::CreateViewStatement& statement);

struct QuerySources {
  // For BindingContext::tables.
  std::vector<DescriptorPtr> entries;
  bool has_temporary_relation = false;
};

// Keeps what a query that will be stored uses, until it is recorded as a dependent.
Task<QuerySources> lock_query_sources(SessionContext& session,
                                      std::span<const ast::TableName> names);
// Sets the columns and the definition of `view`. `text` is the whole CREATE statement.
Task<> bind_view_query(SessionContext& session, const ast::Statement& query,
                       std::span<const std::string> column_names, const QuerySources& sources,
                       RelationDescriptor& view);

}  // namespace tessera
