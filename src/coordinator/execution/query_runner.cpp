#include "coordinator/execution/query_runner.h"

#include <absl/cleanup/cleanup.h>

#include "common/prefetch.h"
#include "coordinator/commands/copy/compact_enum_array.h"
#include "coordinator/commands/copy/copy_formatter.h"
#include "coordinator/commands/copy/single_shard_dispatcher.h"
#include "coordinator/introspection/system_catalogs/dump_consistency.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/session/portal_names.h"
#include "coordinator/session/portal_plan.h"
#include "coordinator/state/membership_lease.h"
#include "coordinator/state/session_computation.h"
#include "runtime/computation.h"
#include "sql/parser/copy_statement.h"
#include "transaction/available_shards.h"
#include "types/large_value_scope.h"

namespace tessera {
namespace {

// Each further attempt needs another concurrent change of a table's definition.
constexpr int kMaxPlanAttemptCount = 8;
// A recheck error repeats its statement this often, and more often only shortly after the first.
// A large statement could otherwise meet another changed row in every attempt.
constexpr int kMinRecheckRetryCount = 4;
constexpr Duration kRecheckRetryPeriod = 2s;

// Sends the result of one call of run_query. Nothing is sent before the first row or the end, so
// until then the statement can be planned again with other result columns.
class ResultWriter {
 public:
  // Validates the options of COPY TO, which must happen before the statement has any effect.
  ResultWriter(SessionContext& session, const Portal& portal)
      : session_(session),
        compiled_(*portal.statement->compiled),
        columns_(compiled_.result_columns),
        formats_(portal.result_formats),
        cursor_(portal.cursor),
        discards_rows_(portal.discards_rows || portal.statistics != nullptr),
        sends_description_(portal.sends_description && compiled_.returns_rows) {
    if (const auto* copy = compiled_.find_node<ast::CopyStatement>()) prepare_copy(*copy);
    if (portal.view && cursor_ != nullptr &&
        !std::ranges::equal(cursor_->get_columns(), compiled_.plan->result_columns,
                            [](const ResultColumn& left, const ResultColumn& right) {
                              return left.name == right.name && left.type == right.type;
                            })) {
      throw SqlError(SqlState::kSerializationFailure,
                     "the cursor's result columns have changed since DECLARE");
    }
    if (cursor_ != nullptr) cursor_->set_columns(compiled_.plan->result_columns);
  }

  // Requires SessionSystemCatalog::is_dump_transaction.
  Task<> use_dumped_columns() {
    if (!copy_options_ && cursor_ == nullptr) co_return;
    dumped_columns_ = co_await resolve_dumped_columns(session_, compiled_);
    columns_ = dumped_columns_;
    if (cursor_ != nullptr) cursor_->set_columns(dumped_columns_);
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

  // Sends the rows from `index` on until the output is full or a row needs send_large_row. Returns
  // the next index.
  size_t send_rows(const RowBatch& batch, size_t index) {
    if (cursor_ != nullptr) cursor_->append_rows(batch);
    if (cursor_ != nullptr || discards_rows_) {
      row_count_ += batch.get_row_count();
      return batch.get_row_count();
    }
    const FormatContext context = create_format_context();
    const auto reject_large_row = [](size_t) { throw LongCall(); };
    const LargeValueScope scope(reject_large_row);
    while (index < batch.get_row_count()) {
      try {
        send_values(session_.loop.row_encoder.encode_values(batch.get_row(index), columns_,
                                                            formats_, context));
      } catch (const LongCall&) {
        break;
      }
      ++index;
      if (session_.client.is_output_full()) break;
    }
    return index;
  }

  Task<> send_large_row(std::span<const Value> row, bool has_committed) {
    FormatContext context = create_format_context();
    const bool is_backup = context.is_restore;
    // The ordinary text of a large row can exceed the limits that a dump must meet to be loaded.
    context.is_restore |= copy_options_ && session_.system_catalog.is_dump_transaction();
    RowEncoder encoder;
    std::span<const WireValue> values;
    const auto encode_row = [&] {
      values = is_backup && copy_options_->format != CopyFormat::kBinary
                   ? encode_backup_row(encoder, row, context)
                   : encoder.encode_values(row, columns_, formats_, context);
    };
    if (is_backup && session_.settings.get_current_role().is_superuser) {
      // No stored row may fail a backup.
      co_await run_computation(session_.loop.event_loop, encode_row);
    } else {
      // After a commit, 53200 would lose the result, so only an unusual expansion is charged.
      constexpr size_t kMaxUnchargedExpansionFactor = 8;
      const ComputationOptions options{
          .is_cancelable = !has_committed,
          .uncharged_size =
              has_committed ? kMaxUnchargedExpansionFactor * get_row_memory_size(row) : 0};
      co_await run_session_computation(session_, encode_row, options);
    }
    if (!copy_options_) co_return send_values(values);
    if (row_count_++ == 0) start_result();
    const auto escape_row = [&] { append_copy_row(*copy_options_, values, copy_data_); };
    co_await run_computation(session_.loop.event_loop, escape_row);
    send_copy_row();
  }

  void finish_result() {
    if (row_count_ == 0) start_result();
    if (!copy_options_) return;
    append_copy_trailer(*copy_options_, copy_data_);
    send_copy_data();
    session_.client.send_copy_done();
  }

 private:
  void prepare_copy(const ast::CopyStatement& copy) {
    static constexpr WireFormat kBinaryFormats[] = {WireFormat::kBinary};
    if (!compiled_.plan->returns_rows()) {
      throw SqlError(SqlState::kFeatureNotSupported, "COPY query must have a RETURNING clause");
    }
    columns_ = compiled_.plan->result_columns;
    std::vector<std::string> column_names;
    column_names.reserve(columns_.size());
    for (const ResultColumn& column : columns_) column_names.push_back(column.name);
    copy_options_ =
        std::make_unique<CopyOptions>(resolve_copy_options(copy.options, false, column_names));
    formats_ = {kBinaryFormats, copy_options_->format == CopyFormat::kBinary ? 1U : 0U};
    const auto& relations = compiled_.plan->relations;
    copy_progress_ = std::make_unique<SessionProgress::Scope>(
        session_.progress, "COPY TO",
        copy.table.name.empty() || relations.empty() ? nullptr : relations.front().get());
    session_.progress.start_phase("copying rows");
  }

  void start_result() {
    if (copy_options_) {
      session_.client.send_copy_out_response(get_wire_format(formats_, 0), columns_.size());
      append_copy_header(*copy_options_, copy_data_);
      // Clients expect one line per message, and the binary header together with the first row.
      if (copy_options_->format != CopyFormat::kBinary) send_copy_data();
    } else if (sends_description_) {
      session_.client.send_row_description(
          session_.loop.row_encoder.describe_columns(columns_, formats_));
    }
  }

  [[nodiscard]] FormatContext create_format_context() const {
    FormatContext context = session_.transaction.get_format_context();
    const auto* copy = compiled_.find_node<ast::CopyStatement>();
    context.is_restore = copy != nullptr && includes_generated_columns(*copy);
    return context;
  }

  std::span<const WireValue> encode_backup_row(RowEncoder& encoder, std::span<const Value> row,
                                               const FormatContext& context) const {
    Row values(row.begin(), row.end());
    std::vector<ResultColumn> columns(columns_.begin(), columns_.end());
    for (size_t index = 0; index < row.size(); ++index) {
      DataType& type = columns[index].type;
      if (row[index].is_null() || !is_enum_array_type(type.id)) continue;
      values[index] = Value::from_string(format_compact_enum_array(row[index], type.id));
      type = TypeId::kText;
    }
    return encoder.encode_values(values, columns, formats_, context);
  }

  void send_values(std::span<const WireValue> values) {
    if (row_count_++ == 0) start_result();
    if (!copy_options_) return session_.client.send_data_row(values);
    append_copy_row(*copy_options_, values, copy_data_);
    send_copy_row();
  }

  void send_copy_row() {
    session_.progress.add_copied_data(1, copy_data_.size());
    send_copy_data();
  }

  void send_copy_data() {
    if (!copy_data_.empty()) session_.client.send_copy_data(copy_data_);
    copy_data_.clear();
  }

  SessionContext& session_;
  const CompiledStatement& compiled_;
  std::span<const ResultColumn> columns_;
  std::vector<ResultColumn> dumped_columns_;
  std::span<const WireFormat> formats_;
  Cursor* cursor_;
  const bool discards_rows_;
  const bool sends_description_;
  std::unique_ptr<CopyOptions> copy_options_;
  std::unique_ptr<SessionProgress::Scope> copy_progress_;
  std::string copy_data_;
  uint64_t row_count_ = 0;
};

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
    if (use.privileges == kSelectPrivilege || use.relation->kind != RelationKind::kTable) continue;
    if (use.relation->persistence != RelationPersistence::kTemporary) return false;
    has_write = true;
  }
  return has_write;
}

bool is_modifying_plan(const StatementPlan& plan) {
  return plan.command != CommandKind::kSelect ||
         std::ranges::any_of(plan.ctes, &CtePlan::is_modifying);
}

// Whether the plan could lock rows beyond the first `max_row_count`.
bool locks_unread_rows(const CompiledStatement& compiled, size_t max_row_count) {
  return max_row_count < compiled.max_row_count && !compiled.locks_on_demand &&
         compiled.find_node<ast::SelectStatement>() != nullptr && compiled.plan->takes_locks;
}

void start_execution(SessionContext& session, Portal& portal, bool is_last_statement) {
  const std::shared_ptr<const StatementPlan>& plan = portal.statement->compiled->plan;
  if (plan->takes_locks && !writes_only_temporary_tables(*portal.statement->compiled)) {
    session.transaction.check_writable(plan->command == CommandKind::kSelect
                                           ? "SELECT FOR UPDATE"
                                           : format_command(plan->command));
  }
  for (const auto& [index, bytes, format] : portal.enum_parameters) {
    portal.parameters[index] =
        decode_wire_value(bytes, format, portal.statement->compiled->parameter_types[index],
                          session.transaction.get_format_context());
  }
  if (const std::optional<ShardId> shard_id = find_selected_shard(session, portal)) {
    portal.execution.reset();
    portal.dispatcher = std::make_unique<SingleShardDispatcher>(
        session.transaction.get_distributed_transaction(), *shard_id);
    session.transaction.begin_statement(is_last_statement);
    portal.execution = session.transaction.start_execution(plan, {}, *portal.dispatcher);
  } else {
    portal.execution = session.transaction.start_plan(plan, portal.parameters, is_last_statement);
  }
  if (portal.view) {
    session.transaction.get_distributed_transaction().adopt_statement_view(*portal.view);
  }
  if (portal.statistics != nullptr) portal.execution->collect_statistics(*portal.statistics);
}

// Throws unless `current`, the new plan of a portal with a view, has the relations of `declared`.
void check_cursor_relations(const CompiledStatement& declared, const CompiledStatement& current) {
  if (!std::ranges::equal(declared.relations, current.relations, {}, &RelationDescriptor::oid,
                          &RelationDescriptor::oid)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "a name in the cursor's query refers to another relation than at DECLARE");
  }
}

void invalidate_plan(SessionContext& session, PreparedStatement& statement) {
  for (const DescriptorPtr& relation : statement.compiled->relations) {
    session.loop.descriptor_cache.invalidate_descriptor(relation);
  }
  statement.catalog_generation = 0;
  session.access_share_locks.record_wait();
}

// Returns false if `statement` needs lock_statement.
bool try_lock_statement(const SessionContext& session, const StatementCompiler& compiler,
                        const PreparedStatement& statement, TargetLocks& locks) {
  const CompiledStatement& compiled = *statement.compiled;
  return compiler.is_current(statement) && is_statement_authorized(session, compiled) &&
         locks.try_lock_relations(compiled.locked_relations, compiled.relation_uses);
}

// Returns when the plan of `statement` is current and authorized under its table locks.
Task<> lock_statement(SessionContext& session, StatementCompiler& compiler,
                      PreparedStatement& statement, TargetLocks& locks) {
  while (true) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    if (!compiler.is_current(statement)) co_await compiler.refresh_statement(statement);
    const std::shared_ptr<const CompiledStatement> compiled = statement.compiled;
    if (co_await locks.lock_relations(compiled->locked_relations, compiled->relation_uses, stamp))
      break;
  }
  if (!is_statement_authorized(session, *statement.compiled))
    co_await authorize_statement(session, statement.compiled);
}

Task<> resolve_portal_names(SessionContext& session, Portal& portal) {
  const std::shared_ptr<const StatementPlan> plan = portal.statement->compiled->plan;
  if (portal.names || !plan || !plan->has_session_calls) co_return;
  portal.names = std::make_shared<PortalNames>();
  co_await portal.names->resolve_names(session, *plan, portal.parameters);
}

}  // namespace

Task<> lock_query_tables(SessionContext& session, StatementCompiler& compiler,
                         PreparedStatement& query, bool locks_all) {
  TargetLocks target_locks(session, locks_all);
  // A lock on a shard would give the reserved id to an EXPLAIN.
  if (!locks_all &&
      session.transaction.get_distributed_transaction().get_id_reservation().get_pending_id() !=
          0) {
    while (!co_await target_locks.wait_for_targets(query.compiled->relation_uses))
      co_await compiler.refresh_statement(query);
  }
  co_await lock_statement(session, compiler, query, target_locks);
}

Task<> acquire_portal_view(SessionContext& session, StatementCompiler& compiler, Portal& portal) {
  if (!check_membership_lease(session.loop)) co_await acquire_membership_lease(session);
  co_await lock_query_tables(session, compiler, *portal.statement, /*locks_all=*/true);
  co_await resolve_portal_names(session, portal);
  const std::span<const std::string> search_path = session.catalog.get_search_path();
  portal.view_settings =
      std::make_unique<BindingSettings>(std::vector(search_path.begin(), search_path.end()),
                                        session.transaction.get_format_context());
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  session.transaction.begin_statement(/*is_last_statement=*/false);
  // The plan can be stale, so the snapshot is not limited to its relations and shards.
  co_await transaction.acquire_snapshot({}, kAllAvailableShards);
  portal.view = transaction.get_statement_view();
}

std::string_view format_command(CommandKind command) {
  constexpr std::string_view kNames[] = {"SELECT", "INSERT", "UPDATE", "DELETE", "COPY"};
  return kNames[static_cast<size_t>(command)];
}

Task<QueryProgress> run_query(SessionContext& session, StatementCompiler& compiler, Portal& portal,
                              size_t max_row_count, bool is_last_statement) {
  const bool starts_plan = !std::exchange(portal.has_started, true);
  const std::shared_ptr<const CompiledStatement> declared =
      starts_plan && portal.view ? portal.statement->compiled : nullptr;
  bool keeps_names = declared != nullptr;
  if (max_row_count != kNoRowLimit && starts_plan &&
      locks_unread_rows(*portal.statement->compiled, max_row_count)) {
    if (keeps_names) {
      keeps_names =
          co_await try_refresh_portal_plan(session, compiler, portal, /*locks_on_demand=*/true);
    }
    if (!keeps_names)
      portal.statement = co_await compiler.compile_on_demand_variant(*portal.statement);
  }
  PreparedStatement& statement = *portal.statement;
  if (!starts_plan && !portal.execution) co_return QueryProgress{};
  const bool can_precede_savepoint =
      (!starts_plan || portal.view) && session.transaction.has_savepoint();
  if (can_precede_savepoint) session.advisory_locks.set_portal_number(portal.savepoint_number);
  const absl::Cleanup reset_portal_number = [&] {
    if (can_precede_savepoint) session.advisory_locks.set_portal_number(std::nullopt);
  };
  const absl::Cleanup restore_names = [&session, outer_names = session.portal_names] {
    session.portal_names = outer_names;
  };
  session.portal_names = portal.names.get();
  RowBatch batch;
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  TransactionSpeculation& speculation = session.transaction.get_speculation();
  // A flush can be canceled. The rows of a committed request are all in memory already.
  const auto should_flush = [&] {
    return session.client.is_output_full() && transaction.get_committed_id() == 0;
  };
  TargetLocks target_locks(session);
  int recheck_error_count = 0;
  TimePoint recheck_deadline;
  const auto try_count_recheck_error = [&] {
    if (++recheck_error_count == 1) recheck_deadline = session.get_time() + kRecheckRetryPeriod;
    return recheck_error_count <= kMinRecheckRetryCount || session.get_time() < recheck_deadline;
  };
  // Each attempt starts with the same results of currval and lastval.
  std::optional<SessionSequenceValues> initial_sequence_values;
  // That of the first attempt whose locks are still held, or 0.
  uint32_t kept_savepoint_id = 0;
  for (int stale_plan_count = 0;;) {
    if (keeps_names) {
      keeps_names =
          co_await try_refresh_portal_plan(session, compiler, portal, /*locks_on_demand=*/false);
    }
    if (starts_plan && !keeps_names &&
        !try_lock_statement(session, compiler, statement, target_locks))
      co_await lock_statement(session, compiler, statement, target_locks);
    if (starts_plan && statement.compiled->has_sequence_names) {
      co_await resolve_portal_names(session, portal);
      session.portal_names = portal.names.get();
    }
    const StatementPlan* plan = statement.compiled->plan.get();
    const bool is_select = statement.compiled->find_node<ast::SelectStatement>() != nullptr;
    session.statement_uses_tables = plan != nullptr && !plan->relations.empty();
    ResultWriter writer(session, portal);
    if (declared) check_cursor_relations(*declared, *statement.compiled);
    if (starts_plan && session.system_catalog.is_dump_transaction())
      co_await writer.use_dumped_columns();
    const bool is_locked_write = starts_plan && portal.statistics == nullptr &&
                                 plan->speculation.role != SpeculationRole::kOrderDependent;
    if (!is_locked_write && speculation.has_candidates())
      co_await speculation.require_exclusive_locks();
    const bool allows_speculation = is_locked_write && speculation.allows_speculation(*plan);
    const uint32_t savepoint_id = transaction.begin_attempt();
    const uint64_t irreversible_call_count = session.get_irreversible_call_count();
    if (initial_sequence_values) {
      session.sequence_values = *initial_sequence_values;
    } else if (starts_plan && plan->has_session_calls) {
      initial_sequence_values = session.sequence_values;
    }
    const uint64_t nextval_count = session.sequence_values.nextval_count;
    std::unique_ptr<SqlError> failure;
    if (starts_plan) {
      const bool fixes_snapshot = session.transaction.is_repeatable_read() &&
                                  transaction.get_shareable_snapshot() == 0 && !is_last_statement;
      // A write after a speculative increment must not commit before its row count is known.
      start_execution(session, portal, is_last_statement && !speculation.has_increments());
      if (allows_speculation) transaction.allow_speculation();
      // The first query fixes the transaction's snapshot even if it reads no shard.
      if (fixes_snapshot) co_await transaction.acquire_snapshot({}, {});
    } else if (portal.view || (plan != nullptr && plan->has_session_calls)) {
      // Its requests must not have the options of the session's last statement.
      session.transaction.begin_statement();
      if (portal.view) transaction.adopt_statement_view(*portal.view);
    }
    try {
      bool has_more = true;
      while (has_more && writer.get_row_count() < max_row_count) {
        if (should_flush()) co_await session.client.flush_output();
        has_more = co_await portal.execution->read_rows(
            batch,
            max_row_count == kNoRowLimit ? kNoRowLimit : max_row_count - writer.get_row_count());
        prefetch_object(session);
        if (session.statement_uses_tables && transaction.get_committed_id() == 0 &&
            !check_membership_lease(session.loop))
          co_await acquire_membership_lease(session);
        // The commit verifies the locks of a write that returns nothing, except for `target_locks`.
        if (transaction.has_advisory_locks() && transaction.get_committed_id() == 0 &&
            (session.statement_uses_tables ||
             session.sequence_values.nextval_count != nextval_count) &&
            (plan->returns_rows() || target_locks.has_transferred_lock()))
          co_await transaction.verify_advisory_locks();
        if (allows_speculation) {
          speculation.record_results(statement.compiled->plan, portal.parameters, batch);
        }
        for (size_t index = 0; index < batch.get_row_count();) {
          if (index > 0 && should_flush()) co_await session.client.flush_output();
          const size_t first_index = std::exchange(index, writer.send_rows(batch, index));
          if (index > first_index) continue;
          co_await writer.send_large_row(batch.get_row(index++),
                                         transaction.get_committed_id() != 0);
        }
        if (portal.cursor != nullptr) {
          co_await session.cursors.enforce_budget(*portal.cursor,
                                                  session.settings.get_values().work_memory);
        }
      }
      if (is_locked_write && portal.execution->get_affected_row_count() > 0) {
        speculation.record_locked_write(*plan);
      } else if (is_locked_write && speculation.has_candidates()) {
        // No lock protects the absence of a matching row. The statement has had no effect.
        const bool must_repeat = speculation.has_increments();
        co_await speculation.require_exclusive_locks();
        if (must_repeat) continue;
      }
      QueryProgress progress{.is_suspended = writer.get_row_count() == max_row_count,
                             .row_count = writer.get_row_count()};
      if (!has_more) {
        if (!is_select) progress.row_count = portal.execution->get_affected_row_count();
        portal.execution.reset();
        if (starts_plan && progress.row_count == 0 && !is_last_statement &&
            can_read_before_locking(*plan))
          co_await target_locks.retain_targets(statement.compiled->relation_uses);
        if (!is_select && progress.row_count > 0) target_locks.record_write();
        // A write that has locked nothing must not leave its reserved id to the next one.
        if (starts_plan && transaction.get_id_reservation().get_pending_id() != 0 &&
            is_modifying_plan(*plan) && !transaction.has_transaction_id())
          co_await transaction.acquire_transaction_id();
        writer.finish_result();
      } else if (!portal.view && plan != nullptr && plan->takes_locks && can_suspend_plan(*plan)) {
        portal.view = transaction.get_statement_view();
      }
      if (has_more && starts_plan) co_await resolve_portal_names(session, portal);
      co_return progress;
    } catch (SqlError& error) {
      hide_row_values(session, *statement.compiled, error);
      const bool needs_new_snapshot = error.cause == ErrorCause::kChangedRow && !portal.view &&
                                      !speculation.has_increments() && try_count_recheck_error();
      if ((error.sqlstate != SqlState::kStalePlan &&
           error.sqlstate != SqlState::kDeadlockDetected && !needs_new_snapshot) ||
          speculation.has_failed_revalidation()) {
        throw;
      }
      failure = std::make_unique<SqlError>(std::move(error));
    }
    portal.execution.reset();
    if (failure->sqlstate == SqlState::kStalePlan) {
      ++stale_plan_count;
      invalidate_plan(session, statement);
      // A retry of the transaction would repeat its own DDL.
      if (!starts_plan) reject_changed_relations(session.catalog, *statement.compiled);
    }
    const bool has_visible_effect =
        !starts_plan || writer.get_row_count() > 0 ||
        session.get_irreversible_call_count() != irreversible_call_count;
    const uint32_t undone_savepoint_id = kept_savepoint_id != 0 ? kept_savepoint_id : savepoint_id;
    kept_savepoint_id = failure->cause == ErrorCause::kChangedRow ? undone_savepoint_id : 0;
    if (has_visible_effect || stale_plan_count >= kMaxPlanAttemptCount ||
        !co_await transaction.try_undo_statement(undone_savepoint_id, get_undo_reason(*failure))) {
      if (failure->sqlstate == SqlState::kDeadlockDetected) speculation.record_deadlock();
      throw SqlError(std::move(*failure));
    }
    if (failure->sqlstate == SqlState::kStalePlan)
      session.access_share_locks.release_fast_path_locks(target_locks.get_earlier_lock_count());
  }
}

}  // namespace tessera
