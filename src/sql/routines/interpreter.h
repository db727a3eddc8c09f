#pragma once

#include <string>
#include <vector>

#include "common/memory_account.h"
#include "sql/routines/embedded_sql_runner.h"
#include "sql/routines/routine_result.h"

namespace tessera::procedural {

// What the calls of a routine on one thread share.
struct ParsedRoutine {
  // For the context of errors.
  std::string display_name;
  Routine syntax;
  // Parallel to Routine::variables: the declared types that are known to be built in, or kNone.
  std::vector<DataType> builtin_types;
  std::vector<ScalarEvaluator::Conversion> builtin_conversions;
};

// The defaults are those of a DO block.
struct CallSignature {
  const RoutineDefinition* definition = nullptr;
  // Both as in UserFunction. With kTrigger, the result is not converted.
  std::span<const DataType> parameter_types{};
  DataType result_type = TypeId::kVoid;
};

// The rows of a QueryLoop or a CursorLoop.
class LoopRows {
 public:
  virtual ~LoopRows() = default;
  // Replaces `batch` with the next rows, possibly none. Returns false, without rows, at the end.
  virtual Task<bool> read_rows(RowBatch& batch) = 0;
  // Valid after read_rows.
  [[nodiscard]] virtual const std::vector<ResultColumn>& get_columns() const = 0;
};

// One call of a routine in PL/pgSQL or SQL. This class has the semantics of the language, and a
// subclass connects it to a session or, for a pure routine, to nothing but its arguments.
class Interpreter {
 public:
  virtual ~Interpreter() = default;

 protected:
  // The parts belong to the subclass, and the constructor does not use them.
  struct Parts {
    ScalarEvaluator& evaluator;
    VariableStore& variables;
    EmbeddedSqlRunner& sql;
  };

  // `routine`, `account` and what `signature` refers to must outlive this object. `pool` can be
  // null.
  Interpreter(ParsedRoutine& routine, const CallSignature& signature, Parts parts,
              const std::shared_ptr<MemoryAccount>& account, SharedMemoryPool* pool)
      : routine_(routine.syntax),
        call_(signature),
        result_set_(parts.evaluator, signature.result_type, signature.definition, pool),
        parsed_(routine),
        evaluator_(parts.evaluator),
        variables_(parts.variables),
        sql_(parts.sql),
        memory_account_(account) {}

  // Call it first, with the values of the input parameters.
  Task<> initialize_variables(std::span<const Value> arguments);
  // The value of a set is the array of its elements.
  Task<TypedValue> run_body();

  // Precedes each statement and the end of each list, and throws after a cancellation. Returns
  // false if begin_step must follow.
  virtual bool try_begin_step() = 0;
  virtual Task<> begin_step() { co_return; }

  // A block with handlers is a subtransaction, which ends with one of the other three.
  virtual void begin_subtransaction() {}
  virtual void release_subtransaction() {}
  // For an error that an outer rollback or the abort will undo.
  virtual void abandon_subtransaction() {}
  virtual Task<> roll_back_subtransaction() { co_return; }
  // False after the rollback of an inner block has failed, so that the transaction must abort.
  [[nodiscard]] virtual bool has_subtransaction() const { return true; }
  // `is_raised` means that RAISE has created `error`.
  [[nodiscard]] virtual bool can_handle_error(const SqlError& error, bool is_raised) const = 0;
  // Gives `error` the SQLSTATE that a handler or the client gets.
  virtual void translate_error(SqlError& /*error*/) const {}
  // Follows the evaluation of each RAISE, whose `report` is thrown afterward for kException.
  virtual Task<> report_raise(Raise::Level /*level*/, SqlError& /*report*/) { co_return; }
  // Returns format_context for all running routines, with the innermost first.
  [[nodiscard]] virtual std::string format_call_stack() const { return format_context(); }

  // The subclass can undo the steps of a transaction that follows COMMIT or ROLLBACK, and have them
  // run again. This returns a number for the point before the next statement, or 0 to refuse.
  virtual uint64_t try_set_rerun_point() { return 0; }
  // Precedes the end of that statement's list, and can throw an error that causes a rerun. With
  // `ends_routine`, that list is the routine's body.
  virtual void remove_rerun_point(uint64_t /*number*/, bool /*ends_routine*/) {}
  [[nodiscard]] virtual bool allows_rerun(uint64_t /*number*/, const SqlError& /*error*/) const {
    return false;
  }
  virtual Task<> undo_run(const SqlError& /*error*/) { co_return; }

  // Also assigns the outputs of a CALL. A query ends after `max_row_count` rows.
  virtual Task<SqlResult> run_command(const SqlCommand& command, size_t max_row_count) = 0;
  // For Execute, Open, Fetch, Close and EndTransaction.
  virtual Task<> run_session_statement(const Statement& statement) = 0;
  // `control` is a QueryLoop or a CursorLoop.
  virtual Task<std::unique_ptr<LoopRows>> open_loop_rows(const Loop::Control& control) = 0;
  // Appends the rows of `query` to `result_set_`, and returns their number.
  virtual Task<uint64_t> append_query_rows(const Query& query) = 0;

  // With `rejects_several_rows`, a second row is an error even without STRICT.
  Task<> assign_result(const IntoClause& into, const SqlResult& result, bool rejects_several_rows);
  void set_found(bool is_found);
  [[nodiscard]] std::string format_context() const;

  const Routine& routine_;
  const CallSignature call_;
  ResultSet result_set_;
  // For GET DIAGNOSTICS.
  uint64_t row_count_ = 0;
  // The innermost running statement, or that which has failed. Null before run_body.
  const Statement* statement_ = nullptr;
  // The running blocks that have handlers.
  uint32_t protected_block_count_ = 0;
  // Makes the next statement call try_set_rerun_point.
  bool follows_transaction_end_ = false;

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

  // interpreter.cpp
  Task<Jump> run_statements(std::span<const Statement> statements);
  Task<Jump> run_from_rerun_point(std::span<const Statement> statements, uint64_t number);
  Task<Jump> run_statement(const Block& block);
  Task<Jump> run_with_handlers(const Block& block);
  Task<Jump> run_statement(const Assignment& assignment);
  Task<Jump> run_statement(const If& statement);
  Task<Jump> run_statement(const Case& statement);
  Task<Jump> run_statement(const Exit& exit);
  Task<Jump> run_statement(const Raise& raise);
  Task<Jump> run_statement(const Assert& assertion);
  Task<Jump> run_statement(const SqlCommand& command);
  Task<Jump> run_statement(const GetDiagnostics& diagnostics);
  // For the remaining kinds, which are those of run_session_statement.
  template <typename Node>
  Task<Jump> run_statement(const Node& node);
  // Returns null if no condition is TRUE.
  Task<const Branch*> select_branch(std::span<const Branch> branches);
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
  Task<> run_query_loop(const TargetList& targets, LoopState& state);
  Task<> run_loop(const ArrayLoop& control, LoopState& state);
  // Throws 22004, naming `description`, for NULL.
  Task<int64_t> evaluate_loop_bound(const EmbeddedSql& sql, std::string_view description);

  // returns.cpp
  Task<Jump> run_statement(const Return& statement);
  Task<Jump> run_statement(const ReturnQuery& statement);
  // Returns nothing without output parameters.
  std::optional<TypedValue> collect_outputs();
  [[nodiscard]] bool needs_result_conversion(const std::optional<TypedValue>& value) const;
  Task<TypedValue> convert_result(TypedValue value);
  TypedValue take_result();

  ParsedRoutine& parsed_;
  ScalarEvaluator& evaluator_;
  VariableStore& variables_;
  EmbeddedSqlRunner& sql_;
  const std::shared_ptr<MemoryAccount>& memory_account_;
  std::optional<TypedValue> result_;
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
