#pragma once

#include <string>

#include "simulation/cluster/sql_client.h"

namespace tessera {

// Runs `statements` after a savepoint and rolls them back, whether they succeed or fail. Throws if
// the rollback fails, or if their error is neither a conflict, a timeout nor a violated constraint.
inline Task<> run_and_roll_back(SqlClient& client, std::string statements) {
  co_await client.execute_query("SAVEPOINT discarded");
  try {
    co_await client.execute_query(std::move(statements));
  } catch (const SqlError& error) {
    const std::string code = format_sqlstate(error.sqlstate);
    if (!code.starts_with("40") && !code.starts_with("23") &&
        error.sqlstate != SqlState::kQueryCanceled)
      throw;
  }
  co_await client.execute_query("ROLLBACK TO discarded");
}

}  // namespace tessera
