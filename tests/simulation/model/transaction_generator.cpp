#include "simulation/model/transaction_generator.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "simulation/model/schema.h"

namespace tessera::model {
namespace {

using Ending = TransactionScript::Ending;
using Kind = Statement::Kind;

constexpr int kMaxSavepointDepth = 2;

class TransactionGenerator {
 public:
  TransactionGenerator(RandomSource& random, const WorkloadOptions& options, History& history)
      : random_(random),
        options_(options),
        history_(history),
        script_{.transaction_index = static_cast<int>(history.transactions.size())},
        transaction_(history.transactions.emplace_back()),
        generator_(random, options, history, script_.transaction_index) {}

  TransactionScript draw_transaction() {
    if (random_.draw_boolean(options_.snapshot_isolation_percentage)) {
      transaction_.isolation = random_.draw_boolean(options_.serializable_percentage)
                                   ? Isolation::kSerializable
                                   : Isolation::kRepeatableRead;
    }
    draw_settings();
    if (random_.draw_boolean(15)) {
      add_statement(generator_.draw_read());
      return std::move(script_);
    }
    if (random_.draw_boolean(25)) {
      add_statement(generator_.draw_single_statement_transfer());
    } else {
      if (random_.draw_boolean(65)) begin_block();
      add_parts(/*savepoint_depth=*/0);
      if (random_.draw_boolean(options_.temporary_table_percentage)) add_staged_transfer();
      end_block();
    }
    if (random_.draw_boolean(25)) draw_reservation();
    return std::move(script_);
  }

  TransactionScript draw_schema_change() {
    draw_settings();
    // Another client can change the same index.
    script_.possible_errors.insert(
        {SqlState::kObjectNotInPrerequisiteState, SqlState::kDuplicateTable});
    if (!options_.has_blocking_schema_changes || random_.draw_boolean(30)) {
      add_statement({.text = draw_concurrent_schema_change(random_)});
      return std::move(script_);
    }
    const std::vector<std::string> texts =
        absl::StrSplit(draw_transactional_schema_change(random_), "; ");
    if (texts[0].starts_with("LOCK") || random_.draw_boolean(40)) begin_block();
    for (const std::string& text : texts) add_statement({.text = text});
    if (random_.draw_boolean(40)) add_parts(/*savepoint_depth=*/0);
    end_block();
    return std::move(script_);
  }

 private:
  void add_statement(Statement statement) { script_.statements.push_back(std::move(statement)); }

  // Returns milliseconds, or 0 for no timeout.
  int draw_timeout(SqlState error) {
    if (!random_.draw_boolean(options_.timeout_percentage)) return 0;
    script_.possible_errors.insert(error);
    return 1 + random_.draw_below(random_.draw_element({3, 20, 200}));
  }

  void draw_settings() {
    const int lock_timeout = draw_timeout(SqlState::kLockNotAvailable);
    const int statement_timeout = draw_timeout(SqlState::kQueryCanceled);
    script_.setup_query = fmt::format(
        "SET default_transaction_isolation = '{}'; SET tessera.parallel_commit = {};"
        " SET lock_timeout = {}; SET statement_timeout = {}",
        kIsolationNames[static_cast<int>(transaction_.isolation)], random_.draw_boolean(85),
        lock_timeout, statement_timeout);
  }

  // The home shard is that of the first write, or an arbitrary one.
  void draw_reservation() {
    script_.reservation_query = "SELECT tessera_next_xact_id()";
    if (transaction_.write_ids.empty() || random_.draw_boolean(30)) return;
    const RowKey key = history_.writes[transaction_.write_ids[0]].deltas.begin()->first;
    script_.reservation_query = fmt::format("SELECT tessera_next_xact_id('{}', {})",
                                            kTableNames[static_cast<int>(key.table)], key.id);
  }

  void begin_block() {
    add_statement({.text = "BEGIN"});
    script_.ending = random_.draw_boolean(90)
                         ? Ending::kCommit
                         : random_.draw_element({Ending::kRollback, Ending::kDisconnect});
  }

  void end_block() {
    if (script_.ending == Ending::kCommit) add_statement({.text = "COMMIT"});
    if (script_.ending == Ending::kRollback) add_statement({.text = "ROLLBACK"});
  }

  void add_parts(int savepoint_depth) {
    for (int count = 1 + random_.draw_below(savepoint_depth == 0 ? 4 : 2); count > 0; --count) {
      if (script_.ending != Ending::kImplicitCommit && savepoint_depth < kMaxSavepointDepth &&
          random_.draw_boolean(options_.savepoint_percentage)) {
        add_savepoint(savepoint_depth + 1);
      } else if (random_.draw_boolean(options_.read_percentage)) {
        add_statement(generator_.draw_read());
      } else if (random_.draw_boolean(options_.constraint_percentage)) {
        add_statement(random_.draw_boolean(30) ? generator_.draw_violation()
                                               : generator_.draw_booking_change());
      } else if (random_.draw_boolean(8)) {
        add_statement(generator_.draw_neutral_statement());
      } else if (random_.draw_boolean(10)) {
        add_statement({.text = "SELECT txid_current()", .kind = Kind::kTransactionIdQuery});
      } else {
        for (Statement& statement : generator_.draw_transfer()) add_statement(std::move(statement));
      }
    }
  }

  void add_savepoint(int depth) {
    const size_t first_write_id = history_.writes.size();
    add_statement({.text = "SAVEPOINT nested", .kind = Kind::kSavepoint});
    add_parts(depth);
    if (random_.draw_boolean(40)) {
      add_statement({.text = "ROLLBACK TO nested", .kind = Kind::kRollbackToSavepoint});
      for (size_t id = first_write_id; id < history_.writes.size(); ++id) {
        history_.writes[id].is_rolled_back = true;
      }
      if (random_.draw_boolean(30)) add_parts(depth);
    }
    add_statement({.text = "RELEASE nested", .kind = Kind::kReleaseSavepoint});
  }

  void add_staged_transfer() {
    script_.setup_query =
        "RESET ALL; "
        "CREATE TEMPORARY TABLE IF NOT EXISTS staging (account_id int, amount int, write_id int)"
        " ON COMMIT DELETE ROWS; " +
        script_.setup_query;
    for (Statement& statement : generator_.draw_staged_transfer())
      add_statement(std::move(statement));
  }

  RandomSource& random_;
  const WorkloadOptions& options_;
  History& history_;
  TransactionScript script_;
  Transaction& transaction_;
  StatementGenerator generator_;
};

}  // namespace

TransactionScript draw_transaction(RandomSource& random, const WorkloadOptions& options,
                                   History& history) {
  return TransactionGenerator(random, options, history).draw_transaction();
}

TransactionScript draw_schema_change(RandomSource& random, const WorkloadOptions& options,
                                     History& history) {
  return TransactionGenerator(random, options, history).draw_schema_change();
}

}  // namespace tessera::model
