#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "coordinator/execution/speculation/speculation_policy.h"
#include "runtime/event_loop.h"
#include "sql/executor/statement_execution.h"

namespace tessera {

class SessionClient;
class SessionTransaction;

// The speculative increments of a session's current transaction
// (transaction/participant/speculation/README.md).
//
// Invariant: while there are any, the transaction has no savepoint, and each statement that has
// completed since the first one is a locked write that has affected a row.
//
// A non-interactive transaction has run within one protocol cycle, and has had no effect that an
// abort leaves behind. Its increments need no table option, and can be in a routine. Such hidden
// increments are never revalidated: the cycle runs again instead.
class TransactionSpeculation {
 public:
  TransactionSpeculation(SessionTransaction& transaction, SpeculationPolicy& policy,
                         SessionClient& client, EventLoop& loop)
      : transaction_(transaction), policy_(policy), client_(client), loop_(loop) {}
  TransactionSpeculation(const TransactionSpeculation&) = delete;
  TransactionSpeculation& operator=(const TransactionSpeculation&) = delete;
  ~TransactionSpeculation() { cancel_window_timer(); }

  // Precedes a cycle that starts outside a transaction. Each run starts its timeouts again.
  void begin_non_interactive(Duration statement_timeout, Duration lock_timeout);
  // Whether the run that follows the current one may speculate too.
  [[nodiscard]] bool allows_hidden_rerun() const {
    return is_window_expired_ && hidden_rerun_budget_ > 0;
  }
  // Follows the abort of a run for which that was true.
  void begin_hidden_rerun() {
    is_non_interactive_ = true;
    --hidden_rerun_budget_;
  }
  [[nodiscard]] bool is_non_interactive() const { return is_non_interactive_; }
  // Precedes output, a savepoint, or an effect that outlasts an abort. Throws make_rerun_error if
  // there are hidden increments.
  void require_interactive();
  // Throws make_rerun_error if the first hidden increment is older than kHiddenWindowTimeout.
  void throw_if_window_expired() const;
  // Precedes a commit, or a routine's ROLLBACK, after which an error cannot cause a rerun.
  void close_window();
  // Whether the cycle may run again after `error`.
  [[nodiscard]] bool allows_rerun(const SqlError& error) const;

  [[nodiscard]] bool has_increments() const { return !increments_.empty(); }
  [[nodiscard]] bool has_hidden_increments() const { return is_cycle_held_ && has_increments(); }
  // Returns whether the next statement may speculate. `is_nested` says that a routine runs it.
  bool try_speculate(const StatementPlan& plan, bool is_nested, bool is_last_statement);
  // A write after a speculative increment must not commit before its row count is known, and rows
  // that fill a held output buffer cause a rerun.
  [[nodiscard]] bool allows_commit_in_statement(const StatementPlan& plan) const {
    return !has_increments() && !(is_cycle_held_ && plan.returns_rows());
  }
  // False if the next statements must run one at a time.
  [[nodiscard]] bool allows_statement_group() const;

  // True if the transaction has run a statement that could have speculated. require_exclusive_locks
  // has no effect otherwise.
  [[nodiscard]] bool has_candidates() const { return !writes_.empty(); }
  // Precedes anything whose result can depend on the exclusive locks of the incremented rows.
  // Replaces the increments with ordinary updates, and throws 40001 if a result changes.
  Task<> require_exclusive_locks();
  // True after that has thrown. Increments can then be missing, so the transaction must abort.
  [[nodiscard]] bool has_failed_revalidation() const {
    return has_increments() && !has_candidates();
  }

  // Follows each batch of results of a statement for which try_speculate was true.
  void record_results(const std::shared_ptr<const StatementPlan>& plan, const Row& parameters,
                      const RowBatch& batch);
  // Follows a statement that is not kOrderDependent, and has affected a row.
  void record_locked_write(const StatementPlan& plan);
  // The client gets 40P01.
  void record_deadlock();
  void end_transaction(bool is_commit);

 private:
  struct SpeculativeIncrement {
    std::shared_ptr<const StatementPlan> plan;
    Row parameters;
    std::optional<Row> returned_row{};
  };
  struct LockedWrite {
    SpeculationTraits traits;
    RelationId relation_id = 0;
    bool is_insert = false;
  };

  Task<> revalidate_increments();
  // Returns whether the statement has the same result under the exclusive lock.
  Task<bool> repeat_statement(const SpeculativeIncrement& increment);
  void expire_window();
  void cancel_window_timer();
  void forbid_rerun();
  void record_commit();
  void record_error();

  SessionTransaction& transaction_;
  SpeculationPolicy& policy_;
  SessionClient& client_;
  EventLoop& loop_;
  TimerId window_timer_id_ = 0;
  int hidden_rerun_budget_ = 0;
  bool is_window_expired_ = false;
  bool is_non_interactive_ = false;
  // SessionClient::try_hold_cycle has succeeded. All increments then count as hidden.
  bool is_cycle_held_ = false;
  std::vector<SpeculativeIncrement> increments_;
  // The consecutive locked writes from the first kIncrement on, even if none was speculative.
  std::vector<LockedWrite> writes_;
};

}  // namespace tessera
