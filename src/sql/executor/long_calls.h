#pragma once

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "sql/executor/execution_context.h"

namespace tessera {

// For code that cannot await a ComputationStep. Returns false if `step` has stopped before a call
// with large arguments.
template <typename Step>
bool try_compute_on_loop(ExecutionContext& context, const Step& step) {
  context.rejects_long_calls = context.spill_storage != nullptr;
  const absl::Cleanup accept_long_calls = [&] { context.rejects_long_calls = false; };
  try {
    step();
    return true;
  } catch (const LongCall&) {
    return false;
  }
}

}  // namespace tessera
