#include "cli/bench/libpq_support.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <array>
#include <new>
#include <stdexcept>

namespace tessera::bench {

ConnectionHandle open_connection(const std::string& endpoint) {
  const std::array<const char*, 4> keywords{"fallback_application_name", "connect_timeout",
                                            "dbname", nullptr};
  const std::array<const char*, 4> values{"tessera bench", "10", endpoint.c_str(), nullptr};
  ConnectionHandle connection(
      PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1));
  if (!connection) throw std::bad_alloc();
  return connection;
}

ErrorKind StatementError::get_kind() const {
  if (sqlstate == "40001" || sqlstate == "40P01") return ErrorKind::kRetryable;
  if (sqlstate == "08007") return ErrorKind::kUnknownOutcome;
  if (sqlstate.empty() || sqlstate.starts_with("08") || sqlstate.starts_with("57P")) {
    return ErrorKind::kConnectionFailure;
  }
  return ErrorKind::kUnexpected;
}

StatementError get_statement_error(const PGconn* connection, const PGresult* result) {
  const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  return {sqlstate != nullptr ? sqlstate : "",
          std::string(absl::StripTrailingAsciiWhitespace(
              message != nullptr ? message : PQerrorMessage(connection)))};
}

bool is_successful(const PGresult* result) {
  const ExecStatusType status = PQresultStatus(result);
  return status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK;
}

int64_t get_integer(const PGresult* result, int row_index, int column_index) {
  const char* text = PQgetvalue(result, row_index, column_index);
  if (text != nullptr && PQgetisnull(result, row_index, column_index) != 0) return 0;
  int64_t value = 0;
  if (text == nullptr || !absl::SimpleAtoi(text, &value)) {
    throw std::runtime_error(fmt::format("row {}, column {} of a result is {}; expected an integer",
                                         row_index, column_index,
                                         text != nullptr ? text : "missing"));
  }
  return value;
}

}  // namespace tessera::bench
