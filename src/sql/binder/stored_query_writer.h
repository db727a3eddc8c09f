#pragma once

#include "sql/binder/statement_state.h"

namespace tessera {

// Returns `statement`, which `state` has just bound with a ViewRecorder, as stored text. Adds the
// types and functions that it uses to `owner`. The placeholders of relations are unresolved.
std::string write_stored_query(StatementState& state, const ast::Statement& statement,
                               RelationDescriptor& owner);

}  // namespace tessera
