#include "coordinator/subscriptions/publisher_connection.h"

#include <absl/strings/ascii.h>
#include <postgresql/libpq-fe.h>

#include <array>

#include "runtime/descriptor_wait.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr Duration kPublisherConnectTimeout = 30s;
constexpr Duration kCancellationPollInterval = 100ms;

// libpq's own messages, and those that precede a login, can have any encoding.
std::string copy_message_text(const char* text) {
  std::string copy(absl::StripTrailingAsciiWhitespace(text != nullptr ? text : ""));
  try {
    validate_utf8(copy);
  } catch (const SqlError&) {
    std::ranges::replace_if(copy, [](char byte) { return !absl::ascii_isascii(byte); }, '?');
  }
  return copy;
}

}  // namespace

void validate_connection_string(const std::string& text) {
  PQconninfoOption* options = PQconninfoParse(text.c_str(), /*errmsg=*/nullptr);
  if (options != nullptr) return PQconninfoFree(options);
  throw SqlError(SqlState::kSyntaxError, "invalid connection string syntax")
      .with_hint("Use a URI, or libpq's keywords as in 'host=example.com dbname=shop user=feed'.");
}

PublisherConnection::PublisherConnection(EventLoop& loop, std::function<void()> check_cancellation)
    : loop_(loop),
      check_cancellation_(std::move(check_cancellation)),
      connection_(nullptr, PQfinish),
      copy_data_(nullptr, PQfreemem) {}

int32_t PublisherConnection::get_process_id() const { return PQbackendPID(connection_.get()); }
int PublisherConnection::get_server_version() const { return PQserverVersion(connection_.get()); }

SqlError PublisherConnection::make_error(const PGresult* result) const {
  const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  if (sqlstate == nullptr || std::string_view(sqlstate).size() != 5) {
    return {SqlState::kConnectionFailure, "could not communicate with the publisher: {}",
            copy_message_text(PQerrorMessage(connection_.get()))};
  }
  return SqlError(SqlState{encode_sqlstate(sqlstate)}, "the publisher has reported: {}",
                  copy_message_text(PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY)))
      .with_detail(copy_message_text(PQresultErrorField(result, PG_DIAG_MESSAGE_DETAIL)));
}

Task<bool> PublisherConnection::wait_for_socket(bool includes_writable) {
  check_cancellation_();
  const int descriptor = PQsocket(connection_.get());
  if (descriptor < 0) throw make_error();
  return wait_for_descriptor(loop_, descriptor, includes_writable,
                             loop_.get_time() + kCancellationPollInterval);
}

Task<> PublisherConnection::open_connection(std::string connection_string,
                                            std::string application_name, bool is_replication) {
  // The connection string overrides the parameters before it.
  const std::array<const char*, 9> keywords{"fallback_application_name",
                                            "keepalives_idle",
                                            "keepalives_interval",
                                            "keepalives_count",
                                            "tcp_user_timeout",
                                            "dbname",
                                            "replication",
                                            "client_encoding",
                                            nullptr};
  const std::array<const char*, 9> values{application_name.c_str(),
                                          "30",
                                          "10",
                                          "3",
                                          "60000",
                                          connection_string.c_str(),
                                          is_replication ? "database" : "false",
                                          "UTF8",
                                          nullptr};
  // Both calls of libpq can resolve a host name and read files.
  co_await loop_.run_blocking(BlockingPool::kBackground, [&] {
    connection_.reset(PQconnectStartParams(keywords.data(), values.data(), /*expand_dbname=*/1));
  });
  PQsetNoticeProcessor(
      connection_.get(), [](void* /*argument*/, const char* /*message*/) {}, nullptr);
  const TimePoint deadline = loop_.get_time() + kPublisherConnectTimeout;
  for (auto status = PGRES_POLLING_WRITING; status != PGRES_POLLING_OK;) {
    if (status == PGRES_POLLING_FAILED) throw make_error();
    while (!co_await wait_for_socket(status == PGRES_POLLING_WRITING)) {
      if (loop_.get_time() < deadline) continue;
      throw SqlError(SqlState::kConnectionFailure, "could not connect to the publisher within {} s",
                     kPublisherConnectTimeout / 1s);
    }
    co_await loop_.run_blocking(BlockingPool::kBackground,
                                [&] { status = PQconnectPoll(connection_.get()); });
  }
  if (PQsetnonblocking(connection_.get(), 1) != 0) throw make_error();
  co_await run_query(
      "SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; "
      "SET extra_float_digits = 3; SET bytea_output = hex; SET row_security = off; "
      "SET standard_conforming_strings = on; SET statement_timeout = 0; SET lock_timeout = 0; "
      "SET idle_in_transaction_session_timeout = 0");
}

Task<bool> PublisherConnection::wait_for_input() {
  const int flush_result = PQflush(connection_.get());
  if (flush_result < 0) throw make_error();
  const bool is_ready = co_await wait_for_socket(flush_result > 0);
  // TLS can have buffered input that the socket does not report.
  if (PQconsumeInput(connection_.get()) == 0) throw make_error();
  co_return is_ready;
}

Task<PublisherConnection::Rows> PublisherConnection::run_query(std::string text) {
  if (PQsendQuery(connection_.get(), text.c_str()) == 0) throw make_error();
  co_return co_await finish_command();
}

Task<PublisherConnection::Rows> PublisherConnection::finish_command() {
  Rows rows;
  std::optional<SqlError> error;
  while (true) {
    try {
      while (PQisBusy(connection_.get()) != 0) co_await wait_for_input();
    } catch (const SqlError&) {
      // The connection closes after a fatal error, which is more specific.
      if (error) break;
      throw;
    }
    const std::unique_ptr<PGresult, void (*)(PGresult*)> result(PQgetResult(connection_.get()),
                                                                PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    if (!result || status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH || status == PGRES_COPY_IN)
      break;
    if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK && !error)
      error = make_error(result.get());
    rows.assign(PQntuples(result.get()), {});
    for (int row_index = 0; row_index < PQntuples(result.get()); ++row_index) {
      for (int column_index = 0; column_index < PQnfields(result.get()); ++column_index) {
        rows[row_index].emplace_back(PQgetvalue(result.get(), row_index, column_index));
        validate_utf8(rows[row_index].back());
      }
    }
  }
  if (error) throw SqlError(std::move(*error));
  co_return rows;
}

std::optional<std::string_view> PublisherConnection::take_copy_data() {
  char* data = nullptr;
  const int size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
  copy_data_.reset(data);
  if (size < -1) throw make_error();
  if (size == 0) return std::nullopt;
  return std::string_view(data, std::max(size, 0));
}

void PublisherConnection::offer_copy_data(std::string_view data) {
  // The next read reports a failure.
  if (PQflush(connection_.get()) != 0) return;
  PQputCopyData(connection_.get(), data.data(), static_cast<int>(data.size()));
  PQflush(connection_.get());
}

}  // namespace tessera
