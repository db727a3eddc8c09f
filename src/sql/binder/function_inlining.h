#pragma once

#include "sql/binder/routine_resolution.h"

namespace tessera {

// Returns the body of the called function as one expression, which workers can evaluate. Returns
// null unless the body has only assignments, IF and RETURN or one SELECT without clauses, and names
// nothing in the catalog. Without `is_required`, a function that the caller may not be allowed to
// execute is not inlined, and PL/pgSQL only if it is IMMUTABLE, because errors lose their context.
ExpressionPtr try_inline_function(const BindingContext& context, const BoundRoutineCall& call,
                                  bool is_required);

// An inlined call cannot test EXECUTE, so this adds a RelationUse of `owner` with that privilege.
// It stands for the functions in the expression of the column or parameter at `column_index`, which
// `column_reads` marks. Without an index, it stands for those in the checks and indexes.
void record_stored_calls(const BindingContext& context, const RelationDescriptor& owner,
                         std::optional<size_t> column_index = std::nullopt);

}  // namespace tessera
