#include <set>

#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

// PostgreSQL's limit.
constexpr int kMaxRoutineParameterCount = 100;

// Returns the body.
std::string convert_procedure_options(const CreateFunctionStmt& node) {
  std::set<std::string_view> names;
  std::string_view language;
  std::vector<std::string> bodies;
  for (const ListCell& cell : get_cells(node.options)) {
    const auto& option = cast_node<DefElem>(cell.ptr_value);
    const std::string_view name = option.defname;
    if (name == "set") throw_unsupported("a procedure with a SET clause", option.location);
    if (!names.insert(name).second)
      throw_at({SqlState::kSyntaxError, "conflicting or redundant options"}, option.location);
    if (name == "as") {
      bodies = convert_names(&cast_node<List>(option.arg));
    } else if (name == "language") {
      language = cast_node<String>(option.arg).sval;
    } else if (name != "security") {
      throw_at({SqlState::kInvalidFunctionDefinition, "invalid attribute in procedure definition"},
               option.location);
    } else if (cast_node<Boolean>(option.arg).boolval) {
      throw_unsupported("SECURITY DEFINER", option.location);
    }
  }
  if (node.sql_body != nullptr) language = "sql";
  if (language.empty())
    throw SqlError(SqlState::kInvalidFunctionDefinition, "no language specified");
  if (language != "plpgsql") throw_unsupported(fmt::format("a procedure in LANGUAGE {}", language));
  if (bodies.empty())
    throw SqlError(SqlState::kInvalidFunctionDefinition, "no function body specified");
  if (bodies.size() > 1) {
    throw SqlError(SqlState::kInvalidFunctionDefinition,
                   R"(only one AS item needed for language "plpgsql")");
  }
  return std::move(bodies.front());
}

}  // namespace

ast::RoutineSelector convert_routine_selector(Converter& converter, const ObjectWithArgs& node) {
  ast::RoutineSelector selector;
  if (node.args_unspecified) return selector;
  std::vector<ast::TypeName>& types = selector.parameter_types.emplace();
  for (const ListCell& cell : get_cells(node.objfuncargs)) {
    const auto& parameter = cast_node<FunctionParameter>(cell.ptr_value);
    selector.has_modes |= parameter.mode != FUNC_PARAM_DEFAULT;
    if (parameter.mode != FUNC_PARAM_OUT)
      types.push_back(converter.convert_type_name(*parameter.argType));
  }
  return selector;
}

ast::CreateProcedureStatement SchemaChangeConverter::convert_create_procedure(
    const CreateFunctionStmt& node) {
  if (!node.is_procedure) throw_unsupported("CREATE FUNCTION");
  ast::CreateProcedureStatement statement{.name = convert_qualified_name(get_cells(node.funcname)),
                                          .is_replacing = node.replace,
                                          .body = convert_procedure_options(node)};
  if (list_length(node.parameters) > kMaxRoutineParameterCount) {
    throw SqlError(SqlState::kTooManyArguments, "functions cannot have more than {} arguments",
                   kMaxRoutineParameterCount);
  }
  for (const ListCell& cell : get_cells(node.parameters)) {
    const auto& parameter = cast_node<FunctionParameter>(cell.ptr_value);
    if (parameter.mode == FUNC_PARAM_VARIADIC) throw_unsupported("a VARIADIC parameter");
    statement.parameters.push_back(
        {copy_optional_string(parameter.name), converter_.convert_type_name(*parameter.argType),
         static_cast<char>(parameter.mode == FUNC_PARAM_DEFAULT ? FUNC_PARAM_IN : parameter.mode),
         converter_.convert_optional_expression(parameter.defexpr)});
  }
  return statement;
}

ast::CallStatement Converter::convert_procedure_call(const FuncCall& node) {
  if (node.func_variadic) throw_unsupported("CALL with VARIADIC", node.location);
  if (node.agg_star || node.agg_distinct || node.agg_order != nullptr)
    throw_at({SqlState::kWrongObjectType, "a procedure is not an aggregate function"},
             node.location);
  if (list_length(node.args) > kMaxRoutineParameterCount) {
    throw SqlError(SqlState::kTooManyArguments, "cannot pass more than {} arguments to a procedure",
                   kMaxRoutineParameterCount);
  }
  ast::CallStatement call{.procedure = convert_qualified_name(get_cells(node.funcname))};
  call.procedure.position = node.location + 1;
  append_expressions(node.args, call.arguments);
  std::set<std::string_view> names;
  for (const ast::Expression& argument : call.arguments) {
    const bool is_named = argument.kind == ast::ExpressionKind::kNamedArgument;
    if (!is_named && !names.empty()) {
      throw_at({SqlState::kSyntaxError, "positional argument cannot follow named argument"},
               argument.position - 1);
    }
    if (is_named && !names.insert(argument.text).second) {
      throw_at({SqlState::kSyntaxError, R"(argument name "{}" used more than once)", argument.text},
               argument.position - 1);
    }
  }
  return call;
}

}  // namespace tessera::raw_tree
