#include "cli/bench/client.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <charconv>
#include <utility>

namespace tessera::bench {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr Clock::duration kReconnectDelay = 100ms;
constexpr Clock::duration kConnectPollInterval = 1ms;
constexpr Clock::duration kMaxRetryDelay = 100ms;
// A deadlock victim can run again at once. An unavailable shard needs time.
constexpr int kImmediateRetryCount = 3;
// PL/pgSQL's no_data_found, for a statement that succeeds without the row that must exist.
constexpr const char* kMissingRowSqlState = "P0002";
// In place of a statement's result, it means that the statement has not committed.
constexpr const char* kAdminShutdownSqlState = "57P01";

}  // namespace

// NOLINTBEGIN(bugprone-unchecked-optional-access): the state implies that there is a transaction.

Client::Client(ClientOwner& owner, const RunOptions& options, const Scripts& scripts,
               size_t endpoint_index)
    : owner_(owner),
      options_(options),
      scripts_(scripts),
      uses_simple_protocol_(options.protocol == "simple"),
      uses_prepared_statements_(options.protocol == "prepared"),
      endpoint_index_(endpoint_index) {}

void Client::set_state(State state, Clock::duration timeout) {
  state_ = state;
  deadline_ = Clock::now() + timeout;
  owner_.request_timer(deadline_);
}

void Client::start_connecting() {
  pending_connection_ = owner_.start_connection(endpoint_index_++);
  set_state(State::kConnecting, kConnectPollInterval);
}

void Client::continue_connecting() {
  if (pending_connection_.wait_for(0s) != std::future_status::ready) {
    set_state(State::kConnecting, kConnectPollInterval);
    return;
  }
  connection_ = pending_connection_.get();
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    handle_connection_failure(get_statement_error(connection_.get(), nullptr).message);
    return;
  }
  owner_.watch_socket(*this, PQsocket(connection_.get()), EPOLLIN);
  PQsetnonblocking(connection_.get(), 1);
  // A server that shuts down would otherwise print one notice per connection.
  PQsetNoticeProcessor(connection_.get(), [](void*, const char*) {}, nullptr);
  resume_work();
}

void Client::handle_connection_failure(const std::string& message) {
  const bool was_connected = state_ != State::kConnecting;
  const bool has_lost_try = state_ == State::kPreparing || state_ == State::kExecuting;
  close_connection();
  if (has_lost_try && transaction_) count_failed_try();
  if (transaction_) owner_.reassign_transaction({*transaction_, start_time_, retry_count_});
  transaction_.reset();
  set_state(State::kDisconnected, was_connected ? 0ms : kReconnectDelay);
  owner_.record_connection_failure(was_connected, message);
}

void Client::close_connection() {
  // The response of a stopping server can still be in the input buffer.
  if (state_ == State::kExecuting && !error_ && PQisBusy(connection_.get()) == 0)
    error_ =
        get_statement_error(connection_.get(), ResultHandle(PQgetResult(connection_.get())).get());
  const bool is_refused = !has_result_ && error_ && error_->sqlstate == kAdminShutdownSqlState;
  if (state_ == State::kExecuting && is_last_statement() && !is_refused &&
      !kTransactionTraits[transaction_->type].is_read_only) {
    finish_transaction(Outcome::kUnknown);
  }
  connection_.reset();
  prepared_statements_.reset();
  has_unsent_output_ = false;
  error_.reset();
}

void Client::close_client() {
  close_connection();
  if (transaction_) finish_transaction(Outcome::kFailed);
  state_ = State::kDisconnected;
  deadline_ = Clock::time_point::max();
}

void Client::handle_timer(Clock::time_point now) {
  if (now < deadline_) {
    owner_.request_timer(deadline_);
  } else if (state_ == State::kDisconnected) {
    start_connecting();
  } else if (state_ == State::kConnecting) {
    continue_connecting();
  } else if (state_ == State::kDelayingRetry) {
    resume_work();
  } else {
    handle_connection_failure(fmt::format("no reply within the timeout of {} s", options_.timeout));
  }
}

void Client::start_transaction(const PendingTransaction& pending) {
  transaction_ = pending.transaction;
  start_time_ = pending.start_time;
  retry_count_ = pending.retry_count;
  resume_work();
}

void Client::resume_work() {
  if (transaction_) {
    statement_index_ = 0;
    send_statement();
    return;
  }
  state_ = State::kIdle;
  deadline_ = Clock::time_point::max();
  owner_.add_idle_client(*this);
}

void Client::send_statement() {
  PGconn* connection = connection_.get();
  const Statement& statement = get_statement();
  if (uses_simple_protocol_) {
    const std::string text = statement.format_text(transaction_->variables);
    await_reply(State::kExecuting, PQsendQuery(connection, text.c_str()));
    return;
  }
  const char* text = statement.parameterized_text.c_str();
  const fmt::format_int name(get_statement_id());
  if (uses_prepared_statements_ && !prepared_statements_.test(get_statement_id())) {
    await_reply(State::kPreparing, PQsendPrepare(connection, name.c_str(), text, 0, nullptr));
    return;
  }
  absl::InlinedVector<std::array<char, 24>, 8> buffers(statement.variables.size());
  absl::InlinedVector<const char*, 8> values;
  for (const Variable variable : statement.variables) {
    char* buffer = buffers[values.size()].data();
    *std::to_chars(buffer, buffer + 23, transaction_->variables[variable]).ptr = '\0';
    values.push_back(buffer);
  }
  const int count = static_cast<int>(values.size());
  await_reply(State::kExecuting, uses_prepared_statements_
                                     ? PQsendQueryPrepared(connection, name.c_str(), count,
                                                           values.data(), nullptr, nullptr, 0)
                                     : PQsendQueryParams(connection, text, count, nullptr,
                                                         values.data(), nullptr, nullptr, 0));
}

void Client::await_reply(State state, int send_status) {
  set_state(state, to_duration(options_.timeout));
  has_result_ = false;
  if (send_status == 0) {
    handle_connection_failure(PQerrorMessage(connection_.get()));
  } else {
    flush_output();
  }
}

void Client::flush_output() {
  const int status = PQflush(connection_.get());
  if (status < 0) {
    handle_connection_failure(PQerrorMessage(connection_.get()));
  } else if (std::exchange(has_unsent_output_, status > 0) != (status > 0)) {
    owner_.watch_socket(*this, PQsocket(connection_.get()),
                        status > 0 ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

void Client::handle_socket() {
  if (has_unsent_output_) flush_output();
  if (state_ == State::kDisconnected) return;
  if (PQconsumeInput(connection_.get()) == 0) {
    handle_connection_failure(PQerrorMessage(connection_.get()));
  } else if (state_ != State::kIdle && state_ != State::kDelayingRetry) {
    read_results();
  }
}

void Client::read_results() {
  while (PQisBusy(connection_.get()) == 0) {
    const ResultHandle result(PQgetResult(connection_.get()));
    if (!result) {
      handle_reply();
      return;
    }
    if (!error_) accept_result(result.get());
  }
}

void Client::accept_result(PGresult* result) {
  if (!is_successful(result)) {
    error_ = get_statement_error(connection_.get(), result);
    return;
  }
  has_result_ = true;
  if (state_ != State::kExecuting) return;
  if (get_statement().requires_row && std::string_view(PQcmdTuples(result)) == "0") {
    error_ = {kMissingRowSqlState,
              "no row: " + get_statement().format_text(transaction_->variables)};
  } else if (get_statement().sets_variables) {
    const int row_count = PQntuples(result);
    transaction_->variables[kRowCount] = row_count;
    for (int column = 0; column < PQnfields(result) && row_count > 0; ++column) {
      const std::optional<Variable> variable = find_variable(PQfname(result, column));
      if (variable)
        transaction_->variables[*variable] = get_integer(result, (row_count - 1) / 2, column);
      if (variable == kPriceCents) transaction_->update_derived_variables();
    }
  }
}

void Client::handle_reply() {
  if (error_) {
    handle_error(StatementError(*error_));
  } else if (state_ == State::kRollingBack) {
    delay_retry();
  } else if (state_ == State::kPreparing) {
    prepared_statements_.set(get_statement_id());
    send_statement();
  } else if (is_last_statement()) {
    finish_transaction(Outcome::kCommitted);
    resume_work();
  } else {
    const auto advance_script = transaction_->advance_script;
    statement_index_ = advance_script != nullptr ? advance_script(*transaction_, statement_index_)
                                                 : statement_index_ + 1;
    send_statement();
  }
}

void Client::handle_error(const StatementError& error) {
  const ErrorKind kind = error.get_kind();
  if (kind == ErrorKind::kConnectionFailure || state_ == State::kRollingBack) {
    handle_connection_failure(error.message);
    return;
  }
  error_.reset();
  if (kind == ErrorKind::kRetryable) {
    count_failed_try();
  } else if (kind == ErrorKind::kUnknownOutcome) {
    finish_transaction(Outcome::kUnknown);
  } else {
    owner_.record_error(error);
    finish_transaction(Outcome::kFailed);
  }
  if (PQtransactionStatus(connection_.get()) == PQTRANS_IDLE) {
    delay_retry();
  } else {
    await_reply(State::kRollingBack, PQsendQuery(connection_.get(), "ROLLBACK"));
  }
}

void Client::count_failed_try() {
  if (retry_count_ + 1 >= options_.max_try_count) {
    finish_transaction(Outcome::kFailed);
  } else {
    ++retry_count_;
  }
}

void Client::delay_retry() {
  if (!transaction_ || retry_count_ <= kImmediateRetryCount) {
    resume_work();
    return;
  }
  const int exponent = std::min(retry_count_ - kImmediateRetryCount - 1, 10);
  set_state(State::kDelayingRetry,
            std::min<Clock::duration>(1ms * (1 << exponent), kMaxRetryDelay));
}

void Client::finish_transaction(Outcome outcome) {
  owner_.record_transaction({*transaction_, outcome, start_time_, retry_count_});
  transaction_.reset();
}

const Statement& Client::get_statement() const {
  return scripts_[transaction_->type][statement_index_];
}

size_t Client::get_statement_id() const {
  return statement_index_ * kTransactionTypeCount + transaction_->type;
}

bool Client::is_last_statement() const {
  return statement_index_ + 1 == scripts_[transaction_->type].size();
}

// NOLINTEND(bugprone-unchecked-optional-access)

}  // namespace tessera::bench
