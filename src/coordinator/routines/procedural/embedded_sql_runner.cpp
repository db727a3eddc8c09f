#include "coordinator/routines/procedural/embedded_sql_runner.h"

#include <absl/strings/numbers.h>

#include <absl/cleanup/cleanup.h>

#include <charconv>

#include "coordinator/events/triggers/transition_tables.h"
#include "coordinator/execution/compiled_call.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/execution/speculation/command_speculation.h"
#include "coordinator/state/membership_lease.h"
#include "coordinator/state/session_computation.h"
#include "sql/parser/ast_schema_change.h"
#include "sql/parser/parser.h"
#include "sql/procedural/parser.h"
#include "types/type_dependencies.h"

namespace tessera::procedural {
namespace {

// A call of a long routine may run only a few of its statements.
constexpr size_t kMaxReservedStatementCount = 14;

class FirstRowSink final : public RowSink {
 public:
  explicit FirstRowSink(Row& row) : row_(row) {}

  bool try_write_rows(RowBatch& batch, bool /*has_more*/) override {
    if (row_.empty() && batch.get_row_count() > 0)
      row_.assign(batch.get_row(0).begin(), batch.get_row(0).end());
    return true;
  }
  bool try_discard_rows() override {
    row_.clear();
    return true;
  }

 private:
  Row& row_;
};

// In other statements, such as CREATE VIEW, a name never refers to a variable.
bool accepts_variables(const ast::Statement& statement) {
  if (const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node))
    return std::holds_alternative<ast::CreateTableAsStatement>(change->change->node);
  return statement.is_plannable() || std::holds_alternative<ast::CallStatement>(statement.node) ||
         std::holds_alternative<ast::ExplainStatement>(statement.node) ||
         std::holds_alternative<ast::RejectedStatement>(statement.node);
}

// `types` are those of the values in `parameters`.
Portal make_portal(PreparedStatementPtr statement, Row parameters,
                   std::span<const DataType> types) {
  Portal portal{.statement = std::move(statement), .parameters = std::move(parameters)};
  for (size_t index = 0; index < types.size(); ++index) {
    const TypeId type = types[index].id;
    if (is_defined_type(type) && contains_type(type, is_composite_type))
      portal.composite_parameters.push_back({index, portal.parameters[index], type});
  }
  return portal;
}

// The values of USING are bound like variables, and so are not checked against their domains again.
std::optional<VariableMatch> resolve_dynamic_parameter(std::span<const std::string> names) {
  int number = 0;
  if (!names[0].starts_with('$') || !absl::SimpleAtoi(names[0].substr(1), &number))
    return std::nullopt;
  return VariableMatch{.parameter_number = number, .is_positional_only = true};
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

void reject_unsupported_statement(const CompiledStatement& compiled) {
  if (compiled.find_node<ast::TransactionStatement>() != nullptr)
    throw SqlError(SqlState::kFeatureNotSupported, "unsupported transaction command in PL/pgSQL");
  if (compiled.find_node<ast::CopyStatement>() != nullptr)
    throw SqlError(SqlState::kFeatureNotSupported, "cannot COPY to/from client in PL/pgSQL");
  if (compiled.find_node<ast::DeclareCursorStatement>() != nullptr ||
      compiled.find_node<ast::FetchStatement>() != nullptr)
    throw SqlError(SqlState::kFeatureNotSupported, "cursors are not supported in PL/pgSQL");
}

// Whether the undo of an enclosing statement removes the effects of `compiled`. The statements that
// CALL and DO run are classified one by one.
bool is_undoable_statement(const CompiledStatement& compiled) {
  return compiled.syntax->is_plannable() || compiled.call ||
         compiled.find_node<ast::DoStatement>() != nullptr;
}

bool has_transition_table_name(const SessionContext& session, const CompiledStatement& compiled) {
  const TransitionTables* tables = session.statement->transition_tables;
  return tables != nullptr &&
         std::ranges::any_of(tables->get_descriptors(), [&](const DescriptorPtr& table) {
           return std::ranges::count(compiled.syntax->referenced_tables, table->name,
                                     &ast::TableName::name) > 0;
         });
}

void append_sql_context(SqlError& error, std::string_view text) {
  // The client would apply it to its own statement.
  error.position = 0;
  // Each level of a recursion would add its whole statement.
  constexpr size_t kMaxContextSize = size_t{1} << 20;
  if (error.context.size() > kMaxContextSize) text = "...";
  append_error_context(error, fmt::format(R"(SQL statement "{}")", text));
}

}  // namespace

void append_error_context(SqlError& error, std::string_view line) {
  if (!error.context.empty()) error.context += '\n';
  error.context += line;
}

Task<TypedValue> EmbeddedSqlRunner::evaluate_expression(const EmbeddedSql& sql) {
  StatementUse& use = get_statement(sql);
  if (try_bind_elements(*use.cached)) {
    const Expression& root = *use.cached->simple_expression->element_root;
    co_return TypedValue{co_await evaluator_.evaluate_expression(root), root.type};
  }
  while (!try_bind_parameters(*use.cached, evaluator_.get_parameters()))
    co_await compile_statement(sql, use);
  if (const SimpleExpression* simple = use.cached->simple_expression.get())
    co_return TypedValue{co_await evaluator_.evaluate_expression(*simple->root),
                         simple->root->type};
  SqlResult result = co_await read_first_row(use.create_portal(evaluator_.get_parameters()),
                                             /*max_row_count=*/2, /*is_expression=*/true);
  const std::vector<ResultColumn>& columns = result.compiled->result_columns;
  if (columns.size() != 1)
    throw SqlError(SqlState::kSyntaxError, "query returned {} columns", columns.size());
  if (result.row_count > 1)
    throw SqlError(SqlState::kCardinalityViolation, "query returned more than one row");
  co_return TypedValue{result.first_row.empty() ? Value() : std::move(result.first_row[0]),
                       columns[0].type};
}

std::optional<TypedValue> EmbeddedSqlRunner::try_evaluate_arithmetic(const EmbeddedSql& sql) {
  const CachedStatement& cached = *get_statement(sql).cached;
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
  const CachedStatement& cached = *get_statement(sql).cached;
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
  ElementAssignment& cached = element_assignments_[subscripts.data()];
  if (cached.parameter_types != types) {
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
    cached.statement = co_await compiler_.compile_statement(source, source->statements.data(),
                                                            types, ParameterPolicy::kDeclaredOnly);
    charge_statement(*cached.statement, cached.charged_size);
    cached.parameter_types = std::move(types);
  }
  SqlResult result =
      co_await read_first_row({.statement = cached.statement, .parameters = std::move(parameters)});
  const TypedValue container{std::move(result.first_row[0]), type};
  co_await variables_.assign_value(target, container);
}

Portal EmbeddedSqlRunner::StatementUse::create_portal(Row parameters) {
  if (!prepared) {
    prepared = std::make_shared<PreparedStatement>(cached->compiled, catalog_generation,
                                                   /*has_fixed_result=*/false);
  }
  return make_portal(prepared, std::move(parameters), cached->parameter_types);
}

EmbeddedSqlRunner::StatementUse& EmbeddedSqlRunner::get_statement(const EmbeddedSql& sql) {
  if (statements_.empty())
    statements_.reserve(std::min(routine_.statements.size(), kMaxReservedStatementCount));
  StatementUse& use = statements_[&sql];
  if (use.cached) return use;
  const auto entry = routine_.statements.find(&sql);
  if (entry == routine_.statements.end()) {
    use.cached = std::make_shared<CachedStatement>();
    return use;
  }
  const CompiledRoutine::SharedStatement& shared = entry->second;
  const CachedStatement& cached = *shared.statement;
  use.catalog_generation = session_.catalog.get_generation();
  const bool is_current =
      use.catalog_generation != 0 &&
      shared.cache_generation == session_.loop.descriptor_cache.get_generation() &&
      shared.scope_id == session_.catalog.get_scope_id() &&
      std::ranges::none_of(cached.compiled->statistics_uses, &StatisticsUse::is_outdated);
  if (has_transition_table_name(session_, *cached.compiled)) {
    // The plan can be that of another trigger, for which such a name means a stored table.
    use.cached = std::make_shared<CachedStatement>();
  } else {
    use.cached = is_current ? shared.statement
                            : std::make_shared<CachedStatement>(cached.source, cached.parameters);
  }
  return use;
}

bool EmbeddedSqlRunner::try_bind_parameters(
    const CachedStatement& cached, Row& parameters,
    std::span<const SimpleExpression::ElementRead> unread_arrays) const {
  if (!cached.compiled) return false;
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

Task<> EmbeddedSqlRunner::parse_statement(const EmbeddedSql& sql, CachedStatement& cached) {
  const VariableResolver resolver =
      [&](std::span<const std::string> names) -> std::optional<VariableMatch> {
    std::optional<ResolvedVariable> resolved = resolve_variable(routine_.syntax, sql.scope, names);
    if (!resolved) return std::nullopt;
    Target parameter{.variable = resolved->variable};
    // A field is a parameter of its own, so a request does not carry the whole row.
    if (resolved->name_count < names.size() && names[resolved->name_count] != "*") {
      const std::string& field = names[resolved->name_count];
      // In LANGUAGE sql, another name can be a column of a table with the parameter's name.
      if (!routine_.syntax.is_sql || find_field_type(variables_.get_type(parameter), field)) {
        parameter.field = field;
        ++resolved->name_count;
      }
    }
    const auto index = std::ranges::find(cached.parameters, parameter) - cached.parameters.begin();
    if (index == std::ssize(cached.parameters)) cached.parameters.push_back(std::move(parameter));
    return VariableMatch{static_cast<int>(index + 1), resolved->name_count,
                         routine_.syntax.variable_conflict.value_or(VariableConflict::kError)};
  };
  const auto source = std::make_shared<ParsedText>();
  source->memory = co_await run_session_computation(session_, [&] {
    source->text = sql.text;
    source->statements.clear();
    source->statements.push_back(parse_embedded_sql(sql, resolver));
    if (cached.parameters.empty() || accepts_variables(source->statements[0])) return;
    cached.parameters.clear();
    source->statements[0] = parse_embedded_sql(sql);
  });
  cached.source = source;
}

void EmbeddedSqlRunner::charge_statement(const PreparedStatement& statement, size_t& charged_size) {
  const size_t byte_count = get_uncharged_size(*statement.compiled);
  plan_charge_.set_size(plan_charge_.get_size() - charged_size + byte_count);
  charged_size = byte_count;
}

Task<> EmbeddedSqlRunner::compile_statement(const EmbeddedSql& sql, StatementUse& use) {
  try {
    const auto cached =
        std::make_shared<CachedStatement>(use.cached->source, use.cached->parameters);
    if (!cached->source) co_await parse_statement(sql, *cached);
    std::vector<DataType>& types = cached->parameter_types;
    types.reserve(cached->parameters.size());
    for (const Target& parameter : cached->parameters)
      types.push_back(variables_.get_value(parameter).type);
    const PreparedStatementPtr statement = co_await compiler_.compile_statement(
        cached->source, cached->source->statements.data(), types, ParameterPolicy::kDeclaredOnly);
    statement->has_fixed_result = false;
    cached->compiled = statement->compiled;
    cached->simple_expression = analyze_simple_expression(*cached->compiled, types);
    charge_statement(*statement, use.charged_size);
    use = {cached, statement->catalog_generation, statement, use.charged_size};
    if (cached->compiled->is_cacheable && !cached->compiled->plan_memory.charge &&
        use.catalog_generation != 0 && use.catalog_generation == session_.catalog.get_generation())
      share_statement(session_, routine_, sql, cached);
  } catch (SqlError& error) {
    append_sql_context(error, sql.text);
    throw;
  }
}

Task<Portal> EmbeddedSqlRunner::create_portal(const EmbeddedSql& sql) {
  StatementUse& use = get_statement(sql);
  Row parameters;
  while (!try_bind_parameters(*use.cached, parameters)) co_await compile_statement(sql, use);
  co_return use.create_portal(std::move(parameters));
}

Task<Portal> EmbeddedSqlRunner::create_portal(const DynamicSql& sql) {
  const TypedValue text_value = co_await evaluate_expression(sql.text);
  if (text_value.value.is_null())
    throw SqlError(SqlState::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  const std::string text = co_await evaluator_.format_text(text_value);
  Row parameters;
  std::vector<DataType> types;
  for (const EmbeddedSql& expression : sql.parameters) {
    TypedValue parameter = co_await evaluate_expression(expression);
    parameters.push_back(std::move(parameter.value));
    // As in PostgreSQL, the value keeps its type, but not its collation.
    parameter.type.collation = Collation::kDefault;
    types.push_back(parameter.type);
  }
  const VariableResolver resolver = types.empty() ? VariableResolver() : resolve_dynamic_parameter;
  std::shared_ptr<const ParsedText> source;
  for (size_t index = 0;; ++index) {
    Portal portal = make_portal(/*statement=*/nullptr, parameters, types);
    try {
      if (!source) source = co_await compiler_.parse_text(text, resolver);
      const ast::Statement* syntax =
          source->statements.empty() ? nullptr : &source->statements[index];
      portal.statement = co_await compiler_.compile_statement(source, syntax, types,
                                                              ParameterPolicy::kDeclaredOnly);
    } catch (SqlError& error) {
      append_sql_context(error, text);
      throw;
    }
    portal.statement->has_fixed_result = false;
    // Each level of a recursion has its own.
    charge_portal(portal, session_.memory_account, /*can_stay_open=*/false);
    if (index + 1 >= source->statements.size()) co_return portal;
    co_await read_first_row(std::move(portal));
  }
}

Task<TargetList> EmbeddedSqlRunner::resolve_call_targets(const EmbeddedSql& sql,
                                                         const Portal& portal) {
  portal.statement->has_fixed_result = false;
  co_await refresh_call(session_, compiler_, *portal.statement);
  // The targets would not fit a procedure that replaces this one before the call starts.
  portal.statement->has_fixed_result = true;
  const CompiledCall& call = *portal.statement->compiled->call;
  const TargetList& parameters = get_statement(sql).cached->parameters;
  TargetList targets;
  for (size_t index = 0; index < call.argument_syntax.size(); ++index) {
    if (!call.procedure->routine->get_routine().is_output(index)) continue;
    const ast::Expression* argument = call.argument_syntax[index];
    if (argument != nullptr && argument->variable) argument = &argument->variable->value;
    if (argument == nullptr || argument->kind != ast::ExpressionKind::kParameter ||
        get_type_oid(variables_.get_type(parameters.at(argument->integer - 1)).id) !=
            get_type_oid(call.procedure->parameter_types[index].id)) {
      const std::string& name = call.procedure->routine->columns[index].name;
      throw SqlError(SqlState::kSyntaxError,
                     "procedure parameter {} is an output parameter but corresponding argument is "
                     "not writable",
                     name.empty() ? std::to_string(index + 1) : '"' + name + '"');
    }
    targets.push_back(parameters[argument->integer - 1]);
    if (const Variable& variable = routine_.syntax.variables[targets.back().variable];
        variable.is_constant)
      throw SqlError(SqlState::kErrorInAssignment, R"(variable "{}" is declared CONSTANT)",
                     variable.name);
  }
  co_return targets;
}

size_t choose_row_limit(const Portal& portal, size_t max_row_count) {
  // A limit that has no effect would cost another plan or a buffer.
  const CompiledStatement& compiled = *portal.statement->compiled;
  const bool has_effect = compiled.find_node<ast::SelectStatement>() != nullptr &&
                          compiled.max_row_count > max_row_count;
  return has_effect ? max_row_count : kNoRowLimit;
}

void EmbeddedSqlRunner::end_statement() {
  session_.transaction.end_nested_statement();
  evaluator_.reload_settings();
}

Task<SqlResult> EmbeddedSqlRunner::read_first_row(Portal portal, size_t max_row_count,
                                                  bool is_expression) {
  SqlResult result;
  FirstRowSink sink(result.first_row);
  portal.use = PortalUse::kFirstRows;
  result.row_count =
      co_await run_portal(portal, sink, choose_row_limit(portal, max_row_count), is_expression);
  result.compiled = portal.statement->compiled;
  co_return result;
}

Task<uint64_t> EmbeddedSqlRunner::run_portal(Portal& portal, RowSink& sink, size_t max_row_count,
                                             bool is_expression) {
  // The statement can be compiled again while it runs, so its text needs another owner.
  const std::shared_ptr<const ParsedText> source = portal.statement->compiled->source;
  if (!routine_.syntax.is_sql && !is_expression) session_.statement->routine_sql = source->text;
  const absl::Cleanup cleanup = [this, is_expression] {
    if (!routine_.syntax.is_sql && !is_expression) session_.unfinished_command_id = 0;
    session_.statement->routine_sql = {};
    end_statement();
  };
  try {
    // A handler must not see a violation that only the loss of a lock has made possible.
    co_return co_await session_.transaction.verify_violations(
        dispatch_portal(portal, sink, max_row_count));
  } catch (SqlError& error) {
    error.position = 0;
    // A COPY that has fired the routine would take it for one of its own rows.
    error.row_ordinal.reset();
    if (!routine_.syntax.is_sql)
      append_sql_context(error, portal.statement->compiled->source->text);
    throw;
  }
}

Task<uint64_t> EmbeddedSqlRunner::dispatch_portal(Portal& portal, RowSink& sink,
                                                  size_t max_row_count) {
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  if (compiled->syntax == nullptr) co_return 0;
  // Only the attempt of a locking plan has undo marks for its functions: see StatementAttempts.
  if (!compiled->syntax->is_plannable() ||
      (compiled->plan->takes_locks && !session_.statement->is_within_plan))
    ++session_.routine_effect_count;
  if (!is_undoable_statement(*compiled)) session_.record_irreversible_call();
  if (!compiled->syntax->is_plannable() && !portal.has_started) {
    reject_unsupported_statement(*compiled);
    if (session_.statement->inherited_snapshot != nullptr) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a utility statement is not allowed in a non-volatile function");
    }
    co_await restrict_speculation(session_.transaction.get_speculation(), *compiled);
    if (!check_membership_lease(session_.loop)) co_await acquire_membership_lease(session_);
    if (!compiled->returns_rows && !compiled->call &&
        compiled->find_node<ast::ExecuteStatement>() == nullptr) {
      const std::string_view tag = co_await commands_.run_command(*compiled, portal.parameters);
      // The last word of a command tag is its row count, if it has one.
      uint64_t row_count = 0;
      std::from_chars(tag.begin() + (tag.rfind(' ') + 1), tag.end(), row_count);
      co_return row_count;
    }
    co_await commands_.prepare_portal(portal);
  }
  const QueryProgress progress = co_await execute_statement(session_, compiler_, portal, sink,
                                                            {.max_row_count = max_row_count});
  if (routine_.syntax.is_sql && compiled->plan && is_modifying_plan(*compiled->plan) &&
      !compiled->plan->has_triggers) {
    session_.unfinished_command_id =
        session_.transaction.get_distributed_transaction().get_statement_snapshot().command_id;
  }
  co_return progress.row_count;
}

}  // namespace tessera::procedural
