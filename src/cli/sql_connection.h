#pragma once

#include <stdexcept>
#include <vector>

#include "cli/bench/libpq_support.h"

namespace tessera {

inline constexpr const char* kConnectionHelp =
    "The variables PGHOST, PGPORT, PGUSER and PGPASSWORD name a coordinator and a superuser.";
// Selects the permanent relations of users in pg_class.
inline constexpr const char* kUserRelationCondition =
    "relpersistence <> 't' AND relnamespace NOT IN "
    "('pg_catalog'::regnamespace, 'information_schema'::regnamespace)";

struct QueryError : std::runtime_error {
  QueryError(const bench::StatementError& error, const char* error_detail,
             const char* error_routine = nullptr)
      : std::runtime_error(error_detail == nullptr ? error.message
                                                   : error.message + "; " + error_detail),
        kind(error.get_kind()),
        sqlstate(error.sqlstate),
        routine(error_routine == nullptr ? "" : error_routine) {}
  bench::ErrorKind kind;
  std::string sqlstate;
  std::string routine;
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
  // The server refuses `sql` unless it is one statement. A GRANT without full effect throws too.
  void run_single_statement(const std::string& sql);
  // `sql` has one parameter and one result, which are both in binary format.
  std::string fetch_binary_value(const char* sql, std::string_view parameter);
  // `table` is a table name with an optional column list.
  void write_table(const std::string& table, std::string_view rows);

 private:
  // Takes ownership of `result`.
  bench::ResultHandle check_result(PGresult* result);
  [[noreturn]] void throw_copy_error();

  bench::ConnectionHandle connection_;
};

// Returns the names of the cluster's databases, sorted.
std::vector<std::string> list_databases();

}  // namespace tessera
