#include "coordinator/routines/procedural/do_block.h"

#include "coordinator/routines/procedural/interpreter.h"
#include "coordinator/state/session_computation.h"
#include "sql/procedural/parser.h"

namespace tessera {
namespace {

void check_language(const std::string& language) {
  if (language == "sql" || language == "c" || language == "internal") {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(language "{}" does not support inline code execution)", language);
  }
  if (language != "plpgsql")
    throw SqlError(SqlState::kUndefinedObject, R"(language "{}" does not exist)", language);
}

}  // namespace

Task<> run_do_block(SessionContext& session, CommandRunner& commands, TransactionBlock& block,
                    const ast::DoStatement& statement) {
  check_language(statement.language);
  const NestedStatementScope scope(session, StatementCaller::kCommand);
  const procedural::Signature signature{.name = "inline_code_block",
                                        .result = procedural::Signature::Result::kVoid};
  procedural::Routine routine;
  RetainedMemory routine_memory;
  try {
    routine_memory = co_await run_session_computation(
        session, [&] { routine = procedural::parse_routine(statement.body, signature); });
  } catch (SqlError& error) {
    // It is relative to the body. The context has the line number.
    error.position = 0;
    throw;
  }
  const bool can_end_transaction = block.has_single_statement();
  block.mark_several_statements();
  co_await session.transaction.fix_snapshot();
  procedural::Interpreter interpreter(session, commands, block, routine, can_end_transaction);
  co_await interpreter.run_routine();
}

}  // namespace tessera
