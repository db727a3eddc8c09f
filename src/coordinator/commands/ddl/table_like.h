#pragma once

#include "coordinator/state/session_context.h"

// LIKE in CREATE TABLE.
namespace tessera {

struct LikeSource {
  ast::LikeClause clause;
  DescriptorPtr table;
};

// Adds the columns, checks and primary key that the LIKE clauses of `statement` stand for.
Task<std::vector<LikeSource>> expand_like_clauses(SessionContext& session,
                                                  ast::CreateTableStatement& statement);
// Copies the indexes and comments to `table`, which has been bound and is not stored yet.
Task<> copy_like_details(SessionContext& session, const LikeSource& source,
                         RelationDescriptor& table);

}  // namespace tessera
