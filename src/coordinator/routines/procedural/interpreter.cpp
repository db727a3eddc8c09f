#include "coordinator/routines/procedural/interpreter.h"

#include <absl/cleanup/cleanup.h>

#include <type_traits>

#include "coordinator/execution/client_error.h"
#include "coordinator/routines/procedural/raise.h"
#include "sql/procedural/conditions.h"

namespace tessera::procedural {
namespace {

// Reading the clock costs about as much as a short statement.
constexpr uint32_t kStepCountPerClockRead = 16;

template <typename Node, typename... Nodes>
constexpr bool kIsOneOf = (std::is_same_v<Node, Nodes> || ...);

// Whether the statement changes the session only through SQL, which EmbeddedSqlRunner classifies.
// Any other kind keeps the enclosing statements from starting again.
template <typename Node>
constexpr bool kIsUndoable =
    kIsOneOf<Node, Block, Assignment, If, Case, Loop, Exit, Return, ReturnQuery, Raise, Assert,
             SqlCommand, Execute, GetDiagnostics>;

// Unless RAISE has thrown it, 0A000 can stand for SQL that PostgreSQL runs. OTHERS must not hide
// that.
const ExceptionHandler* find_handler(const Block& block, SqlState sqlstate, bool is_raised) {
  for (const ExceptionHandler& handler : block.handlers) {
    for (const SqlState condition : handler.conditions) {
      if (condition == kOthersCondition && sqlstate == SqlState::kFeatureNotSupported && !is_raised)
        continue;
      if (matches_condition(condition, sqlstate)) return &handler;
    }
  }
  return nullptr;
}

}  // namespace

Interpreter::Interpreter(SessionContext& session, CompiledRoutine& routine, const RoutineCall& call)
    : session_(session),
      call_(call),
      compiled_(routine),
      nonatomic_caller_(session.statement->nonatomic_caller),
      can_end_transaction_(!call.is_atomic &&
                           (block_.can_end_in_routine() || nonatomic_caller_ != nullptr)),
      scope_(session, call.caller),
      evaluator_(session, &routine.builtin_conversions),
      variables_(session, routine_, evaluator_),
      sql_(session, *session.commands, routine, variables_, evaluator_) {
  session.statement->inherited_snapshot = call.snapshot;
  session.statement->routine = this;
  if (session.statement->depth == 1) session.routine_time_slice.restart_slice();
}

Task<> Interpreter::prepare_variables(std::span<const Value> arguments) {
  co_await session_.transaction.fix_snapshot();
  co_await variables_.resolve_types(call_.parameter_types, call_.result_type,
                                    compiled_.builtin_types);
  for (VariableIndex index = 0; !arguments.empty(); ++index) {
    if (!call_.definition->is_input(index)) continue;
    variables_.set_value(index, {arguments.front(), call_.parameter_types[index]});
    arguments = arguments.subspan(1);
  }
  set_found(false);
}

Task<TypedValue> Interpreter::run_body() {
  // A function in the arguments of CALL must not make the procedure atomic.
  const absl::Cleanup restore_block = [this, other_statements = block_.get_other_statements()] {
    if (call_.caller == StatementCaller::kPlan) block_.set_other_statements(other_statements);
  };
  block_.mark_several_statements();
  statement_ = &routine_.body;
  try {
    co_await run_statements({&routine_.body, 1});
    // As in PostgreSQL, no handler of the routine catches an error of this conversion.
    if (needs_result_conversion(result_)) result_ = co_await convert_result(std::move(*result_));
  } catch (SqlError& error) {
    complete_error(error);
    throw;
  }
  co_return take_result();
}

Task<Interpreter::Jump> Interpreter::run_statements(std::span<const Statement> statements) {
  const auto start_statement = [this]<typename Node>(const Node& node) {
    if (!kIsUndoable<Node>) session_.record_irreversible_call();
    return this->run_statement(node);
  };
  const Statement* const outer_statement = statement_;
  Jump jump;
  // The end of the list is a step too, so that a loop with an empty body yields.
  for (size_t index = 0; jump.kind == Jump::Kind::kNone; ++index) {
    if (++session_.routine_step_count % kStepCountPerClockRead == 0)
      co_await session_.routine_time_slice.yield_if_expired();
    session_.transaction.throw_if_canceled();
    if (variables_.needs_type_refresh()) co_await variables_.refresh_types();
    if (index == statements.size()) break;
    statement_ = &statements[index];
    if (const auto* assignment = std::get_if<Assignment>(&statement_->node);
        assignment != nullptr && assignment->path.empty()) {
      if (std::optional<TypedValue> value = sql_.try_evaluate_arithmetic(assignment->value)) {
        if (variables_.try_assign_value(assignment->variable, *value)) continue;
        const Target target{.variable = assignment->variable};
        co_await variables_.assign_value(target, std::move(*value));
        continue;
      }
    }
    jump = co_await std::visit(start_statement, statement_->node);
  }
  statement_ = outer_statement;
  co_return jump;
}

Task<Interpreter::Jump> Interpreter::run_statement(const Block& block) {
  for (const VariableIndex index : block.variables) {
    const Variable& variable = routine_.variables[index];
    initialized_variable_ = &variable;
    variables_.reset_value(index);
    // A domain can forbid the initial NULL.
    if (!variable.cursor && !variable.default_value &&
        variables_.get_type({.variable = index}).domain == TypeId::kNone)
      continue;
    TypedValue value{{}, TypeId::kText};
    if (variable.cursor) value = {Value::from_string(variable.name), TypeId::kRefcursor};
    if (variable.default_value) value = co_await sql_.evaluate_expression(*variable.default_value);
    const Target target{.variable = index};
    co_await variables_.assign_value(target, std::move(value));
  }
  initialized_variable_ = nullptr;
  Task<Jump> body = block.handlers.empty() ? run_statements(block.body) : run_with_handlers(block);
  const Jump jump = co_await body;
  co_return jump.level == block.level ? Jump{} : jump;
}

Task<Interpreter::Jump> Interpreter::run_with_handlers(const Block& block) {
  // No SQL statement can name this savepoint.
  const std::string savepoint_name;
  SavepointStack& savepoints = block_.get_savepoints();
  savepoints.create_savepoint(savepoint_name);
  const ExceptionHandler* handler = nullptr;
  std::unique_ptr<SqlError> failure;
  try {
    ++protected_block_count_;
    const absl::Cleanup leave_block = [this] {
      --protected_block_count_;
      session_.unfinished_command_id = 0;
    };
    const Jump jump = co_await run_statements(block.body);
    savepoints.release_savepoint(savepoint_name);
    co_return jump;
  } catch (SqlError& error) {
    // The rollback of an inner block has failed, so the transaction must abort.
    if (savepoints.is_empty()) throw;
    complete_error(error);
    if (!session_.transaction.is_canceled())
      handler = find_handler(block, error.sqlstate, is_error_raised_);
    if (handler == nullptr) {
      // An outer rollback or the abort undoes the block.
      savepoints.release_savepoint(savepoint_name);
      throw;
    }
    failure = std::make_unique<SqlError>(std::move(error));
  }
  is_error_complete_ = is_error_raised_ = false;
  initialized_variable_ = nullptr;
  co_await savepoints.roll_back_to_savepoint(savepoint_name);
  savepoints.release_savepoint(savepoint_name);
  evaluator_.reload_settings();
  const AccountCharge error_charge(session_.memory_account, get_error_size(*failure));
  variables_.set_value(block.sqlstate_variable,
                       {Value::from_string(format_sqlstate(failure->sqlstate)), TypeId::kText});
  variables_.set_value(block.sqlerrm_variable,
                       {Value::from_string(failure->message), TypeId::kText});
  const absl::Cleanup end_handler = [this,
                                     outer_error = std::exchange(handled_error_, failure.get())] {
    handled_error_ = outer_error;
  };
  co_return co_await run_statements(handler->body);
}

Task<Interpreter::Jump> Interpreter::run_statement(const Assignment& assignment) {
  Target target{.variable = assignment.variable};
  std::span<const Indirection> subscripts = assignment.path;
  if (!subscripts.empty() && !subscripts.front().field.empty()) {
    target.field = subscripts.front().field;
    subscripts = subscripts.subspan(1);
  }
  if (subscripts.empty()) {
    co_await sql_.assign_expression(target, assignment.value);
  } else {
    co_await sql_.assign_element(target, subscripts, assignment.value);
  }
  co_return Jump{};
}

Task<const Branch*> Interpreter::select_branch(std::span<const Branch> branches) {
  for (const Branch& branch : branches) {
    std::optional<TypedValue> condition = sql_.try_evaluate_arithmetic(branch.condition);
    if (!condition) condition = co_await sql_.evaluate_expression(branch.condition);
    if (condition->type.id != TypeId::kBool)
      condition->value = co_await evaluator_.convert_value(*condition, TypeId::kBool);
    if (condition->value.is_true()) co_return &branch;
  }
  co_return nullptr;
}

Task<Interpreter::Jump> Interpreter::run_statement(const If& statement) {
  const Branch* branch = co_await select_branch(statement.branches);
  if (branch == nullptr && statement.else_body.empty()) co_return Jump{};
  co_return co_await run_statements(branch != nullptr ? branch->body : statement.else_body);
}

Task<Interpreter::Jump> Interpreter::run_statement(const Case& statement) {
  if (statement.operand)
    variables_.set_value(statement.operand_variable,
                         co_await sql_.evaluate_expression(*statement.operand));
  if (const Branch* branch = co_await select_branch(statement.branches))
    co_return co_await run_statements(branch->body);
  if (!statement.else_body)
    throw SqlError(SqlState::kCaseNotFound, "case not found")
        .with_hint("CASE statement is missing ELSE part.");
  co_return co_await run_statements(*statement.else_body);
}

Task<Interpreter::Jump> Interpreter::run_statement(const Exit& exit) {
  if (exit.condition && !(co_await sql_.evaluate_as_type(*exit.condition, TypeId::kBool)).is_true())
    co_return Jump{};
  co_return Jump{exit.is_continue ? Jump::Kind::kContinue : Jump::Kind::kExit, exit.level};
}

Task<Interpreter::Jump> Interpreter::run_statement(const Raise& raise) {
  if (raise.is_rethrow()) {
    if (handled_error_ == nullptr) {
      throw SqlError(SqlState::kStackedDiagnosticsAccessedWithoutActiveHandler,
                     "RAISE without parameters cannot be used outside an exception handler");
    }
    is_error_complete_ = true;
    throw SqlError(*handled_error_);
  }
  SqlError report = co_await evaluate_raise(raise, sql_, evaluator_, session_.memory_account);
  if (raise.level == Raise::Level::kException) {
    is_error_raised_ = true;
    // No undo resolves this deadlock, so each attempt would raise it again.
    if (report.sqlstate == SqlState::kDeadlockDetected) session_.record_irreversible_call();
    throw SqlError(std::move(report));
  }
  report.context = format_context();
  ++session_.routine_effect_count;
  session_.send_notice(get_notice_severity(raise.level), report);
  if (session_.client.is_output_full()) co_await session_.client.flush_output();
  co_return Jump{};
}

Task<Interpreter::Jump> Interpreter::run_statement(const Assert& assertion) {
  if ((co_await sql_.evaluate_as_type(assertion.condition, TypeId::kBool)).is_true())
    co_return Jump{};
  SqlError error(SqlState::kAssertFailure, "assertion failed");
  if (assertion.message) {
    const TypedValue message = co_await sql_.evaluate_expression(*assertion.message);
    if (!message.value.is_null()) error.message = co_await evaluator_.format_text(message);
  }
  throw SqlError(std::move(error));
}

Task<Interpreter::Jump> Interpreter::run_statement(const SqlCommand& command) {
  const size_t max_row_count = !command.into ? kNoRowLimit : command.into->is_strict ? 2 : 1;
  Portal portal = co_await sql_.create_portal(command.sql);
  const bool is_call = command.kind == SqlCommand::Kind::kCall;
  TargetList outputs;
  if (is_call) outputs = co_await sql_.resolve_call_targets(command.sql, portal);
  Interpreter*& caller = session_.statement->nonatomic_caller;
  if (can_end_transaction_ && (is_call || command.kind == SqlCommand::Kind::kDo)) caller = this;
  const absl::Cleanup reset_caller = [&caller] { caller = nullptr; };
  const SqlResult result = co_await sql_.read_first_row(std::move(portal), max_row_count);
  const CompiledStatement& compiled = *result.compiled;
  const bool is_plannable = compiled.syntax->is_plannable();
  if (!is_call && command.kind != SqlCommand::Kind::kDo) row_count_ = result.row_count;
  if (is_plannable) set_found(row_count_ > 0);
  if (command.into) {
    co_await assign_result(
        *command.into, result,
        /*rejects_several_rows=*/is_plannable && compiled.plan->command != CommandKind::kSelect);
  } else if (is_call) {
    for (size_t index = 0; index < outputs.size(); ++index) {
      const TypedValue value{result.first_row[index], compiled.result_columns[index].type};
      co_await variables_.assign_value(outputs[index], value);
    }
  } else if (compiled.returns_rows && command.kind != SqlCommand::Kind::kPerform) {
    SqlError error(SqlState::kSyntaxError, "query has no destination for result data");
    if (compiled.find_node<ast::SelectStatement>() != nullptr)
      error.hint = "If you want to discard the results of a SELECT, use PERFORM instead.";
    throw SqlError(std::move(error));
  }
  co_return Jump{};
}

Task<Interpreter::Jump> Interpreter::run_statement(const Execute& execute) {
  const SqlResult result = co_await sql_.read_first_row(co_await sql_.create_portal(execute.sql));
  row_count_ = result.row_count;
  if (execute.into) co_await assign_result(*execute.into, result, /*rejects_several_rows=*/false);
  co_return Jump{};
}

Task<> Interpreter::assign_result(const IntoClause& into, const SqlResult& result,
                                  bool rejects_several_rows) {
  if (!result.compiled->returns_rows)
    throw SqlError(SqlState::kSyntaxError, "INTO used with a command that cannot return data");
  if (into.is_strict && result.row_count == 0)
    throw SqlError(SqlState::kNoDataFound, "query returned no rows");
  if ((into.is_strict || rejects_several_rows) && result.row_count > 1) {
    throw SqlError(SqlState::kTooManyRows, "query returned more than one row")
        .with_hint("Make sure the query returns a single row, or use LIMIT 1.");
  }
  return variables_.assign_row(into.targets, result.first_row, result.compiled->result_columns);
}

Task<Interpreter::Jump> Interpreter::run_statement(const GetDiagnostics& diagnostics) {
  for (const GetDiagnostics::Item& item : diagnostics.items) {
    TypedValue value{{}, TypeId::kText};
    if (item.kind == GetDiagnostics::ItemKind::kRowCount) {
      value = {Value::from_integer(static_cast<int64_t>(row_count_)), TypeId::kInt8};
    } else if (item.kind == GetDiagnostics::ItemKind::kContext) {
      value.value = Value::from_string(format_call_stack());
    } else if (handled_error_ != nullptr) {
      value.value = Value::from_string(get_error_field(*handled_error_, item.kind));
    } else {
      throw SqlError(SqlState::kStackedDiagnosticsAccessedWithoutActiveHandler,
                     "GET STACKED DIAGNOSTICS cannot be used outside an exception handler");
    }
    co_await variables_.assign_value(item.target, std::move(value));
  }
  co_return Jump{};
}

Task<Interpreter::Jump> Interpreter::run_statement(const EndTransaction& statement) {
  if (!can_end_transaction_)
    throw SqlError(SqlState::kInvalidTransactionTermination, "invalid transaction termination");
  if (session_.transaction.has_savepoint()) {
    throw SqlError(SqlState::kInvalidTransactionTermination,
                   "cannot {} while a subtransaction is active",
                   statement.is_commit ? "commit" : "roll back");
  }
  for (Interpreter* level = this; level != nullptr; level = level->nonatomic_caller_) {
    for (LoopQuery* query : level->loop_queries_)
      co_await level->read_loop_rows(*query, kNoRowLimit);
  }
  // The client's statement continues in the new transaction.
  const int64_t statement_timestamp = session_.transaction.get_statement_timestamp();
  co_await block_.restart_transaction(statement.is_commit, statement.is_chained);
  session_.transaction.set_statement_timestamp(statement_timestamp);
  evaluator_.reload_settings();
  co_return Jump{};
}

void Interpreter::set_found(bool is_found) {
  variables_.set_value(routine_.found_variable, {Value::from_bool(is_found), TypeId::kBool});
}

std::string Interpreter::format_call_stack() const {
  std::string stack;
  for (const StatementContext* level = session_.statement; level != nullptr; level = level->outer) {
    // A routine has no statement while it resolves the types of its variables.
    if (level->routine == nullptr || level->routine->statement_ == nullptr) continue;
    if (!stack.empty()) stack += '\n';
    if (!level->routine_sql.empty())
      stack += fmt::format("SQL statement \"{}\"\n", level->routine_sql);
    stack += level->routine->format_context();
  }
  return stack;
}

std::string Interpreter::format_context() const {
  if (routine_.is_sql) {
    return fmt::format(R"(SQL function "{}" statement {})", routine_.scope_entries.front().name,
                       statement_->line_number);
  }
  const std::string& name = compiled_.display_name;
  if (initialized_variable_ != nullptr) {
    return fmt::format(
        "PL/pgSQL function {} line {} during statement block local variable initialization", name,
        initialized_variable_->line_number);
  }
  return fmt::format("PL/pgSQL function {} line {} at {}", name, statement_->line_number,
                     describe_statement(*statement_));
}

void Interpreter::complete_error(SqlError& error) {
  if (std::exchange(is_error_complete_, true)) return;
  convert_to_client_error(error);
  append_error_context(error, format_context());
}

}  // namespace tessera::procedural
