#include "coordinator/session/sql_session.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "common/metrics.h"
#include "common/prefetch.h"
#include "coordinator/commands/copy/copy_from.h"
#include "coordinator/commands/utility_runner.h"
#include "coordinator/execution/client_error.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/execution/speculation/command_speculation.h"
#include "coordinator/execution/statement_locks.h"
#include "coordinator/logical/replication_session.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/routines/sequences/uncommitted_states.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/session/client_row_sink.h"
#include "coordinator/session/literals/literal_statement.h"
#include "coordinator/session/pipelines/statement_group.h"
#include "coordinator/session/stability_gate.h"
#include "coordinator/state/membership_lease.h"
#include "coordinator/state/session_computation.h"
#include "coordinator/state/session_identity.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/parser/ast_schema_change.h"
#include "types/collator.h"
#include "types/utf8.h"

namespace tessera {
namespace {

// A Query can consist of any number of statements that never wait for a shard.
constexpr size_t kStatementCountPerYield = 64;
// The parsing of a shorter Query is too quick to need a cancellation or a timer.
constexpr size_t kMinCancelableTextSize = size_t{16} << 10;

// Replaces internal SQLSTATEs, and converts the position from bytes of `text` to characters.
void translate_error(SqlError& error, std::string_view text) {
  convert_to_client_error(error);
  if (error.position > 0) {
    error.position = static_cast<int>(count_characters(text.substr(0, error.position - 1)) + 1);
  }
}

std::vector<DataType> resolve_parameter_types(std::span<const uint32_t> type_oids) {
  std::vector<DataType> types;
  for (const uint32_t oid : type_oids) {
    // The context of a parameter determines which enum it is.
    std::optional<TypeId> type = find_type_by_oid(oid);
    if (!type && (oid == 0 || oid >= kFirstUserTypeOid)) type = TypeId::kUnknown;
    if (!type || type == TypeId::kAny) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "type with OID {} of parameter ${} is not supported", oid, types.size() + 1);
    }
    types.emplace_back(*type);
  }
  return types;
}

SqlError make_termination_error() {
  return {SqlState::kAdminShutdown, "terminating connection due to administrator command"};
}

void check_bind_counts(const BindRequest& request, const CompiledStatement& compiled) {
  const size_t parameter_count = request.parameters.size();
  if (request.parameter_formats.size() > 1 && request.parameter_formats.size() != parameter_count) {
    throw SqlError(SqlState::kProtocolViolation,
                   "bind message has {} parameter formats but {} parameters",
                   request.parameter_formats.size(), parameter_count);
  }
  if (parameter_count != compiled.parameter_types.size()) {
    throw SqlError(
        SqlState::kProtocolViolation,
        R"(bind message supplies {} parameters, but prepared statement "{}" requires {})",
        parameter_count, request.statement_name, compiled.parameter_types.size());
  }
  if (compiled.returns_rows && request.result_formats.size() > 1 &&
      request.result_formats.size() != compiled.result_columns.size()) {
    throw SqlError(SqlState::kProtocolViolation,
                   "bind message has {} result formats but query has {} columns",
                   request.result_formats.size(), compiled.result_columns.size());
  }
}

// The text of CommandComplete.
struct CommandTag {
  std::string_view command;
  std::optional<uint64_t> row_count;
};

CommandTag make_query_tag(const CompiledStatement& compiled, uint64_t row_count) {
  if (compiled.syntax->is_plannable()) {
    const CommandKind command = compiled.plan->command;
    return {command == CommandKind::kInsert ? "INSERT 0" : format_command(command), row_count};
  }
  if (compiled.call) return {.command = "CALL"};
  if (compiled.find_node<ast::CopyStatement>() != nullptr) return {"COPY", row_count};
  if (compiled.find_node<ast::FetchStatement>() != nullptr) return {"FETCH", row_count};
  return {.command = compiled.find_node<ast::ShowStatement>() != nullptr ? "SHOW" : "EXPLAIN"};
}

template <typename... Nodes>
bool is_any_statement_of(const CompiledStatement& compiled) {
  return ((compiled.find_node<Nodes>() != nullptr) || ...);
}

// execute_statement checks the lease for a FETCH that continues the query of its cursor.
bool can_use_relations(const CompiledStatement& compiled) {
  if (compiled.syntax == nullptr) return false;
  if (compiled.syntax->is_plannable()) return !compiled.relations.empty();
  return !is_any_statement_of<ast::TransactionStatement, ast::SetTransactionStatement,
                              ast::SetStatement, ast::ShowStatement, ast::DiscardStatement,
                              ast::CloseStatement, ast::FetchStatement, ast::NotificationStatement,
                              ast::DeallocateStatement>(compiled);
}

// Whether a portal reads the snapshot of its Bind. As in PostgreSQL, a write does not.
bool needs_bind_snapshot(const CompiledStatement& compiled) {
  return compiled.find_node<ast::SelectStatement>() != nullptr && compiled.plan &&
         !compiled.plan->scans.empty() &&
         std::ranges::none_of(compiled.plan->ctes, &CtePlan::is_modifying);
}

// Whether Parse or Bind of the statement fixes the snapshot of a REPEATABLE READ transaction.
bool fixes_transaction_snapshot(const CompiledStatement& compiled) {
  if (const auto* statement = compiled.find_node<ast::SchemaChangeStatement>())
    return std::holds_alternative<ast::CreateTableAsStatement>(statement->change->node);
  return (compiled.syntax != nullptr && compiled.syntax->is_plannable()) ||
         is_any_statement_of<ast::DeclareCursorStatement, ast::ExplainStatement,
                             ast::CallStatement>(compiled);
}

// Such a statement must not fail because of another portal's snapshot.
bool is_commit_or_rollback(const CompiledStatement& compiled) {
  using enum ast::TransactionStatement::Kind;
  const auto* control = compiled.find_node<ast::TransactionStatement>();
  return control != nullptr &&
         (control->kind == kCommit || control->kind == kRollback || control->kind == kRollbackTo);
}

class SqlSession final : public Session {
 public:
  SqlSession(LoopContext& loop, const IdBlockClient& id_blocks, const SessionStartup& startup,
             SessionClient& client)
      : context_(loop, startup, client),
        id_blocks_(id_blocks),
        startup_(startup),
        compiler_(context_),
        block_(context_, portals_),
        utilities_(context_, compiler_, block_, portals_) {
    context_.portals = &portals_;
    context_.commands = &utilities_;
    context_.block = &block_;
    context_.activity.terminate_session = [this] { terminate_session(); };
    context_.advisory_locks.lost_lock_handler = [this] {
      terminate_session(AdvisoryLocks::make_lost_lock_error());
    };
    context_.notifications.terminate_session =
        std::bind_front(&SqlSession::terminate_session, this);
  }
  ~SqlSession() override {
    cancel_idle_timer();
    start_undone_state_removal(context_, /*is_commit=*/false);
    if (termination_error_) context_.client.set_interruption(nullptr);
  }

  SessionContext& get_context() { return context_; }
  Task<> select_database(std::string name) override {
    // The allocation of an id cannot wait.
    co_await id_blocks_.wait_for_first_block(context_.loop.event_loop, context_.loop.cluster_view);
    co_await context_.catalog.select_database(std::move(name));
    // A wait for the database's lock has started a transaction.
    if (context_.transaction.has_started()) co_await block_.commit_transaction();
    const bool is_background = startup_.is_background;
    co_await log_in_session(context_, std::move(startup_));
    if (const Collation collation = context_.catalog.get_default_collation();
        has_bits(collation, Collation::kLibc))
      context_.settings.set_database_locale(format_locale(collation));
    if (is_background) {
      // A stored setting must not disable foreign keys and triggers.
      context_.settings.change_setting("session_replication_role", "origin", /*is_local=*/false);
      context_.settings.end_transaction(/*is_committed=*/true);
    }
    replication_ = co_await ReplicationSession::open_session(context_, block_);
    co_await gate_.wait_until_open();
  }
  Task<> execute_query(std::string_view text) override;
  Task<> parse_statement(std::string_view name, std::string_view text,
                         std::span<const uint32_t> parameter_type_oids) override;
  void bind_portal(const BindRequest& request) override;
  [[nodiscard]] bool is_statement_evicted(std::string_view name) const override {
    return compiler_.is_statement_evicted(name);
  }
  Task<> bind_large_portal(BindRequest request) override;
  void set_message_size(size_t byte_count) override { message_charge_.set_size(byte_count); }
  void describe_statement(std::string_view name) override;
  void describe_portal(std::string_view name) override;
  Task<> execute_portal(std::string_view name, uint32_t max_row_count,
                        bool is_followed_by_sync) override;
  bool can_start_group(bool has_row_limit) override;
  Task<> start_group(std::span<const PipelinedStatement> next_statements) override;
  void close_statement(std::string_view name) override { compiler_.remove_statement(name); }
  void close_portal(std::string_view name) override {
    portals_.remove_portal(name);
    context_.cursors.remove_cursor(name);
  }
  Task<> acquire_deferred_snapshots() override;
  bool can_execute_before_flush(std::string_view name) override;
  Task<> synchronize_pipeline() override;
  void report_overload(const SqlError& error) override {
    overload_error_ = std::make_unique<SqlError>(error);
  }
  bool try_undo_cycle(const SqlError& error) override;
  Task<> wait_before_rerun() override {
    const absl::Cleanup restore_interruption = [this] { interrupt_if_terminating(); };
    const SessionTransaction::StatementScope scope(context_.transaction);
    co_await context_.transaction.wait_before_rerun();
  }
  [[nodiscard]] bool is_termination(const SqlError& error) const override {
    return termination_error_ && termination_error_->sqlstate == error.sqlstate;
  }
  void fail_transaction() override {
    group_executions_.clear();
    ungrouped_count_ = 0;
    context_.activity.record_error();
    block_.fail_transaction();
    interrupt_if_terminating();
  }
  Task<> wait_for_releases() override {
    return context_.transaction.get_distributed_transaction().wait_for_releases();
  }
  BlockStatus enter_idle_state() override;
  void cancel_statement() override {
    context_.transaction.cancel_statement(
        {SqlState::kQueryCanceled, "canceling statement due to user request"});
  }

 private:
  // Throws 26000, after which some drivers prepare the statement again.
  const PreparedStatementPtr& get_prepared_statement(std::string_view name);
  // No driver repeats a transaction block, and a rollback to a savepoint keeps the reserved id.
  void record_stale_statement(std::string_view text) {
    if (block_.get_status() == BlockStatus::kIdle)
      context_.transaction.get_id_reservation().record_stale_statement(text);
  }
  Task<> restore_statement(PreparedStatementPtr statement);
  // The steps of Bind before and after bind_parameters.
  std::shared_ptr<Portal> create_portal(const BindRequest& request);
  void add_portal(const BindRequest& request, std::shared_ptr<Portal> portal);
  // Decodes the parameters into `portal`, which has the request's statement.
  void bind_parameters(const BindRequest& request, Portal& portal);
  // Returns null if the statement cannot join a group of `kind`.
  std::shared_ptr<Portal> create_group_portal(const PipelinedStatement& statement, GroupKind kind);
  Task<> run_portal(Portal& portal, size_t max_row_count, bool ends_implicit_transaction);
  // Removes `starting_portal` and closed portals from `bound_queries_`. Returns whether others
  // remain, and can get their snapshots now.
  bool prune_bound_queries(const Portal* starting_portal);
  Task<> acquire_bound_snapshots();
  Task<> commit_pipeline();
  void defer_transaction_snapshot(const CompiledStatement& compiled) {
    if (context_.transaction.is_repeatable_read() && fixes_transaction_snapshot(compiled))
      deferring_transaction_number_ = context_.access_share_locks.get_transaction_number();
  }
  bool has_deferred_transaction_snapshot() {
    return deferring_transaction_number_ == context_.access_share_locks.get_transaction_number() &&
           block_.get_status() != BlockStatus::kFailed &&
           context_.transaction.get_distributed_transaction().get_shareable_snapshot() == 0;
  }
  void prepare_client_error(SqlError& error, std::string_view text) const {
    translate_error(error, text);
    block_.report_partial_commit(error);
  }
  void send_command_tag(const CommandTag& tag);
  void send_description(const CompiledStatement& compiled, std::span<const WireFormat> formats);
  void terminate_session(SqlError error = make_termination_error());
  void prepare_shutdown() override {
    if (replication_ && replication_->is_streaming()) terminate_session();
  }
  // Makes the protocol layer end the connection instead of waiting for the next message of a
  // pipeline. The end of a canceled StatementScope resets that interruption.
  void interrupt_if_terminating() {
    if (termination_error_) context_.client.set_interruption(termination_error_.get());
  }
  // Returns the result of `work`, which compiles a statement. Its execution validates the cache.
  template <typename Work>
  Task<PreparedStatementPtr> compile_deferred(Work work) {
    return context_.transaction.get_cache_validation().run_deferred(std::move(work));
  }
  // With many clients, a session has left the cache by the time of its next statement.
  void prefetch_state() { prefetch_object(*this); }
  // Sends `error` as FATAL and closes the connection if the session is still idle after `delay`.
  void schedule_termination(Duration delay, SqlError error);
  void admit_statement(const ast::Statement* syntax) {
    cancel_idle_timer();
    if (termination_error_) throw SqlError(*termination_error_);
    block_.admit_statement(syntax);
    update_stall_timeout();
  }
  // Returns 0 if the session may stay idle without a limit.
  [[nodiscard]] Duration get_idle_timeout() const {
    return block_.get_status() == BlockStatus::kIdle
               ? Duration::zero()
               : context_.settings.get_values().idle_in_transaction_timeout;
  }
  // A connection can also become half-open within a pipeline, a COPY or a result.
  void update_stall_timeout() { context_.client.set_stall_timeout(get_idle_timeout()); }
  void cancel_idle_timer() {
    if (std::exchange(is_idle_, false) && block_.get_status() == BlockStatus::kIdle)
      context_.settings.apply_reload();
    context_.notifications.set_idle(false);
    if (idle_timer_id_ != 0)
      context_.loop.event_loop.cancel_timer(std::exchange(idle_timer_id_, 0));
  }

  // Portals are declared after the context because their executions use its transaction.
  SessionContext context_;
  const IdBlockClient& id_blocks_;
  // Kept until select_database.
  SessionStartup startup_;
  StatementCompiler compiler_;
  PortalTable portals_;
  TransactionBlock block_;
  UtilityRunner utilities_;
  StabilityGate gate_{context_.client,
                      context_.transaction.get_distributed_transaction().get_order(), block_};
  // Null unless this is a replication connection.
  std::unique_ptr<ReplicationSession> replication_;
  // The portals with needs_bind_snapshot that have no snapshot yet. They get one before the next
  // other statement, Flush or Sync, so Bind followed by its Execute does not wait for the quorum.
  std::vector<std::weak_ptr<Portal>> bound_queries_;
  // The last transaction whose snapshot a Parse or Bind has deferred in the same way.
  uint64_t deferring_transaction_number_ = 0;
  // Those of the next Execute messages.
  GroupExecutions group_executions_;
  // This many further statements of a pipeline run alone, because their group has not succeeded.
  size_t ungrouped_count_ = 0;
  TimerId idle_timer_id_ = 0;
  // No message has arrived since ReadyForQuery.
  bool is_idle_ = false;
  // Null until terminate_session.
  std::unique_ptr<SqlError> termination_error_;
  // DISCARD ALL has started and has not committed.
  bool has_unfinished_discard_ = false;
  std::unique_ptr<SqlError> overload_error_;
  PoolCharge message_charge_{context_.loop.get_memory_pool()};
};

Task<> SqlSession::execute_query(std::string_view text) {
  prefetch_state();
  cancel_idle_timer();
  compiler_.remove_statement("");
  portals_.remove_portal("");
  if (replication_ && co_await replication_->try_run_command(text)) co_return;
  const PlanCache::Key key{.text = text};
  PreparedStatementPtr cached = compiler_.find_cached_statement(key);
  // Parse has cached this text with inferred parameters, which are an error here.
  if (cached && !cached->compiled->parameter_types.empty()) cached.reset();
  LiteralStatement literals(context_, compiler_);
  if (!cached) cached = literals.find_template(text);
  const bool is_template = cached && !cached->literal_text.empty();
  std::shared_ptr<const ParsedText> source;
  try {
    if (cached) {
      source = cached->compiled->source;
    } else {
      std::optional<SessionTransaction::StatementScope> scope;
      if (text.size() >= kMinCancelableTextSize) scope.emplace(context_.transaction);
      source = co_await compiler_.parse_text(text);
      context_.transaction.throw_if_canceled();
    }
    const std::vector<ast::Statement>& statements = source->statements;
    for (size_t index = 0; index < std::max<size_t>(statements.size(), 1); ++index) {
      const ast::Statement* syntax = statements.empty() ? nullptr : &statements[index];
      admit_statement(syntax);
      if (statements.size() > 1) block_.mark_several_statements();
      const SessionTransaction::StatementScope scope(context_.transaction);
      if (index % kStatementCountPerYield == kStatementCountPerYield - 1) {
        co_await context_.transaction.yield_thread();
        if (context_.client.is_output_full()) co_await context_.client.flush_output();
      }
      Portal portal{.statement = std::exchange(cached, nullptr), .sends_description = true};
      bool is_bound = is_template && literals.bind_literals(portal);
      if (is_bound && !portal.statement->compiled->foldable_expressions.empty()) {
        is_bound = co_await literals.fold_constants(portal);
      }
      // Compilation can wait for a table lock.
      if (is_template ? !is_bound : !portal.statement)
        context_.activity.record_statement(is_template ? text : source->text);
      if (is_template && !is_bound) {
        portal.parameters.clear();
        portal.statement = co_await compile_deferred([&] { return compiler_.compile_text(text); });
      } else if (!portal.statement) {
        portal.statement = co_await compile_deferred([&] {
          return compiler_.compile_statement(source, syntax, {}, ParameterPolicy::kDeclaredOnly,
                                             statements.size() > 1 ? nullptr : &key);
        });
        co_await literals.offer_template(*portal.statement->compiled);
      }
      portal.statement->has_fixed_result = false;
      co_await run_portal(portal, kNoRowLimit, index + 1 >= statements.size());
    }
    context_.transaction.get_speculation().require_interactive();
  } catch (SqlError& error) {
    // COPY FROM may have invalidated `text`.
    prepare_client_error(error, source && !is_template ? source->text : text);
    throw;
  }
}

Task<> SqlSession::parse_statement(std::string_view name, std::string_view text,
                                   std::span<const uint32_t> parameter_type_oids) {
  cancel_idle_timer();
  const absl::Cleanup restore_interruption = [this] { interrupt_if_terminating(); };
  if (replication_) {
    throw SqlError(SqlState::kProtocolViolation,
                   "extended query protocol not supported in a replication connection");
  }
  context_.transaction.get_id_reservation().record_parse(text);
  if (name.empty()) compiler_.remove_statement(name);
  const PlanCache::Key key{text, parameter_type_oids};
  PreparedStatementPtr statement = compiler_.find_cached_statement(key);
  const SessionTransaction::StatementScope scope(context_.transaction);
  // The unnamed statement is normally executed at once, which validates the cache.
  const bool defers_validation =
      name.empty() && context_.loop.change_tracker.is_recently_validated(context_.get_time());
  if (statement && !defers_validation && uses_cached_entries(context_, *statement->compiled)) {
    admit_statement(statement->compiled->syntax);
    co_await context_.transaction.get_cache_validation().validate_cache();
    statement = compiler_.find_cached_statement(key);
  }
  AccessShareLocks& locks = context_.access_share_locks;
  if (statement) admit_statement(statement->compiled->syntax);
  TargetLocks target_locks(context_);
  if (!statement || !target_locks.try_lock_relations(statement->compiled->locked_relations,
                                                     statement->compiled->relation_uses)) {
    try {
      const std::shared_ptr<const ParsedText> source = co_await compiler_.parse_text(text);
      if (source->statements.size() > 1) {
        throw SqlError(SqlState::kSyntaxError,
                       "cannot insert multiple commands into a prepared statement");
      }
      const ast::Statement* syntax =
          source->statements.empty() ? nullptr : source->statements.data();
      admit_statement(syntax);
      context_.activity.record_statement(source->text);
      const auto compile = [&] {
        return compiler_.compile_statement(source, syntax,
                                           resolve_parameter_types(parameter_type_oids),
                                           ParameterPolicy::kInferUndeclared, &key);
      };
      for (bool is_current = false; !is_current;) {
        statement = co_await (defers_validation ? compile_deferred(compile) : compile());
        is_current = co_await target_locks.wait_for_targets(statement->compiled->relation_uses);
      }
    } catch (SqlError& error) {
      prepare_client_error(error, text);
      throw;
    }
  }
  locks.defer_statement_locks();
  statement->parse_transaction_number = locks.get_transaction_number();
  statement->parse_scope_id = context_.catalog.get_scope_id();
  defer_transaction_snapshot(*statement->compiled);
  compiler_.add_statement(name, std::move(statement));
}

const PreparedStatementPtr& SqlSession::get_prepared_statement(std::string_view name) {
  try {
    return compiler_.get_statement(name);
  } catch (const SqlError&) {
    record_stale_statement("");
    throw;
  }
}

void SqlSession::bind_portal(const BindRequest& request) {
  std::shared_ptr<Portal> portal = create_portal(request);
  bind_parameters(request, *portal);
  add_portal(request, std::move(portal));
}

Task<> SqlSession::restore_statement(PreparedStatementPtr statement) {
  const std::shared_ptr<const ParsedText> source = statement->compiled->source;
  admit_statement(statement->compiled->syntax);
  context_.activity.record_statement(source->text);
  const SessionTransaction::StatementScope scope(context_.transaction);
  try {
    co_await compiler_.restore_statement(*statement);
  } catch (SqlError& error) {
    if (error.routine == kStaleStatementRoutine) record_stale_statement(source->text);
    prepare_client_error(error, source->text);
    throw;
  }
  context_.access_share_locks.defer_statement_locks();
}

Task<> SqlSession::bind_large_portal(BindRequest request) {
  const absl::Cleanup restore_interruption = [this] { interrupt_if_terminating(); };
  if (is_statement_evicted(request.statement_name))
    co_await restore_statement(get_prepared_statement(request.statement_name));
  std::shared_ptr<Portal> portal = create_portal(request);
  const SessionTransaction::StatementScope scope(context_.transaction);
  portal->parameter_memory =
      co_await run_session_computation(context_, [&] { bind_parameters(request, *portal); });
  context_.transaction.throw_if_canceled();
  add_portal(request, std::move(portal));
}

std::shared_ptr<Portal> SqlSession::create_portal(const BindRequest& request) {
  prefetch_state();
  auto portal = std::make_shared<Portal>();
  portal->statement = get_prepared_statement(request.statement_name);
  const CompiledStatement& compiled = *portal->statement->compiled;
  check_bind_counts(request, compiled);
  admit_statement(compiled.syntax);
  return portal;
}

void SqlSession::add_portal(const BindRequest& request, std::shared_ptr<Portal> portal) {
  const CompiledStatement& compiled = *portal->statement->compiled;
  portal->result_formats.assign(request.result_formats.begin(), request.result_formats.end());
  context_.cursors.check_name_is_unused(request.portal_name);
  if (!request.portal_name.empty())
    charge_portal(*portal, context_.memory_account, /*can_stay_open=*/false);
  defer_transaction_snapshot(compiled);
  if (needs_bind_snapshot(compiled)) bound_queries_.push_back(portal);
  portals_.add_portal(request.portal_name, std::move(portal));
}

bool SqlSession::prune_bound_queries(const Portal* starting_portal) {
  std::erase_if(bound_queries_, [&](const std::weak_ptr<Portal>& entry) {
    const std::shared_ptr<Portal> portal = entry.lock();
    return !portal || portal.get() == starting_portal;
  });
  return !bound_queries_.empty() && block_.get_status() != BlockStatus::kFailed;
}

Task<> SqlSession::acquire_bound_snapshots() {
  co_await context_.transaction.get_speculation().require_exclusive_locks();
  for (; !bound_queries_.empty(); bound_queries_.pop_back()) {
    const std::shared_ptr<Portal> portal = bound_queries_.back().lock();
    if (!portal) continue;
    portal->statement = std::make_shared<PreparedStatement>(*portal->statement);
    co_await acquire_portal_snapshot(context_, compiler_, *portal);
  }
}

void SqlSession::bind_parameters(const BindRequest& request, Portal& portal) {
  const CompiledStatement& compiled = *portal.statement->compiled;
  const FormatContext format_context = context_.transaction.get_format_context();
  portal.parameters.reserve(request.parameters.size());
  for (size_t index = 0; index < request.parameters.size(); ++index) {
    if (const WireValue& value = request.parameters[index];
        value && is_defined_type(compiled.parameter_types[index].id) &&
        (compiled.syntax->is_plannable() || compiled.call)) {
      portal.enum_parameters.push_back(
          {index, std::string(*value), get_wire_format(request.parameter_formats, index)});
      portal.parameters.emplace_back();
      continue;
    }
    try {
      portal.parameters.push_back(decode_wire_value(
          request.parameters[index], get_wire_format(request.parameter_formats, index),
          compiled.parameter_types[index], format_context));
    } catch (SqlError& error) {
      error.context =
          request.portal_name.empty()
              ? fmt::format("unnamed portal parameter ${}", index + 1)
              : fmt::format(R"(portal "{}" parameter ${})", request.portal_name, index + 1);
      throw;
    }
  }
}

void SqlSession::describe_statement(std::string_view name) {
  const CompiledStatement& compiled = *get_prepared_statement(name)->compiled;
  admit_statement(compiled.returns_rows ? compiled.syntax : nullptr);
  std::vector<uint32_t> type_oids;
  type_oids.reserve(compiled.parameter_types.size());
  for (const DataType type : compiled.parameter_types)
    type_oids.push_back(get_type_oid(type.get_declared_type()));
  context_.client.send_parameter_description(type_oids);
  send_description(compiled, {});
}

void SqlSession::describe_portal(std::string_view name) {
  if (const Cursor* cursor = context_.cursors.find_cursor(name)) {
    return send_description({.returns_rows = true, .result_columns = cursor->get_columns()}, {});
  }
  Portal& portal = *portals_.get_portal(name);
  utilities_.refresh_fetch_columns(portal);
  send_description(*portal.statement->compiled, portal.result_formats);
}

void SqlSession::send_description(const CompiledStatement& compiled,
                                  std::span<const WireFormat> formats) {
  if (compiled.returns_rows) {
    context_.client.send_row_description(
        context_.loop.row_encoder.describe_columns(compiled.result_columns, formats));
  } else {
    context_.client.send_no_data();
  }
}

bool SqlSession::can_start_group(bool has_row_limit) {
  if (!group_executions_.empty() || overload_error_) return false;
  if (ungrouped_count_ > 0) {
    --ungrouped_count_;
    return false;
  }
  const Portal& portal = *portals_.get_portal("");
  if (portal.snapshot || prune_bound_queries(&portal)) return false;
  return !(has_row_limit && portal.statement->compiled->returns_rows) &&
         block_.get_status() != BlockStatus::kFailed &&
         find_group_kind(context_, compiler_, portal) && check_membership_lease(context_.loop);
}

std::shared_ptr<Portal> SqlSession::create_group_portal(const PipelinedStatement& statement,
                                                        GroupKind kind) {
  auto portal = std::make_shared<Portal>();
  try {
    portal->statement = compiler_.get_statement(statement.bind.statement_name);
    check_bind_counts(statement.bind, *portal->statement->compiled);
    if (!portal->statement->compiled->plan) return nullptr;
    bind_parameters(statement.bind, *portal);
  } catch (const SqlError&) {
    return nullptr;
  }
  if (statement.has_row_limit && portal->statement->compiled->returns_rows) return nullptr;
  return find_group_kind(context_, compiler_, *portal) == kind ? portal : nullptr;
}

Task<> SqlSession::start_group(std::span<const PipelinedStatement> next_statements) {
  std::vector<std::shared_ptr<Portal>> portals{portals_.get_portal("")};
  const std::optional<GroupKind> kind = find_group_kind(context_, compiler_, *portals[0]);
  if (!kind || next_statements.size() + 1 < kMinGroupSize) co_return;
  for (const PipelinedStatement& statement : next_statements) {
    std::shared_ptr<Portal> portal = create_group_portal(statement, *kind);
    if (!portal) break;
    portals.push_back(std::move(portal));
  }
  if (portals.size() >= kMinGroupSize) {
    const std::shared_ptr<const CompiledStatement> compiled = portals[0]->statement->compiled;
    admit_statement(compiled->syntax);
    context_.activity.record_statement(compiled->source->text);
    const SessionTransaction::StatementScope scope(context_.transaction);
    try {
      group_executions_ = co_await start_statement_group(context_, *kind, portals);
      context_.transaction.throw_if_canceled();
    } catch (SqlError& error) {
      portals_.attach_to_savepoint(*portals[0]);
      prepare_client_error(error, compiled->source->text);
      throw;
    }
  }
  if (group_executions_.empty()) ungrouped_count_ = portals.size() - 1;
}

Task<> SqlSession::execute_portal(std::string_view name, uint32_t max_row_count,
                                  bool is_followed_by_sync) {
  const absl::Cleanup restore_interruption = [this] { interrupt_if_terminating(); };
  const std::shared_ptr<Portal> portal = portals_.get_portal(name);
  const CompiledStatement& compiled = *portal->statement->compiled;
  admit_statement(compiled.syntax);
  if (portal->has_started && !compiled.returns_rows) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, R"(portal "{}" cannot be run)", name);
  }
  // During COPY FROM, a Sync that has been received already is ignored.
  const auto* copy = compiled.find_node<ast::CopyStatement>();
  const bool ends_transaction = is_followed_by_sync && (copy == nullptr || !copy->is_from);
  const size_t row_limit = max_row_count > 0 && compiled.returns_rows ? max_row_count : kNoRowLimit;
  const SessionTransaction::StatementScope scope(context_.transaction);
  const bool is_first_run = !portal->has_started;
  try {
    if (!name.empty() && is_first_run && row_limit != kNoRowLimit) {
      portal->is_cursor = true;
      charge_portal(*portal, context_.memory_account, /*can_stay_open=*/true);
    }
    co_await run_portal(*portal, row_limit, ends_transaction);
    if (!portal->execution) shrink_portal_charge(*portal);
    if (is_first_run) portals_.record_first_run(*portal);
  } catch (SqlError& error) {
    portals_.attach_to_savepoint(*portal);
    const std::string_view text = portal->statement->compiled->source->text;
    if (error.routine == kStaleStatementRoutine) record_stale_statement(text);
    prepare_client_error(error, text);
    throw;
  }
  if (block_.has_implicit_transaction())
    block_.set_other_statements(TransactionBlock::OtherStatements::kEarlierInPipeline);
}

Task<> SqlSession::run_portal(Portal& portal, size_t max_row_count,
                              bool ends_implicit_transaction) {
  // Keeps the syntax tree alive if the statement is planned again or replaced.
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  context_.activity.record_statement(compiled->source->text);
  if (overload_error_ && !compiled->relations.empty())
    throw SqlError(*std::exchange(overload_error_, nullptr));
  if (group_executions_.empty() && can_use_relations(*compiled) &&
      !check_membership_lease(context_.loop))
    co_await acquire_membership_lease(context_);
  // A plannable statement takes the snapshot itself.
  if (has_deferred_transaction_snapshot() && compiled->syntax != nullptr &&
      !compiled->syntax->is_plannable() && !is_commit_or_rollback(*compiled))
    co_await context_.transaction.fix_snapshot();
  if (prune_bound_queries(&portal) && !is_commit_or_rollback(*compiled))
    co_await acquire_bound_snapshots();
  const auto* discard = compiled->find_node<ast::DiscardStatement>();
  if (discard != nullptr && discard->target == ast::DiscardStatement::Target::kAll &&
      block_.has_single_statement()) {
    has_unfinished_discard_ = ends_implicit_transaction = true;
  }
  context_.statement->precedes_commit = ends_implicit_transaction && !compiled->returns_rows;
  StatementRun run{.start_time = context_.get_time(), .is_continuation = portal.has_started};
  if (!group_executions_.empty()) {
    portal.execution = std::move(group_executions_.front());
    group_executions_.pop_front();
    portal.has_started = true;
  }
  const auto* copy = compiled->find_node<ast::CopyStatement>();
  if (compiled->syntax != nullptr && !compiled->syntax->is_plannable())
    co_await restrict_speculation(context_.transaction.get_speculation(), *compiled);
  CommandTag tag;
  // Any other error would tell the client that a committed transaction has aborted.
  std::unique_ptr<SqlError> lost_result_error;
  if (const auto* control = compiled->find_node<ast::TransactionStatement>()) {
    tag.command = co_await block_.run_statement(*control);
  } else if (const auto* cursor = compiled->find_node<ast::DeclareCursorStatement>()) {
    co_await utilities_.declare_cursor(portal, *cursor);
    tag.command = "DECLARE CURSOR";
  } else if (const auto* fetch = compiled->find_node<ast::FetchStatement>();
             fetch && fetch->is_move) {
    tag = {"MOVE", (co_await utilities_.move_cursor(*fetch))->get_affected_row_count()};
  } else if (compiled->plan || compiled->returns_rows || compiled->call ||
             compiled->find_node<ast::ExecuteStatement>() != nullptr) {
    if (!portal.has_started && !compiled->syntax->is_plannable()) {
      co_await utilities_.prepare_portal(portal);
    }
    const bool is_last_statement = ends_implicit_transaction && block_.has_implicit_transaction() &&
                                   block_.can_commit_in_statement();
    QueryProgress progress;
    // The earlier statements of a Query can have filled the output.
    if (context_.client.is_output_full()) co_await context_.client.flush_output();
    try {
      ClientRowSink sink(context_, portal);
      progress = co_await context_.transaction.verify_violations(
          execute_statement(context_, compiler_, portal, sink, {max_row_count, is_last_statement}));
    } catch (const SqlError& error) {
      const TransactionId id =
          context_.transaction.get_distributed_transaction().get_committed_id();
      if (id == 0) throw;
      portal.execution.reset();
      lost_result_error = std::make_unique<SqlError>(make_unknown_outcome_error(id).with_detail(
          fmt::format("The result of its last statement was lost: {}.", error.message)));
    }
    if (progress.is_suspended) {
      run.row_count = progress.row_count;
      context_.loop.statement_recorder.record_run(context_, *portal.statement, run);
      context_.client.send_portal_suspended();
      co_return;
    }
    tag = make_query_tag(*portal.statement->compiled, progress.row_count);
  } else if (copy != nullptr) {
    tag = {"COPY",
           co_await context_.transaction.verify_violations(copy_from_client(context_, *copy))};
  } else if (compiled->syntax != nullptr) {
    tag.command = co_await context_.transaction.verify_violations(
        utilities_.run_command(*compiled, portal.parameters));
  }
  portal.has_started = compiled->syntax != nullptr;
  // The client takes the last CommandComplete of an implicit transaction as its acknowledgement.
  if ((ends_implicit_transaction || block_.needs_immediate_commit()) &&
      block_.has_implicit_transaction()) {
    const bool commits_for_sync = !portal.sends_description && !block_.needs_immediate_commit();
    try {
      co_await block_.commit_transaction();
    } catch (const SqlError& error) {
      // PostgreSQL runs the deferred checks at Sync, after the statement has completed.
      if (commits_for_sync && (error.sqlstate == SqlState::kForeignKeyViolation ||
                               error.sqlstate == SqlState::kUniqueViolation ||
                               error.sqlstate == SqlState::kExclusionViolation))
        send_command_tag(tag);
      throw;
    }
  }
  has_unfinished_discard_ = false;
  update_stall_timeout();
  if (lost_result_error) throw SqlError(std::move(*lost_result_error));
  run.row_count = tag.row_count.value_or(0);
  context_.loop.statement_recorder.record_run(context_, *portal.statement, run);
  send_command_tag(tag);
}

void SqlSession::send_command_tag(const CommandTag& tag) {
  if (tag.command.empty()) {
    context_.client.send_empty_query_response();
    return;
  }
  fmt::basic_memory_buffer<char, 32> text;
  text.append(tag.command);
  if (tag.row_count) {
    const fmt::format_int digits(*tag.row_count);
    text.push_back(' ');
    text.append(std::string_view(digits.data(), digits.size()));
  }
  context_.client.send_command_complete({text.data(), text.size()});
}

Task<> SqlSession::acquire_deferred_snapshots() {
  context_.transaction.get_speculation().require_interactive();
  // The members of a group have their snapshot.
  if (!group_executions_.empty()) co_return;
  const bool has_bound_queries = prune_bound_queries(nullptr);
  if (!has_bound_queries && !has_deferred_transaction_snapshot()) co_return;
  if (termination_error_) throw SqlError(*termination_error_);
  const absl::Cleanup restore_interruption = [this] { interrupt_if_terminating(); };
  const SessionTransaction::StatementScope scope(context_.transaction);
  try {
    co_await (has_bound_queries ? acquire_bound_snapshots() : context_.transaction.fix_snapshot());
  } catch (SqlError& error) {
    prepare_client_error(error, "");
    throw;
  }
}

bool SqlSession::can_execute_before_flush(std::string_view name) {
  if (!prune_bound_queries(nullptr) || bound_queries_.size() > 1) return false;
  const std::shared_ptr<Portal> portal = bound_queries_.front().lock();
  const StatementPlan& plan = *portal->statement->compiled->plan;
  return portals_.has_name(*portal, name) && !plan.takes_locks && !plan.has_session_calls;
}

Task<> SqlSession::synchronize_pipeline() {
  return block_.has_implicit_transaction() ? commit_pipeline() : acquire_deferred_snapshots();
}

Task<> SqlSession::commit_pipeline() {
  if (termination_error_) throw SqlError(*termination_error_);
  bound_queries_.clear();
  // Deferred checks can wait for locks.
  const SessionTransaction::StatementScope scope(context_.transaction);
  try {
    co_await block_.commit_transaction();
  } catch (SqlError& error) {
    prepare_client_error(error, "");
    throw;
  }
}

bool SqlSession::try_undo_cycle(const SqlError& error) {
  TransactionSpeculation& speculation = context_.transaction.get_speculation();
  if (termination_error_ || !speculation.allows_rerun(error)) return false;
  group_executions_.clear();
  ungrouped_count_ = 0;
  speculation.begin_rerun(error, [this] { block_.abort_transaction(/*keeps_modes=*/false); });
  undo_sequence_calls(context_);
  return true;
}

BlockStatus SqlSession::enter_idle_state() {
  if (block_.get_status() == BlockStatus::kIdle) {
    context_.transaction.get_speculation().begin_non_interactive();
    mark_sequence_values(context_);
  } else if (context_.transaction.has_started() && context_.cursors.is_empty() &&
             !portals_.has_open_query()) {
    context_.transaction.get_distributed_transaction().release_statement_snapshots();
  }
  context_.settings.set_standby(context_.loop.cluster_view.get_map().is_standby);
  context_.settings.report_changes(context_.client);
  cancel_idle_timer();
  compiler_.evict_statements();
  is_idle_ = true;
  context_.notifications.set_idle(block_.get_status() == BlockStatus::kIdle);
  block_.clear_partial_commit();
  ungrouped_count_ = 0;
  context_.activity.record_idle_state(block_.get_status());
  context_.client.set_stall_timeout(Duration::zero());
  if (block_.get_status() == BlockStatus::kIdle) overload_error_.reset();
  const Duration timeout = get_idle_timeout();
  if (has_unfinished_discard_) {
    // A pool ignores the error, and would give the role and the settings to its next client.
    context_.client.terminate_connection(
        {SqlState::kConnectionFailure, "terminating connection because DISCARD ALL has failed"});
  } else if (termination_error_) {
    context_.client.set_interruption(nullptr);
    schedule_termination({}, *termination_error_);
  } else if (timeout != Duration::zero()) {
    schedule_termination(timeout, make_idle_timeout_error());
  }
  return block_.get_status();
}

void SqlSession::terminate_session(SqlError error) {
  if (!termination_error_) termination_error_ = std::make_unique<SqlError>(std::move(error));
  if (is_idle_) {
    enter_idle_state();
  } else {
    context_.transaction.cancel_statement(*termination_error_);
    interrupt_if_terminating();
  }
}

void SqlSession::schedule_termination(Duration delay, SqlError error) {
  EventLoop& loop = context_.loop.event_loop;
  idle_timer_id_ = loop.start_timer(loop.get_time() + delay, [this, error = std::move(error)] {
    idle_timer_id_ = 0;
    block_.fail_whole_transaction();
    context_.client.terminate_connection(error);
  });
}

}  // namespace

std::unique_ptr<Session> create_sql_session(LoopContext& loop, const IdBlockClient& id_blocks,
                                            const SessionStartup& startup, SessionClient& client) {
  return std::make_unique<SqlSession>(loop, id_blocks, startup, client);
}

SessionContext& get_session_context(Session& session) {
  return dynamic_cast<SqlSession&>(session).get_context();
}

}  // namespace tessera
