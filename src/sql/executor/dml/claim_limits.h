#pragma once

#include "sql/executor/execution_context.h"
#include "sql/plan/speculative_update.h"

namespace tessera {

// Returns the claim of `update`, or nothing unless `filter` is true for all of `outcomes`.
std::optional<SpeculationClaim> compute_claim(const SpeculativeUpdate& update,
                                              const Expression& filter,
                                              const EscrowOutcomes& outcomes,
                                              EvaluationContext& context);

}  // namespace tessera
