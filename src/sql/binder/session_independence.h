#pragma once

#include <span>

#include "sql/binder/bound_statement.h"

namespace tessera {

// Returns true only if no setting or sequence affects the evaluation of `select`. The uncorrelated
// subqueries within it are evaluated separately. `ctes` are the WITH queries of the statement.
bool is_session_independent(const BoundSelect& select, std::span<const BoundCte> ctes);

}  // namespace tessera
