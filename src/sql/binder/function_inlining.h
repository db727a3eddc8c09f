#pragma once

#include "sql/binder/routine_resolution.h"

namespace tessera {

// Returns the body of the called function as one expression, which workers can evaluate. Returns
// null unless the body has only assignments, IF and RETURN or one SELECT without clauses, and names
// nothing in the catalog. Without `is_required`, a function that the caller may not be allowed to
// execute is not inlined, and PL/pgSQL only if it is IMMUTABLE, because errors lose their context.
ExpressionPtr try_inline_function(const BindingContext& context, const BoundRoutineCall& call,
                                  bool is_required);

}  // namespace tessera
