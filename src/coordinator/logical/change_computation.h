#pragma once

#include "changes/change_messages.pb.h"
#include "coordinator/state/session_computation.h"
#include "sql/plan/evaluator.h"
#include "types/large_value_scope.h"

// A stream filters and encodes a change on its event loop, and starts again as a Computation if
// that involves a large value.
namespace tessera {

// Returns false if `work` has stopped before a large value or a LongCall.
template <typename Work>
bool try_compute_small_change(const Work& work) {
  try {
    const auto reject_large_value = [](size_t) { throw LongCall(); };
    const LargeValueScope scope(reject_large_value);
    work();
    return true;
  } catch (const LongCall&) {
    return false;
  }
}

// The reader has charged the rows of `change`, so only an unusual expansion is charged here.
inline Task<RetainedMemory> compute_large_change(SessionContext& session,
                                                 const proto::RowChange& change,
                                                 absl::FunctionRef<void()> work) {
  constexpr size_t kMaxUnchargedExpansionFactor = 8;
  return run_session_computation(
      session, work, {.uncharged_size = kMaxUnchargedExpansionFactor * change.ByteSizeLong()});
}

}  // namespace tessera
