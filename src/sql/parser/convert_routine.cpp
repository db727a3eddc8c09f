#include <set>

#include "sql/parser/scanner.h"
#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

// PostgreSQL's limit.
constexpr int kMaxRoutineParameterCount = 100;

// The names of a type with %TYPE end with that of a column.
ast::TypeName convert_signature_type(Converter& converter, TypeName type) {
  type.setof = false;
  if (!std::exchange(type.pct_type, false)) return converter.convert_type_name(type);
  const std::string_view column_name = get_string(get_cells(type.names).back());
  List table_name = *type.names;
  --table_name.length;
  type.names = &table_name;
  ast::TypeName name = converter.convert_type_name(type);
  name.column_name = column_name;
  return name;
}

ast::SetStatement convert_routine_setting(Converter& converter, const Node* node) {
  const auto& setting = cast_node<VariableSetStmt>(node);
  if (setting.kind == VAR_SET_CURRENT) return {.name = setting.name};
  if (setting.kind == VAR_SET_MULTI) throw_unsupported("a routine with SET TRANSACTION");
  return std::get<ast::SetStatement>(converter.convert_statement(node).node);
}

char convert_parallel_safety(std::string_view value) {
  if (value == "safe" || value == "restricted" || value == "unsafe") return value[0];
  throw SqlError(SqlState::kSyntaxError,
                 R"(parameter "parallel" must be SAFE, RESTRICTED, or UNSAFE)");
}

float convert_estimate(const DefElem& option, std::string_view keyword) {
  const float value = IsA(option.arg, Integer)
                          ? static_cast<float>(cast_node<Integer>(option.arg).ival)
                          : std::strtof(cast_node<Float>(option.arg).fval, nullptr);
  if (value <= 0) throw SqlError(SqlState::kInvalidParameterValue, "{} must be positive", keyword);
  return value;
}

// Skips AS and LANGUAGE. Call it first, because it discards the names that `converter` has seen.
ast::RoutineAttributes convert_routine_attributes(Converter& converter, const List* options) {
  ast::RoutineAttributes attributes;
  std::set<std::string_view> names;
  for (const ListCell& cell : get_cells(options)) {
    const auto& option = cast_node<DefElem>(cell.ptr_value);
    const std::string_view name = option.defname;
    if (name == "set") {
      attributes.settings.push_back(convert_routine_setting(converter, option.arg));
    } else if (!names.insert(name).second) {
      throw_at({SqlState::kSyntaxError, "conflicting or redundant options"}, option.location);
    } else if (name == "volatility") {
      attributes.volatility = cast_node<String>(option.arg).sval[0];
    } else if (name == "parallel") {
      attributes.parallel_safety = convert_parallel_safety(cast_node<String>(option.arg).sval);
    } else if (name == "strict") {
      attributes.is_strict = cast_node<Boolean>(option.arg).boolval;
    } else if (name == "security") {
      attributes.is_security_definer = cast_node<Boolean>(option.arg).boolval;
    } else if (name == "leakproof") {
      attributes.is_leakproof = cast_node<Boolean>(option.arg).boolval;
    } else if (name == "cost") {
      attributes.cost = convert_estimate(option, "COST");
    } else if (name == "rows") {
      attributes.row_estimate = convert_estimate(option, "ROWS");
    } else if (name != "as" && name != "language") {
      throw_unsupported(fmt::format(R"(the routine attribute "{}")", name), option.location);
    }
  }
  return attributes;
}

// Sets the body to that of RETURN or BEGIN ATOMIC in `text`, which is the whole statement.
void extract_standard_body(std::string text, ast::CreateRoutineStatement& statement) {
  using enum ast::CreateRoutineStatement::BodyForm;
  std::vector<SqlToken> tokens = scan_text(text).tokens;
  for (const SqlToken& token : tokens) {
    if (token.is_comment()) std::fill(&text[token.start], &text[token.end], ' ');
  }
  std::erase_if(tokens, std::mem_fn(&SqlToken::is_comment));
  std::optional<size_t> start;
  int depth = 0;
  for (size_t index = 1; index < tokens.size(); ++index) {
    const SqlToken& token = tokens[index];
    const SqlToken& previous = tokens[index - 1];
    if (text[token.start] == '(') ++depth;
    if (text[token.start] == ')') --depth;
    if (depth > 0) continue;
    if (!start && token.kind == PG_QUERY__TOKEN__ATOMIC &&
        previous.kind == PG_QUERY__TOKEN__BEGIN_P) {
      statement.body_form = kAtomic;
      start = token.end;
    } else if (token.kind == PG_QUERY__TOKEN__RETURN &&
               (!start || *start == previous.end || text[previous.start] == ';')) {
      if (!start) statement.body_form = kReturn;
      start = start.value_or(token.start);
      text.replace(token.start, token.end - token.start, "SELECT");
    }
  }
  text.resize(statement.body_form == kAtomic ? tokens.back().start : tokens.back().end);
  statement.body = text.substr(start.value_or(0));
}

void convert_routine_body(const CreateFunctionStmt& node, std::string_view source,
                          ast::CreateRoutineStatement& statement) {
  constexpr SqlState kInvalid = SqlState::kInvalidFunctionDefinition;
  std::string_view language = node.sql_body != nullptr ? "sql" : "";
  std::vector<std::string> bodies;
  for (const ListCell& cell : get_cells(node.options)) {
    const auto& option = cast_node<DefElem>(cell.ptr_value);
    const std::string_view name = option.defname;
    if (name == "as") bodies = convert_names(&cast_node<List>(option.arg));
    if (name == "language") language = cast_node<String>(option.arg).sval;
  }
  if (language.empty()) throw SqlError(kInvalid, "no language specified");
  if (language == "c" || language == "internal")
    throw_unsupported(fmt::format("a routine in LANGUAGE {}", language));
  statement.is_sql = language == "sql";
  if (!statement.is_sql && language != "plpgsql")
    throw SqlError(SqlState::kUndefinedObject, R"(language "{}" does not exist)", language);
  if (node.sql_body != nullptr) {
    if (!bodies.empty()) throw SqlError(kInvalid, "duplicate function body specified");
    if (!statement.is_sql)
      throw SqlError(kInvalid, "inline SQL function body only valid for language SQL");
    extract_standard_body(std::string(source), statement);
    return;
  }
  if (bodies.empty()) throw SqlError(kInvalid, "no function body specified");
  if (bodies.size() > 1)
    throw SqlError(kInvalid, R"(only one AS item needed for language "{}")", language);
  statement.body = std::move(bodies.front());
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
      types.push_back(convert_signature_type(converter, *parameter.argType));
  }
  return selector;
}

ast::CreateRoutineStatement SchemaChangeConverter::convert_create_routine(
    const CreateFunctionStmt& node) {
  ast::CreateRoutineStatement statement{
      .name = convert_qualified_name(get_cells(node.funcname)),
      .is_procedure = node.is_procedure,
      .is_replacing = node.replace,
      .attributes = convert_routine_attributes(converter_, node.options)};
  convert_routine_body(node, converter_.source_, statement);
  if (node.returnType != nullptr) {
    statement.result_type = convert_signature_type(converter_, *node.returnType);
    statement.returns_set = node.returnType->setof;
  }
  if (list_length(node.parameters) > kMaxRoutineParameterCount) {
    throw SqlError(SqlState::kTooManyArguments, "functions cannot have more than {} arguments",
                   kMaxRoutineParameterCount);
  }
  for (const ListCell& cell : get_cells(node.parameters)) {
    const auto& parameter = cast_node<FunctionParameter>(cell.ptr_value);
    if (parameter.argType->setof)
      throw SqlError(SqlState::kInvalidFunctionDefinition, "functions cannot accept set arguments");
    statement.parameters.push_back(
        {copy_optional_string(parameter.name),
         convert_signature_type(converter_, *parameter.argType),
         static_cast<char>(parameter.mode == FUNC_PARAM_DEFAULT ? FUNC_PARAM_IN : parameter.mode),
         converter_.convert_optional_expression(parameter.defexpr)});
  }
  return statement;
}

ast::CreateRoutineStatement SchemaChangeConverter::convert_create_aggregate(
    const DefineStmt& node) {
  if (node.oldstyle) throw_unsupported("CREATE AGGREGATE without a parameter list");
  if (cast_node<Integer>(get_cells(node.args)[1].ptr_value).ival >= 0)
    throw_unsupported("a user-defined ordered-set aggregate");
  ast::CreateRoutineStatement statement{.name = convert_qualified_name(get_cells(node.defnames)),
                                        .is_replacing = node.replace};
  for (const ListCell& cell : get_cells(get_cells(node.args)[0].ptr_value)) {
    const auto& parameter = cast_node<FunctionParameter>(cell.ptr_value);
    if (parameter.mode == FUNC_PARAM_VARIADIC) throw_unsupported("a VARIADIC aggregate");
    statement.parameters.push_back(
        {.name = copy_optional_string(parameter.name),
         .type = convert_signature_type(converter_, *parameter.argType)});
  }
  ast::AggregateDefinition& aggregate = statement.aggregate.emplace();
  const std::vector<ast::Option> options = convert_options(node.definition);
  for (size_t index = 0; index < options.size(); ++index) {
    const ast::Option& option = options[index];
    const auto* type = get_if_tagged<TypeName>(
        cast_node<DefElem>(get_cells(node.definition)[index].ptr_value).arg, T_TypeName);
    if (option.name == "stype" && type != nullptr) {
      aggregate.state_type = convert_signature_type(converter_, *type);
    } else if ((option.name == "sfunc" || option.name == "finalfunc") && type != nullptr) {
      ast::TableName& name =
          option.name == "sfunc" ? aggregate.transition_function : aggregate.final_function;
      name = convert_qualified_name(get_cells(type->names));
      name.is_function = true;
      if (name.schema == "pg_catalog") name.schema.clear();
      converter_.referenced_tables_.push_back(name);
    } else if (option.name == "initcond" && option.value) {
      statement.body = '=' + *option.value;
    } else if (option.name == "parallel" && option.value) {
      statement.attributes.parallel_safety = convert_parallel_safety(*option.value);
    } else {
      throw_unsupported(fmt::format(R"(this aggregate attribute "{}")", option.name));
    }
  }
  if (aggregate.state_type.name.empty() || aggregate.transition_function.name.empty())
    throw SqlError(SqlState::kInvalidFunctionDefinition,
                   "aggregate stype and sfunc must be specified");
  return statement;
}

ast::AlterRoutineStatement SchemaChangeConverter::convert_alter_routine(
    const AlterFunctionStmt& node) {
  ast::RoutineAttributes attributes = convert_routine_attributes(converter_, node.actions);
  const auto kind = convert_object_kind(node.objtype).value_or(ast::ObjectKind::kRoutine);
  return {convert_object(converter_, kind, node.func), std::move(attributes)};
}

ast::CallStatement Converter::convert_procedure_call(const FuncCall& node) {
  if (node.agg_star || node.agg_distinct || node.agg_order != nullptr)
    throw_at({SqlState::kWrongObjectType, "a procedure is not an aggregate function"},
             node.location);
  if (list_length(node.args) > kMaxRoutineParameterCount) {
    throw SqlError(SqlState::kTooManyArguments, "cannot pass more than {} arguments to a procedure",
                   kMaxRoutineParameterCount);
  }
  ast::CallStatement call{.procedure = convert_qualified_name(get_cells(node.funcname))};
  call.has_variadic_array = node.func_variadic;
  call.procedure.position = node.location + 1;
  append_expressions(node.args, call.arguments);
  return call;
}

}  // namespace tessera::raw_tree
