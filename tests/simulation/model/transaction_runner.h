#pragma once

#include "simulation/cluster/sql_client.h"
#include "simulation/cluster/traffic_monitor.h"
#include "simulation/model/transaction_generator.h"

namespace tessera::model {

// What all clients of one run share.
struct RunContext {
  // Appends a line with the current time to a transaction's trace, and logs it.
  void trace_event(size_t transaction_index, std::string_view text);
  // Converts the result of a statement that returns the rows with `keys`.
  [[nodiscard]] RowStates parse_rows(const std::vector<RowKey>& keys, const TextRows& rows) const;

  Simulator& simulator;
  RandomSource random;
  PathCounts& path_counts;
  History history;
  // The responses that are wrong whatever other transactions did, by transaction index.
  std::map<size_t, std::string> invalid_responses;
};

// Sends one script in random batches, each a query string or a pipeline, and records the responses.
// After an error inside a savepoint, it rolls back to the savepoint and continues at its RELEASE.
class TransactionRunner {
 public:
  TransactionRunner(RunContext& context, SqlClient& client, TransactionScript script)
      : context_(context),
        client_(client),
        script_(std::move(script)),
        transaction_(context.history.transactions[script_.transaction_index]) {}

  Task<> run_script();

 private:
  struct Savepoint {
    size_t statement_index = 0;
    size_t own_write_count = 0;
  };

  // These three return false after an error.
  Task<bool> run_control_query(std::string text);
  Task<bool> run_batch(size_t end_index);
  Task<bool> recover_at_savepoint();
  Task<> run_statements();
  Task<> send_batch(std::span<const Statement> statements);
  void record_result(const SqlClient::StatementResult& result);
  void record_error(const SqlError& error);
  void record_transaction_id(const std::string& transaction_id);
  void report_response(std::string description);
  void trace_event(std::string_view text) { context_.trace_event(script_.transaction_index, text); }

  RunContext& context_;
  SqlClient& client_;
  TransactionScript script_;
  Transaction& transaction_;
  // The first statement without a result.
  size_t next_index_ = 0;
  // The snapshot of the next read is taken after this time.
  Duration min_snapshot_time_{};
  std::vector<int> own_write_ids_;
  std::vector<Savepoint> savepoints_;
};

}  // namespace tessera::model
