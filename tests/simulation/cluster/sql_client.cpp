#include "simulation/cluster/sql_client.h"

#include <list>

#include "common/check.h"
#include "pgwire/output_gate.h"

namespace tessera {

Task<> SqlClient::begin_request() {
  while (!session_) {
    co_await get_loop().sleep_for(10ms);
    try {
      session_ = node_.role->create_session(loop_index_, node_.session_startup, *this);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kCannotConnectNow) throw;
    }
  }
  results_.clear();
  rows_.clear();
  ++read_count_;
  session_->enter_idle_state();
}

Task<> SqlClient::run_request(std::function<Task<>()> start_request) {
  std::optional<SqlError> error;
  for (bool is_rerun = false; !error; is_rerun = true) {
    try {
      if (is_rerun) co_await session_->wait_before_rerun();
      co_await start_request();
      co_return co_await gate_->wait_until_open();
    } catch (const SqlError& request_error) {
      if (session_->try_undo_cycle(request_error)) {
        ++rerun_count_;
        results_.clear();
        rows_.clear();
      } else {
        error = request_error;
      }
    }
  }
  session_->fail_transaction();
  try {
    co_await gate_->wait_until_open();
  } catch (const SqlError& gate_error) {
    gate_->record_discarded_output();
    results_.clear();
    if (error->sqlstate != SqlState::kTransactionResolutionUnknown) error = gate_error;
  }
  co_await session_->wait_for_releases();
  throw SqlError(*error);
}

void SqlClient::close_session() {
  session_.reset();
  statement_names_.clear();
}

Task<TextRows> SqlClient::execute_query(std::string text) {
  co_await begin_request();
  is_cycle_buffered_ = true;
  co_await run_request([&] { return session_->execute_query(text); });
  TextRows rows;
  for (const StatementResult& result : results_) {
    rows.insert(rows.end(), result.rows.begin(), result.rows.end());
  }
  co_return rows;
}

Task<std::string> SqlClient::prepare_statement(std::string text) {
  if (!statement_names_.contains(text)) {
    const std::string name = fmt::format("statement{}", statement_names_.size());
    co_await session_->parse_statement(name, text, {});
    statement_names_[text] = name;
  }
  co_return statement_names_[text];
}

Task<> SqlClient::start_group(std::span<const BoundStatement> next_statements) {
  std::list<std::vector<WireValue>> values;
  std::vector<PipelinedStatement> statements;
  for (const auto& [text, parameters] : next_statements) {
    const auto name = statement_names_.find(text);
    if (name == statement_names_.end()) break;
    statements.push_back(
        {{.statement_name = name->second,
          .parameters = values.emplace_back(parameters.begin(), parameters.end())}});
  }
  if (!statements.empty() && session_->can_start_group(/*has_row_limit=*/false))
    co_await session_->start_group(statements);
}

Task<> SqlClient::execute_pipeline(std::vector<BoundStatement> statements, bool is_sync_buffered) {
  co_await begin_request();
  is_cycle_buffered_ = is_sync_buffered;
  co_await run_request([&] { return send_pipeline(statements, is_sync_buffered); });
}

Task<> SqlClient::send_pipeline(std::vector<BoundStatement> statements, bool is_sync_buffered) {
  for (const BoundStatement& statement : statements) {
    const std::string name = co_await prepare_statement(statement.text);
    const std::vector<WireValue> values(statement.parameters.begin(), statement.parameters.end());
    session_->bind_portal({.statement_name = name, .parameters = values});
    co_await start_group(std::span(statements).subspan(&statement - statements.data() + 1));
    co_await session_->execute_portal("", 0, is_sync_buffered && &statement == &statements.back());
  }
  if (!is_sync_buffered) ++read_count_;
  co_await session_->synchronize_pipeline();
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

void SqlClient::send_command_complete(std::string_view command_tag) {
  results_.push_back({std::string(command_tag), std::exchange(rows_, {})});
}

Task<> SqlClient::flush_output() {
  co_await gate_->wait_until_open();
  while (is_output_full()) {
    if (interruption_ != nullptr) throw SqlError(*interruption_);
    co_await get_loop().sleep_for(10ms);
  }
}

SqlClient& open_client(SimulatedCluster& cluster, size_t coordinator_index) {
  auto& node = cluster.coordinators[coordinator_index];
  return node.process.own_object(std::make_unique<SqlClient>(node));
}

}  // namespace tessera
