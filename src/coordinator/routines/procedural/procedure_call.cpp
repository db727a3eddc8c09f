#include "coordinator/routines/procedural/procedure_call.h"

#include "coordinator/execution/command_runner.h"
#include "coordinator/execution/compiled_call.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/routines/procedural/function_call.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "types/array.h"

namespace tessera {

Task<std::vector<Row>> run_procedure_call(SessionContext& session, Portal& portal) {
  co_await refresh_call(session, session.commands->get_compiler(), *portal.statement);
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  const DescriptorPtr& procedure = compiled->call->procedure->routine;
  co_await session.access.require_privilege(procedure, kExecutePrivilege);
  co_await authorize_relation_uses(session, compiled->relation_uses);
  decode_enum_parameters(session, portal);
  std::optional<Row> arguments =
      co_await session.transaction.run_plan(compiled->call->argument_plan, portal.parameters);
  const Row values = std::move(arguments).value_or(Row());
  const Value outputs =
      co_await run_stored_routine(session, *procedure, *compiled->call->procedure, values);
  if (!compiled->returns_rows) co_return std::vector<Row>();
  co_return std::vector<Row>{ArrayView(outputs).list_elements()};
}

}  // namespace tessera
