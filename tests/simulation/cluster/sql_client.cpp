#include "simulation/cluster/sql_client.h"

#include "common/check.h"

namespace tessera {

Task<> SqlClient::open_session() {
  while (!session_) {
    co_await get_loop().sleep_for(10ms);
    try {
      session_ = node_.role->create_session(loop_index_, {}, *this);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kCannotConnectNow) throw;
    }
  }
}

Task<TextRows> SqlClient::execute_query(std::string text) {
  co_await open_session();
  rows_.clear();
  session_->enter_idle_state();
  try {
    co_await session_->execute_query(text);
  } catch (const SqlError&) {
    session_->fail_transaction();
    throw;
  }
  co_return std::move(rows_);
}

Task<std::string> SqlClient::query_value(std::string text) {
  const TextRows rows = co_await execute_query(text);
  TESSERA_CHECK(rows.size() == 1, "{} returned {} rows, expected 1", text, rows.size());
  co_return rows[0][0];
}

Task<TextRows> SqlClient::execute_with_retries(std::string text) {
  while (true) {
    try {
      co_return co_await execute_query(text);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kSerializationFailure &&
          error.sqlstate != SqlState::kDeadlockDetected &&
          error.sqlstate != SqlState::kTransactionResolutionUnknown) {
        throw;
      }
    }
    co_await get_loop().sleep_for(10ms);
  }
}

void SqlClient::send_data_row(std::span<const WireValue> values) {
  auto& row = rows_.emplace_back();
  for (const WireValue& value : values) row.emplace_back(value.value_or(""));
}

SqlClient& open_client(SimulatedCluster& cluster, size_t coordinator_index) {
  auto& node = cluster.coordinators[coordinator_index];
  return node.process.own_object(std::make_unique<SqlClient>(node));
}

}  // namespace tessera
