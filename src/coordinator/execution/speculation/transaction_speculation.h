#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "sql/executor/statement_execution.h"

namespace tessera {

class SessionClient;
class SessionTransaction;

// The speculative increments of a session's current transaction
// (transaction/participant/speculation/README.md).
//
// Invariant: while there are any, the transaction has no savepoint, and each statement that has
// completed since the first one is a locked write. Only the last of those can have matched no row.
// Whether a statement speculates depends only on what this session has run.
//
// A non-interactive transaction has run within one protocol cycle, and has had no effect that an
// abort leaves behind. Its increments need no table option, and can be in a routine. Such hidden
// increments are never revalidated: the cycle runs again instead.
class TransactionSpeculation {
 public:
  TransactionSpeculation(SessionTransaction& transaction, SessionClient& client, EventLoop& loop)
      : transaction_(transaction), client_(client), loop_(loop) {}
  TransactionSpeculation(const TransactionSpeculation&) = delete;
  TransactionSpeculation& operator=(const TransactionSpeculation&) = delete;

  // Precedes a cycle that starts outside a transaction.
  void begin_non_interactive() { run_ = {.is_non_interactive = true}; }
  [[nodiscard]] bool is_non_interactive() const { return run_.is_non_interactive; }
  // Precedes output, a savepoint, or an effect that outlasts an abort. Throws make_rerun_error if
  // there are hidden increments.
  void require_interactive();
  // NOWAIT or SKIP LOCKED is waiting for a row of this transaction. Makes it run again, if its
  // increments are hidden and it has not yielded too often.
  void yield_to_probe();
  // Throws make_rerun_error if that has ended the current run.
  void throw_if_yielding() const;
  // Precedes a commit, or a routine's ROLLBACK, after which an error cannot cause a rerun.
  void close_window();
  // Whether the cycle may run again after `error`.
  [[nodiscard]] bool allows_rerun(const SqlError& error) const;
  // Requires that. Calls `abort_transaction`, and decides whether the next run speculates.
  void begin_rerun(const SqlError& error, absl::FunctionRef<void()> abort_transaction);
  // See StatementOptions.
  [[nodiscard]] Timestamp get_first_run_time() const {
    return run_.conflict_count > 0 ? run_.first_run_time : 0;
  }

  [[nodiscard]] bool has_increments() const { return increment_count_ > 0; }
  [[nodiscard]] bool has_hidden_increments() const {
    return run_.is_cycle_held && has_increments();
  }
  // Returns whether the next statement speculates. `is_nested` says that a routine runs it.
  bool try_speculate(const StatementPlan& plan, bool is_nested, bool is_last_statement);
  // A write after a speculative increment must not commit before its row count is known, and rows
  // that fill a held output buffer cause a rerun.
  [[nodiscard]] bool allows_commit_in_statement(const StatementPlan& plan) const {
    return !has_increments() && !(run_.is_cycle_held && plan.returns_rows());
  }
  // False if the next statements must run one at a time.
  [[nodiscard]] bool allows_statement_group() const;

  // True if the transaction has run a statement that could have speculated. require_exclusive_locks
  // has no effect otherwise.
  [[nodiscard]] bool has_candidates() const { return !candidates_.empty(); }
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
  void record_locked_write(const StatementPlan& plan, bool is_nested);
  // Follows one that has affected none. No lock protects the absence of that row, so the result
  // stands only if an error ends the transaction before its next statement. Returns false if the
  // caller must call require_exclusive_locks at once, because the client can see the result.
  bool try_defer_unmatched_write();
  // Whether even a locked write needs require_exclusive_locks, for that reason.
  [[nodiscard]] bool has_unmatched_write() const { return has_unmatched_write_; }
  void end_transaction(bool is_commit);

 private:
  // What ends when the transaction can no longer run again.
  struct Run {
    bool is_non_interactive = false;
    // SessionClient::try_hold_cycle has succeeded. All increments then count as hidden.
    bool is_cycle_held = false;
    bool is_window_closed = false;
    bool is_yielding = false;
    // The earlier runs that have ended for a lock probe, and for a deadlock or a changed row.
    int yield_count = 0;
    int conflict_count = 0;
    Timestamp first_run_time = 0;
  };
  struct SpeculativeIncrement {
    std::shared_ptr<const StatementPlan> plan;
    Row parameters;
    std::optional<Row> returned_row{};
  };
  struct Candidate {
    uint64_t statement_hash = 0;
    bool has_table_option = false;
    // It can speculate only in a non-interactive transaction.
    bool is_hidden = false;

    bool operator==(const Candidate&) const = default;
  };

  [[nodiscard]] bool is_hidden(const StatementPlan& plan, bool is_nested) const;
  void add_exclusive_statement(uint64_t statement_hash);
  Task<> revalidate_increments();
  // Returns whether the statement has the same result under the exclusive lock.
  Task<bool> repeat_statement(const SpeculativeIncrement& increment);
  void forbid_rerun();

  SessionTransaction& transaction_;
  SessionClient& client_;
  EventLoop& loop_;
  Run run_;
  size_t increment_count_ = 0;
  // Those that are not hidden.
  std::vector<SpeculativeIncrement> increments_;
  // The distinct increments since the last order-dependent statement, speculative or not.
  absl::InlinedVector<Candidate, 2> candidates_;
  bool has_unmatched_write_ = false;
  // The increments whose last transaction in this session has needed the exclusive lock.
  absl::flat_hash_set<uint64_t> exclusive_statement_hashes_;
};

}  // namespace tessera
