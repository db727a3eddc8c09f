#include "coordinator/routines/procedural/session_interpreter.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/execution/client_error.h"
#include "coordinator/routines/sequences/sequence_functions.h"

namespace tessera::procedural {
namespace {

// Reading the clock costs about as much as a short statement.
constexpr uint32_t kStepCountPerClockRead = 16;

// `level` is not kException.
NoticeSeverity get_notice_severity(Raise::Level level) {
  using enum NoticeSeverity;
  constexpr NoticeSeverity kSeverities[] = {kDebug, kLog, kInfo, kNotice, kWarning};
  return kSeverities[static_cast<size_t>(level)];
}

class ResultSink final : public RowSink {
 public:
  explicit ResultSink(ResultSet& result) : result_(result) {}

  void start_attempt(const CompiledStatement& compiled) override {
    result_.start_query(compiled.result_columns);
  }
  bool try_write_rows(RowBatch& batch, bool /*has_more*/) override {
    return batch.get_row_count() == 0;
  }
  Task<> finish_rows(RowBatch& batch) override { return result_.append_rows(batch); }
  bool try_discard_rows() override {
    result_.discard_rows();
    return true;
  }

 private:
  ResultSet& result_;
};

}  // namespace

SessionInterpreter::SessionInterpreter(SessionContext& session, CompiledRoutine& routine,
                                       const RoutineCall& call)
    : Interpreter(routine, call.signature, {session_evaluator_, session_variables_, runner_},
                  session.memory_account, session.loop.get_memory_pool()),
      session_(session),
      caller_(call.caller),
      max_row_count_(call.max_row_count),
      nonatomic_caller_(session.statement->nonatomic_caller),
      can_end_transaction_(!call.is_atomic &&
                           (block_.can_end_in_routine() || nonatomic_caller_ != nullptr)),
      scope_(session, call.caller),
      session_evaluator_(session, &routine.builtin_conversions),
      session_variables_(session, routine_, session_evaluator_),
      runner_(session, *session.commands, routine, session_variables_, session_evaluator_) {
  session.statement->inherited_snapshot = call.snapshot;
  session.statement->routine = this;
  if (session.statement->depth == 1) session.routine_time_slice.restart_slice();
}

Task<> SessionInterpreter::prepare_call(std::span<const Value> arguments) {
  co_await session_.transaction.fix_snapshot();
  co_await initialize_variables(arguments);
}

Task<TypedValue> SessionInterpreter::run_call() {
  // A function in the arguments of CALL must not make the procedure atomic.
  const absl::Cleanup restore_block = [this, other_statements = block_.get_other_statements()] {
    if (caller_ == StatementCaller::kPlan) block_.set_other_statements(other_statements);
  };
  block_.mark_several_statements();
  TypedValue result = co_await run_body();
  // The caller's remaining writes and checks start no user statement. Their errors must not end a
  // window whose last write has matched no row, because they can come from a later state.
  const StatementContext& outer = *session_.statement->outer;
  TransactionSpeculation& speculation = session_.transaction.get_speculation();
  if (!speculation.allows_plan({.role = SpeculationRole::kLockedWrite}) &&
      (outer.event_queue != nullptr || (outer.plan != nullptr && outer.plan->takes_locks)))
    speculation.record_order_dependence();
  co_return result;
}

bool SessionInterpreter::try_begin_step() {
  if (++session_.routine_step_count % kStepCountPerClockRead == 0) return false;
  session_.transaction.throw_if_canceled();
  return !session_variables_.needs_type_refresh();
}

Task<> SessionInterpreter::begin_step() {
  co_await session_.routine_time_slice.yield_if_expired();
  session_.transaction.throw_if_canceled();
  if (session_variables_.needs_type_refresh()) co_await session_variables_.refresh_types();
}

// No SQL statement can name a savepoint with an empty name.
void SessionInterpreter::begin_subtransaction() { block_.get_savepoints().create_savepoint(""); }

void SessionInterpreter::release_subtransaction() {
  session_.unfinished_command_id = 0;
  block_.get_savepoints().release_savepoint("");
}

void SessionInterpreter::abandon_subtransaction() {
  session_.unfinished_command_id = 0;
  block_.get_savepoints().abandon_savepoint("");
}

Task<> SessionInterpreter::roll_back_subtransaction() {
  co_await block_.get_savepoints().roll_back_to_savepoint("");
  release_subtransaction();
  session_evaluator_.reload_settings();
}

bool SessionInterpreter::has_subtransaction() const { return !block_.get_savepoints().is_empty(); }

bool SessionInterpreter::can_handle_error(const SqlError& error, bool /*is_raised*/) const {
  return !session_.transaction.is_canceled() &&
         !session_.transaction.get_speculation().allows_rerun(error);
}

uint64_t SessionInterpreter::try_set_rerun_point() {
  // The condition of a loop can have left work for the commit.
  if (!block_.can_commit_in_statement()) return 0;
  const uint64_t number = session_.transaction.get_speculation().try_set_rerun_point();
  if (number != 0) mark_sequence_values(session_);
  return number;
}

void SessionInterpreter::remove_rerun_point(uint64_t number, bool ends_routine) {
  TransactionSpeculation& speculation = session_.transaction.get_speculation();
  // No step that could need a rerun precedes such a commit.
  if (ends_routine && speculation.is_rerun_point(number) &&
      session_.statement->outer->precedes_commit && block_.can_commit_in_statement())
    return speculation.close_window();
  speculation.remove_rerun_point(number);
}

bool SessionInterpreter::allows_rerun(uint64_t number, const SqlError& error) const {
  const TransactionSpeculation& speculation = session_.transaction.get_speculation();
  return speculation.is_rerun_point(number) && speculation.allows_rerun(error);
}

Task<> SessionInterpreter::undo_run(const SqlError& error) {
  SessionTransaction& transaction = session_.transaction;
  const int64_t statement_timestamp = transaction.get_statement_timestamp();
  const int64_t transaction_timestamp = transaction.get_transaction_timestamp();
  transaction.get_speculation().begin_rerun(
      error, [this] { block_.abort_transaction(/*keeps_modes=*/true); });
  undo_sequence_calls(session_);
  co_await transaction.wait_before_rerun();
  block_.admit_statement(/*syntax=*/nullptr);
  block_.mark_several_statements();
  transaction.set_statement_timestamp(statement_timestamp);
  transaction.set_transaction_timestamp(transaction_timestamp);
  session_evaluator_.reload_settings();
}

void SessionInterpreter::translate_error(SqlError& error) const {
  // No handler runs after a cancellation, so the client must not get an error that one would catch.
  if (const SqlError* cancellation = session_.transaction.find_cancellation();
      cancellation != nullptr && has_subtransaction())
    error = *cancellation;
  convert_to_client_error(error);
}

Task<> SessionInterpreter::report_raise(Raise::Level level, SqlError& report) {
  if (level == Raise::Level::kException) {
    // No undo resolves this deadlock, so each attempt would raise it again.
    if (report.sqlstate == SqlState::kDeadlockDetected) session_.record_irreversible_call();
    co_return;
  }
  report.context = format_context();
  ++session_.routine_effect_count;
  session_.send_notice(get_notice_severity(level), report);
  if (session_.client.is_output_full()) co_await session_.client.flush_output();
}

std::string SessionInterpreter::format_call_stack() const {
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

Task<SqlResult> SessionInterpreter::run_command(const SqlCommand& command, size_t max_row_count) {
  Portal portal = co_await runner_.create_portal(command.sql);
  const bool is_call = command.kind == SqlCommand::Kind::kCall;
  TargetList outputs;
  if (is_call) outputs = co_await runner_.resolve_call_targets(command.sql, portal);
  SessionInterpreter*& caller = session_.statement->nonatomic_caller;
  if (can_end_transaction_ && (is_call || command.kind == SqlCommand::Kind::kDo)) caller = this;
  const absl::Cleanup reset_caller = [&caller] { caller = nullptr; };
  SqlResult result = co_await runner_.read_first_row(std::move(portal), max_row_count);
  for (size_t index = 0; index < outputs.size() && !command.into; ++index) {
    const TypedValue value{result.first_row[index], (*result.columns)[index].type};
    co_await session_variables_.assign_value(outputs[index], value);
  }
  co_return result;
}

Task<uint64_t> SessionInterpreter::append_query_rows(const Query& query) {
  Portal portal = co_await runner_.create_portal(query);
  if (!portal.statement->compiled->returns_rows)
    match_result_columns({}, call_.result_type, *call_.definition);
  const size_t max_row_count =
      choose_row_limit(portal, call_.definition->returns_set ? max_row_count_ : 1);
  if (const CompiledStatement& compiled = *portal.statement->compiled;
      compiled.find_node<ast::SelectStatement>() != nullptr) {
    const bool can_survive_error = protected_block_count_ > 0 && !compiled.plan->takes_locks;
    portal.use = can_survive_error ? PortalUse::kRowsUntilError : PortalUse::kFirstRows;
  }
  ResultSink sink(result_set_);
  co_return co_await runner_.run_portal(portal, sink, max_row_count);
}

Task<> SessionInterpreter::run_session_statement(const Statement& statement) {
  if (const auto* execute = std::get_if<Execute>(&statement.node)) return run_dynamic_sql(*execute);
  // The others change the session without SQL, so the enclosing statements cannot start again.
  session_.record_irreversible_call();
  if (const auto* open = std::get_if<Open>(&statement.node)) return open_cursor(*open);
  if (const auto* fetch = std::get_if<Fetch>(&statement.node)) return fetch_from_cursor(*fetch);
  if (const auto* close = std::get_if<Close>(&statement.node)) return close_cursor(*close);
  return end_transaction(std::get<EndTransaction>(statement.node));
}

Task<> SessionInterpreter::run_dynamic_sql(const Execute& execute) {
  const SqlResult result =
      co_await runner_.read_first_row(co_await runner_.create_portal(execute.sql));
  row_count_ = result.row_count;
  if (execute.into) co_await assign_result(*execute.into, result, /*rejects_several_rows=*/false);
}

Task<> SessionInterpreter::end_transaction(const EndTransaction& statement) {
  if (!can_end_transaction_)
    throw SqlError(SqlState::kInvalidTransactionTermination, "invalid transaction termination");
  if (session_.transaction.has_savepoint()) {
    throw SqlError(SqlState::kInvalidTransactionTermination,
                   "cannot {} while a subtransaction is active",
                   statement.is_commit ? "commit" : "roll back");
  }
  for (SessionInterpreter* level = this; level != nullptr; level = level->nonatomic_caller_)
    co_await level->materialize_loop_queries();
  // The client's statement continues in the new transaction.
  const int64_t statement_timestamp = session_.transaction.get_statement_timestamp();
  co_await block_.restart_transaction(statement.is_commit, statement.is_chained);
  session_.transaction.get_speculation().begin_in_routine();
  for (SessionInterpreter* level = this; level != nullptr; level = level->nonatomic_caller_)
    level->follows_transaction_end_ = true;
  session_.transaction.set_statement_timestamp(statement_timestamp);
  session_evaluator_.reload_settings();
}

}  // namespace tessera::procedural
