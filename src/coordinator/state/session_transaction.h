#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "coordinator/execution/speculation/transaction_speculation.h"
#include "coordinator/schema/catalog/cache_validation.h"
#include "coordinator/schema/catalog/change_commit.h"
#include "coordinator/state/loop_context.h"
#include "coordinator/state/settings.h"
#include "pgwire/session.h"
#include "runtime/wait_queue.h"
#include "sql/executor/statement_execution.h"
#include "transaction/real_time_order.h"

namespace tessera {

class CatalogStore;

// Runs `execution` to its end and returns its first row, if any.
Task<std::optional<Row>> read_first_row(StatementExecution& execution);
Task<std::vector<Row>> read_all_rows(StatementExecution& execution);

// Runs the plans of one session in its current transaction, and cancels them.
class SessionTransaction {
 public:
  // Spans the work for one client statement, which can consist of several plans. Cancellation and
  // statement_timeout only have an effect while a scope exists.
  class [[nodiscard]] StatementScope {
   public:
    explicit StatementScope(SessionTransaction& owner, bool has_timeout = true);
    StatementScope(const StatementScope&) = delete;
    StatementScope& operator=(const StatementScope&) = delete;
    ~StatementScope();

   private:
    SessionTransaction& owner_;
    TimerId timer_id_ = 0;
  };

  SessionTransaction(LoopContext& loop, SessionSettings& settings, SessionServices& services,
                     SessionClient& client);

  // Reads the clock for statement_timestamp(), and for now() if this is a transaction's first call.
  void update_timestamps();
  [[nodiscard]] FormatContext get_format_context() const;
  FunctionContext create_function_context();
  [[nodiscard]] int64_t get_statement_timestamp() const { return statement_timestamp_; }
  void set_statement_timestamp(int64_t timestamp) { statement_timestamp_ = timestamp; }
  [[nodiscard]] int64_t get_transaction_timestamp() const {
    return transaction_timestamp_.value_or(statement_timestamp_);
  }
  void set_transaction_timestamp(int64_t timestamp) { transaction_timestamp_ = timestamp; }
  // Follows a statement of a routine. The next one shares only the cancellation and the timeout.
  void end_nested_statement() {
    ++statement_number_;
    has_lowered_isolation_level_ = false;
  }
  // Counts the StatementScopes and the statements of routines.
  [[nodiscard]] uint64_t get_statement_number() const { return statement_number_; }
  [[nodiscard]] bool is_in_statement() const { return is_in_statement_; }
  // Whether the transaction has started a plan.
  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] IsolationLevel get_isolation_level() const;
  // Runs the rest of the client statement under READ COMMITTED.
  void lower_isolation_level() { has_lowered_isolation_level_ = true; }
  void restore_isolation_level() { has_lowered_isolation_level_ = false; }
  // Whether all statements share one snapshot.
  [[nodiscard]] bool is_repeatable_read() const {
    return get_isolation_level() != IsolationLevel::kReadCommitted;
  }
  // Throws 25006, naming `command`, in a read-only transaction, and 55000 unless
  // IdReservation::allows_write.
  void check_writable(std::string_view command) const;
  DistributedTransaction& get_distributed_transaction() { return *transaction_; }
  IdReservation& get_id_reservation() { return transaction_->get_id_reservation(); }
  TransactionSpeculation& get_speculation() { return speculation_; }
  CacheValidation& get_cache_validation() { return cache_validation_; }
  // Each commit invalidates the caches of the entries that `catalog` has changed.
  void set_catalog(const CatalogStore& catalog) { catalog_ = &catalog; }
  // Makes the commit invalidate all cached entries of all coordinators.
  void record_catalog_replacement() { replaces_catalog_ = true; }

  // Sets the innermost savepoint for later statements; 0 means none.
  void set_savepoint(uint32_t savepoint_id, uint32_t subtransaction_id) {
    savepoint_id_ = savepoint_id;
    subtransaction_id_ = subtransaction_id;
  }
  // The same for the innermost UndoScope, which outlives the savepoints within it. Returns the
  // previous id.
  uint32_t exchange_undo_savepoint(uint32_t savepoint_id) {
    return std::exchange(undo_savepoint_id_, savepoint_id);
  }
  [[nodiscard]] bool has_savepoint() const { return savepoint_id_ != 0 || undo_savepoint_id_ != 0; }
  // Calls StatementDriver::begin_statement, or throws if the client statement is canceled.
  // `level` replaces the transaction's isolation level.
  void begin_statement(bool is_last_statement = false,
                       std::optional<IsolationLevel> level = std::nullopt);
  // The same for a statement that gets 55P03 instead of waiting for a lock.
  void begin_statement_without_waits();
  // Calls StatementDriver::resume_statement.
  void resume_statement(const StatementRecord& state);
  // Begins a statement, and takes the transaction's snapshot if all of its statements share one.
  Task<> fix_snapshot();
  // Begins a statement that runs `plan`.
  std::unique_ptr<StatementExecution> start_plan(
      std::shared_ptr<const StatementPlan> plan, Row parameters, bool is_last_statement = false,
      std::optional<IsolationLevel> level = std::nullopt);
  // Runs `plan` in the current statement, with its requests going through `dispatcher`.
  // `allows_whole_statement` is as in ExecutionOptions.
  std::unique_ptr<StatementExecution> start_execution(std::shared_ptr<const StatementPlan> plan,
                                                      Row parameters, ShardDispatcher& dispatcher,
                                                      bool allows_whole_statement = true);
  // Runs `plan` to its end and returns its first row, if any.
  Task<std::optional<Row>> run_plan(std::shared_ptr<const StatementPlan> plan, Row parameters = {},
                                    std::optional<IsolationLevel> level = std::nullopt);
  // Like run_plan, but in a separate transaction that sees all committed data.
  Task<std::optional<Row>> run_plan_separately(std::shared_ptr<const StatementPlan> plan,
                                               Row parameters);
  // The same, but returns all rows. It reads at `snapshot` unless that is 0. Its commit invalidates
  // the caches of `changed_keys`.
  Task<std::vector<Row>> read_rows_separately(std::shared_ptr<const StatementPlan> plan,
                                              Row parameters, Timestamp snapshot = 0,
                                              ChangedKeys changed_keys = {});
  // Runs the query `plan` within the current statement, at the snapshot of its REPEATABLE READ or
  // SERIALIZABLE transaction. The transaction must not have written the plan's tables.
  Task<std::vector<Row>> read_rows_at_snapshot(std::shared_ptr<const StatementPlan> plan,
                                               Row parameters);

  // Runs `task`. Its constraint violation can come from a transaction that has taken over a lost
  // lock of this one, and is then replaced by 40001.
  template <typename Result>
  Task<Result> verify_violations(Task<Result> task) {
    std::exception_ptr violation;
    try {
      co_return co_await std::move(task);
    } catch (const SqlError& error) {
      if (!format_sqlstate(error.sqlstate).starts_with("23")) throw;
      violation = std::current_exception();
    }
    co_await transaction_->verify_participants();
    std::rethrow_exception(violation);
  }

  // Both end the transaction, also when they throw. Its executions must have been destroyed.
  Task<> commit_transaction();
  void abort_transaction();
  // Follows TransactionSpeculation::begin_rerun. Returns when the shards have undone the last run.
  Task<> wait_before_rerun();

  void cancel_statement(SqlError error);
  // Throws if the client statement is canceled before `duration` has passed.
  Task<> sleep_for(Duration duration);
  // Returns after a notification of `queue` or a short timeout. Throws if the statement is
  // canceled.
  Task<> wait_on_queue(WaitQueue& queue);
  // Like RealTimeOrder::wait_for_bound, with the cancellation of the client statement.
  Task<QuorumValues> wait_for_bound(RoundNumber round) {
    return transaction_->get_order().wait_for_bound(round, &cancellation_);
  }
  // Returns after wake_session or at `deadline`. Throws if the statement is canceled.
  Task<> wait_for_wakeup(TimePoint deadline);
  void wake_session() { wakeup_.notify_all(); }
  // Another transaction waits for a lock of this session, or is about to. Calls wake_session.
  void record_blocked_waiter() {
    ++blocked_waiter_count_;
    wake_session();
  }
  [[nodiscard]] uint64_t get_blocked_waiter_count() const { return blocked_waiter_count_; }
  // The request for a table lock that the statement is waiting for, or null.
  [[nodiscard]] const QueuedLockRequest* get_queued_request() const { return queued_request_; }
  void set_queued_request(const QueuedLockRequest* request) { queued_request_ = request; }
  // Returns lock_timeout, less the time for which that request has waited on the loop.
  [[nodiscard]] Duration get_lock_timeout() const;
  // Lets other sessions run, and throws if the client statement is canceled by then.
  Task<> yield_thread();

  void throw_if_canceled() const;
  [[nodiscard]] const SqlError* find_cancellation() const { return cancellation_.get(); }
  [[nodiscard]] bool is_canceled() const { return cancellation_ != nullptr; }
  [[nodiscard]] const SessionSettings& get_settings() const { return settings_; }

 private:
  void begin_statement(bool is_last_statement, IsolationLevel level, Duration lock_timeout);
  void clear_cancellation();

  LoopContext& loop_;
  SessionSettings& settings_;
  SessionServices& services_;
  SessionClient& client_;
  std::unique_ptr<DistributedTransaction> transaction_;
  TransactionSpeculation speculation_{*this, client_, loop_.event_loop};
  CacheValidation cache_validation_{loop_, *this, client_};
  const CatalogStore* catalog_ = nullptr;
  bool replaces_catalog_ = false;
  // Not null while run_plan_separately runs.
  std::unique_ptr<DistributedTransaction> separate_transaction_;
  bool has_started_ = false;
  // A rollback has replaced the last abort: see TransactionSpeculation::get_rerun_savepoint_id.
  bool has_rerun_rollback_ = false;
  uint32_t savepoint_id_ = 0;
  uint32_t subtransaction_id_ = 0;
  uint32_t undo_savepoint_id_ = 0;
  std::optional<int64_t> transaction_timestamp_;
  int64_t statement_timestamp_ = 0;
  bool is_in_statement_ = false;
  bool has_lowered_isolation_level_ = false;
  uint64_t statement_number_ = 0;
  std::unique_ptr<SqlError> cancellation_;
  WaitQueue canceled_;
  WaitQueue wakeup_;
  uint64_t blocked_waiter_count_ = 0;
  const QueuedLockRequest* queued_request_ = nullptr;
};

}  // namespace tessera
