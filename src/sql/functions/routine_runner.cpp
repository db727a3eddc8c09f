#include "sql/functions/routine_runner.h"

#include <atomic>

#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"

namespace tessera {
namespace {

std::atomic<ScalarImplementation> routine_runner = nullptr;

Value run_installed_runner(std::span<const Value> arguments, FunctionContext& context) {
  const ScalarImplementation runner = routine_runner.load(std::memory_order_relaxed);
  if (runner == nullptr)
    throw SqlError(SqlState::kInternalError, "this process cannot run stored functions");
  return runner(arguments, context);
}

}  // namespace

void set_routine_runner(ScalarImplementation runner) { routine_runner = runner; }

void register_routine_runner(RegistryBuilder& builder) {
  for (const std::string_view name : {kRunRoutine, kRunStableRoutine}) {
    ScalarFunction& function =
        builder.add_implementation(name, {}, TypeId::kUnknown, run_installed_runner);
    function.is_strict = false;
    function.can_be_long = true;
    if (name == kRunStableRoutine) function.volatility = Volatility::kStable;
  }
}

}  // namespace tessera
