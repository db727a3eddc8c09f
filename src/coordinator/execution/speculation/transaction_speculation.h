#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "coordinator/execution/speculation/speculation_policy.h"
#include "sql/executor/statement_execution.h"

namespace tessera {

class SessionTransaction;

// The speculative increments of a session's current transaction
// (transaction/participant/speculation/README.md).
//
// Invariant: while there are any, the transaction has no savepoint, and each statement that has
// completed since the first one is a locked write that has affected a row.
class TransactionSpeculation {
 public:
  TransactionSpeculation(SessionTransaction& transaction, SpeculationPolicy& policy)
      : transaction_(transaction), policy_(policy) {}

  [[nodiscard]] bool has_increments() const { return !increments_.empty(); }
  [[nodiscard]] bool allows_speculation(const StatementPlan& plan) const;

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

  // Follows each batch of results of a statement for which allows_speculation was true.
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
  void record_commit();
  void record_error();

  SessionTransaction& transaction_;
  SpeculationPolicy& policy_;
  std::vector<SpeculativeIncrement> increments_;
  // The consecutive locked writes from the first kIncrement on, even if none was speculative.
  std::vector<LockedWrite> writes_;
};

}  // namespace tessera
