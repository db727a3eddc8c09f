#include "coordinator/routines/procedural/session_sql_runner.h"

#include <absl/strings/numbers.h>

#include <absl/cleanup/cleanup.h>

#include <charconv>

#include "coordinator/events/triggers/transition_tables.h"
#include "coordinator/execution/compiled_call.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/execution/speculation/command_speculation.h"
#include "coordinator/state/membership_lease.h"
#include "coordinator/state/session_computation.h"
#include "sql/parser/parser.h"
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

std::vector<DescriptorPtr> list_named_transition_tables(const SessionContext& session,
                                                        const CompiledStatement& compiled) {
  const TransitionTables* tables = session.statement->transition_tables;
  std::vector<DescriptorPtr> result;
  if (tables == nullptr) return result;
  for (const DescriptorPtr& table : tables->get_descriptors()) {
    if (std::ranges::count(compiled.syntax->referenced_tables, table->name, &ast::TableName::name) >
        0)
      result.push_back(table);
  }
  return result;
}

std::shared_ptr<SessionStatement> copy_syntax(const CachedStatement& statement) {
  return std::make_shared<SessionStatement>(
      CachedStatement{.source = statement.source, .parameters = statement.parameters});
}

}  // namespace

Portal SessionSqlRunner::StatementUse::create_portal(Row parameters) {
  if (!prepared) {
    prepared = std::make_shared<PreparedStatement>(cached->compiled, catalog_generation,
                                                   /*has_fixed_result=*/false);
  }
  return make_portal(prepared, std::move(parameters), cached->parameter_types);
}

SessionSqlRunner::StatementUse& SessionSqlRunner::get_use(const EmbeddedSql& sql) {
  if (statements_.empty())
    statements_.reserve(std::min(compiled_routine_.statements.size(), kMaxReservedStatementCount));
  StatementUse& use = statements_[&sql];
  if (use.cached) return use;
  const auto entry = compiled_routine_.statements.find(&sql);
  if (entry == compiled_routine_.statements.end()) {
    use.cached = std::make_shared<SessionStatement>();
    return use;
  }
  const CompiledRoutine::SharedStatement& shared = entry->second;
  const SessionStatement& cached = *shared.statement;
  use.catalog_generation = session_.catalog.get_generation();
  const bool is_current =
      use.catalog_generation != 0 &&
      shared.cache_generation == session_.loop.descriptor_cache.get_generation() &&
      shared.scope_id == session_.catalog.get_scope_id() &&
      std::ranges::none_of(cached.compiled->statistics_uses, &StatisticsUse::is_outdated);
  if (list_named_transition_tables(session_, *cached.compiled) != cached.transition_tables) {
    // The plan is that of another trigger, for which such a name means another table.
    use.cached = std::make_shared<SessionStatement>();
  } else {
    use.cached = is_current ? shared.statement : copy_syntax(cached);
  }
  return use;
}

void SessionSqlRunner::charge_statement(const PreparedStatement& statement, size_t& charged_size) {
  const size_t byte_count = get_uncharged_size(*statement.compiled);
  plan_charge_.set_size(plan_charge_.get_size() - charged_size + byte_count);
  charged_size = byte_count;
}

Task<> SessionSqlRunner::compile_statement(const EmbeddedSql& sql) {
  StatementUse& use = get_use(sql);
  try {
    const auto cached = copy_syntax(*use.cached);
    if (!cached->source) {
      const auto source = std::make_shared<ParsedText>();
      const RetainedMemory memory = co_await run_session_computation(
          session_, [&] { *source = parse_statement(sql, cached->parameters); });
      source->memory = memory;
      cached->source = source;
    }
    const std::vector<DataType>& types = cached->parameter_types = list_types(cached->parameters);
    const PreparedStatementPtr statement = co_await compiler_.compile_statement(
        cached->source, cached->source->statements.data(), types, ParameterPolicy::kDeclaredOnly);
    statement->has_fixed_result = false;
    cached->compiled = statement->compiled;
    cached->is_compiled = true;
    cached->transition_tables = list_named_transition_tables(session_, *cached->compiled);
    // Only a statement is authorized.
    if (const CompiledStatement& compiled = *cached->compiled;
        compiled.plan && compiled.relations.empty() && compiled.relation_uses.empty())
      cached->simple_expression = analyze_simple_expression(*compiled.plan, types);
    charge_statement(*statement, use.charged_size);
    use = {cached, statement->catalog_generation, statement, use.charged_size};
    if (cached->compiled->is_cacheable && !cached->compiled->plan_memory.charge &&
        use.catalog_generation != 0 && use.catalog_generation == session_.catalog.get_generation())
      share_statement(session_, compiled_routine_, sql, cached);
  } catch (SqlError& error) {
    append_sql_context(error, sql.text);
    throw;
  }
}

Task<SqlResult> SessionSqlRunner::run_assignment(const Indirection* site,
                                                 SyntaxBuilder build_syntax,
                                                 const std::vector<DataType>& types,
                                                 Row parameters) {
  ElementAssignment& cached = element_assignments_[site];
  if (cached.parameter_types != types) {
    const std::shared_ptr<const ParsedText> source = build_syntax();
    cached.statement = co_await compiler_.compile_statement(source, source->statements.data(),
                                                            types, ParameterPolicy::kDeclaredOnly);
    charge_statement(*cached.statement, cached.charged_size);
    cached.parameter_types = types;
  }
  co_return co_await read_first_row(
      {.statement = cached.statement, .parameters = std::move(parameters)});
}

Task<Portal> SessionSqlRunner::create_portal(const EmbeddedSql& sql) {
  StatementUse& use = get_use(sql);
  Row parameters;
  while (!try_bind_parameters(*use.cached, parameters)) co_await compile_statement(sql);
  co_return use.create_portal(std::move(parameters));
}

Task<Portal> SessionSqlRunner::create_portal(const DynamicSql& sql) {
  const TypedValue text_value = co_await evaluate_expression(sql.text);
  if (text_value.value.is_null())
    throw SqlError(SqlState::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  const std::string text = co_await session_evaluator_.format_text(text_value);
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

Task<TargetList> SessionSqlRunner::resolve_call_targets(const EmbeddedSql& sql,
                                                        const Portal& portal) {
  portal.statement->has_fixed_result = false;
  co_await refresh_call(session_, compiler_, *portal.statement);
  // The targets would not fit a procedure that replaces this one before the call starts.
  portal.statement->has_fixed_result = true;
  const CompiledCall& call = *portal.statement->compiled->call;
  const TargetList& parameters = get_use(sql).cached->parameters;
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
    if (const Variable& variable = routine_.variables[targets.back().variable];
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

void SessionSqlRunner::end_statement() {
  session_.transaction.end_nested_statement();
  session_evaluator_.reload_settings();
}

Task<SqlResult> SessionSqlRunner::read_first_row(Portal portal, size_t max_row_count,
                                                 bool is_expression) {
  SqlResult result;
  FirstRowSink sink(result.first_row);
  portal.use = PortalUse::kFirstRows;
  result.row_count =
      co_await run_portal(portal, sink, choose_row_limit(portal, max_row_count), is_expression);
  const std::shared_ptr<const CompiledStatement>& compiled = portal.statement->compiled;
  if (compiled->returns_rows) result.columns = {compiled, &compiled->result_columns};
  if (compiled->syntax == nullptr || !compiled->syntax->is_plannable()) {
    result.kind = SqlResult::Kind::kUtility;
  } else if (compiled->plan->command != CommandKind::kSelect) {
    result.kind = SqlResult::Kind::kModification;
  }
  co_return result;
}

Task<uint64_t> SessionSqlRunner::run_portal(Portal& portal, RowSink& sink, size_t max_row_count,
                                            bool is_expression) {
  // The statement can be compiled again while it runs, so its text needs another owner.
  const std::shared_ptr<const ParsedText> source = portal.statement->compiled->source;
  if (!routine_.is_sql && !is_expression) session_.statement->routine_sql = source->text;
  const absl::Cleanup cleanup = [this, is_expression] {
    if (!routine_.is_sql && !is_expression) session_.unfinished_command_id = 0;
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
    if (!routine_.is_sql) append_sql_context(error, portal.statement->compiled->source->text);
    throw;
  }
}

Task<uint64_t> SessionSqlRunner::dispatch_portal(Portal& portal, RowSink& sink,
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
  if (routine_.is_sql && compiled->plan && is_modifying_plan(*compiled->plan) &&
      !compiled->plan->has_triggers) {
    session_.unfinished_command_id =
        session_.transaction.get_distributed_transaction().get_statement_snapshot().command_id;
  }
  co_return progress.row_count;
}

}  // namespace tessera::procedural
