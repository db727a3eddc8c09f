#pragma once

#include "sql/functions/function.h"

namespace tessera {

// Sets the implementation of kRunRoutine and kRunStableRoutine for this process. It needs the
// planner, which is a later layer: see sql/routines/pure_calls.h. Thread-safe.
void set_routine_runner(ScalarImplementation runner);

}  // namespace tessera
