#pragma once

#include "coordinator/state/session_context.h"
#include "sql/plan/user_function.h"

namespace tessera {

// Runs `entry`, the current version of the routine of `call`. `arguments` are its inputs. The
// result of a procedure is the record of its outputs. `snapshot` is as in RoutineCall.
Task<Value> run_stored_routine(SessionContext& session, const RelationDescriptor& entry,
                               const UserFunction& call, std::span<const Value> arguments,
                               StatementSnapshot* snapshot = nullptr);

// Runs a call within a plan.
Task<Value> call_user_function(SessionContext& session, const UserFunction& function,
                               std::span<const Value> arguments);

}  // namespace tessera
