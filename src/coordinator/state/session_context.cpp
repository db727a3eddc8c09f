#include "coordinator/state/session_context.h"

#include "coordinator/events/deferrable_keys.h"
#include "coordinator/events/event_queue.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/routines/procedural/function_call.h"
#include "coordinator/routines/procedural/trigger_call.h"
#include "coordinator/routines/session_functions.h"

namespace tessera {

SessionContext::SessionContext(LoopContext& loop_context, const SessionStartup& startup,
                               SessionClient& session_client)
    : loop(loop_context),
      client(session_client),
      process_id(startup.process_id),
      settings(loop.default_settings, startup.parameters),
      transaction(loop, settings, *this, client),
      catalog(loop, settings, transaction, access, access_share_locks),
      client_address(startup.client_address),
      server_address(startup.server_address) {}

void SessionContext::send_notice(NoticeSeverity severity, const SqlError& notice) {
  if (severity < settings.get_values().min_notice_severity) return;
  transaction.get_speculation().require_interactive();
  client.send_notice(severity, notice);
}

BindingContext SessionContext::create_binding_context(
    std::span<const DescriptorPtr> tables, std::vector<RelationUse>* relation_uses) const {
  return {.tables = tables.empty() ? catalog.get_definition_types() : tables,
          .virtual_tables = get_system_tables().descriptors,
          .session_functions = get_session_functions(),
          .format_context = transaction.get_format_context(),
          .stored_expression_cache = &loop.stored_expression_cache,
          .search_path = catalog.get_search_path(),
          .relation_uses = relation_uses,
          .transition_tables = statement->transition_tables != nullptr
                                   ? statement->transition_tables->get_descriptors()
                                   : std::span<const DescriptorPtr>(),
          .unreadable_index_ids = catalog.get_unreadable_index_ids(),
          .default_collation = catalog.get_default_collation()};
}

void SessionContext::record_builtin_call(const SessionFunction& function,
                                         std::span<const Value> arguments) {
  if (TransactionSpeculation& speculation = transaction.get_speculation();
      speculation.has_window() && can_observe_other_sessions(function))
    speculation.record_order_dependence();
  if (call_listener) call_listener(function, arguments);
}

void SessionContext::record_write(const StatementPlan& plan, bool is_increment, bool is_locked) {
  transaction.get_speculation().record_compound_write(plan, is_increment, is_locked);
}

Task<Value> SessionContext::call_function(const SessionFunction& function,
                                          std::span<const Value> arguments) {
  if (const UserFunction* user_function = find_user_function(function))
    return call_user_function(*this, *user_function, arguments);
  record_builtin_call(function, arguments);
  if (!is_repeatable_function(function)) {
    transaction.get_speculation().require_interactive();
    ++irreversible_call_count_;
  }
  if (!client.is_output_full()) return call_session_function(*this, function, arguments);
  // Each call can add a notice.
  return [](Task<> flush, auto call) -> Task<Value> {
    co_await flush;
    co_return co_await call();
  }(client.flush_output(), [this, &function, arguments] {
           return call_session_function(*this, function, arguments);
         });
}

std::unique_ptr<RowSource> SessionContext::open_virtual_table(const RelationDescriptor& relation,
                                                              std::vector<ColumnLookup> lookups) {
  if (relation.oid != 0) return system_catalog.open_table(relation, std::move(lookups));
  if (statement->transition_tables != nullptr) {
    if (auto rows = statement->transition_tables->open_table(relation)) return rows;
  }
  throw SqlError(SqlState::kFeatureNotSupported,
                 R"(reading transition table "{}" outside its trigger is not supported)",
                 relation.name);
}

Task<std::shared_ptr<TriggerFunction>> SessionContext::load_trigger(
    const RelationDescriptor& relation, const TriggerDescriptor& trigger) {
  if (trigger.firing_mode != 'A' &&
      trigger.firing_mode != (settings.get_values().is_replica_role ? 'R' : 'O'))
    co_return nullptr;
  co_return co_await load_stored_trigger(*this, relation, trigger);
}

Task<> SessionContext::run_statement_events(StatementEvents events) {
  return run_or_queue_events(*this, std::move(events));
}

Task<> SessionContext::prepare_function_snapshot(const StatementPlan& plan) {
  return tessera::prepare_function_snapshot(*this, plan);
}

Task<std::vector<size_t>> SessionContext::find_excluded_rows(DescriptorPtr table, uint32_t position,
                                                             std::string operations) {
  return find_exclusion_conflicts(*this, std::move(table), position, std::move(operations));
}

void SessionContext::update_format_context(FormatContext& context) const {
  context = transaction.get_format_context();
}

std::optional<Value> SessionContext::try_call_function(const SessionFunction& function,
                                                       std::span<const Value> arguments) {
  if (find_user_function(function) != nullptr) return std::nullopt;
  record_builtin_call(function, arguments);
  return try_call_session_function(*this, function, arguments);
}

}  // namespace tessera
