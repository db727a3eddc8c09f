#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/binder/statement_state.h"
#include "sql/plan/user_function.h"

namespace tessera {

using RoutineList = std::span<const std::shared_ptr<const RelationDescriptor>>;

// A call whose arguments have been bound.
struct RoutineArguments {
  ast::TableName name;
  bool is_procedure = false;
  // The last argument follows VARIADIC.
  bool has_variadic_array = false;
  std::span<const ast::Expression> syntax;
  ExpressionList values{};
};

inline const ast::Expression& remove_argument_name(const ast::Expression& argument) {
  return argument.kind == ast::ExpressionKind::kNamedArgument ? argument.arguments[0] : argument;
}

struct BoundRoutineCall {
  std::shared_ptr<const UserFunction> function;
  // One for each input parameter.
  ExpressionList inputs;
  // For each parameter, its argument without the name. Null if it has none.
  std::vector<const ast::Expression*> argument_syntax;
};

// Selects among `candidates`, which are in the order of search_path, converts the arguments and
// adds the defaults. `record_type` is the result of a function that returns `record` without OUT
// parameters. Throws 42883 or 42725.
BoundRoutineCall bind_routine_call(StatementState& state, const RoutineArguments& call,
                                   RoutineList candidates, TypeId record_type = TypeId::kRecord);

// Returns each argument of `call`, without its name, and the declared type that `function` gives
// it. Omits the arguments of polymorphic parameters.
std::vector<std::pair<const ast::Expression*, TypeId>> list_typed_arguments(
    const ast::Expression& call, const std::shared_ptr<const RelationDescriptor>& function);

}  // namespace tessera
