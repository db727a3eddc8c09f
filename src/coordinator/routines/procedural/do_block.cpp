#include "coordinator/routines/procedural/do_block.h"

#include "coordinator/routines/procedural/session_interpreter.h"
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

Task<> run_do_block(SessionContext& session, const ast::DoStatement& statement) {
  check_language(statement.language);
  const procedural::Signature signature{.name = "inline_code_block",
                                        .result = procedural::Signature::Result::kVoid};
  const auto parse_body = [&] { return parse_routine(statement.body, signature); };
  const auto routine = co_await procedural::compile_routine(session, signature.name, parse_body);
  procedural::SessionInterpreter interpreter(session, *routine, {});
  co_await interpreter.prepare_call({});
  co_await interpreter.run_call();
}

}  // namespace tessera
