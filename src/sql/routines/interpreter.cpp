#include "sql/routines/interpreter.h"

#include <absl/cleanup/cleanup.h>

#include "sql/executor/statement_execution.h"
#include "sql/procedural/conditions.h"
#include "sql/routines/raise.h"

namespace tessera::procedural {
namespace {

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

Task<> Interpreter::initialize_variables(std::span<const Value> arguments) {
  co_await variables_.resolve_types(call_.parameter_types, call_.result_type,
                                    parsed_.builtin_types);
  for (VariableIndex index = 0; !arguments.empty(); ++index) {
    if (!call_.definition->is_input(index)) continue;
    variables_.set_value(index, {arguments.front(), call_.parameter_types[index]});
    arguments = arguments.subspan(1);
  }
  set_found(false);
}

Task<TypedValue> Interpreter::run_body() {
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

template <typename Node>
Task<Interpreter::Jump> Interpreter::run_statement(const Node& /*node*/) {
  co_await run_session_statement(*statement_);
  co_return Jump{};
}

Task<Interpreter::Jump> Interpreter::run_statements(std::span<const Statement> statements) {
  const auto start_statement = [this](const auto& node) { return this->run_statement(node); };
  const Statement* const outer_statement = statement_;
  Jump jump;
  // The end of the list is a step too, so that a loop with an empty body yields.
  for (size_t index = 0; jump.kind == Jump::Kind::kNone; ++index) {
    if (!try_begin_step()) co_await begin_step();
    if (index == statements.size()) break;
    if (std::exchange(follows_transaction_end_, false)) {
      if (const uint64_t number = try_set_rerun_point(); number != 0) {
        jump = co_await run_from_rerun_point(statements.subspan(index), number);
        break;
      }
    }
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

Task<Interpreter::Jump> Interpreter::run_from_rerun_point(std::span<const Statement> statements,
                                                          uint64_t number) {
  std::vector<TypedValue> values = variables_.copy_values();
  const uint64_t row_count = row_count_;
  const std::vector<Statement>& body = std::get<Block>(routine_.body.node).body;
  const bool ends_routine = !body.empty() && &statements.back() == &body.back();
  while (true) {
    std::unique_ptr<SqlError> failure;
    try {
      const Jump jump = co_await run_statements(statements);
      remove_rerun_point(number, ends_routine);
      co_return jump;
    } catch (SqlError& error) {
      if (!allows_rerun(number, error)) throw;
      failure = std::make_unique<SqlError>(std::move(error));
    }
    is_error_complete_ = is_error_raised_ = false;
    initialized_variable_ = nullptr;
    result_.reset();
    co_await undo_run(*failure);
    for (VariableIndex index = 0; index < values.size(); ++index)
      variables_.set_value(index, values[index]);
    row_count_ = row_count;
  }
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
  begin_subtransaction();
  const ExceptionHandler* handler = nullptr;
  std::unique_ptr<SqlError> failure;
  try {
    ++protected_block_count_;
    const absl::Cleanup leave_block = [this] { --protected_block_count_; };
    const Jump jump = co_await run_statements(block.body);
    release_subtransaction();
    co_return jump;
  } catch (SqlError& error) {
    if (!has_subtransaction()) throw;
    complete_error(error);
    if (can_handle_error(error, is_error_raised_))
      handler = find_handler(block, error.sqlstate, is_error_raised_);
    if (handler == nullptr) {
      abandon_subtransaction();
      throw;
    }
    failure = std::make_unique<SqlError>(std::move(error));
  }
  is_error_complete_ = is_error_raised_ = false;
  initialized_variable_ = nullptr;
  co_await roll_back_subtransaction();
  const AccountCharge error_charge(memory_account_, get_error_size(*failure));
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
  SqlError report = co_await evaluate_raise(raise, sql_, evaluator_, memory_account_);
  co_await report_raise(raise.level, report);
  if (raise.level != Raise::Level::kException) co_return Jump{};
  is_error_raised_ = true;
  throw SqlError(std::move(report));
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
  const SqlResult result = co_await run_command(command, max_row_count);
  const bool is_call = command.kind == SqlCommand::Kind::kCall;
  if (!is_call && command.kind != SqlCommand::Kind::kDo) row_count_ = result.row_count;
  if (result.kind != SqlResult::Kind::kUtility) set_found(row_count_ > 0);
  if (command.into) {
    co_await assign_result(*command.into, result,
                           /*rejects_several_rows=*/result.kind == SqlResult::Kind::kModification);
  } else if (result.columns && !is_call && command.kind != SqlCommand::Kind::kPerform) {
    SqlError error(SqlState::kSyntaxError, "query has no destination for result data");
    if (result.kind == SqlResult::Kind::kQuery)
      error.hint = "If you want to discard the results of a SELECT, use PERFORM instead.";
    throw SqlError(std::move(error));
  }
  co_return Jump{};
}

Task<> Interpreter::assign_result(const IntoClause& into, const SqlResult& result,
                                  bool rejects_several_rows) {
  if (!result.columns)
    throw SqlError(SqlState::kSyntaxError, "INTO used with a command that cannot return data");
  if (into.is_strict && result.row_count == 0)
    throw SqlError(SqlState::kNoDataFound, "query returned no rows");
  if ((into.is_strict || rejects_several_rows) && result.row_count > 1) {
    throw SqlError(SqlState::kTooManyRows, "query returned more than one row")
        .with_hint("Make sure the query returns a single row, or use LIMIT 1.");
  }
  return variables_.assign_row(into.targets, result.first_row, *result.columns);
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

void Interpreter::set_found(bool is_found) {
  variables_.set_value(routine_.found_variable, {Value::from_bool(is_found), TypeId::kBool});
}

std::string Interpreter::format_context() const {
  if (routine_.is_sql) {
    return fmt::format(R"(SQL function "{}" statement {})", routine_.scope_entries.front().name,
                       statement_->line_number);
  }
  const std::string& name = parsed_.display_name;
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
  translate_error(error);
  append_error_context(error, format_context());
}

}  // namespace tessera::procedural
