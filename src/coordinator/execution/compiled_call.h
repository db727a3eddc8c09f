#pragma once

#include "coordinator/execution/statement_compiler.h"
#include "sql/plan/user_function.h"

namespace tessera {

struct CompiledCall {
  // All routines that have the name in the call.
  std::vector<DescriptorPtr> candidates;
  std::shared_ptr<const UserFunction> procedure;
  // Both are as in BoundCall.
  std::shared_ptr<const StatementPlan> argument_plan;
  std::vector<const ast::Expression*> argument_syntax;
};

// Sets `call`, the parameter types and the result columns of `compiled`, which is a CALL.
Task<> compile_call(SessionContext& session, CompiledStatement& compiled, ParameterPolicy policy);
// Compiles the CALL in `statement` again if its candidates or named types have changed.
Task<> refresh_call(SessionContext& session, StatementCompiler& compiler,
                    PreparedStatement& statement);

}  // namespace tessera
