#include "coordinator/state/session_transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "coordinator/schema/catalog/catalog_store.h"
#include "coordinator/schema/locks/queued_lock_request.h"
#include "types/time_zone.h"

namespace tessera {

Task<std::optional<Row>> read_first_row(StatementExecution& execution) {
  std::optional<Row> first_row;
  RowBatch batch;
  for (bool has_more = true; has_more;) {
    has_more = co_await execution.read_rows(batch, kNoRowLimit);
    if (!first_row && batch.get_row_count() > 0) {
      first_row.emplace(batch.get_row(0).begin(), batch.get_row(0).end());
    }
  }
  co_return first_row;
}

Task<std::vector<Row>> read_all_rows(StatementExecution& execution) {
  std::vector<Row> rows;
  RowBatch batch;
  for (bool has_more = true; has_more;) {
    has_more = co_await execution.read_rows(batch, kNoRowLimit);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      rows.emplace_back(batch.get_row(index).begin(), batch.get_row(index).end());
    }
  }
  co_return rows;
}

SessionTransaction::StatementScope::StatementScope(SessionTransaction& owner, bool has_timeout)
    : owner_(owner) {
  owner.is_in_statement_ = true;
  ++owner.statement_number_;
  const Duration timeout = owner.settings_.get_values().get_statement_timeout();
  if (!has_timeout || timeout == Duration::zero()) return;
  EventLoop& loop = owner.loop_.event_loop;
  timer_id_ = loop.start_timer(loop.get_time() + timeout, [this] {
    timer_id_ = 0;
    owner_.cancel_statement(
        {SqlState::kQueryCanceled, "canceling statement due to statement timeout"});
  });
}

SessionTransaction::StatementScope::~StatementScope() {
  if (timer_id_ != 0) owner_.loop_.event_loop.cancel_timer(timer_id_);
  owner_.is_in_statement_ = false;
  owner_.get_id_reservation().end_client_statement();
  owner_.has_lowered_isolation_level_ = false;
  if (owner_.cancellation_) owner_.clear_cancellation();
}

SessionTransaction::SessionTransaction(LoopContext& loop, SessionSettings& settings,
                                       SessionServices& services, SessionClient& client)
    : loop_(loop),
      settings_(settings),
      services_(services),
      client_(client),
      transaction_(loop.transaction_driver->create_transaction()) {
  transaction_->set_blocked_probe_listener([this] { speculation_.yield_to_probe(); });
  transaction_->set_deadlock_probe_listener([this] { record_blocked_waiter(); });
}

void SessionTransaction::update_timestamps() {
  settings_.set_standby(loop_.cluster_view.get_map().is_standby);
  statement_timestamp_ =
      convert_unix_nanoseconds_to_timestamp(static_cast<int64_t>(loop_.event_loop.get_wall_time()));
  if (!transaction_timestamp_) transaction_timestamp_ = statement_timestamp_;
}

FormatContext SessionTransaction::get_format_context() const {
  const SettingValues& values = settings_.get_values();
  return {.time_zone = values.time_zone,
          .transaction_timestamp = get_transaction_timestamp(),
          .extra_float_digits = values.extra_float_digits,
          .styles = values.styles,
          .zone_abbreviation = values.zone_abbreviation,
          .search_settings = values.search_settings};
}

FunctionContext SessionTransaction::create_function_context() {
  EventLoop& loop = loop_.event_loop;
  FunctionContext context{
      get_format_context(), statement_timestamp_, {loop.generate_random(), loop.generate_random()}};
  context.event_loop = &loop;
  return context;
}

void SessionTransaction::check_writable(std::string_view command) const {
  if (settings_.get_transaction_modes().is_read_only || loop_.cluster_view.get_map().is_standby) {
    throw SqlError(SqlState::kReadOnlySqlTransaction,
                   "cannot execute {} in a read-only transaction", command);
  }
  if (!transaction_->get_id_reservation().allows_write()) {
    throw SqlError(
        SqlState::kObjectNotInPrerequisiteState,
        "cannot execute {} after tessera_next_xact_id in a transaction that already has an id",
        command)
        .with_hint("Use pg_current_xact_id() to get the id of the open transaction.");
  }
}

IsolationLevel SessionTransaction::get_isolation_level() const {
  if (has_lowered_isolation_level_) return IsolationLevel::kReadCommitted;
  const auto level = settings_.get_transaction_modes().isolation_level;
  if (level == ast::IsolationLevel::kSerializable) return IsolationLevel::kSerializable;
  return level == ast::IsolationLevel::kRepeatableRead ? IsolationLevel::kRepeatableRead
                                                       : IsolationLevel::kReadCommitted;
}

void SessionTransaction::begin_statement(bool is_last_statement,
                                         std::optional<IsolationLevel> level) {
  begin_statement(is_last_statement, level.value_or(get_isolation_level()), get_lock_timeout());
}

Duration SessionTransaction::get_lock_timeout() const {
  const Duration timeout = settings_.get_values().lock_timeout;
  if (queued_request_ == nullptr || timeout == Duration::zero()) return timeout;
  return std::max<Duration>(timeout - queued_request_->get_wait_duration(), 1ms);
}

void SessionTransaction::begin_statement_without_waits() {
  begin_statement(/*is_last_statement=*/false, get_isolation_level(), /*lock_timeout=*/1ns);
}

void SessionTransaction::begin_statement(bool is_last_statement, IsolationLevel level,
                                         Duration lock_timeout) {
  throw_if_canceled();
  speculation_.throw_if_yielding();
  has_started_ = true;
  settings_.mark_query_started();
  // A statement that commits by itself never runs again.
  const uint32_t rerun_savepoint_id = is_last_statement && !speculation_.hides_increments()
                                          ? 0
                                          : speculation_.get_rerun_savepoint_id();
  transaction_->begin_statement(
      {.isolation_level = level,
       .is_last_statement = is_last_statement,
       .lock_timeout = lock_timeout,
       .savepoint_id = std::max({savepoint_id_, undo_savepoint_id_, rerun_savepoint_id}),
       .subtransaction_id = subtransaction_id_,
       .allows_parallel_commit = settings_.get_values().allows_parallel_commit,
       .hides_increments = speculation_.hides_increments(),
       .first_run_time = speculation_.get_first_run_time()});
}

void SessionTransaction::resume_statement(const StatementRecord& state) {
  // A nested statement can have made the transaction interactive, or its first hidden increment.
  StatementRecord resumed = state;
  resumed.options.hides_increments = speculation_.hides_increments();
  resumed.allows_speculation &= speculation_.hides_increments();
  transaction_->resume_statement(resumed);
  // The undo of a nested statement has cleared the driver's cancellation.
  if (cancellation_) transaction_->cancel_statement(*cancellation_);
}

Task<> SessionTransaction::fix_snapshot() {
  begin_statement();
  if (is_repeatable_read()) co_await transaction_->acquire_snapshot(SnapshotKind::kStable);
}

std::unique_ptr<StatementExecution> SessionTransaction::start_plan(
    std::shared_ptr<const StatementPlan> plan, Row parameters, bool is_last_statement,
    std::optional<IsolationLevel> level) {
  // A session function can fail, or run further statements, after the plan's last request.
  // An INSERT has called all of its functions before that, but a stored one can leave work for
  // the commit.
  begin_statement(is_last_statement && !plan->has_user_calls && !plan->has_triggers &&
                      !plan->has_commit_work &&
                      (!plan->has_session_calls || plan->command == CommandKind::kInsert),
                  level);
  return start_execution(std::move(plan), std::move(parameters), *transaction_);
}

std::unique_ptr<StatementExecution> SessionTransaction::start_execution(
    std::shared_ptr<const StatementPlan> plan, Row parameters, ShardDispatcher& dispatcher,
    bool allows_whole_statement) {
  loop_.statement_recorder.get_usage().record_scans(*plan);
  return start_statement(std::move(plan), std::move(parameters), create_function_context(),
                         dispatcher, services_,
                         {.allows_whole_statement = allows_whole_statement,
                          .work_memory = settings_.get_values().work_memory,
                          .spill_storage = loop_.spill_storage.get(),
                          .temp_file_limit = settings_.get_values().temp_file_limit,
                          .allows_point_plan = settings_.get_values().allows_point_plans});
}

Task<std::optional<Row>> SessionTransaction::run_plan(std::shared_ptr<const StatementPlan> plan,
                                                      Row parameters,
                                                      std::optional<IsolationLevel> level) {
  const auto execution =
      start_plan(std::move(plan), std::move(parameters), /*is_last_statement=*/false, level);
  co_return co_await read_first_row(*execution);
}

Task<std::optional<Row>> SessionTransaction::run_plan_separately(
    std::shared_ptr<const StatementPlan> plan, Row parameters) {
  std::vector<Row> rows = co_await read_rows_separately(std::move(plan), std::move(parameters));
  co_return rows.empty() ? std::nullopt : std::optional(std::move(rows.front()));
}

Task<std::vector<Row>> SessionTransaction::read_rows_at_snapshot(
    std::shared_ptr<const StatementPlan> plan, Row parameters) {
  co_await transaction_->acquire_snapshot(SnapshotKind::kStable);
  // SERIALIZABLE does not validate the reads of a separate transaction.
  co_return co_await read_rows_separately(std::move(plan), std::move(parameters),
                                          transaction_->get_statement_snapshot().timestamp);
}

Task<std::vector<Row>> SessionTransaction::read_rows_separately(
    std::shared_ptr<const StatementPlan> plan, Row parameters, Timestamp snapshot,
    ChangedKeys changed_keys) {
  throw_if_canceled();
  separate_transaction_ = loop_.transaction_driver->create_transaction();
  const absl::Cleanup destroy_transaction = [this] { separate_transaction_.reset(); };
  // No deadlock probe knows that the session's transaction waits for this one.
  constexpr Duration kMaxLockWait = 30s;
  const Duration lock_timeout = settings_.get_values().lock_timeout;
  if (snapshot != 0) separate_transaction_->adopt_snapshot(snapshot);
  separate_transaction_->begin_statement(
      {.isolation_level =
           snapshot != 0 ? IsolationLevel::kRepeatableRead : IsolationLevel::kReadCommitted,
       .is_last_statement = changed_keys.is_empty(),
       .lock_timeout =
           lock_timeout > Duration::zero() ? std::min(lock_timeout, kMaxLockWait) : kMaxLockWait});
  const bool is_write = plan->command != CommandKind::kSelect;
  std::vector<Row> rows;
  try {
    auto execution = start_statement(std::move(plan), std::move(parameters),
                                     create_function_context(), *separate_transaction_, services_);
    rows = co_await read_all_rows(*execution);
    execution.reset();
    co_await commit_with_changes(loop_, *separate_transaction_, std::move(changed_keys));
    // No backup may have a row without the reservation of its sequence value or OID.
    if (is_write) transaction_->observe_timestamp(separate_transaction_->get_latest_timestamp());
  } catch (const SqlError& error) {
    // The unknown outcome is not that of the client's transaction.
    if (error.sqlstate != SqlState::kTransactionResolutionUnknown) throw;
    throw SqlError(SqlState::kSerializationFailure,
                   "could not change a sequence or the catalog: its shard lost its primary")
        .with_hint("The transaction did not commit and can be retried.");
  }
  co_return rows;
}

Task<> SessionTransaction::commit_transaction() {
  speculation_.end_transaction(/*is_commit=*/true);
  transaction_timestamp_.reset();
  cache_validation_.end_transaction();
  has_started_ = false;
  ChangedKeys changed_keys{.has_all_keys = std::exchange(replaces_catalog_, false)};
  if (catalog_->has_changes()) changed_keys.keys = catalog_->list_changed_keys();
  return commit_with_changes(loop_, *transaction_, std::move(changed_keys));
}

void SessionTransaction::abort_transaction() {
  const uint32_t rerun_savepoint_id = speculation_.get_rerun_savepoint_id();
  has_rerun_rollback_ = speculation_.is_beginning_rerun() && rerun_savepoint_id != 0 &&
                        transaction_->has_transaction_id();
  speculation_.end_transaction(/*is_commit=*/false);
  transaction_timestamp_.reset();
  cache_validation_.end_transaction();
  replaces_catalog_ = false;
  has_started_ = has_rerun_rollback_;
  if (!has_rerun_rollback_) return transaction_->abort_transaction();
  transaction_->discard_speculative_increments(/*kept_count=*/0);
  transaction_->start_rollback(rerun_savepoint_id);
}

Task<> SessionTransaction::wait_before_rerun() {
  if (cancellation_ && cancellation_->cause == ErrorCause::kRerun) clear_cancellation();
  if (std::exchange(has_rerun_rollback_, false)) co_await transaction_->finish_rollback();
  co_await transaction_->wait_for_releases();
  throw_if_canceled();
}

void SessionTransaction::clear_cancellation() {
  client_.set_interruption(nullptr);
  cancellation_.reset();
}

void SessionTransaction::cancel_statement(SqlError error) {
  // The client does not get the error that makes its transaction run again.
  if (!is_in_statement_ || (cancellation_ && cancellation_->cause != ErrorCause::kRerun)) return;
  cancellation_ = std::make_unique<SqlError>(std::move(error));
  if (has_started_) transaction_->cancel_statement(*cancellation_);
  if (separate_transaction_) separate_transaction_->cancel_statement(*cancellation_);
  client_.set_interruption(cancellation_.get());
  canceled_.notify_all();
  wake_session();
}

Task<> SessionTransaction::sleep_for(Duration duration) {
  throw_if_canceled();
  co_await canceled_.wait_for_notification(loop_.event_loop,
                                           loop_.event_loop.get_time() + duration);
  throw_if_canceled();
}

Task<> SessionTransaction::wait_on_queue(WaitQueue& queue) {
  constexpr Duration kCancellationPollInterval = 10ms;
  co_await queue.wait_for_notification(loop_.event_loop,
                                       loop_.event_loop.get_time() + kCancellationPollInterval);
  throw_if_canceled();
}

Task<> SessionTransaction::wait_for_wakeup(TimePoint deadline) {
  throw_if_canceled();
  co_await wakeup_.wait_for_notification(loop_.event_loop, deadline);
  throw_if_canceled();
}

Task<> SessionTransaction::yield_thread() {
  co_await loop_.event_loop.yield_thread();
  throw_if_canceled();
}

void SessionTransaction::throw_if_canceled() const {
  if (cancellation_) throw SqlError(*cancellation_);
}

}  // namespace tessera
