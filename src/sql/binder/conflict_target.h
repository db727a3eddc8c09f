#pragma once

#include <vector>

#include "sql/binder/statement_state.h"

namespace tessera {

// Sets `action.arbiters` to the BoundIndex::position of each of `indexes` that the conflict target
// of `clause` selects. Throws if it has a target that selects none. `scope` has only `relation`.
// Returns null, or a condition that throws unless the parameters select these arbiters.
ExpressionPtr infer_arbiters(StatementState& state, const Scope& scope,
                             const RelationDescriptor& relation, const IndexList& indexes,
                             const ast::OnConflictClause& clause, ConflictAction& action);

}  // namespace tessera
