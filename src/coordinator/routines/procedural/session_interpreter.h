#pragma once

#include "coordinator/routines/procedural/session_sql_runner.h"
#include "coordinator/routines/procedural/session_variables.h"
#include "coordinator/state/transaction_block.h"

namespace tessera::procedural {

// The defaults are those of a DO block.
struct RoutineCall {
  StatementCaller caller = StatementCaller::kCommand;
  // The routine cannot end the transaction.
  bool is_atomic = false;
  CallSignature signature{};
  // See StatementContext::inherited_snapshot.
  StatementSnapshot* snapshot = nullptr;
  // The caller reads at most this many elements of the set of an SQL function.
  size_t max_row_count = kNoRowLimit;
};

// One call of a routine in a session, which has its own level of the statement stack.
class SessionInterpreter final : public Interpreter {
 public:
  // `routine` and what `call` refers to must outlive this object.
  SessionInterpreter(SessionContext& session, CompiledRoutine& routine, const RoutineCall& call);

  // Call it first, with the values of the input parameters.
  Task<> prepare_call(std::span<const Value> arguments);
  VariableStore& get_variables() { return session_variables_; }
  SessionSqlRunner& get_sql_runner() { return runner_; }
  // Returns the result of run_body.
  Task<TypedValue> run_call();

 private:
  class LoopQuery;

  // session_interpreter.cpp
  bool try_begin_step() override;
  Task<> begin_step() override;
  void begin_subtransaction() override;
  void release_subtransaction() override;
  void abandon_subtransaction() override;
  Task<> roll_back_subtransaction() override;
  [[nodiscard]] bool has_subtransaction() const override;
  [[nodiscard]] bool can_handle_error(const SqlError& error, bool is_raised) const override;
  void translate_error(SqlError& error) const override;
  Task<> report_raise(Raise::Level level, SqlError& report) override;
  [[nodiscard]] std::string format_call_stack() const override;
  uint64_t try_set_rerun_point() override;
  void remove_rerun_point(uint64_t number, bool ends_routine) override;
  [[nodiscard]] bool allows_rerun(uint64_t number, const SqlError& error) const override;
  Task<> undo_run(const SqlError& error) override;
  Task<SqlResult> run_command(const SqlCommand& command, size_t max_row_count) override;
  Task<uint64_t> append_query_rows(const Query& query) override;
  Task<> run_session_statement(const Statement& statement) override;
  Task<> run_dynamic_sql(const Execute& execute);
  Task<> end_transaction(const EndTransaction& statement);

  // cursors.cpp
  Task<std::unique_ptr<LoopRows>> open_loop_rows(const Loop::Control& control) override;
  // Reads the remaining rows of the running loops, for the end of the transaction.
  Task<> materialize_loop_queries();
  Task<> open_cursor(const Open& open);
  Task<> fetch_from_cursor(const Fetch& fetch);
  Task<> close_cursor(const Close& close);
  Task<Portal> create_cursor_portal(VariableIndex cursor, std::span<const EmbeddedSql> arguments);
  std::string get_cursor_name(VariableIndex cursor);

  SessionContext& session_;
  TransactionBlock& block_ = *session_.block;
  const StatementCaller caller_;
  const size_t max_row_count_;
  // The routine whose static CALL or DO has started this one, if that may end the transaction.
  SessionInterpreter* const nonatomic_caller_;
  const bool can_end_transaction_;
  const NestedStatementScope scope_;
  SessionEvaluator session_evaluator_;
  SessionVariables session_variables_;
  SessionSqlRunner runner_;
  std::vector<LoopQuery*> loop_queries_;
};

}  // namespace tessera::procedural
