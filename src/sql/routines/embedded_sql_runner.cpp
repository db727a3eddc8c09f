#include "sql/routines/embedded_sql_runner.h"

#include "sql/parser/ast_schema_change.h"
#include "sql/procedural/parser.h"
#include "types/array.h"

namespace tessera::procedural {
namespace {

// In other statements, such as CREATE VIEW, a name never refers to a variable.
bool accepts_variables(const ast::Statement& statement) {
  if (const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node))
    return std::holds_alternative<ast::CreateTableAsStatement>(change->change->node);
  return statement.is_plannable() || std::holds_alternative<ast::CallStatement>(statement.node) ||
         std::holds_alternative<ast::ExplainStatement>(statement.node) ||
         std::holds_alternative<ast::RejectedStatement>(statement.node);
}

ast::Expression make_parameter_syntax(size_t number) {
  return {.kind = ast::ExpressionKind::kParameter, .integer = static_cast<int32_t>(number)};
}

std::optional<DataType> find_field_type(DataType record, const std::string& name) {
  if (!is_record_type(record.id)) return std::nullopt;
  const std::span<const RecordField> fields = get_record_fields(record.id);
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  return field != fields.end() ? std::optional(field->type) : std::nullopt;
}

}  // namespace

void append_error_context(SqlError& error, std::string_view line) {
  if (!error.context.empty()) error.context += '\n';
  error.context += line;
}

void append_sql_context(SqlError& error, std::string_view text) {
  // The client would apply it to its own statement.
  error.position = 0;
  // Each level of a recursion would add its whole statement.
  constexpr size_t kMaxContextSize = size_t{1} << 20;
  if (error.context.size() > kMaxContextSize) text = "...";
  append_error_context(error, fmt::format(R"(SQL statement "{}")", text));
}

Task<TypedValue> EmbeddedSqlRunner::evaluate_expression(const EmbeddedSql& sql) {
  const CachedStatement* cached = &get_statement(sql);
  if (try_bind_elements(*cached)) {
    const Expression& root = *cached->simple_expression->element_root;
    co_return TypedValue{co_await evaluator_.evaluate_expression(root), root.type};
  }
  while (!try_bind_parameters(*cached, evaluator_.get_parameters())) {
    co_await compile_statement(sql);
    cached = &get_statement(sql);
  }
  if (const SimpleExpression* simple = cached->simple_expression.get())
    co_return TypedValue{co_await evaluator_.evaluate_expression(*simple->root),
                         simple->root->type};
  SqlResult result = co_await run_expression(sql, evaluator_.get_parameters());
  const std::vector<ResultColumn>& columns = *result.columns;
  if (columns.size() != 1)
    throw SqlError(SqlState::kSyntaxError, "query returned {} columns", columns.size());
  if (result.row_count > 1)
    throw SqlError(SqlState::kCardinalityViolation, "query returned more than one row");
  co_return TypedValue{result.first_row.empty() ? Value() : std::move(result.first_row[0]),
                       columns[0].type};
}

std::optional<TypedValue> EmbeddedSqlRunner::try_evaluate_arithmetic(const EmbeddedSql& sql) {
  const CachedStatement& cached = get_statement(sql);
  const SimpleExpression* simple = cached.simple_expression.get();
  if (simple == nullptr || !simple->is_arithmetic ||
      !try_bind_parameters(cached, evaluator_.get_parameters()))
    return std::nullopt;
  return TypedValue{evaluator_.evaluate_arithmetic(*simple->root), simple->root->type};
}

bool EmbeddedSqlRunner::try_bind_elements(const CachedStatement& cached) {
  if (!cached.simple_expression) return false;
  const std::vector<SimpleExpression::ElementRead>& reads = cached.simple_expression->element_reads;
  const auto is_expanded = [&](const SimpleExpression::ElementRead& read) {
    return variables_.is_expanded(cached.parameters[read.parameter_index]);
  };
  Row& parameters = evaluator_.get_parameters();
  if (std::ranges::none_of(reads, is_expanded) || !try_bind_parameters(cached, parameters, reads))
    return false;
  for (const auto& [index, subscript] : reads) {
    if (!variables_.try_expand_array(cached.parameters[index])) return false;
    try {
      parameters.push_back(variables_.get_element(cached.parameters[index],
                                                  evaluator_.evaluate_arithmetic(*subscript)));
    } catch (const SqlError&) {
      // The subscript can be in a branch that the expression does not take.
      return false;
    }
  }
  return true;
}

Task<Value> EmbeddedSqlRunner::evaluate_as_type(const EmbeddedSql& sql, DataType type) {
  TypedValue result = co_await evaluate_expression(sql);
  if (!ScalarEvaluator::needs_conversion(result, type)) co_return std::move(result.value);
  co_return co_await evaluator_.convert_value(std::move(result), type);
}

Task<> EmbeddedSqlRunner::assign_expression(const Target& target, const EmbeddedSql& sql) {
  // A loop of `a := a || x` would otherwise take quadratic time.
  const CachedStatement& cached = get_statement(sql);
  const SimpleExpression* simple = cached.simple_expression.get();
  if (simple != nullptr && simple->appended_array_index &&
      cached.parameters[*simple->appended_array_index] == target &&
      try_bind_parameters(
          cached, evaluator_.get_parameters(),
          std::array{SimpleExpression::ElementRead{*simple->appended_array_index}})) {
    if (const std::optional<size_t> size = variables_.try_expand_array(target)) {
      const Value element = co_await evaluator_.evaluate_expression(*simple->root->children[1]);
      variables_.try_set_element(target, Value::from_integer(static_cast<int64_t>(*size) + 1),
                                 element);
      co_return;
    }
  }
  co_await variables_.assign_value(target, co_await evaluate_expression(sql));
}

Task<> EmbeddedSqlRunner::assign_element(const Target& target,
                                         std::span<const Indirection> subscripts,
                                         const EmbeddedSql& value_sql) {
  const DataType type = variables_.get_type(target).get_base_type();
  const bool is_array = is_array_type(type.id);
  // The container, the bounds and the value.
  Row parameters(1);
  std::vector<DataType> types{type};
  // One for each field and each series of subscripts, of which the last assigns a `value_type`.
  std::vector<ast::Expression> steps;
  DataType value_type = type;
  DataType container_type = type;
  for (const Indirection& subscript : subscripts) {
    if (!subscript.field.empty()) {
      steps.push_back({.kind = ast::ExpressionKind::kFieldAssignment, .text = subscript.field});
      // The binder reports a missing field.
      value_type = find_field_type(value_type, subscript.field).value_or(TypeId::kText);
      continue;
    }
    if (steps.empty() || steps.back().kind == ast::ExpressionKind::kFieldAssignment) {
      steps.push_back({.kind = ast::ExpressionKind::kSubscriptAssignment});
      container_type = value_type.get_base_type();
      if (is_array_type(value_type.id))
        value_type = {get_element_type(value_type.id), value_type.typmod};
    }
    if (subscript.is_slice) value_type = container_type;
    ast::Expression& assignment = steps.back();
    const int slice_form =
        ast::kSliceSubscript + (subscript.lower_bound ? 1 : 0) + (subscript.upper_bound ? 2 : 0);
    assignment.text += subscript.is_slice ? static_cast<char>(slice_form) : ast::kPlainSubscript;
    for (const auto* sql : {&subscript.lower_bound, &subscript.upper_bound}) {
      if (!sql->has_value()) continue;
      const TypedValue bound = co_await evaluate_expression(**sql);
      types.push_back(is_array_type(container_type.id) ? TypeId::kInt4 : bound.type);
      assignment.arguments.push_back(make_parameter_syntax(types.size()));
      parameters.push_back(co_await evaluator_.convert_value(bound, types.back()));
    }
  }
  TypedValue value = co_await evaluate_expression(value_sql);
  types.push_back(value_type);
  parameters.push_back(co_await evaluator_.convert_value(std::move(value), value_type));
  if (is_array && subscripts.size() == 1 && subscripts[0].field.empty() &&
      !subscripts[0].is_slice && variables_.try_set_element(target, parameters[1], parameters[2]))
    co_return;
  parameters[0] = variables_.get_value(target).value;
  const auto build_syntax = [&] {
    ast::Expression assignment = make_parameter_syntax(types.size());
    for (; !steps.empty(); steps.pop_back()) {
      std::vector<ast::Expression>& arguments = steps.back().arguments;
      arguments.insert(arguments.begin(),
                       steps.size() == 1 ? make_parameter_syntax(1) : ast::Expression());
      arguments.push_back(std::move(assignment));
      assignment = std::move(steps.back());
    }
    const auto source = std::make_shared<ParsedText>();
    source->statements.push_back(
        {.node = ast::SelectStatement{.items = {{.expression = std::move(assignment)}}}});
    return std::shared_ptr<const ParsedText>(source);
  };
  SqlResult result =
      co_await run_assignment(subscripts.data(), build_syntax, types, std::move(parameters));
  const TypedValue container{std::move(result.first_row[0]), type};
  co_await variables_.assign_value(target, container);
}

bool EmbeddedSqlRunner::try_bind_parameters(
    const CachedStatement& cached, Row& parameters,
    std::span<const SimpleExpression::ElementRead> unread_arrays) const {
  if (!cached.is_compiled) return false;
  parameters.clear();
  parameters.reserve(cached.parameters.size());
  for (const Target& parameter : cached.parameters) {
    TypedValue current = std::ranges::count(unread_arrays, parameters.size(),
                                            &SimpleExpression::ElementRead::parameter_index) > 0
                             ? TypedValue{{}, variables_.get_type(parameter)}
                             : variables_.get_value(parameter);
    const DataType planned_type = cached.parameter_types[parameters.size()];
    if (!is_same_type(current.type, planned_type) ||
        current.type.collation != planned_type.collation)
      return false;
    parameters.push_back(std::move(current.value));
  }
  return true;
}

ParsedText EmbeddedSqlRunner::parse_statement(const EmbeddedSql& sql,
                                              std::vector<Target>& parameters) const {
  const VariableResolver resolver =
      [&](std::span<const std::string> names) -> std::optional<VariableMatch> {
    std::optional<ResolvedVariable> resolved = resolve_variable(routine_, sql.scope, names);
    if (!resolved) return std::nullopt;
    Target parameter{.variable = resolved->variable};
    // A field is a parameter of its own, so a request does not carry the whole row.
    if (resolved->name_count < names.size() && names[resolved->name_count] != "*") {
      const std::string& field = names[resolved->name_count];
      // In LANGUAGE sql, another name can be a column of a table with the parameter's name.
      if (!routine_.is_sql || find_field_type(variables_.get_type(parameter), field)) {
        parameter.field = field;
        ++resolved->name_count;
      }
    }
    const auto index = std::ranges::find(parameters, parameter) - parameters.begin();
    if (index == std::ssize(parameters)) parameters.push_back(std::move(parameter));
    return VariableMatch{static_cast<int>(index + 1), resolved->name_count,
                         routine_.variable_conflict.value_or(VariableConflict::kError)};
  };
  ParsedText source{.text = sql.text};
  source.statements.push_back(parse_embedded_sql(sql, resolver));
  if (!parameters.empty() && !accepts_variables(source.statements[0])) {
    parameters.clear();
    source.statements[0] = parse_embedded_sql(sql);
  }
  return source;
}

std::vector<DataType> EmbeddedSqlRunner::list_types(std::span<const Target> parameters) const {
  std::vector<DataType> types;
  types.reserve(parameters.size());
  for (const Target& parameter : parameters) types.push_back(variables_.get_value(parameter).type);
  return types;
}

}  // namespace tessera::procedural
