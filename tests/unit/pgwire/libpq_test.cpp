#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <postgresql/libpq-fe.h>

#include <array>
#include <memory>
#include <string>
#include <thread>

#include "pgwire/server.h"
#include "runtime/process_runtime.h"
#include "unit/pgwire/fake_session.h"
#include "unit/runtime/listen_on_free_port.h"

namespace tessera {
namespace {

using Connection = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

Result wrap_result(PGresult* result) { return {result, &PQclear}; }

// Runs the server on real threads and sockets.
class PgwireLibpq : public testing::Test {
 protected:
  PgwireLibpq() {
    address_ = listen_on_free_port([this](const std::string& address) {
      server_ = create_pgwire_server(
          *runtime_, {.listen_address = address, .user = "alice", .password = "secret"}, factory_);
    });
    thread_ = std::thread([this] { runtime_->run_loops(); });
  }
  ~PgwireLibpq() override {
    runtime_->request_stop();
    thread_.join();
    EXPECT_EQ(factory_.counters.open_count, 0);
  }

  Connection connect_client(const std::string& password = "secret") {
    const std::string uri = fmt::format("postgresql://alice:{}@{}/any", password, address_);
    return {PQconnectdb(uri.c_str()), &PQfinish};
  }
  static bool wait_until_equal(const std::atomic<int>& counter, int expected_value) {
    for (int attempt = 0; attempt < 30'000 && counter != expected_value; ++attempt) {
      std::this_thread::sleep_for(1ms);
    }
    return counter == expected_value;
  }

  std::unique_ptr<ProcessRuntime> runtime_ = create_process_runtime({.loop_count = 2});
  FakeSessionFactory factory_{*runtime_};
  std::unique_ptr<PgwireServer> server_;
  std::string address_;
  std::thread thread_;
};

TEST_F(PgwireLibpq, ChecksPassword) {
  EXPECT_THAT(PQerrorMessage(connect_client("wrong").get()),
              testing::HasSubstr("password authentication failed for user \"alice\""));
  const Connection connection = connect_client();
  ASSERT_EQ(PQstatus(connection.get()), CONNECTION_OK) << PQerrorMessage(connection.get());
  EXPECT_EQ(PQserverVersion(connection.get()), 150000);
  EXPECT_EQ(server_->get_connection_count(), 1);
}

TEST_F(PgwireLibpq, ReturnsBinaryAndNullValuesAndErrors) {
  const Connection connection = connect_client();
  const std::array<const char*, 3> values = {"a\0b", nullptr, ""};
  const std::array lengths = {3, 0, 0};
  const std::array formats = {1, 1, 0};
  Result result = wrap_result(PQexecParams(connection.get(), "echo", 3, nullptr, values.data(),
                                           lengths.data(), formats.data(), 1));
  ASSERT_EQ(PQntuples(result.get()), 1);
  EXPECT_EQ(PQfformat(result.get(), 0), 1);
  EXPECT_EQ(std::string(PQgetvalue(result.get(), 0, 0), 3), std::string(values[0], 3));
  EXPECT_TRUE(PQgetisnull(result.get(), 0, 1));
  EXPECT_FALSE(PQgetisnull(result.get(), 0, 2));

  result = wrap_result(PQexec(connection.get(), "fail"));
  EXPECT_STREQ(PQresultErrorField(result.get(), PG_DIAG_SQLSTATE), "22012");
  EXPECT_STREQ(PQresultErrorField(result.get(), PG_DIAG_MESSAGE_DETAIL), "Detail.");
}

TEST_F(PgwireLibpq, CopiesLargeDataInAndOut) {
  const Connection connection = connect_client();
  ASSERT_EQ(PQresultStatus(wrap_result(PQexec(connection.get(), "copy in")).get()), PGRES_COPY_IN);
  std::string expected_data;
  for (int index = 0; index < 200'000; ++index) {
    const std::string row = fmt::format("{:099}\n", index);
    ASSERT_EQ(PQputCopyData(connection.get(), row.data(), 100), 1);
    expected_data += row;
  }
  PQputCopyEnd(connection.get(), nullptr);
  ASSERT_EQ(PQresultStatus(wrap_result(PQexec(connection.get(), "copy out")).get()),
            PGRES_COPY_OUT);
  char* data = nullptr;
  const int size = PQgetCopyData(connection.get(), &data, 0);
  ASSERT_EQ(size, expected_data.size());
  EXPECT_TRUE(std::string_view(data, size) == expected_data);
  PQfreemem(data);
}

TEST_F(PgwireLibpq, EndsWaitingStatementAfterCancelOrDisconnect) {
  Connection connection = connect_client();
  PQsendQuery(connection.get(), "wait");
  ASSERT_TRUE(wait_until_equal(factory_.counters.waiting_count, 1));
  PGcancel* cancel = PQgetCancel(connection.get());
  std::array<char, 256> error_message{};
  EXPECT_EQ(PQcancel(cancel, error_message.data(), error_message.size()), 1);
  PQfreeCancel(cancel);
  const Result result = wrap_result(PQgetResult(connection.get()));
  EXPECT_STREQ(PQresultErrorField(result.get(), PG_DIAG_SQLSTATE), "57014");
  ASSERT_EQ(PQgetResult(connection.get()), nullptr);

  PQsendQuery(connection.get(), "wait");
  connection.reset();
  EXPECT_TRUE(wait_until_equal(factory_.counters.open_count, 0));
}

}  // namespace
}  // namespace tessera
