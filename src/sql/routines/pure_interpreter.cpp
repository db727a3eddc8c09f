#include "sql/routines/pure_interpreter.h"

#include "runtime/computation.h"
#include "sql/binder/type_binder.h"
#include "sql/parser/parser.h"

namespace tessera::procedural {
namespace {

class PureLoopRows final : public LoopRows {
 public:
  PureLoopRows(PureProgram& program, const PureStatement& statement, Row parameters)
      : plan_(statement.plan), execution_(program.start_query(plan_, std::move(parameters))) {}

  Task<bool> read_rows(RowBatch& batch) override {
    if (!execution_) co_return false;
    if (!co_await execution_->read_rows(batch, kBatchRowCount)) execution_.reset();
    co_return true;
  }
  [[nodiscard]] const std::vector<ResultColumn>& get_columns() const override {
    return plan_->result_columns;
  }

 private:
  const std::shared_ptr<const StatementPlan> plan_;
  // Null after the last row.
  std::unique_ptr<StatementExecution> execution_;
};

// Returns the argument of StatementExecution::read_rows.
size_t count_missing_rows(size_t max_row_count, uint64_t row_count) {
  return max_row_count == kNoRowLimit ? kNoRowLimit : max_row_count - row_count;
}

}  // namespace

const EmbeddedSql& get_static_query(const Query& query) {
  if (const auto* sql = std::get_if<EmbeddedSql>(&query)) return *sql;
  throw make_impurity_error("EXECUTE");
}

const EmbeddedSql& get_static_query(const Loop::Control& control) {
  if (const auto* loop = std::get_if<QueryLoop>(&control)) return get_static_query(loop->query);
  throw make_impurity_error("a cursor");
}

Task<DataType> PureVariables::look_up_type(const TypeReference& reference) {
  if (reference.kind != TypeReference::Kind::kName)
    throw make_impurity_error("%TYPE or %ROWTYPE of a table");
  try {
    co_return bind_type(parse_type_name(reference.text),
                        program_.create_binding_context(pure_routine_));
  } catch (const SqlError& error) {
    throw make_impurity_error("a row type that no parameter or result has")
        .with_detail(error.message);
  }
}

PureRoutine::Variants& PureSqlRunner::get_variants(const void* site) {
  std::unique_ptr<PureRoutine::Variants>& variants = pure_routine_.variants[site];
  if (!variants) variants = std::make_unique<PureRoutine::Variants>();
  return *variants;
}

const PureStatement& PureSqlRunner::select_variant(PureRoutine::Variants& variants,
                                                   const CachedStatement& syntax,
                                                   const std::vector<DataType>& types) {
  std::deque<PureStatement>& statements = variants.statements;
  const auto index = std::ranges::find_if(statements,
                                          [&](const PureStatement& statement) {
                                            return std::ranges::equal(statement.parameter_types,
                                                                      types, is_same_type);
                                          }) -
                     statements.begin();
  if (index == std::ssize(statements)) {
    auto plan = program_.plan_query(pure_routine_, syntax.source->statements.front(), types);
    statements.push_back({{syntax.source, syntax.parameters, /*is_compiled=*/true, types,
                           analyze_simple_expression(*plan, types)},
                          plan});
    for (const DataType type : types) add_type_reference(type.id, statements.back().record_types);
  }
  variants.last_used_index = index;
  return statements[index];
}

const PureStatement& PureSqlRunner::get_statement(const EmbeddedSql& sql) {
  static const PureStatement kUncompiled;
  const PureRoutine::Variants& variants = get_variants(&sql);
  return variants.statements.empty() ? kUncompiled : variants.statements[variants.last_used_index];
}

const PureStatement& PureSqlRunner::plan_embedded_sql(const EmbeddedSql& sql) {
  try {
    CachedStatement syntax{get_statement(sql).source, get_statement(sql).parameters};
    if (!syntax.source)
      syntax.source = std::make_shared<ParsedText>(parse_statement(sql, syntax.parameters));
    return select_variant(get_variants(&sql), syntax, list_types(syntax.parameters));
  } catch (SqlError& error) {
    append_sql_context(error, sql.text);
    throw;
  }
}

Task<> PureSqlRunner::compile_statement(const EmbeddedSql& sql) {
  plan_embedded_sql(sql);
  co_return;
}

const PureStatement& PureSqlRunner::bind_statement(const EmbeddedSql& sql, Row& parameters) {
  const PureStatement* statement = &get_statement(sql);
  while (!try_bind_parameters(*statement, parameters)) statement = &plan_embedded_sql(sql);
  return *statement;
}

Task<SqlResult> PureSqlRunner::run_assignment(const Indirection* site, SyntaxBuilder build_syntax,
                                              const std::vector<DataType>& types, Row parameters) {
  PureRoutine::Variants& variants = get_variants(site);
  const CachedStatement syntax{variants.statements.empty() ? build_syntax()
                                                           : variants.statements.front().source};
  return read_first_row(select_variant(variants, syntax, types), std::move(parameters),
                        kNoRowLimit);
}

Task<SqlResult> PureSqlRunner::read_first_row(const PureStatement& statement, Row parameters,
                                              size_t max_row_count) {
  SqlResult result{.columns = {statement.plan, &statement.plan->result_columns}};
  const auto execution = program_.start_query(statement.plan, std::move(parameters));
  RowBatch batch;
  for (bool has_more = true; has_more && result.row_count < max_row_count;) {
    has_more =
        co_await execution->read_rows(batch, count_missing_rows(max_row_count, result.row_count));
    if (result.row_count == 0 && batch.get_row_count() > 0)
      result.first_row.assign(batch.get_row(0).begin(), batch.get_row(0).end());
    result.row_count += batch.get_row_count();
  }
  co_return result;
}

bool PureInterpreter::try_begin_step() {
  Computation::throw_if_interrupted();
  return true;
}

bool PureInterpreter::can_handle_error(const SqlError& error, bool is_raised) const {
  // The result must not depend on the load of the node.
  return is_raised ||
         (error.sqlstate != SqlState::kQueryCanceled && error.sqlstate != SqlState::kOutOfMemory &&
          error.sqlstate != SqlState::kStatementTooComplex);
}

Task<> PureInterpreter::report_raise(Raise::Level level, SqlError& report) {
  if (level == Raise::Level::kException) program_.raised_sqlstate = report.sqlstate;
  co_return;
}

Task<SqlResult> PureInterpreter::run_command(const SqlCommand& command, size_t max_row_count) {
  Row parameters;
  const PureStatement& statement = runner_.bind_statement(command.sql, parameters);
  return runner_.read_first_row(statement, std::move(parameters), max_row_count);
}

Task<> PureInterpreter::run_session_statement(const Statement& statement) {
  throw make_impurity_error(describe_statement(statement));
}

Task<std::unique_ptr<LoopRows>> PureInterpreter::open_loop_rows(const Loop::Control& control) {
  Row parameters;
  const PureStatement& statement = runner_.bind_statement(get_static_query(control), parameters);
  co_return std::make_unique<PureLoopRows>(program_, statement, std::move(parameters));
}

Task<uint64_t> PureInterpreter::append_query_rows(const Query& query) {
  Row parameters;
  const PureStatement& statement = runner_.bind_statement(get_static_query(query), parameters);
  result_set_.start_query(statement.plan->result_columns);
  const auto execution = program_.start_query(statement.plan, std::move(parameters));
  const size_t max_row_count = call_.definition->returns_set ? kNoRowLimit : 1;
  uint64_t row_count = 0;
  RowBatch batch;
  for (bool has_more = true; has_more && row_count < max_row_count;) {
    has_more = co_await execution->read_rows(batch, count_missing_rows(max_row_count, row_count));
    row_count += batch.get_row_count();
    co_await result_set_.append_rows(batch);
  }
  co_return row_count;
}

}  // namespace tessera::procedural
