#pragma once

#include "coordinator/loop_context.h"

// The transaction that drops a sequence or replaces its definition marks its state row as retired.
// A missing row means an unused sequence, so the row is deleted only when no caller relies on it.
namespace tessera {

// A state row is valid only if it is read within this time after the catalog has had its sequence.
inline constexpr Duration kMaxSequenceLookupAge = 20s;

// Call it after a commit that has retired a state. It also deletes the rows of earlier ones.
void start_retired_state_removal(LoopContext& loop);

}  // namespace tessera
