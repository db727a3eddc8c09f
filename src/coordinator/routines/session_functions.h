#pragma once

#include <span>

#include "coordinator/state/session_context.h"

// The SQL functions that need the session or the cluster.
namespace tessera {

std::span<const SessionFunctionDefinition> get_session_functions();

// `function` is an element of get_session_functions.
Task<Value> call_session_function(SessionContext& session, const SessionFunction& function,
                                  std::span<const Value> arguments);
// Returns nullopt unless the result is available without waiting.
std::optional<Value> try_call_session_function(SessionContext& session,
                                               const SessionFunction& function,
                                               std::span<const Value> arguments);
// Whether a statement that has called `function` may be undone and run again.
bool is_repeatable_function(const SessionFunction& function);
// False if the result of the built-in `function` does not depend on when other sessions have run.
bool can_observe_other_sessions(const SessionFunction& function);

}  // namespace tessera
