#include "coordinator/routines/procedural/procedure_call.h"

#include "coordinator/execution/compiled_call.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/routines/procedural/interpreter.h"
#include "coordinator/routines/routine_environment.h"

namespace tessera {

Task<std::vector<Row>> run_procedure_call(SessionContext& session, CommandRunner& commands,
                                          TransactionBlock& block, Portal& portal) {
  co_await refresh_call(session, commands.get_compiler(), *portal.statement);
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  const DescriptorPtr& procedure = compiled->call->procedure;
  co_await session.access.require_privilege(procedure, kExecutePrivilege);
  decode_enum_parameters(session, portal);
  std::optional<Row> arguments =
      co_await session.transaction.run_plan(compiled->call->argument_plan, portal.parameters);
  Row values = std::move(arguments).value_or(Row());
  RoutineEnvironment environment(session, *procedure);
  if (RoutineEnvironment::is_required(procedure->get_routine())) {
    // As in PostgreSQL, such a procedure cannot end the transaction.
    block.mark_several_statements();
    session.statement->nonatomic_caller = nullptr;
    co_await environment.enter_routine();
  }
  const std::shared_ptr<procedural::CompiledRoutine> routine =
      co_await procedural::load_routine(session, *procedure);
  {
    procedural::Interpreter interpreter(session, commands, block, *routine);
    co_await interpreter.run_routine(procedure->columns, values);
  }
  std::vector<Row> rows(compiled->returns_rows ? 1 : 0);
  for (size_t index = 0; index < values.size(); ++index) {
    if (procedure->get_routine().is_output(index)) rows[0].push_back(std::move(values[index]));
  }
  co_return rows;
}

}  // namespace tessera
