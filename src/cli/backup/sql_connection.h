#pragma once

#include <absl/functional/function_ref.h>

#include <stdexcept>
#include <vector>

#include "cli/bench/libpq_support.h"

namespace tessera::backup {

struct QueryError : std::runtime_error {
  explicit QueryError(const bench::StatementError& error)
      : std::runtime_error(error.message), kind(error.get_kind()) {}
  bench::ErrorKind kind;
};

// Returns a connection string for `database`. The PG* variables supply everything else, and also
// the database if `database` is empty.
std::string make_connection_string(const std::string& database);

// A blocking session with an empty search_path, no timeouts, and text formats that lose nothing.
// All methods throw QueryError.
class SqlConnection {
 public:
  using Rows = std::vector<std::vector<std::string>>;

  explicit SqlConnection(const std::string& database);

  // Returns the rows of the last statement in `sql`.
  Rows run_query(const std::string& sql);
  std::string fetch_value(const std::string& sql) { return run_query(sql).at(0).at(0); }
  // `table` is a table name with an optional column list. Rows are lines in COPY's text format.
  void read_table(const std::string& table, absl::FunctionRef<void(std::string_view)> consume_row);
  void write_table(const std::string& table, std::string_view rows);

 private:
  // Takes ownership of `result`.
  bench::ResultHandle check_result(PGresult* result);
  void finish_copy();

  bench::ConnectionHandle connection_;
};

}  // namespace tessera::backup
