#pragma once

#include <optional>
#include <set>

#include "common/sql_error.h"
#include "simulation/model/history.h"
#include "simulation/model/workload_options.h"

namespace tessera::model {

// One SQL statement, and what the model expects of it.
struct Statement {
  enum class Kind : uint8_t {
    kOrdinary,
    kSnapshotRead,
    kSavepoint,
    kRollbackToSavepoint,
    kReleaseSavepoint,
    kTransactionIdQuery,
    // It must not succeed.
    kInvalid,
  };

  // "@" precedes each number that the extended protocol sends as a parameter.
  std::string text;
  Kind kind = Kind::kOrdinary;
  std::vector<int> write_ids;
  // The rows that it returns, as (table number, id, amount, write ids or tally).
  std::vector<RowKey> returned_keys;
  // The count in its command tag.
  std::optional<size_t> expected_row_count;
  // The errors that it can cause, at once or at the commit, besides those of faults and conflicts.
  std::set<SqlState> possible_errors;
};

// Generates the statements of one transaction, and adds their writes to the history.
class StatementGenerator {
 public:
  StatementGenerator(RandomSource& random, const WorkloadOptions& options, History& history,
                     int transaction_index)
      : random_(random),
        options_(options),
        history_(history),
        transaction_index_(transaction_index) {}

  // These three return statements whose deltas add up to 0.
  Statement draw_single_statement_transfer();
  std::vector<Statement> draw_transfer();
  // Copies all rows of the temporary table `staging`, so a transaction can do this only once.
  std::vector<Statement> draw_staged_transfer();

  // Returns a write of several rows, one of which makes the statement or the commit fail.
  Statement draw_violation();
  // Returns a change of `venues` or `bookings`, of which only the constraints are checked.
  Statement draw_booking_change();
  // Returns a statement that locks, moves or reinserts rows, and changes nothing in the model.
  Statement draw_neutral_statement();
  Statement draw_read();
  [[nodiscard]] Statement make_full_read() const;

 private:
  // By row id.
  using Deltas = std::map<int, int>;

  Table draw_table();
  [[nodiscard]] int get_row_count(Table table) const;
  std::vector<int> draw_ids(Table table);
  Deltas draw_balanced_deltas(Table table);
  std::string draw_condition(Table table, const std::vector<int>& ids);
  Statement register_write(Table table, const Deltas& deltas);
  Statement draw_write(Table table, const Deltas& deltas, bool allows_returning = true);
  std::string draw_account_write(const Deltas& deltas, int write_id);
  void draw_counter_write(const Deltas& deltas, Statement& statement);
  std::string draw_entry_write(const Deltas& deltas, int write_id);

  RandomSource& random_;
  const WorkloadOptions& options_;
  History& history_;
  int transaction_index_;
};

}  // namespace tessera::model
