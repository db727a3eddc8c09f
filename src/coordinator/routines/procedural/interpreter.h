#pragma once

#include <string>
#include <vector>

#include "coordinator/routines/procedural/embedded_sql_runner.h"
#include "coordinator/routines/procedural/routine_result.h"
#include "coordinator/state/transaction_block.h"

namespace tessera::procedural {

// The defaults are those of a DO block.
struct RoutineCall {
  StatementCaller caller = StatementCaller::kCommand;
  // The routine cannot end the transaction.
  bool is_atomic = false;
  const RoutineDefinition* definition = nullptr;
  // Both as in UserFunction. With kTrigger, the result is not converted.
  std::span<const DataType> parameter_types{};
  DataType result_type = TypeId::kVoid;
  // See StatementContext::inherited_snapshot.
  StatementSnapshot* snapshot = nullptr;
  // The caller reads at most this many elements of the set of an SQL function.
  size_t max_row_count = kNoRowLimit;
};

// One call of a routine, which has its own level of the session's statement stack.
class Interpreter {
 public:
  // `routine` and what `call` refers to must outlive this object.
  Interpreter(SessionContext& session, CompiledRoutine& routine, const RoutineCall& call);

  // Call it first, with the values of the input parameters.
  Task<> prepare_variables(std::span<const Value> arguments);
  VariableStore& get_variables() { return variables_; }
  EmbeddedSqlRunner& get_sql_runner() { return sql_; }
  // The value of a set is the array of its elements.
  Task<TypedValue> run_body();

 private:
  // How a statement has ended.
  struct Jump {
    enum class Kind : uint8_t { kNone, kExit, kContinue };
    Kind kind = Kind::kNone;
    // As in Exit.
    ScopeIndex level = 0;
  };
  struct LoopState {
    const Loop& loop;
    bool has_iterated = false;
    // How the loop as a whole has ended.
    Jump jump{};
  };
  // The query of a running QueryLoop, and the rows that it has returned.
  struct LoopQuery {
    Portal portal;
    Cursor cursor;
  };

  // interpreter.cpp
  Task<Jump> run_statements(std::span<const Statement> statements);
  Task<Jump> run_statement(const Block& block);
  Task<Jump> run_with_handlers(const Block& block);
  Task<Jump> run_statement(const Assignment& assignment);
  Task<Jump> run_statement(const If& statement);
  Task<Jump> run_statement(const Case& statement);
  Task<Jump> run_statement(const Exit& exit);
  Task<Jump> run_statement(const Raise& raise);
  Task<Jump> run_statement(const Assert& assertion);
  Task<Jump> run_statement(const SqlCommand& command);
  Task<Jump> run_statement(const Execute& execute);
  Task<Jump> run_statement(const GetDiagnostics& diagnostics);
  Task<Jump> run_statement(const EndTransaction& statement);
  // Returns null if no condition is TRUE.
  Task<const Branch*> select_branch(std::span<const Branch> branches);
  // With `rejects_several_rows`, a second row is an error even without STRICT.
  Task<> assign_result(const IntoClause& into, const SqlResult& result, bool rejects_several_rows);
  void set_found(bool is_found);
  [[nodiscard]] std::string format_context() const;
  // The same for all running routines, with the innermost first.
  [[nodiscard]] std::string format_call_stack() const;
  // Gives `error` the form in which a handler or the client gets it.
  void complete_error(SqlError& error);

  // loops.cpp
  Task<Jump> run_statement(const Loop& loop);
  // Runs the body once. Returns false if the loop must end.
  Task<bool> run_iteration(LoopState& state);
  Task<> run_loop(const EndlessLoop& control, LoopState& state);
  Task<> run_loop(const WhileLoop& control, LoopState& state);
  Task<> run_loop(const IntegerLoop& control, LoopState& state);
  Task<> run_loop(const QueryLoop& control, LoopState& state);
  Task<> run_loop(const CursorLoop& control, LoopState& state);
  Task<> run_query_loop(Portal portal, const TargetList& targets, LoopState& state);
  Task<> run_loop(const ArrayLoop& control, LoopState& state);
  // Throws 22004, naming `description`, for NULL.
  Task<int64_t> evaluate_loop_bound(const EmbeddedSql& sql, std::string_view description);
  // Appends at most `row_count` rows to the cursor of `query`.
  Task<> read_loop_rows(LoopQuery& query, size_t row_count);

  // returns.cpp
  Task<Jump> run_statement(const Return& statement);
  Task<Jump> run_statement(const ReturnQuery& statement);
  // Returns nothing without output parameters.
  std::optional<TypedValue> collect_outputs();
  [[nodiscard]] bool needs_result_conversion(const std::optional<TypedValue>& value) const;
  Task<TypedValue> convert_result(TypedValue value);
  TypedValue take_result();

  // cursors.cpp
  Task<Jump> run_statement(const Open& open);
  Task<Jump> run_statement(const Fetch& fetch);
  Task<Jump> run_statement(const Close& close);
  Task<Portal> create_cursor_portal(VariableIndex cursor, std::span<const EmbeddedSql> arguments);
  std::string get_cursor_name(VariableIndex cursor);

  SessionContext& session_;
  TransactionBlock& block_ = *session_.block;
  const RoutineCall call_;
  CompiledRoutine& compiled_;
  const Routine& routine_ = compiled_.syntax;
  // The routine whose static CALL or DO has started this one, if that may end the transaction.
  Interpreter* const nonatomic_caller_;
  const bool can_end_transaction_;
  const NestedStatementScope scope_;
  ScalarEvaluator evaluator_;
  VariableStore variables_;
  EmbeddedSqlRunner sql_;
  std::optional<TypedValue> result_;
  ResultSet result_set_{session_, evaluator_, call_.result_type, call_.definition};
  // For GET DIAGNOSTICS.
  uint64_t row_count_ = 0;
  std::vector<LoopQuery*> loop_queries_;
  // The innermost running statement, or that which has failed.
  const Statement* statement_ = nullptr;
  // Set while a block initializes that variable.
  const Variable* initialized_variable_ = nullptr;
  // The running blocks that have handlers.
  uint32_t protected_block_count_ = 0;
  // That of the innermost running handler, or null.
  const SqlError* handled_error_ = nullptr;
  // complete_error has seen the error that is propagating.
  bool is_error_complete_ = false;
  // RAISE has created that error.
  bool is_error_raised_ = false;
};

}  // namespace tessera::procedural
