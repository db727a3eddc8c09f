#include "cli/sql_connection.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace tessera {

std::string make_connection_string(const std::string& database) {
  if (database.empty()) return "";
  return "dbname='" + absl::StrReplaceAll(database, {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

SqlConnection::SqlConnection(const std::string& database)
    : connection_(bench::open_connection(make_connection_string(database))) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) check_result(nullptr);
  run_query(
      "SET search_path = ''; SET client_encoding = UTF8; SET DateStyle = ISO;"
      "SET IntervalStyle = postgres; SET extra_float_digits = 3; SET statement_timeout = 0;"
      "SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;"
      "SET default_transaction_read_only = off; SET default_transaction_isolation = 'read "
      "committed';"
      "SELECT pg_catalog.set_config('tessera.max_statement_timeout', '0', false) WHERE "
      "pg_catalog.current_setting('is_superuser')::bool");
}

SqlConnection::Rows SqlConnection::run_query(const std::string& sql) {
  const bench::ResultHandle result = check_result(PQexec(connection_.get(), sql.c_str()));
  Rows rows(PQntuples(result.get()));
  for (int row_index = 0; row_index < std::ssize(rows); ++row_index) {
    for (int column_index = 0; column_index < PQnfields(result.get()); ++column_index) {
      rows[row_index].emplace_back(PQgetvalue(result.get(), row_index, column_index));
    }
  }
  return rows;
}

void SqlConnection::run_single_statement(const std::string& sql) {
  bench::StatementError warning;
  const auto receive_notice = [](void* output, const PGresult* notice) {
    constexpr std::string_view kPrivilegeNotGrantedState = "01007";
    bench::StatementError error = bench::get_statement_error(nullptr, notice);
    if (error.sqlstate == kPrivilegeNotGrantedState)
      *static_cast<bench::StatementError*>(output) = std::move(error);
  };
  PGconn* connection = connection_.get();
  const PQnoticeReceiver old_receiver = PQsetNoticeReceiver(connection, receive_notice, &warning);
  const absl::Cleanup reset_receiver = [&] {
    PQsetNoticeReceiver(connection, old_receiver, nullptr);
  };
  check_result(PQexecParams(connection, sql.c_str(), 0, nullptr, nullptr, nullptr, nullptr, 0));
  if (!warning.sqlstate.empty()) throw QueryError(warning, nullptr);
}

std::string SqlConnection::fetch_binary_value(const char* sql, std::string_view parameter) {
  constexpr int kBinaryFormat = 1;
  const char* bytes = parameter.data();
  const int size = static_cast<int>(parameter.size());
  const bench::ResultHandle result = check_result(PQexecParams(
      connection_.get(), sql, 1, nullptr, &bytes, &size, &kBinaryFormat, kBinaryFormat));
  return {PQgetvalue(result.get(), 0, 0), static_cast<size_t>(PQgetlength(result.get(), 0, 0))};
}

void SqlConnection::write_table(const std::string& table, std::string_view rows) {
  run_query("COPY " + table + " FROM STDIN (INCLUDE_GENERATED)");
  constexpr size_t kMaxMessageSize = size_t{4} << 20;
  for (size_t offset = 0; offset < rows.size(); offset += kMaxMessageSize) {
    const std::string_view data = rows.substr(offset, kMaxMessageSize);
    if (PQputCopyData(connection_.get(), data.data(), static_cast<int>(data.size())) != 1)
      throw_copy_error();
  }
  if (PQputCopyEnd(connection_.get(), nullptr) != 1) throw_copy_error();
  const bench::ResultHandle result = check_result(PQgetResult(connection_.get()));
  if (PQresultStatus(result.get()) != PGRES_COMMAND_OK)
    throw std::runtime_error("COPY has not completed");
}

bench::ResultHandle SqlConnection::check_result(PGresult* result) {
  bench::ResultHandle handle(result);
  if (PQresultStatus(result) == PGRES_FATAL_ERROR) {
    throw QueryError(bench::get_statement_error(connection_.get(), result),
                     PQresultErrorField(result, PG_DIAG_MESSAGE_DETAIL),
                     PQresultErrorField(result, PG_DIAG_SOURCE_FUNCTION));
  }
  return handle;
}

void SqlConnection::throw_copy_error() {
  const std::string message(absl::StripAsciiWhitespace(PQerrorMessage(connection_.get())));
  // If the server or the connection has failed, the result has the SQLSTATE.
  check_result(PQgetResult(connection_.get()));
  throw std::runtime_error("COPY has failed in the client: " + message);
}

std::vector<std::string> list_databases() {
  std::vector<std::string> names;
  for (auto& row : SqlConnection("").run_query("SELECT datname FROM pg_database ORDER BY 1"))
    names.push_back(std::move(row[0]));
  return names;
}

}  // namespace tessera
