#include "cli/backup/restore_session.h"

#include <fmt/core.h>

#include <thread>

#include "cli/backup/backup_options.h"
#include "metadata/id_block_allocator.h"

namespace tessera::backup {
namespace {

constexpr std::string_view kDiskFullState = "53100";
// A primary with a full disk refuses writes for about 3 s, until another replica takes over.
constexpr int kMaxDiskFullCount = 20;

bool has_committed(SqlConnection& connection, const std::string& transaction_id) {
  const std::string status =
      connection.fetch_value(fmt::format("SELECT tessera_resolve_xact({})", transaction_id));
  if (status != "committed" && status != "aborted") {
    throw std::runtime_error(
        fmt::format("the status of transaction {} has expired", transaction_id));
  }
  return status == "committed";
}

// A coordinator can briefly assign ids that the restore has skipped, and that have no status.
std::string fetch_transaction_id(SqlConnection& connection, bool has_skipped_ids) {
  std::string id = connection.fetch_value("SELECT txid_current()");
  if (has_skipped_ids && get_id_block(std::stoull(id)) <= kRestoreIdBlockMargin)
    throw QueryError({"40001", "the coordinator still assigns skipped transaction ids"}, nullptr);
  return id;
}

}  // namespace

void RestoreSession::run_with_retries(absl::FunctionRef<void(SqlConnection&)> run_statements) {
  int disk_full_count = 0;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return run_statements(connection_ ? *connection_ : connection_.emplace(database_name_));
    } catch (const QueryError& error) {
      // This also aborts an open transaction.
      connection_.reset();
      const bool is_transient = error.sqlstate == kDiskFullState
                                    ? ++disk_full_count < kMaxDiskFullCount
                                    : error.kind != bench::ErrorKind::kUnexpected;
      if (!is_transient || attempt_count == kMaxAttemptCount) throw;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

SqlConnection::Rows RestoreSession::fetch_rows(const std::string& query) {
  SqlConnection::Rows rows;
  run_with_retries([&](SqlConnection& connection) { rows = connection.run_query(query); });
  return rows;
}

std::optional<QueryError> RestoreSession::try_transaction(
    absl::FunctionRef<void(SqlConnection&)> run_statements, bool has_skipped_ids) {
  // Not empty while the outcome of a COMMIT is unknown.
  std::string transaction_id;
  std::optional<QueryError> refusal;
  run_with_retries([&](SqlConnection& connection) {
    if (!transaction_id.empty() && has_committed(connection, transaction_id)) return;
    transaction_id.clear();
    connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE");
    try {
      run_statements(connection);
      transaction_id = fetch_transaction_id(connection, has_skipped_ids);
      connection.run_query("COMMIT");
    } catch (const QueryError& error) {
      if (error.kind != bench::ErrorKind::kUnexpected || error.sqlstate == kDiskFullState) throw;
      connection.run_query("ROLLBACK");
      refusal = error;
    }
  });
  return refusal;
}

void FailureLog::add_failure(std::string_view subject, std::string_view cause) {
  constexpr size_t kMaxSubjectSize = 400;
  fmt::print(stderr, "FAILED {}{}: {}\n", subject.substr(0, kMaxSubjectSize),
             subject.size() > kMaxSubjectSize ? "..." : "", cause);
  ++count_;
}

}  // namespace tessera::backup
