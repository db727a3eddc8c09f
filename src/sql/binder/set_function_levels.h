#pragma once

#include <absl/functional/function_ref.h>

#include "sql/binder/bound_statement.h"

// A query evaluates its set-returning calls together, after grouping. These functions move the
// calls that must run earlier into a subquery, which becomes the source.
namespace tessera {

// For the calls in the arguments of other calls.
void separate_nested_calls(BoundSelect& select);
// For the calls in the group keys. `bind_grouping` replaces the keys in the later clauses.
void separate_grouped_calls(BoundSelect& select, absl::FunctionRef<void()> bind_grouping);

}  // namespace tessera
