#pragma once

#include <postgresql/libpq-fe.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace tessera::bench {

struct LibpqDeleter {
  void operator()(PGconn* connection) const { PQfinish(connection); }
  void operator()(PGresult* result) const { PQclear(result); }
};
using ConnectionHandle = std::unique_ptr<PGconn, LibpqDeleter>;
using ResultHandle = std::unique_ptr<PGresult, LibpqDeleter>;

// Blocks until it has connected to a connection string or URI, or failed; see PQstatus. The
// PG* variables supply whatever `endpoint` omits.
ConnectionHandle open_connection(const std::string& endpoint);

enum class ErrorKind : uint8_t {
  // The transaction did not commit and can be run again.
  kRetryable,
  // The connection is unusable. A commit in progress may or may not have happened.
  kConnectionFailure,
  // The connection is usable, but the commit may or may not have happened.
  kUnknownOutcome,
  kUnexpected,
};

struct StatementError {
  // Empty for an error that libpq detected.
  std::string sqlstate;
  std::string message;

  [[nodiscard]] ErrorKind get_kind() const;
};

// `result` can be null.
StatementError get_statement_error(const PGconn* connection, const PGresult* result);
bool is_successful(const PGresult* result);
// Returns 0 for NULL. Throws std::runtime_error if the value is missing or is not an integer.
int64_t get_integer(const PGresult* result, int row_index, int column_index);

}  // namespace tessera::bench
