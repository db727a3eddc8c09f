#pragma once

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "sql/executor/execution_context.h"
#include "sql/executor/spill/spill_storage.h"

// One function call on large values can take seconds, in which its event loop would lose its
// leases. An operator therefore evaluates like this:
//
//   if (!try_compute_on_loop(context, step)) co_await compute_on_thread(context, step);
//
// `step` must continue correctly after an exception from an expression, and use nothing that other
// statements share.
namespace tessera {

// Returns false if `step` has stopped before a call that can be long.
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

template <typename Step>
Task<> compute_on_thread(ExecutionContext& context, const Step& step) {
  return context.spill_storage->run_computation([&step] { step(); });
}

}  // namespace tessera
