#pragma once

#include "sql/executor/execution_context.h"
#include "sql/plan/escrow_update.h"

namespace tessera {

// Returns whether `filter` is true for all of `outcomes`, and then sets the margins of `claim`.
bool compute_claim_margins(const EscrowUpdate& update, const Expression& filter,
                           const EscrowOutcomes& outcomes, EvaluationContext& context,
                           SpeculationClaim& claim);

}  // namespace tessera
