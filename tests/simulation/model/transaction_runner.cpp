#include "simulation/model/transaction_runner.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <re2/re2.h>
#include <spdlog/spdlog.h>

namespace tessera::model {
namespace {

using Ending = TransactionScript::Ending;
using Kind = Statement::Kind;

std::string format_with_literals(const Statement& statement) {
  return absl::StrReplaceAll(statement.text, {{"@", ""}});
}

SqlClient::BoundStatement extract_parameters(const Statement& statement) {
  const std::vector<std::string> parts = absl::StrSplit(statement.text, '@');
  SqlClient::BoundStatement bound{.text = parts[0]};
  for (size_t number = 1; number < parts.size(); ++number) {
    const std::string& part = parts[number];
    const std::string& value =
        bound.parameters.emplace_back(part, 0, part.find_first_not_of("-0123456789e"));
    bound.text += fmt::format("${}::{}{}", number, value.starts_with("1e") ? "numeric" : "int",
                              part.substr(value.size()));
  }
  return bound;
}

}  // namespace

void RunContext::trace_event(size_t transaction_index, std::string_view text) {
  const double milliseconds = simulator.get_elapsed_time() / 1.0ms;
  spdlog::debug("at {:.3f} ms: transaction {}: {}", milliseconds, transaction_index, text);
  history.transactions[transaction_index].trace +=
      fmt::format("\n  {:10.3f} ms {}", milliseconds, text);
}

RowStates RunContext::parse_rows(const std::vector<RowKey>& keys, const TextRows& rows) const {
  RowStates states;
  for (const RowKey& key : keys) states[key] = {};
  for (const std::vector<std::string>& row : rows) {
    const RowKey key{static_cast<Table>(std::stoi(row.at(0))), std::stoi(row.at(1))};
    RowState& state = states[key];
    state.amount += std::stoll(row.at(2));
    const std::string& writes = row.at(3);
    if (key.table != Table::kCounters) {
      for (const auto id : absl::StrSplit(writes, ' ', absl::SkipEmpty())) {
        state.write_ids.push_back(std::stoi(std::string(id)));
      }
    } else if (writes != "0") {
      for (size_t exponent = 0; exponent < writes.size(); ++exponent) {
        state.write_ids.insert(state.write_ids.end(), writes[writes.size() - 1 - exponent] - '0',
                               history.tally_write_ids.at(key.id).at(exponent));
      }
    }
  }
  return states;
}

Task<> TransactionRunner::run_script() {
  transaction_.is_running = true;
  const absl::Cleanup mark_ended = [&transaction = transaction_] {
    transaction.is_running = false;
  };
  trace_event("on " + client_.get_coordinator_name());
  if (!co_await run_control_query(script_.setup_query)) co_return;
  if (!script_.reservation_query.empty()) {
    // After an error, it is unknown whether the session has reserved an id.
    if (!co_await run_control_query(script_.reservation_query)) co_return client_.close_session();
    record_transaction_id(client_.get_results().at(0).rows.at(0).at(0));
    ++context_.path_counts["reserved id"];
  }
  co_await run_statements();
}

Task<> TransactionRunner::run_statements() {
  const size_t statement_count = script_.statements.size();
  const size_t max_batch_size = context_.random.draw_element({1, 1, 3, 30});
  while (next_index_ < statement_count) {
    const size_t batch_size = script_.ending == Ending::kImplicitCommit
                                  ? statement_count
                                  : 1 + context_.random.draw_below(max_batch_size);
    if (co_await run_batch(std::min(next_index_ + batch_size, statement_count))) continue;
    if (!savepoints_.empty() && co_await recover_at_savepoint()) continue;
    if (!co_await run_control_query("ROLLBACK")) report_response("ROLLBACK failed");
    co_return;
  }
  // A transaction that neither locks nor fails leaves its reserved id to the next one.
  const bool has_unused_id = !script_.reservation_query.empty() && own_write_ids_.empty();
  if (script_.ending == Ending::kDisconnect || has_unused_id) {
    trace_event("disconnects");
    client_.close_session();
  }
}

Task<bool> TransactionRunner::run_control_query(std::string text) {
  trace_event("> " + text);
  try {
    co_await client_.execute_query(std::move(text));
    co_return true;
  } catch (const SqlError& error) {
    record_error(error);
  }
  co_return false;
}

Task<bool> TransactionRunner::run_batch(size_t end_index) {
  const bool requests_commit =
      end_index == script_.statements.size() &&
      (script_.ending == Ending::kImplicitCommit || script_.ending == Ending::kCommit);
  // A crash of the coordinator destroys this coroutine, and leaves the outcome that is set here.
  if (requests_commit) transaction_.outcome = Outcome::kUnknown;
  if (next_index_ == 0 || transaction_.isolation == Isolation::kReadCommitted) {
    min_snapshot_time_ = context_.simulator.get_elapsed_time();
  }
  std::optional<SqlError> error;
  try {
    co_await send_batch(
        std::span(script_.statements).subspan(next_index_, end_index - next_index_));
  } catch (const SqlError& caught) {
    error = caught;
  }
  for (const SqlClient::StatementResult& result : client_.get_results()) record_result(result);
  if (!error) {
    if (!requests_commit) co_return true;
    transaction_.outcome = Outcome::kCommitted;
    transaction_.acknowledgement_time = context_.simulator.get_elapsed_time();
    if (!own_write_ids_.empty()) ++context_.path_counts["acknowledged transfer"];
    co_return true;
  }
  record_error(*error);
  std::string transaction_id;
  if (error->sqlstate != SqlState::kTransactionResolutionUnknown) {
    transaction_.outcome = Outcome::kNotCommitted;
  } else if (requests_commit &&
             RE2::PartialMatch(error->message, R"(transaction (\d+))", &transaction_id)) {
    record_transaction_id(transaction_id);
  } else {
    report_response("08007 has no transaction id, or is not the response to a commit");
  }
  co_return false;
}

Task<> TransactionRunner::send_batch(std::span<const Statement> statements) {
  const bool is_pipeline = context_.random.draw_boolean(50);
  std::vector<SqlClient::BoundStatement> pipeline;
  std::string query;
  for (const Statement& statement : statements) {
    script_.possible_errors.insert(statement.possible_errors.begin(),
                                   statement.possible_errors.end());
    const std::string text = format_with_literals(statement);
    trace_event(fmt::format("{} {}{}{}", is_pipeline ? "extended>" : ">", text,
                            statement.write_ids.empty() ? "" : " -- write ",
                            fmt::join(statement.write_ids, ", ")));
    if (is_pipeline) {
      pipeline.push_back(extract_parameters(statement));
    } else {
      query += text + ";";
    }
  }
  if (context_.random.draw_boolean(3)) {
    trace_event("delays reading the result");
    client_.block_output_for(context_.random.draw_below(30) * 1ms);
  }
  if (is_pipeline) {
    co_await client_.execute_pipeline(std::move(pipeline),
                                      /*is_sync_buffered=*/context_.random.draw_boolean(75));
  } else {
    co_await client_.execute_query(std::move(query));
  }
}

void TransactionRunner::record_result(const SqlClient::StatementResult& result) {
  const Statement& statement = script_.statements.at(next_index_);
  trace_event("< " + result.command_tag);
  if (statement.expected_row_count &&
      !result.command_tag.ends_with(fmt::format(" {}", *statement.expected_row_count))) {
    report_response(fmt::format(R"(write {} has the command tag "{}", expected {} rows)",
                                statement.write_ids[0], result.command_tag,
                                *statement.expected_row_count));
  }
  own_write_ids_.insert(own_write_ids_.end(), statement.write_ids.begin(),
                        statement.write_ids.end());
  if (!statement.returned_keys.empty()) {
    transaction_.reads.push_back({.start_time = min_snapshot_time_,
                                  .rows = context_.parse_rows(statement.returned_keys, result.rows),
                                  .own_write_ids = own_write_ids_,
                                  .is_locking = statement.kind != Kind::kSnapshotRead});
    if (transaction_.reads.back().rows.size() != statement.returned_keys.size()) {
      report_response(
          fmt::format("a statement returned rows that it does not select: {}", result.rows));
    }
  }
  switch (statement.kind) {
    case Kind::kSavepoint:
      savepoints_.push_back({next_index_, own_write_ids_.size()});
      break;
    case Kind::kRollbackToSavepoint:
      own_write_ids_.resize(savepoints_.back().own_write_count);
      break;
    case Kind::kReleaseSavepoint:
      savepoints_.pop_back();
      break;
    case Kind::kTransactionIdQuery:
      record_transaction_id(result.rows.at(0).at(0));
      break;
    case Kind::kInvalid:
      report_response(fmt::format("the invalid write {} succeeded", statement.write_ids[0]));
      break;
    case Kind::kOrdinary:
    case Kind::kSnapshotRead:
      break;
  }
  ++next_index_;
}

Task<bool> TransactionRunner::recover_at_savepoint() {
  // A failed ROLLBACK TO removes all savepoints.
  if (script_.statements.at(next_index_).kind == Kind::kRollbackToSavepoint) co_return false;
  const Savepoint savepoint = savepoints_.back();
  size_t release_index = savepoint.statement_index;
  for (int depth = 1; depth > 0;) {
    const Statement& statement = script_.statements[++release_index];
    if (statement.kind == Kind::kSavepoint) ++depth;
    if (statement.kind == Kind::kReleaseSavepoint) --depth;
    for (const int id : statement.write_ids) context_.history.writes[id].is_rolled_back = true;
  }
  if (release_index == next_index_ || !co_await run_control_query("ROLLBACK TO nested"))
    co_return false;
  own_write_ids_.resize(savepoint.own_write_count);
  next_index_ = release_index;
  ++context_.path_counts["recovery at a savepoint"];
  co_return true;
}

void TransactionRunner::record_error(const SqlError& error) {
  const std::string name = fmt::format("error {}", format_sqlstate(error.sqlstate));
  trace_event(fmt::format("< {}: {}", name, error.message));
  ++context_.path_counts[name];
  constexpr SqlState kTransientErrors[] = {
      SqlState::kSerializationFailure, SqlState::kDeadlockDetected,
      SqlState::kTransactionResolutionUnknown, SqlState::kSnapshotTooOld};
  if (std::ranges::count(kTransientErrors, error.sqlstate) == 0 &&
      !script_.possible_errors.contains(error.sqlstate)) {
    report_response(fmt::format("unexpected {}: {}", name, error.message));
  }
}

void TransactionRunner::record_transaction_id(const std::string& transaction_id) {
  trace_event("has the id " + transaction_id);
  if (!transaction_.transaction_id.empty() && transaction_.transaction_id != transaction_id) {
    report_response("the transaction id has changed");
  }
  transaction_.transaction_id = transaction_id;
}

void TransactionRunner::report_response(std::string description) {
  context_.invalid_responses.emplace(script_.transaction_index, std::move(description));
}

}  // namespace tessera::model
