#include "sql/routines/pure_calls.h"

#include "sql/functions/routine_runner.h"
#include "sql/plan/routine_program.h"
#include "sql/routines/pure_program.h"

namespace tessera {
namespace {

// The syntax trees and plans of a program take about a hundred times the bytes of its encoding.
constexpr size_t kMaxCachedEncodingSize = size_t{256} << 10;

struct LoadedProgram {
  explicit LoadedProgram(std::string_view bytes) : call(decode_routine_program(bytes)) {}

  const RoutineProgram call;
  procedural::PureProgram program{call.routine, call.default_collation};
};

// A detached Computation keeps its thread, so no two threads share an entry.
std::shared_ptr<LoadedProgram> load_program(std::string_view bytes) {
  thread_local absl::flat_hash_map<std::string, std::shared_ptr<LoadedProgram>> programs;
  thread_local size_t cached_size = 0;
  if (const auto cached = programs.find(absl::string_view(bytes.data(), bytes.size()));
      cached != programs.end())
    return cached->second;
  if (cached_size + bytes.size() > kMaxCachedEncodingSize) {
    programs.clear();
    cached_size = 0;
  }
  // The entry outlives the caller's references.
  const RecordTypeScope type_scope(nullptr);
  const auto program = std::make_shared<LoadedProgram>(bytes);
  programs.emplace(bytes, program);
  cached_size += bytes.size();
  return program;
}

// Whether a node would take an error with `sqlstate` for a failure or a conflict, and repeat the
// request or report an unknown outcome.
bool is_interpreted_by_nodes(SqlState sqlstate) {
  constexpr std::string_view kClasses[] = {"08", "40", "53", "55", "57", "58", "72", "TS", "XX"};
  return std::ranges::count(kClasses, format_sqlstate(sqlstate).substr(0, 2)) > 0;
}

Value run_pure_routine(std::span<const Value> arguments, FunctionContext& context) {
  const std::shared_ptr<LoadedProgram> loaded = load_program(arguments[0].get_string());
  const RoutineProgram& call = loaded->call;
  procedural::PureProgram& program = loaded->program;
  FunctionContext fixed_context;
  program.set_context(call.has_fixed_context ? fixed_context : context);
  try {
    return procedural::run_synchronously(
        program.run_routine(call.routine.oid, call.parameter_types, call.result_type,
                            arguments.subspan(kRoutineCallPrefixSize)));
  } catch (SqlError& error) {
    if (error.sqlstate == program.raised_sqlstate && is_interpreted_by_nodes(error.sqlstate))
      error.sqlstate = SqlState::kRaiseException;
    throw;
  }
}

}  // namespace

void install_pure_routine_runner() { set_routine_runner(run_pure_routine); }

}  // namespace tessera
