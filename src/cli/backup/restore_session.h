#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>

#include "cli/sql_connection.h"

namespace tessera::backup {

// A session whose transactions commit exactly once, also if a node fails meanwhile.
class RestoreSession {
 public:
  explicit RestoreSession(std::string database_name) : database_name_(std::move(database_name)) {}

  // Calls `run_statements` in a transaction, and again after each transient error. Returns the
  // error if the server refuses the statements. Throws if the cluster cannot continue a restore.
  // `has_skipped_ids`: the caller has called tessera_skip_xact_ids.
  std::optional<QueryError> try_transaction(absl::FunctionRef<void(SqlConnection&)> run_statements,
                                            bool has_skipped_ids = true);
  // Calls `run_statements` until it throws no transient error. It must be idempotent.
  void run_with_retries(absl::FunctionRef<void(SqlConnection&)> run_statements);
  SqlConnection::Rows fetch_rows(const std::string& query);

 private:
  std::string database_name_;
  std::optional<SqlConnection> connection_;
};

// Prints and counts the parts of a backup that could not be restored.
class FailureLog {
 public:
  void add_failure(std::string_view subject, std::string_view cause);
  [[nodiscard]] size_t get_count() const { return count_; }

 private:
  std::atomic<size_t> count_ = 0;
};

}  // namespace tessera::backup
