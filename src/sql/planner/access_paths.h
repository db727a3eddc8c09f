#pragma once

#include "sql/binder/binding_context.h"
#include "sql/plan/plan.h"

namespace tessera {

// The last step of planning. Chooses how each Scan of `definition` finds its rows, removes the
// Sorts that this makes unnecessary, and gives each modifying node the indexes that it maintains.
void apply_indexes(StatementDefinition& definition, const BindingContext& context);

}  // namespace tessera
