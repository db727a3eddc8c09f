#pragma once

#include <absl/functional/function_ref.h>

#include "common/pool_charge.h"
#include "coordinator/state/session_context.h"

namespace tessera {

struct ComputationOptions {
  // For work that is known to be long. It must then not use LoopAccess.
  bool starts_on_pool = false;
  bool is_cancelable = true;
  // `work` can allocate this many bytes without a charge.
  size_t uncharged_size = 0;
};

// Runs `work` as a Computation of the session's statement: it does not stall the event loop, its
// allocations are charged to the node's budget, and canceling the statement interrupts it.
Task<RetainedMemory> run_session_computation(SessionContext& session,
                                             absl::FunctionRef<void()> work,
                                             ComputationOptions options = {});

// The same for a binder or the planner, which evaluate constant expressions. `tables` and
// `relation_uses` are those of SessionContext::create_binding_context. Use run_binding instead,
// unless the result is only stored or compared, or the caller authorizes `relation_uses`.
Task<> run_unauthorized_binding(SessionContext& session,
                                absl::FunctionRef<void(const BindingContext&)> work,
                                std::span<const DescriptorPtr> tables = {},
                                std::vector<RelationUse>* relation_uses = nullptr);

}  // namespace tessera
