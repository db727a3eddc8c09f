#pragma once

#include "sql/routines/pure_program.h"

namespace tessera::procedural {

class PureVariables final : public VariableStore {
 public:
  PureVariables(const PureProgram& program, const PureRoutine& routine, ScalarEvaluator& evaluator)
      : VariableStore(routine.syntax, evaluator, /*pool=*/nullptr),
        program_(program),
        pure_routine_(routine) {}

 private:
  Task<DataType> look_up_type(const TypeReference& reference) override;

  const PureProgram& program_;
  const PureRoutine& pure_routine_;
};

class PureSqlRunner final : public EmbeddedSqlRunner {
 public:
  PureSqlRunner(PureProgram& program, PureRoutine& routine, VariableStore& variables,
                ScalarEvaluator& evaluator)
      : EmbeddedSqlRunner(routine.syntax, variables, evaluator),
        program_(program),
        pure_routine_(routine) {}

  // Returns the plan of `sql` for the current variables, and stores their values in `parameters`.
  const PureStatement& bind_statement(const EmbeddedSql& sql, Row& parameters);
  // A query ends after `max_row_count` rows.
  Task<SqlResult> read_first_row(const PureStatement& statement, Row parameters,
                                 size_t max_row_count);

 private:
  PureRoutine::Variants& get_variants(const void* site);
  // Makes the variant for `types` the last used one. `syntax` has no plan.
  const PureStatement& select_variant(PureRoutine::Variants& variants,
                                      const CachedStatement& syntax,
                                      const std::vector<DataType>& types);
  const PureStatement& plan_embedded_sql(const EmbeddedSql& sql);

  const PureStatement& get_statement(const EmbeddedSql& sql) override;
  Task<> compile_statement(const EmbeddedSql& sql) override;
  Task<SqlResult> run_expression(const EmbeddedSql& sql, Row parameters) override {
    return read_first_row(get_statement(sql), std::move(parameters), /*max_row_count=*/2);
  }
  Task<SqlResult> run_assignment(const Indirection* site, SyntaxBuilder build_syntax,
                                 const std::vector<DataType>& types, Row parameters) override;

  PureProgram& program_;
  PureRoutine& pure_routine_;
};

// One call of a routine of a PureProgram. Its blocks have nothing to undo, and its notices have no
// client.
class PureInterpreter final : public Interpreter {
 public:
  PureInterpreter(PureProgram& program, PureRoutine& routine, const CallSignature& signature,
                  ScalarEvaluator& evaluator)
      : Interpreter(routine, signature, {evaluator, pure_variables_, runner_},
                    program.get_memory_account(), /*pool=*/nullptr),
        program_(program),
        pure_variables_(program, routine, evaluator),
        runner_(program, routine, pure_variables_, evaluator) {}

  using Interpreter::initialize_variables;
  using Interpreter::run_body;
  VariableStore& get_variables() { return pure_variables_; }
  PureSqlRunner& get_sql_runner() { return runner_; }

 private:
  bool try_begin_step() override;
  [[nodiscard]] bool can_handle_error(const SqlError& error, bool is_raised) const override;
  Task<> report_raise(Raise::Level level, SqlError& report) override;
  Task<SqlResult> run_command(const SqlCommand& command, size_t max_row_count) override;
  Task<> run_session_statement(const Statement& statement) override;
  Task<std::unique_ptr<LoopRows>> open_loop_rows(const Loop::Control& control) override;
  Task<uint64_t> append_query_rows(const Query& query) override;

  PureProgram& program_;
  PureVariables pure_variables_;
  PureSqlRunner runner_;
};

// Both throw 0A000 for dynamic SQL, and the second also for a cursor. `control` is a QueryLoop or a
// CursorLoop.
const EmbeddedSql& get_static_query(const Query& query);
const EmbeddedSql& get_static_query(const Loop::Control& control);

}  // namespace tessera::procedural
