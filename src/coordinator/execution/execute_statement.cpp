#include "coordinator/execution/execute_statement.h"

#include "common/prefetch.h"
#include "coordinator/commands/copy/copy_options.h"
#include "coordinator/commands/copy/single_shard_dispatcher.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/execution/newer_relations.h"
#include "coordinator/execution/portal_plan.h"
#include "coordinator/execution/statement_attempts.h"
#include "coordinator/execution/statement_locks.h"
#include "coordinator/execution/statement_validation.h"
#include "coordinator/introspection/system_catalogs/dump_consistency.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/session/portal_names.h"
#include "coordinator/state/membership_lease.h"
#include "sql/executor/shard_requests.h"
#include "sql/functions/casts.h"
#include "sql/parser/copy_statement.h"

namespace tessera {
namespace {

std::optional<ShardId> find_selected_shard(const SessionContext& session, const Portal& portal) {
  const CompiledStatement& compiled = *portal.statement->compiled;
  const auto* copy = compiled.find_node<ast::CopyStatement>();
  if (copy == nullptr) return std::nullopt;
  return find_copied_shard(*copy, compiled.relations, session.loop.cluster_view.get_shard_count());
}

// A read-only transaction permits such a statement.
bool writes_only_temporary_tables(const CompiledStatement& compiled) {
  bool has_write = false;
  for (const RelationUse& use : compiled.relation_uses) {
    if (use.relation == nullptr || use.privileges == kSelectPrivilege ||
        use.relation->kind != RelationKind::kTable)
      continue;
    if (use.relation->persistence != RelationPersistence::kTemporary) return false;
    has_write = true;
  }
  return has_write;
}

// Such a tree is the same for any RowDemand.
bool reads_only_values(const PlanNode& node) {
  return node.inputs.empty() ? std::holds_alternative<ValuesNode>(node.operation)
                             : node.inputs.size() == 1 && reads_only_values(*node.inputs[0]);
}

// Whether the plan could lock rows, make calls or raise errors ahead of the portal's reader.
bool has_early_effects(const Portal& portal, size_t max_row_count) {
  const CompiledStatement& compiled = *portal.statement->compiled;
  const auto* cursor = compiled.find_node<ast::DeclareCursorStatement>();
  const bool is_planned_for_all_rows = cursor != nullptr
                                           ? cursor->is_holdable
                                           : compiled.find_node<ast::SelectStatement>() != nullptr;
  if (max_row_count >= compiled.max_row_count || compiled.locks_on_demand ||
      !is_planned_for_all_rows)
    return false;
  const StatementPlan& plan = *compiled.plan;
  // The result of a stable call can change only while the portal is suspended.
  const bool has_ordered_calls =
      portal.use == PortalUse::kResumable
          ? plan.has_session_calls || (portal.is_cursor && plan.has_time_dependent_rows)
          : plan.has_volatile_session_calls;
  return plan.takes_locks || (has_ordered_calls && !reads_only_values(*plan.root)) ||
         (portal.use == PortalUse::kRowsUntilError && !plan.scans.empty()) ||
         (portal.use == PortalUse::kFirstRows && compiled.has_fallible_outputs &&
          !plan.has_session_calls);
}

void start_execution(SessionContext& session, Portal& portal, bool is_last_statement) {
  const std::shared_ptr<const StatementPlan>& plan = portal.statement->compiled->plan;
  if (plan->takes_locks && !writes_only_temporary_tables(*portal.statement->compiled)) {
    session.transaction.check_writable(plan->command == CommandKind::kSelect
                                           ? "SELECT FOR UPDATE"
                                           : format_command(plan->command));
  }
  decode_enum_parameters(session, portal);
  if (const std::optional<ShardId> shard_id = find_selected_shard(session, portal)) {
    portal.execution.reset();
    portal.dispatcher = std::make_unique<SingleShardDispatcher>(
        session.transaction.get_distributed_transaction(), *shard_id);
    session.transaction.begin_statement(is_last_statement);
    portal.execution = session.transaction.start_execution(plan, {}, *portal.dispatcher);
  } else {
    portal.execution = session.transaction.start_plan(plan, portal.parameters, is_last_statement);
  }
  StatementDriver& driver = session.transaction.get_distributed_transaction();
  if (const std::optional<StatementSnapshot>& snapshot = portal.argument_snapshot) {
    // The undo of a write needs its own command id.
    is_modifying_plan(*plan) ? driver.adopt_snapshot_timestamp(*snapshot)
                             : driver.adopt_statement_snapshot(*snapshot);
  }
  if (!portal.has_argument_effects) portal.argument_snapshot.reset();
  if (portal.continued_command_id != 0) {
    StatementRecord statement = driver.suspend_statement();
    statement.command_id = portal.continued_command_id;
    session.transaction.resume_statement(statement);
  }
  if (portal.snapshot) driver.adopt_statement_snapshot(*portal.snapshot);
  if (portal.statistics != nullptr) portal.execution->collect_statistics(*portal.statistics);
  if (portal.use != PortalUse::kResumable) portal.execution->exclude_suspension();
}

// Throws unless `current`, the new plan of a portal with a snapshot, has the relations of
// `declared`.
void check_cursor_relations(const CompiledStatement& declared, const CompiledStatement& current) {
  if (!std::ranges::equal(declared.relations, current.relations, {}, &RelationDescriptor::oid,
                          &RelationDescriptor::oid)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "a name in the cursor's query refers to another relation than at DECLARE");
  }
}

// One call of execute_statement. Steps that rarely suspend have a test that avoids their coroutine.
class PortalRun {
 public:
  PortalRun(SessionContext& session, StatementCompiler& compiler, Portal& portal,
            const ExecuteOptions& options)
      : session_(session),
        compiler_(compiler),
        portal_(portal),
        options_(options),
        starts_plan_(!std::exchange(portal.has_started, true)),
        declared_(starts_plan_ && portal.snapshot ? portal.statement->compiled : nullptr),
        keeps_names_(declared_ != nullptr),
        can_precede_savepoint_((!starts_plan_ || portal.snapshot) &&
                               session.transaction.has_savepoint()) {
    if (can_precede_savepoint_) session.advisory_locks.set_portal_number(portal.savepoint_number);
  }
  PortalRun(const PortalRun&) = delete;
  PortalRun& operator=(const PortalRun&) = delete;
  ~PortalRun() {
    session_.statement->portal_names = nullptr;
    session_.statement->plan = nullptr;
    session_.statement->allows_nested_increments = level_allows_nested_increments_;
    if (can_precede_savepoint_) session_.advisory_locks.set_portal_number(std::nullopt);
  }

  // False if the call continues a suspended portal.
  [[nodiscard]] bool starts_plan() const { return starts_plan_; }

  [[nodiscard]] bool needs_on_demand_plan() const {
    const size_t row_limit = get_read_limit(/*row_count=*/0);
    return row_limit != kNoRowLimit && starts_plan_ && has_early_effects(portal_, row_limit);
  }
  // Returns the argument of read_rows, once this call has read `row_count` rows.
  [[nodiscard]] size_t get_read_limit(uint64_t row_count) const {
    if (portal_.use == PortalUse::kRowsUntilError) return 1;
    return options_.max_row_count == kNoRowLimit ? kNoRowLimit : options_.max_row_count - row_count;
  }
  Task<> select_on_demand_plan() {
    if (keeps_names_)
      keeps_names_ =
          co_await try_refresh_portal_plan(session_, compiler_, portal_, /*locks_on_demand=*/true);
    if (!keeps_names_)
      portal_.statement = co_await compiler_.compile_on_demand_variant(*portal_.statement);
  }

  // Whether the attempt can use a StatementValidation.
  [[nodiscard]] bool can_defer_validation() const {
    return starts_plan_ && is_user_statement() && session_.statement->depth == 0 &&
           !portal_.snapshot && !portal_.argument_snapshot && portal_.continued_command_id == 0;
  }
  bool try_lock_plan_deferred(TargetLocks& locks) const {
    const CacheValidation::Deferral deferral(session_.transaction.get_cache_validation());
    return try_lock_plan(locks);
  }
  Task<> lock_plan_deferred(TargetLocks& locks) {
    return session_.transaction.get_cache_validation().run_deferred(
        [this, &locks] { return lock_plan(locks); });
  }

  // Returns false if the attempt needs lock_plan.
  bool try_lock_plan(TargetLocks& locks) const {
    return !starts_plan_ || (is_user_statement() && !keeps_names_ &&
                             try_lock_statement(session_, compiler_, *portal_.statement, locks));
  }
  Task<> lock_plan(TargetLocks& locks) {
    if (!is_user_statement()) {
      portal_.statement = co_await options_.system_statement->lock_plan(locks);
      co_return;
    }
    if (keeps_names_)
      keeps_names_ =
          co_await try_refresh_portal_plan(session_, compiler_, portal_, /*locks_on_demand=*/false);
    if (!keeps_names_) co_await lock_statement(session_, compiler_, *portal_.statement, locks);
  }

  void prepare_attempt(RowSink& sink) {
    const StatementPlan* plan = get_compiled().plan.get();
    session_.statement->uses_tables = plan != nullptr && !plan->relations.empty();
    session_.statement->plan = plan;
    session_.statement->portal_names = portal_.names.get();
    sink.start_attempt(get_compiled());
    if (declared_) check_cursor_relations(*declared_, get_compiled());
    is_ordinary_plan_ = plan != nullptr && is_user_statement() && portal_.statistics == nullptr &&
                        portal_.continued_command_id == 0;
    session_.statement->allows_nested_increments =
        is_ordinary_plan_ && plan->speculation.allows_nested_increments;
  }

  [[nodiscard]] bool reads_dumped_table() const {
    return starts_plan_ && session_.system_catalog.is_dump_transaction() &&
           (get_compiled().find_node<ast::CopyStatement>() != nullptr ||
            get_compiled().find_node<ast::DeclareCursorStatement>() != nullptr);
  }

  [[nodiscard]] bool depends_on_increment_order() const {
    // The portal of a CALL only returns the output parameters.
    if (!is_user_statement() || !speculation_.has_window() || get_compiled().call) return false;
    if (!is_ordinary_plan_) return true;
    const SpeculationTraits& traits = get_compiled().plan->speculation;
    if (starts_plan_) return !speculation_.allows_plan(traits);
    return !traits.allows_nested_increments ||
           !speculation_.allows_plan({.role = SpeculationRole::kCompound});
  }

  // The first query fixes the transaction's snapshot even if it reads no shard.
  [[nodiscard]] bool fixes_transaction_snapshot() const {
    return starts_plan_ && is_user_statement() && session_.transaction.is_repeatable_read() &&
           transaction_.get_shareable_snapshot() == 0 &&
           (!options_.is_last_statement || !get_compiled().plan->scans.empty());
  }

  // The executor acquires it in the other cases: see prepare_function_snapshot.
  [[nodiscard]] bool needs_function_snapshot() const {
    if (!starts_plan_ || !is_user_statement() || portal_.snapshot) return false;
    const StatementPlan& plan = *get_compiled().plan;
    // Other statements can run before the first call that reads a table.
    if (plan.has_stable_user_calls && options_.max_row_count != kNoRowLimit) return true;
    return session_.statement->inherited_snapshot != nullptr &&
           (session_.statement->uses_tables || plan.has_volatile_session_calls);
  }

  // A statement is planned with relations that can be newer than the snapshot of its transaction,
  // or of its function's caller.
  [[nodiscard]] bool can_have_newer_relations() const {
    return !newer_relations_.is_empty() ||
           (starts_plan_ && has_inherited_snapshot() && session_.catalog.has_changes());
  }
  Task<> exclude_newer_relations() {
    if (!has_inherited_snapshot())
      return newer_relations_.prepare_attempt(session_, compiler_, portal_);
    return exclude_indexes_after_snapshot(session_, compiler_, portal_,
                                          newer_relations_.get_index_ids());
  }
  // Returns whether `error` names such a relation, which the next attempt then does not use.
  bool try_record_newer_relation(const SqlError& error) {
    return starts_plan_ &&
           (has_inherited_snapshot() ||
            (is_user_statement() && session_.transaction.is_repeatable_read())) &&
           newer_relations_.try_record_error(session_, get_compiled(), error);
  }

  void begin_statement() {
    nextval_count_ = session_.sequence_values.nextval_count;
    const std::shared_ptr<const StatementPlan>& plan = get_compiled().plan;
    allows_speculation_ =
        starts_plan_ && is_ordinary_plan_ &&
        speculation_.try_speculate(*plan, *session_.statement, options_.is_last_statement);
    if (const SystemStatement* statement = options_.system_statement) {
      const StatementSnapshot earlier_snapshot{transaction_.get_statement_snapshot().timestamp,
                                               statement->command_id.value_or(0)};
      portal_.execution = session_.transaction.start_plan(
          plan, portal_.parameters, /*is_last_statement=*/false, statement->isolation_level);
      if (statement->command_id) transaction_.adopt_statement_snapshot(earlier_snapshot);
    } else if (starts_plan_) {
      start_execution(session_, portal_,
                      options_.is_last_statement && speculation_.allows_commit_in_statement(*plan));
      if (allows_speculation_) transaction_.allow_speculation(true);
      newer_relations_.hide_table_rows(session_.transaction);
    } else if (portal_.snapshot || (plan && plan->has_session_calls)) {
      // Its requests must not have the options of the session's last statement.
      session_.transaction.begin_statement();
      if (portal_.snapshot) transaction_.adopt_statement_snapshot(*portal_.snapshot);
    }
  }

  // These two must be false before rows that have been read, or a row count, reach the user.
  [[nodiscard]] bool needs_membership_lease() const {
    return is_user_statement() && session_.statement->uses_tables &&
           transaction_.get_committed_id() == 0 && !check_membership_lease(session_.loop);
  }
  // The commit verifies the locks of a write that returns nothing, except for `locks`.
  [[nodiscard]] bool has_unverified_advisory_locks(const TargetLocks& locks) const {
    return is_user_statement() && transaction_.has_advisory_locks() &&
           transaction_.get_committed_id() == 0 &&
           (session_.statement->uses_tables ||
            session_.sequence_values.nextval_count != nextval_count_) &&
           (get_compiled().plan->returns_rows() || locks.has_transferred_lock());
  }

  void record_results(const RowBatch& batch) {
    if (allows_speculation_ && get_compiled().plan->speculation.is_single_increment)
      speculation_.record_results(get_compiled().plan, portal_.parameters, batch);
  }

  // Returns false for a write that has matched no row, and needs the exclusive locks at once.
  bool try_record_locked_write() {
    if (!starts_plan_ || !is_ordinary_plan_) return true;
    // A compound plan reports each of its writes.
    if (const SpeculationRole role = get_compiled().plan->speculation.role;
        role != SpeculationRole::kLockedWrite && role != SpeculationRole::kIncrement)
      return true;
    if (portal_.execution->get_affected_row_count() == 0)
      return speculation_.try_defer_unmatched_write();
    speculation_.record_locked_write(*get_compiled().plan,
                                     /*is_nested=*/session_.statement->depth > 0);
    return true;
  }

  // Destroys the execution, which has returned `row_count` rows in this call and has ended. Returns
  // the count for the command tag.
  uint64_t finish_execution(uint64_t row_count, TargetLocks& locks) {
    if (get_compiled().find_node<ast::SelectStatement>() == nullptr) {
      row_count = portal_.execution->get_affected_row_count();
      if (row_count > 0 && !session_.statement->is_within_plan) locks.record_write();
    }
    portal_.execution.reset();
    return row_count;
  }

  // See TargetLocks::retain_targets.
  [[nodiscard]] bool must_retain_targets(uint64_t row_count) const {
    return starts_plan_ && row_count == 0 && !options_.is_last_statement && is_user_statement() &&
           can_read_before_locking(*get_compiled().plan);
  }

  // A write that has locked nothing must not leave its reserved id to the next one.
  [[nodiscard]] bool must_take_reserved_id() const {
    return starts_plan_ && transaction_.get_id_reservation().get_pending_id() != 0 &&
           is_modifying_plan(*get_compiled().plan) && !transaction_.has_transaction_id();
  }

  // Saves what the portal needs to continue after other statements.
  Task<> suspend_portal() {
    const StatementPlan* plan = get_compiled().plan.get();
    if (!portal_.snapshot && plan != nullptr &&
        (needs_function_snapshot() || has_requests_after_suspension(*plan)))
      portal_.snapshot = transaction_.get_statement_snapshot();
    if (!starts_plan_) co_return;
    if (plan != nullptr) session_.activity.record_suspended_scans(list_scanned_index_ids(*plan));
    co_await resolve_portal_names(session_, portal_);
  }

 private:
  [[nodiscard]] bool is_user_statement() const { return options_.system_statement == nullptr; }
  [[nodiscard]] bool has_inherited_snapshot() const {
    return session_.statement->inherited_snapshot != nullptr;
  }
  [[nodiscard]] const CompiledStatement& get_compiled() const {
    return *portal_.statement->compiled;
  }

  SessionContext& session_;
  DistributedTransaction& transaction_ = session_.transaction.get_distributed_transaction();
  TransactionSpeculation& speculation_ = session_.transaction.get_speculation();
  StatementCompiler& compiler_;
  Portal& portal_;
  const ExecuteOptions& options_;
  const bool starts_plan_;
  // For a portal that has got its snapshot before its start: its statement at that time.
  const std::shared_ptr<const CompiledStatement> declared_;
  // The names in `declared_` are not resolved again: see try_refresh_portal_plan.
  bool keeps_names_;
  const bool can_precede_savepoint_;
  NewerRelations newer_relations_;
  const bool level_allows_nested_increments_ = session_.statement->allows_nested_increments;
  // The rest describes the current attempt.
  // The traits of the plan apply: it is a user's, and runs without EXPLAIN ANALYZE.
  bool is_ordinary_plan_ = false;
  bool allows_speculation_ = false;
  uint64_t nextval_count_ = 0;
};

}  // namespace

void decode_enum_parameters(const SessionContext& session, Portal& portal) {
  for (const auto& [index, bytes, format] : portal.enum_parameters) {
    portal.parameters[index] =
        decode_wire_value(bytes, format, portal.statement->compiled->parameter_types[index],
                          session.transaction.get_format_context());
  }
  for (const auto& [index, value, type] : portal.composite_parameters) {
    const TypeId current_type = portal.statement->compiled->parameter_types[index].id;
    if (current_type == type) {
      portal.parameters[index] = value;
    } else if (const auto cast = find_cast(type, current_type, CastContext::kImplicit)) {
      portal.parameters[index] = apply_cast(*cast, value, session.transaction.get_format_context());
    } else {
      throw SqlError(SqlState::kDatatypeMismatch, "an attribute of type {} has changed its type",
                     format_type_name(type));
    }
  }
}

bool is_modifying_plan(const StatementPlan& plan) {
  return plan.command != CommandKind::kSelect ||
         std::ranges::any_of(plan.ctes, &CtePlan::is_modifying);
}

std::string_view format_command(CommandKind command) {
  constexpr std::string_view kNames[] = {"SELECT", "INSERT", "UPDATE", "DELETE", "COPY", "MERGE"};
  return kNames[static_cast<size_t>(command)];
}

Task<QueryProgress> execute_statement(SessionContext& session, StatementCompiler& compiler,
                                      Portal& portal, RowSink& sink, ExecuteOptions options) {
  if (portal.has_started && !portal.execution) co_return QueryProgress{};
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  TransactionSpeculation& speculation = session.transaction.get_speculation();
  PortalRun run(session, compiler, portal, options);
  if (run.needs_on_demand_plan()) co_await run.select_on_demand_plan();
  TargetLocks locks(session);
  StatementAttempts attempts(session, portal, locks);
  StatementValidation validation(session, compiler);
  RowBatch batch;
  while (true) {
    if (run.can_defer_validation()) {
      validation.begin_attempt();
      if (!run.try_lock_plan_deferred(locks)) co_await run.lock_plan_deferred(locks);
      if (!validation.try_defer_validation(*portal.statement->compiled,
                                           options.is_last_statement) &&
          !co_await validation.validate_before_attempt())
        continue;
    } else if (!run.try_lock_plan(locks)) {
      co_await run.lock_plan(locks);
    }
    if (run.can_have_newer_relations()) co_await run.exclude_newer_relations();
    const CompiledStatement& compiled = *portal.statement->compiled;
    if (run.starts_plan() && compiled.sequence_name_count > 0)
      co_await resolve_portal_names(session, portal);
    run.prepare_attempt(sink);
    if (run.reads_dumped_table())
      sink.replace_columns(co_await resolve_dumped_columns(session, compiled));
    if (run.depends_on_increment_order()) co_await speculation.require_exclusive_locks();
    if (run.starts_plan() && portal.continued_command_id == 0)
      attempts.begin_attempt(validation.needs_undo_mark());
    run.begin_statement();
    if (run.needs_function_snapshot()) co_await acquire_function_snapshot(session, *compiled.plan);
    const bool fixes_snapshot = run.fixes_transaction_snapshot();
    if (fixes_snapshot) co_await transaction.acquire_snapshot(choose_snapshot_kind(*compiled.plan));
    uint64_t row_count = 0;
    std::unique_ptr<SqlError> failure;
    try {
      const size_t row_limit = options.max_row_count;
      bool has_more = true;
      while (has_more && row_count < row_limit) {
        has_more = co_await portal.execution->read_rows(batch, run.get_read_limit(row_count));
        prefetch_object(session);
        if (!validation.try_confirm_attempt())
          co_await validation.confirm_attempt(portal.statement->compiled);
        if (run.needs_membership_lease()) co_await acquire_membership_lease(session);
        if (run.has_unverified_advisory_locks(locks)) co_await transaction.verify_advisory_locks();
        run.record_results(batch);
        row_count += batch.get_row_count();
        if (sink.try_write_rows(batch, has_more && row_count < row_limit)) continue;
        if (has_more) co_await transaction.stabilize_snapshot();
        co_await sink.finish_rows(batch);
      }
      if (fixes_snapshot && !options.is_last_statement) co_await transaction.stabilize_snapshot();
      if (!run.try_record_locked_write()) {
        // The statement has had no effect, so it needs no undo.
        const bool must_repeat = speculation.has_increments();
        co_await speculation.require_exclusive_locks();
        if (must_repeat) continue;
      }
      QueryProgress progress{.is_suspended = row_count == row_limit, .row_count = row_count};
      if (has_more) {
        if (portal.use != PortalUse::kResumable) co_return progress;
        co_await transaction.stabilize_snapshot();
        co_await run.suspend_portal();
        co_return progress;
      }
      progress.row_count = run.finish_execution(row_count, locks);
      if (run.must_retain_targets(progress.row_count))
        co_await locks.retain_targets(compiled.relation_uses);
      if (run.must_take_reserved_id()) co_await transaction.acquire_transaction_id();
      sink.finish_result();
      co_return progress;
    } catch (SqlError& error) {
      failure = std::make_unique<SqlError>(std::move(error));
    }
    if (!validation.try_confirm_attempt())
      *failure = co_await validation.confirm_failure(portal.statement->compiled, *failure);
    if (options.system_statement == nullptr) hide_row_values(session, compiled, *failure);
    if (!attempts.is_retryable(*failure) && !run.try_record_newer_relation(*failure))
      throw SqlError(std::move(*failure));
    co_await attempts.undo_attempt(*failure, row_count > 0 && !sink.try_discard_rows());
  }
}

}  // namespace tessera
