#pragma once

#include <string>
#include <vector>

#include "coordinator/routines/procedural/embedded_sql_runner.h"
#include "coordinator/state/transaction_block.h"
#include "transaction/time_slice.h"

namespace tessera::procedural {

// One call of a PL/pgSQL routine, which has its own level of the session's statement stack.
class Interpreter {
 public:
  // `routine` must outlive this object.
  Interpreter(SessionContext& session, CommandRunner& commands, TransactionBlock& block,
              CompiledRoutine& routine);

  // `values` has the arguments for `parameters`, and receives their final values.
  Task<> run_routine(std::span<const ColumnDescriptor> parameters = {},
                     std::span<Value> values = {});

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
  static Task<Jump> run_statement(const Return& statement);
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
  static Task<> run_loop(const CursorLoop& control, LoopState& state);
  Task<> run_loop(const ArrayLoop& control, LoopState& state);
  // Throws 22004, naming `description`, for NULL.
  Task<int64_t> evaluate_loop_bound(const EmbeddedSql& sql, std::string_view description);
  // Appends at most `row_count` rows to the cursor of `query`.
  Task<> read_loop_rows(LoopQuery& query, size_t row_count);

  SessionContext& session_;
  TransactionBlock& block_;
  CompiledRoutine& compiled_;
  const Routine& routine_ = compiled_.syntax;
  // The routine whose static CALL or DO has started this one, if that may end the transaction.
  Interpreter* const nonatomic_caller_;
  const bool can_end_transaction_;
  const NestedStatementScope scope_;
  ScalarEvaluator evaluator_;
  VariableStore variables_;
  EmbeddedSqlRunner sql_;
  TimeSlice time_slice_;
  uint32_t step_count_ = 0;
  // For GET DIAGNOSTICS.
  uint64_t row_count_ = 0;
  std::vector<LoopQuery*> loop_queries_;
  // The innermost running statement, or that which has failed.
  const Statement* statement_ = nullptr;
  // Set while a block initializes that variable.
  const Variable* initialized_variable_ = nullptr;
  // That of the innermost running handler, or null.
  const SqlError* handled_error_ = nullptr;
  // complete_error has seen the error that is propagating.
  bool is_error_complete_ = false;
  // RAISE has created that error.
  bool is_error_raised_ = false;
};

}  // namespace tessera::procedural
