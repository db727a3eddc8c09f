#include "coordinator/commands/utility_runner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <absl/cleanup/cleanup.h>
#include <algorithm>
#include <set>

#include "catalog/entry_types.h"
#include "common/check.h"
#include "coordinator/commands/copy/restore_mode.h"
#include "coordinator/commands/ddl/definition_runner.h"
#include "coordinator/commands/ddl/temporary_tables.h"
#include "coordinator/commands/explain_runner.h"
#include "coordinator/commands/roles/command_authorization.h"
#include "coordinator/commands/table_locks.h"
#include "coordinator/commands/vacuum_runner.h"
#include "coordinator/execution/buffered_rows.h"
#include "coordinator/execution/cursor_row_sink.h"
#include "coordinator/execution/cursor_types.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/execution/statement_locks.h"
#include "coordinator/introspection/system_catalogs/session_system_catalog.h"
#include "coordinator/routines/procedural/do_block.h"
#include "coordinator/routines/procedural/procedure_call.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_identity.h"
#include "coordinator/state/shared_snapshots.h"
#include "sql/binder/type_binder.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

constexpr int kMaxRestoreAttemptCount = 1000;
constexpr Duration kRestoreRetryDelay = 10ms;

// Changes only `portal`, and not the prepared statement that it was bound to.
void replace_result_columns(Portal& portal, std::vector<ResultColumn> columns,
                            RecordTypeReferences references) {
  const auto compiled = std::make_shared<CompiledStatement>(*portal.statement->compiled);
  compiled->result_columns = std::move(columns);
  compiled->record_types = std::move(references);
  portal.statement = std::make_shared<PreparedStatement>(*portal.statement);
  portal.statement->compiled = compiled;
}

}  // namespace

// pg_restore --jobs orders its statements by the locks of PostgreSQL, which are fewer, and skips
// one that fails.
Task<std::string_view> UtilityRunner::run_command(const CompiledStatement& compiled,
                                                  const Row& parameters) {
  const bool is_definition = compiled.find_node<ast::SchemaChangeStatement>() != nullptr ||
                             compiled.find_node<ast::CreateIndexStatement>() != nullptr;
  return is_definition && block_.has_single_statement() && is_restore_session(session_.settings)
             ? run_with_deadlock_retries(compiled, parameters)
             : run_attempt(compiled, parameters);
}

Task<std::string_view> UtilityRunner::run_with_deadlock_retries(const CompiledStatement& compiled,
                                                                const Row& parameters) {
  const int64_t statement_timestamp = session_.transaction.get_statement_timestamp();
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      co_return co_await run_attempt(compiled, parameters);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kDeadlockDetected ||
          attempt_count == kMaxRestoreAttemptCount ||
          session_.transaction.get_id_reservation().is_active())
        throw;
    }
    co_await block_.restart_transaction(/*is_commit=*/false, /*is_chained=*/false);
    block_.set_other_statements(TransactionBlock::OtherStatements::kNone);
    session_.transaction.set_statement_timestamp(statement_timestamp);
    // The statements that have won continue meanwhile.
    co_await session_.transaction.sleep_for(attempt_count * kRestoreRetryDelay);
  }
}

Task<std::string_view> UtilityRunner::run_attempt(const CompiledStatement& compiled,
                                                  const Row& parameters) {
  if (const auto* set = compiled.find_node<ast::SetStatement>())
    co_return co_await change_settings(*set);
  if (const auto* set = compiled.find_node<ast::SetTransactionStatement>()) {
    if (!set->is_session_default) block_.warn_outside_block("SET TRANSACTION");
    session_.settings.apply_statement(*set);
    if (set->snapshot_id) co_await import_snapshot(session_, *set->snapshot_id);
    co_return "SET";
  }
  if (const auto* block = compiled.find_node<ast::DoStatement>()) {
    co_await run_do_block(session_, *block);
    co_return "DO";
  }
  const SessionCatalog::CommandScope scope(session_.catalog);
  session_.access_share_locks.set_dropping_tables(can_drop_tables(*compiled.syntax));
  const absl::Cleanup end_drop = [this] { session_.access_share_locks.set_dropping_tables(false); };
  co_await lock_owned_tables(session_, *compiled.syntax);
  co_await authorize_command(session_, *compiled.syntax);
  co_await lock_altered_tables(session_, *compiled.syntax);
  if (const auto tag = co_await run_definition(session_, block_, compiled, parameters))
    co_return *tag;
  if (const auto* set = compiled.find_node<ast::SetConstraintsStatement>()) {
    block_.warn_outside_block("SET CONSTRAINTS");
    co_await session_.deferred_events.set_constraints(*set);
    co_return "SET CONSTRAINTS";
  }
  if (const auto* lock = compiled.find_node<ast::LockTableStatement>()) {
    block_.reject_outside_block("LOCK TABLE");
    co_await lock_tables(session_, *lock);
    // A name can have led to another table after a wait. An error releases the locks.
    co_await authorize_command(session_, *compiled.syntax);
    co_return "LOCK TABLE";
  }
  if (const auto* command = compiled.find_node<ast::NotificationStatement>()) {
    constexpr std::string_view kTags[] = {"LISTEN", "UNLISTEN", "NOTIFY"};
    if (command->action != ast::NotificationStatement::Action::kNotify)
      block_.reject_if_restricted("execute LISTEN or UNLISTEN");
    session_.notifications.add_command(*command);
    co_return kTags[static_cast<size_t>(command->action)];
  }
  if (const auto* close = compiled.find_node<ast::CloseStatement>()) co_return close_cursor(*close);
  if (const auto* prepare = compiled.find_node<ast::PrepareStatement>()) {
    block_.reject_if_restricted("execute PREPARE");
    if (!block_.has_single_statement()) co_await session_.transaction.fix_snapshot();
    co_await prepare_statement(compiled, *prepare);
    co_return "PREPARE";
  }
  if (const auto* deallocate = compiled.find_node<ast::DeallocateStatement>()) {
    block_.reject_if_restricted("execute DEALLOCATE");
    co_return deallocate_statement(*deallocate);
  }
  if (const auto* discard = compiled.find_node<ast::DiscardStatement>()) {
    block_.reject_if_restricted("execute DISCARD");
    const std::string_view tag = discard_state(*discard);
    using enum ast::DiscardStatement::Target;
    if (discard->target == kAll) co_await session_.advisory_locks.release_session_locks();
    if (discard->target == kAll || discard->target == kTemporary) {
      co_await discard_temporary_relations(session_);
      co_await reject_changed_active_tables(session_);
    }
    co_return tag;
  }
  const auto* vacuum = compiled.find_node<ast::VacuumStatement>();
  TESSERA_CHECK(vacuum != nullptr, "statement kind {} is not a command",
                compiled.syntax->node.index());
  co_await run_vacuum(session_, block_, *vacuum);
  co_return vacuum->is_vacuum ? "VACUUM" : "ANALYZE";
}

void UtilityRunner::refresh_fetch_columns(Portal& portal) {
  const auto* fetch = portal.statement->compiled->find_node<ast::FetchStatement>();
  if (fetch == nullptr || fetch->is_move || portal.has_started) return;
  const Cursor* cursor = session_.cursors.find_cursor(fetch->name);
  if (cursor == nullptr) return;
  const std::vector<ResultColumn>& columns = cursor->get_columns();
  // Bind has checked the number of formats against the previous columns.
  if (portal.result_formats.size() > 1 && portal.result_formats.size() != columns.size()) return;
  RecordTypeReferences references;
  for (const ResultColumn& column : columns) add_type_reference(column.type.id, references);
  replace_result_columns(portal, columns, std::move(references));
}

Task<> UtilityRunner::prepare_portal(Portal& portal) {
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  if (const auto* execute = compiled->find_node<ast::ExecuteStatement>()) {
    co_await bind_execute_statement(portal, *execute);
  } else if (compiled->call) {
    std::vector<Row> rows = co_await run_procedure_call(session_, portal);
    portal.execution = std::make_unique<BufferedRows>(std::move(rows));
    portal.has_started = true;
  } else if (const auto* fetch = compiled->find_node<ast::FetchStatement>()) {
    const Cursor& cursor = session_.cursors.get_cursor(fetch->name);
    check_result_unchanged(*compiled,
                           {.returns_rows = true, .result_columns = cursor.get_columns()});
    FetchedTypes types = co_await resolve_fetched_types(session_.catalog, cursor);
    portal.execution = convert_cursor_rows(co_await move_cursor(*fetch), types.casts,
                                           session_.transaction.get_format_context());
    if (!types.casts.empty()) {
      // The versions of a type have the same OID, so the client's description stays valid.
      replace_result_columns(portal, std::move(types.columns), std::move(types.references));
    }
    portal.has_started = true;
  } else if (const auto* show = compiled->find_node<ast::ShowStatement>()) {
    portal.execution = std::make_unique<BufferedRows>(show_settings(*show));
    portal.has_started = true;
  } else if (compiled->find_node<ast::ExplainStatement>() != nullptr) {
    portal.execution = std::make_unique<BufferedRows>(co_await explain_statement(portal));
    portal.has_started = true;
  }
}

Task<> UtilityRunner::declare_cursor(Portal& portal, const ast::DeclareCursorStatement& statement) {
  if (!statement.is_holdable) block_.reject_outside_block("DECLARE CURSOR");
  if (statement.is_holdable) block_.reject_if_restricted("create a cursor WITH HOLD");
  const StatementPlan& plan = *portal.statement->compiled->plan;
  if (std::ranges::any_of(plan.ctes, &CtePlan::is_modifying) ||
      (statement.is_holdable && plan.takes_locks)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "DECLARE CURSOR must not contain data-modifying statements in WITH, or FOR "
                   "UPDATE together with WITH HOLD");
  }
  session_.cursors.check_name_is_unused(statement.name);
  auto cursor =
      std::make_shared<Cursor>(statement, create_cursor_spool(session_), session_.memory_account);
  cursor->uses_snapshot_types =
      !statement.is_holdable && session_.system_catalog.is_dump_transaction();
  cursor->source = std::make_shared<Portal>(
      Portal{.statement = std::make_shared<PreparedStatement>(*portal.statement),
             .parameters = portal.parameters,
             .composite_parameters = portal.composite_parameters,
             .is_cursor = true});
  charge_portal(*cursor->source, session_.memory_account, /*can_stay_open=*/true);
  portals_.attach_to_savepoint(*cursor->source);
  if (plan.takes_locks || plan.has_session_calls || plan.has_time_dependent_rows) {
    // FETCH makes the calls with its own role and settings. It locks the rows, and skips those that
    // the transaction has changed by then.
    co_await acquire_portal_snapshot(session_, compiler_, *cursor->source);
    cursor->set_columns(cursor->source->statement->compiled->plan->result_columns);
  } else {
    // The first rows fix the snapshot. A plan that cannot be suspended would buffer the others.
    const bool reads_all = statement.is_holdable || !can_suspend_plan(plan);
    co_await fill_cursor(*cursor, reads_all ? kNoRowLimit : 1);
  }
  portals_.attach_to_savepoint(portal);
  session_.cursors.add_cursor(statement, std::move(cursor), portal.savepoint_number);
}

Task<> UtilityRunner::fill_cursor(Cursor& cursor, size_t row_count) {
  if (cursor.has_failed) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, "cursor cannot be run after its error");
  }
  if (cursor.postponed_error && row_count > 0) {
    cursor.has_failed = true;
    throw SqlError(*cursor.postponed_error);
  }
  if (!cursor.source || row_count == 0) co_return;
  cursor.has_failed = cursor.is_running = true;
  const absl::Cleanup end_run = [&] { cursor.is_running = false; };
  const std::shared_ptr<Portal> source = std::move(cursor.source);
  CursorRowSink sink(session_, *source, cursor);
  co_await execute_statement(session_, compiler_, *source, sink, {.max_row_count = row_count});
  if (source->execution) cursor.source = source;
  cursor.has_failed = false;
}

Task<> UtilityRunner::fill_stable_cursors() {
  for (const std::shared_ptr<Cursor>& cursor : session_.cursors.list_cursors()) {
    if (!cursor->source) continue;
    const StatementPlan& plan = *cursor->source->statement->compiled->plan;
    if (!plan.has_stable_user_calls || plan.has_volatile_session_calls || plan.takes_locks)
      continue;
    const NestedStatementScope scope(session_, StatementCaller::kCommand);
    try {
      while (cursor->source) co_await fill_cursor(*cursor, /*row_count=*/1);
    } catch (const SqlError& error) {
      // After class 40, the transaction can have lost a shard.
      if (session_.transaction.is_canceled() || format_sqlstate(error.sqlstate).starts_with("40"))
        throw;
      cursor->has_failed = false;
      cursor->postponed_error = error;
    }
  }
}

Task<> UtilityRunner::fill_holdable_cursors() {
  while (const std::shared_ptr<Cursor> cursor = session_.cursors.find_unread_holdable_cursor()) {
    const NestedStatementScope scope(session_, StatementCaller::kCommand);
    co_await fill_cursor(*cursor, kNoRowLimit);
  }
}

Task<uint64_t> UtilityRunner::move_portal(const ast::FetchStatement& fetch) {
  const std::shared_ptr<Portal> portal = portals_.get_portal(fetch.name);
  const CompiledStatement& compiled = *portal->statement->compiled;
  if (fetch.kind != ast::FetchStatement::Kind::kScan || fetch.count <= 0 ||
      !compiled.returns_rows || !compiled.syntax->is_plannable()) {
    throw SqlError(
        SqlState::kFeatureNotSupported,
        R"(MOVE in protocol-level portal "{}" is supported only forward and for a query)",
        fetch.name);
  }
  const bool is_first_run = !portal->has_started;
  DiscardingRowSink sink;
  try {
    const QueryProgress progress = co_await execute_statement(
        session_, compiler_, *portal, sink, {.max_row_count = static_cast<size_t>(fetch.count)});
    if (is_first_run) portals_.record_first_run(*portal);
    co_return progress.row_count;
  } catch (const SqlError&) {
    portals_.remove_portal(fetch.name);
    throw;
  }
}

Task<std::unique_ptr<StatementExecution>> UtilityRunner::move_cursor(
    const ast::FetchStatement& fetch) {
  if (fetch.is_move && session_.cursors.find_cursor(fetch.name) == nullptr &&
      portals_.has_named_portal(fetch.name))
    co_return std::make_unique<SkippedRows>(co_await move_portal(fetch));
  Cursor& cursor = session_.cursors.get_cursor(fetch.name);
  if (cursor.source && !cursor.source->has_started &&
      !can_suspend_plan(*cursor.source->statement->compiled->plan)) {
    // This FETCH locks all rows, so a rollback that releases the locks must close the cursor.
    portals_.attach_to_savepoint(*cursor.source);
    session_.cursors.attach_to_savepoint(fetch.name, cursor.source->savepoint_number);
  }
  co_await fill_cursor(cursor, cursor.count_missing_rows(fetch));
  co_return cursor.move_position(fetch);
}

std::string_view UtilityRunner::close_cursor(const ast::CloseStatement& statement) {
  if (!statement.name) {
    portals_.remove_all_portals();
    session_.cursors.remove_all_cursors();
    return "CLOSE CURSOR ALL";
  }
  session_.cursors.close_cursor(*statement.name);
  return "CLOSE CURSOR";
}

Task<> UtilityRunner::bind_execute_statement(Portal& portal,
                                             const ast::ExecuteStatement& statement) {
  PreparedStatementPtr target = compiler_.get_statement(statement.name);
  if (target->is_evicted) co_await compiler_.restore_statement(*target);
  if (target->compiled->syntax == nullptr || !target->compiled->syntax->is_plannable()) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "EXECUTE of a utility statement is not supported");
  }
  check_result_unchanged(*portal.statement->compiled, *target->compiled);
  // The arguments can have new labels of an enum.
  if (!compiler_.is_current(*target)) co_await compiler_.refresh_statement(*target);
  // The arguments cannot call the built-in functions that run statements of their own.
  session_.statement->uses_tables = true;
  const std::vector<DataType> types = target->compiled->parameter_types;
  std::shared_ptr<const StatementPlan> plan;
  const std::vector<DescriptorPtr> entries =
      co_await session_.catalog.find_tables(portal.statement->compiled->syntax->referenced_tables);
  const auto make_plan = [&](const BindingContext& context) {
    plan = plan_execute_arguments(statement, types, context);
  };
  co_await run_binding(session_, make_plan, entries);
  const uint64_t effect_count = session_.routine_effect_count;
  session_.unfinished_command_id = 0;
  std::optional<StatementSnapshot> snapshot;
  std::optional<Row> arguments = co_await run_partial_plan(session_, plan, snapshot);
  const bool has_effects = session_.routine_effect_count != effect_count;
  // As in PostgreSQL, a query has the snapshot of its arguments, and a modification takes a new one
  // after their volatile calls, which can have waited for a lock.
  if (!is_modifying_plan(*target->compiled->plan) ||
      (!plan->has_volatile_session_calls && !has_effects)) {
    portal.argument_snapshot = snapshot;
    portal.has_argument_effects = has_effects;
  } else if (session_.unfinished_command_id + 1 ==
             session_.transaction.get_distributed_transaction().get_savepoint_id()) {
    portal.continued_command_id = session_.unfinished_command_id;
  }
  portal.parameters = std::move(arguments).value_or(Row());
  portal.composite_parameters.clear();
  for (size_t index = 0; index < portal.parameters.size(); ++index) {
    // If ALTER TYPE forces a new plan, an argument with the old fields must not be stored.
    const TypeId type = types[index].id;
    if (portal.parameters[index].is_null() || !contains_type(type, is_composite_type)) continue;
    std::string bytes;
    append_binary_value(portal.parameters[index], type, bytes);
    portal.enum_parameters.push_back({index, std::move(bytes), WireFormat::kBinary});
  }
  portal.statement = std::move(target);
}

Task<std::vector<Row>> UtilityRunner::explain_statement(const Portal& portal) {
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  const auto& statement = *compiled->find_node<ast::ExplainStatement>();
  if (!block_.has_single_statement()) co_await session_.transaction.fix_snapshot();
  Portal target{.statement = portal.statement, .parameters = portal.parameters};
  if (const auto* execute = std::get_if<ast::ExecuteStatement>(&statement.statement->node)) {
    target.statement = compiler_.get_statement(execute->name);
    co_await bind_execute_statement(target, *execute);
  }
  co_return co_await run_explain(session_, compiler_, statement, target);
}

std::vector<Row> UtilityRunner::show_settings(const ast::ShowStatement& statement) const {
  const auto get_value = [&](std::string_view name) {
    return Value::from_string(session_.settings.get_setting(name));
  };
  if (statement.name != "all") return {Row{get_value(statement.name)}};
  std::vector<Row> rows;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    rows.push_back({Value::from_string(definition.name), get_value(definition.name),
                    Value::from_string(definition.description)});
  }
  return rows;
}

Task<std::string_view> UtilityRunner::change_settings(const ast::SetStatement& statement) {
  using enum ast::SetStatement::Kind;
  if (statement.is_local) block_.warn_outside_block("SET LOCAL");
  std::optional<std::string> value;
  if (statement.kind == kSetValue) value = absl::StrJoin(statement.values, ", ");
  if (is_role_setting(statement.name)) {
    co_await change_role_setting(session_, statement.name, value, statement.is_local);
  } else {
    if (!session_.settings.keeps_default_replication_role(statement.name, value))
      co_await authorize_setting(session_, statement.name);
    session_.settings.apply_statement(statement);
  }
  // Some pools send it instead of DISCARD ALL, to keep the prepared statements.
  if (statement.kind == kResetAll) session_.transaction.get_id_reservation().cancel_reservation();
  co_return statement.kind == kReset || statement.kind == kResetAll ? "RESET" : "SET";
}

Task<> UtilityRunner::prepare_statement(const CompiledStatement& compiled,
                                        const ast::PrepareStatement& statement) {
  std::vector<DataType> parameter_types;
  parameter_types.reserve(statement.parameter_types.size());
  const std::vector<DescriptorPtr> entries =
      co_await session_.catalog.find_tables(compiled.syntax->referenced_tables);
  // As in PostgreSQL, a parameter has no type modifier.
  for (const ast::TypeName& type : statement.parameter_types) {
    parameter_types.push_back(resolve_domain(
        bind_type(type, session_.create_binding_context(entries)).get_declared_type()));
  }
  compiler_.add_statement(
      statement.name, co_await compiler_.compile_statement(
                          compiled.source, statement.statement.get(), std::move(parameter_types),
                          ParameterPolicy::kInferUndeclared));
}

std::string_view UtilityRunner::deallocate_statement(const ast::DeallocateStatement& statement) {
  if (!statement.name) {
    compiler_.remove_named_statements();
    return "DEALLOCATE ALL";
  }
  if (!compiler_.remove_statement(*statement.name)) {
    throw make_undefined_statement_error(*statement.name);
  }
  return "DEALLOCATE";
}

// A plan never depends on statistics.
std::string_view UtilityRunner::discard_state(const ast::DiscardStatement& statement) {
  using enum ast::DiscardStatement::Target;
  if (statement.target == kPlans) return "DISCARD PLANS";
  if (statement.target == kSequences) {
    session_.sequence_values = {};
    return "DISCARD SEQUENCES";
  }
  if (statement.target == kTemporary) return "DISCARD TEMP";
  block_.reject_inside_block("DISCARD ALL");
  portals_.remove_all_portals();
  session_.cursors.remove_all_cursors();
  session_.notifications.add_command({ast::NotificationStatement::Action::kUnlisten, ""});
  compiler_.remove_named_statements();
  session_.settings.reset_all_settings();
  session_.transaction.get_id_reservation().cancel_reservation();
  session_.sequence_values = {};
  return "DISCARD ALL";
}

}  // namespace tessera
