#pragma once

namespace tessera {

// Lets this process evaluate the calls of sql/plan/routine_program.h.
void install_pure_routine_runner();

}  // namespace tessera
