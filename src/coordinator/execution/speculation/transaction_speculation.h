#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/exclusive_increments.h"
#include "runtime/event_loop.h"
#include "sql/executor/statement_execution.h"

namespace tessera {

class SessionClient;
class SessionTransaction;
struct StatementContext;

// The speculative increments of a session's current transaction
// (transaction/participant/speculation/README.md).
//
// Invariant: while there are any, each step since the first one is a locked write or a computation.
// Only the last of those writes can have matched no row. Whether a statement speculates depends
// only on what this session has run.
//
// A non-interactive transaction can run again without a client's knowledge: from the start of its
// protocol cycle, or from a rerun point of its routine. It has had no effect that an abort leaves
// behind. Its increments need no table option, and can be in any statement. Such hidden increments
// are never revalidated: the transaction runs again instead.
class TransactionSpeculation {
 public:
  TransactionSpeculation(SessionTransaction& transaction, SessionClient& client, EventLoop& loop)
      : transaction_(transaction), client_(client), loop_(loop) {}
  TransactionSpeculation(const TransactionSpeculation&) = delete;
  TransactionSpeculation& operator=(const TransactionSpeculation&) = delete;

  // Precedes a cycle that starts outside a transaction.
  void begin_non_interactive();
  // Follows COMMIT or ROLLBACK in a routine. Only a rerun point allows hidden increments then.
  void begin_in_routine() { run_ = {.is_non_interactive = true, .is_in_routine = true}; }
  // Returns the number of a new point from which the caller can run that transaction again, or 0 if
  // an abort would undo one of its earlier steps.
  uint64_t try_set_rerun_point();
  [[nodiscard]] bool is_rerun_point(uint64_t number) const { return run_.rerun_point == number; }
  // Throws make_rerun_error if the transaction depends on that point.
  void remove_rerun_point(uint64_t number);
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
  // Throws make_rerun_error for a failed attempt whose hidden increments no undo can withdraw.
  [[noreturn]] void rerun_after_conflict();
  // Whether the transaction may run again after `error`.
  [[nodiscard]] bool allows_rerun(const SqlError& error) const;
  // Requires that. Calls `abort_transaction`, and decides whether the next run speculates.
  void begin_rerun(const SqlError& error, absl::FunctionRef<void()> abort_transaction);
  // If not 0, the transaction has a reserved id. It runs again after a rollback to this savepoint,
  // because an abort would use up the id.
  [[nodiscard]] uint32_t get_rerun_savepoint_id() const { return run_.savepoint_id; }
  [[nodiscard]] bool is_beginning_rerun() const { return is_beginning_rerun_; }
  // These two are for StatementOptions.
  [[nodiscard]] bool hides_increments() const { return run_.hides_increments; }
  [[nodiscard]] Timestamp get_first_run_time() const {
    return run_.conflict_count > 0 ? run_.first_run_time : 0;
  }

  [[nodiscard]] size_t count_increments() const;
  [[nodiscard]] bool has_increments() const { return count_increments() > 0; }
  [[nodiscard]] bool has_hidden_increments() const {
    return run_.hides_increments && has_increments();
  }
  // Whether a plan with `traits` can start without require_exclusive_locks.
  [[nodiscard]] bool allows_plan(const SpeculationTraits& traits) const;
  // Returns whether the next statement speculates, and counts its increments otherwise.
  bool try_speculate(const StatementPlan& plan, const StatementContext& level,
                     bool is_last_statement);
  // The same without counting. Returns nothing if the statement, which has increments, speculates.
  std::optional<ExclusiveReason> find_exclusive_reason(const StatementPlan& plan,
                                                       const StatementContext& level,
                                                       bool is_last_statement);
  // A write after a speculative increment must not commit before its row count is known, and rows
  // that fill a held output buffer cause a rerun.
  [[nodiscard]] bool allows_commit_in_statement(const StatementPlan& plan) const {
    return !has_increments() && !(run_.hides_increments && plan.returns_rows());
  }
  // False if a statement with `traits` must not run in a statement group.
  [[nodiscard]] bool allows_statement_group(const SpeculationTraits& traits) const;

  // True if the transaction has run a statement that has speculated or could have. The next two
  // methods have no effect otherwise.
  [[nodiscard]] bool has_window() const { return !candidates_.empty() || has_increments(); }
  // require_exclusive_locks for a step within a statement, which no revalidation can interrupt.
  void record_order_dependence();
  // Precedes anything whose result can depend on the exclusive locks of the incremented rows.
  // Replaces the increments with ordinary updates, and throws 40001 if a result changes.
  Task<> require_exclusive_locks();
  // True after that has thrown. Increments can then be missing, so the transaction must abort.
  [[nodiscard]] bool has_failed_revalidation() const { return is_revalidating_; }

  // Precedes the rollback of a routine's subtransaction, at whose start has_window was
  // `had_window`. No lock protects the handled error. So it ends a window that has started in the
  // subtransaction, and depends on the order of an earlier one.
  void record_handled_error(bool had_window);

  // Follows each batch of results of a statement for which try_speculate was true.
  void record_results(const std::shared_ptr<const StatementPlan>& plan, const Row& parameters,
                      const RowBatch& batch);
  // Follows a write that is not kOrderDependent, and has affected a row.
  void record_locked_write(const StatementPlan& plan, bool is_nested);
  // Follows one that has affected none. No lock protects the absence of that row, so the result
  // stands only if an error ends the transaction before its next statement. Returns false if the
  // caller must call require_exclusive_locks at once, because the client can see the result.
  bool try_defer_unmatched_write();
  // Follows a successful statement group, for which find_exclusive_reason has returned `reason`.
  void record_group_member(const StatementPlan& plan, std::optional<ExclusiveReason> reason);
  // Implements SessionServices::record_write.
  void record_compound_write(const StatementPlan& plan, bool is_increment, bool is_locked);
  void end_transaction(bool is_commit);

 private:
  // What ends when the transaction can no longer run again.
  struct Run {
    bool is_non_interactive = false;
    // Only a routine can run it again, from `rerun_point` unless that is 0.
    bool is_in_routine = false;
    // It is certain that the transaction can run again. All increments then count as hidden.
    bool hides_increments = false;
    bool is_window_closed = false;
    bool is_yielding = false;
    bool has_conflict = false;
    uint32_t savepoint_id = 0;
    uint64_t rerun_point = 0;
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
  // Whether a step can be examined while its statement runs: see record_order_dependence.
  [[nodiscard]] bool allows_compound_steps() const {
    return run_.is_non_interactive && (run_.hides_increments || !has_increments());
  }
  void add_exclusive_statements();
  void add_exclusive_statement(uint64_t statement_hash);
  Task<> revalidate_increments();
  // Returns whether the statement has the same result under the exclusive lock.
  Task<bool> repeat_statement(const SpeculativeIncrement& increment);
  void forbid_rerun();

  SessionTransaction& transaction_;
  SessionClient& client_;
  EventLoop& loop_;
  Run run_;
  uint64_t last_rerun_point_ = 0;
  bool is_beginning_rerun_ = false;
  bool is_revalidating_ = false;
  // Those that are not hidden.
  std::vector<SpeculativeIncrement> increments_;
  // The distinct increments since the last order-dependent statement, speculative or not.
  absl::InlinedVector<Candidate, 2> candidates_;
  bool has_unmatched_write_ = false;
  // The increments whose last transaction in this session has needed the exclusive lock.
  absl::flat_hash_set<uint64_t> exclusive_statement_hashes_;
};

}  // namespace tessera
