#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "pgwire/message_reader.h"
#include "unit/pgwire/simulated_server.h"

namespace tessera {
namespace {

std::string encode_query(const std::string& text) { return encode_message('Q', text + '\0'); }
std::string encode_execute(uint32_t max_row_count = 0) {
  return encode_message('E', '\0' + encode_int32(max_row_count));
}
// Parse and Bind, without names or parameters.
std::string encode_portal(const std::string& text) {
  return encode_message('P', '\0' + text + "\0\0\0"s) + encode_message('B', std::string(8, '\0'));
}
std::string encode_startup(const std::string& parameters, uint32_t version = 3 << 16) {
  return encode_packet(encode_int32(version) + parameters + '\0');
}
const std::string kSync = encode_message('S');

std::string get_error_field(std::string_view payload, char code) {
  MessageReader reader(payload);
  while (reader.read_integer<char>() != code) reader.read_string();
  return std::string(reader.read_string());
}

// A raw protocol client.
class Client {
 public:
  explicit Client(SimulatedServer& server) : server_(server), stream_(server.connect_stream()) {}

  // Sends `bytes` and returns the reply's message types, each error followed by its SQLSTATE in
  // parentheses, and "." if the connection has closed.
  std::string exchange_bytes(const std::string& bytes, Duration duration = 20ms) {
    stream_->send_bytes(bytes);
    server_.simulator.run_for(duration);
    std::string summary;
    for (ByteQueue& input = stream_->get_input(); !input.is_empty();) {
      MessageReader reader(input.get_bytes());
      const char type = reader.read_integer<char>();
      const std::string_view payload = reader.read_bytes(reader.read_integer<uint32_t>() - 4);
      summary += type == 'E' ? "E(" + get_error_field(payload, 'C') + ")" : std::string(1, type);
      last_payloads[type] = payload;
      input.consume_bytes(payload.size() + 5);
    }
    return stream_->is_closed() ? summary + "." : summary;
  }
  void log_in() { ASSERT_EQ(exchange_bytes(SimulatedServer::get_login_bytes()), "RRRRSKZ"); }
  TestStream& get_stream() { return *stream_; }
  void close_stream() { stream_.reset(); }

  std::map<char, std::string> last_payloads;

 private:
  SimulatedServer& server_;
  std::unique_ptr<TestStream> stream_;
};

TEST(PgwireProtocol, AnswersMessageSequences) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {encode_query("text"), "TDCZ"},
      {encode_query("notice"), "NCZ"},
      {encode_query("fail") + encode_query("text"), "E(22012)ZTDCZ"},
      {encode_query("throw"), "E(XX000)."},
      {encode_query("text") + encode_message('X') + encode_query("text"), "TDCZ."},
      {encode_portal("text"), ""},
      {encode_portal("text") + encode_message('D', "S\0"s) + encode_message('H'), "12tn"},
      {encode_portal("text") + encode_execute(1) + encode_execute() + kSync, "12sDCZ"},
      {encode_portal("text") + encode_execute(UINT32_MAX) + kSync, "12DCZ"},
      {encode_message('C', "Pname\0"s) + kSync, "3Z"},
      {encode_portal("fail") + encode_execute() + encode_message('H'), "12E(22012)"},
      {encode_portal("fail") + encode_execute() + encode_query("text") + encode_portal("text") +
           kSync + encode_query("text"),
       "12E(22012)ZTDCZ"},
      {encode_portal("fail at commit") + kSync + encode_query("text"), "12E(40001)ZTDCZ"},
      {encode_query("text") + encode_query("wait"), "TDCZ"},
      // COPY.
      {encode_query("copy in"), "G"},
      {encode_portal("copy in") + encode_execute() + kSync + encode_message('d', "row") +
           encode_message('c') + kSync + encode_query("copy out"),
       "12GCZHdcCZ"},
      {encode_query("copy in") + encode_message('f', "reason\0"s) + encode_message('d', "row") +
           encode_message('c') + encode_query("text"),
       "GE(57014)ZTDCZ"},
      {encode_query("copy in") + encode_query("text"), "GE(08P01)Z"},
      // A malformed payload is an error, and a malformed frame ends the connection.
      {encode_message('Q', "unterminated"), "E(08P01)Z"},
      {encode_message('Q', "text\0extra"s), "E(08P01)Z"},
      {encode_message('P', "\0text\0\0\5"s) + kSync, "E(08P01)Z"},
      {encode_message('P', "\xff\0text\0\0\0"s) + kSync, "E(22021)Z"},
      {encode_message('B', "\0\0\0\0\0\1\xff\xff\xff\xfe\0\0"s) + kSync, "E(08P01)Z"},
      {encode_message('B', "\0\0\0\1\0\2\0\0\0\0"s) + kSync, "E(22023)Z"},
      {encode_message('D', "X\0"s) + kSync, "E(08P01)Z"},
      {encode_message('F', "data"), "E(0A000)Z"},
      {"?", "E(08P01)."},
      {'Q' + encode_int32(3), "E(08P01)."},
      {'S' + encode_int32(20'000), "E(08P01)."},
      {'Q' + encode_int32(UINT32_MAX), "E(08P01)."},
      {'Q' + encode_int32(300 << 20), "E(54000)."},
  };
  SimulatedServer server;
  for (const auto& [request, expected_reply] : cases) {
    SCOPED_TRACE(absl::CHexEscape(request));
    Client client(server);
    client.log_in();
    EXPECT_EQ(client.exchange_bytes(request), expected_reply);
  }
}

TEST(PgwireProtocol, WithholdsOutputWhileTheGateIsClosed) {
  const auto execute = [](const std::string& text) {
    return encode_portal(text) + encode_execute();
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {encode_query("1:text"), "TDCZ"},
      {encode_query("1:fail"), "E(22012)Z"},
      {encode_query("1:notice and wait"), "N"},
      {encode_query("1:copy in"), "G"},
      {execute("1:text") + encode_message('H'), "12DC"},
      {execute("1:text") + execute("text") + kSync, "12DC12DCZ"},
      // The gate's error replaces what it has withheld, and nothing else.
      {encode_query("9:text") + encode_query("text"), "E(40001)ZTDCZ"},
      {encode_query("9:fail"), "E(40001)Z"},
      {encode_query("9:stream"), "E(40001)Z"},
      {execute("text") + execute("9:text") + execute("text") + kSync, "12DC12E(40001)Z"}};
  for (const auto& [bytes, expected] : cases) {
    SCOPED_TRACE(expected);
    SimulatedServer server;
    Client client(server);
    client.log_in();
    EXPECT_EQ(client.exchange_bytes(bytes, 90ms), "");
    EXPECT_EQ(client.exchange_bytes("", 500ms), expected);
  }
}

TEST(PgwireProtocol, AnswersStartupPackets) {
  const std::string startup = encode_startup("user\0user\0"s);
  const std::string sasl_messages = SimulatedServer::get_login_bytes().substr(startup.size());
  const std::vector<std::pair<std::string, std::string>> cases = {
      {encode_startup("user\0user\0_pq_.x\0y\0"s, (3 << 16) + 2) + sasl_messages, "vRRRRSKZ"},
      {encode_startup("user\0other\0"s) + sasl_messages, "RRE(28P01)."},
      {encode_startup("user\0user\0database\0other\0"s) + sasl_messages, "RRRRE(3D000)."},
      {encode_startup("user\0user\0"s, 2 << 16), "E(0A000)."},
      {encode_startup(""), "E(28000)."},
      {encode_startup("user\0\xff\0"s), "E(22021)."},
      {encode_startup("user\0user"s), "E(08P01)."},
      {"GET / HTTP/1.1\r\n\r\n", "E(08P01)."},
      {startup + encode_query("text"), "RE(08P01)."},
      {startup + encode_message('p', "PLAIN\0\0\0\0\0"s), "RE(08P01)."},
  };
  SimulatedServer server;
  for (const auto& [request, expected_reply] : cases) {
    SCOPED_TRACE(absl::CHexEscape(request));
    EXPECT_EQ(Client(server).exchange_bytes(request), expected_reply);
  }
}

TEST(PgwireProtocol, DeclinesEncryption) {
  SimulatedServer server;
  Client client(server);
  for (const uint32_t code : {80877104, 80877103}) {
    client.get_stream().send_bytes(encode_packet(encode_int32(code)));
    server.simulator.run_for(10ms);
    ASSERT_EQ(client.get_stream().get_input().get_bytes(), "N");
    client.get_stream().get_input().consume_bytes(1);
  }
  client.log_in();
}

TEST(PgwireProtocol, ReassemblesMessagesFromSingleBytes) {
  SimulatedServer server;
  Client client(server);
  std::string reply;
  for (const char byte : SimulatedServer::get_login_bytes() + encode_query("text")) {
    reply += client.exchange_bytes(std::string(1, byte));
  }
  EXPECT_EQ(reply, "RRRRSKZTDCZ");
}

TEST(PgwireProtocol, TellsSessionWhetherSyncFollows) {
  SimulatedServer server;
  Client client(server);
  client.log_in();
  client.exchange_bytes(encode_portal("peek") + encode_execute() + encode_message('H'));
  EXPECT_EQ(client.last_payloads['C'], "0\0"s);
  client.exchange_bytes(encode_execute() + kSync);
  EXPECT_EQ(client.last_payloads['C'], "1\0"s);
}

TEST(PgwireProtocol, EnforcesAuthenticationTimeoutAndConnectionLimit) {
  SimulatedServer server({.max_connection_count = 1, .authentication_timeout = 2s});
  Client first(server);
  first.log_in();
  EXPECT_EQ(Client(server).exchange_bytes(SimulatedServer::get_login_bytes()), "RRRRE(53300).");
  EXPECT_EQ(Client(server).exchange_bytes("", 3s), ".");
  EXPECT_EQ(first.exchange_bytes(encode_query("terminate"), 2s), "CZE(25P03).");
  Client(server).log_in();
}

Task<std::optional<ScramVerifier>> find_no_verifier(EventLoop& loop, Duration delay) {
  co_await loop.sleep_for(delay);
  co_return std::nullopt;
}

TEST(PgwireProtocol, AuthenticationTimeoutCountsOnlyWaitsForClient) {
  Runtime* runtime = nullptr;
  PgwireOptions options{.authentication_timeout = 2s};
  options.find_verifier = [&](size_t loop_index, const std::string&) {
    return find_no_verifier(runtime->get_loop(loop_index), 10s);
  };
  SimulatedServer server(options);
  runtime = &server.server_process;
  Client client(server);
  EXPECT_EQ(client.exchange_bytes(encode_packet(encode_int32(3 << 16) + "user\0other\0\0"s), 11s),
            "R");
  EXPECT_EQ(client.exchange_bytes("", 2s), ".");
}

TEST(PgwireProtocol, LimitsConnectionsThatHaveNotLoggedIn) {
  SimulatedServer server({.max_connection_count = 100, .authentication_timeout = 1h});
  std::list<Client> idle_clients;
  while (idle_clients.size() < 100)
    ASSERT_EQ(idle_clients.emplace_back(server).exchange_bytes(""), "");
  EXPECT_EQ(Client(server).exchange_bytes("", 2s), "E(53300).");
  EXPECT_EQ(Client(server).exchange_bytes(SimulatedServer::get_login_bytes()), "E(53300).");
  idle_clients.front().log_in();
  Client(server).log_in();
}

TEST(PgwireProtocol, CancelsAcrossLoopsOnlyWithCorrectSecret) {
  SimulatedServer server;
  Client client(server);
  client.log_in();
  const std::string key = client.last_payloads['K'];
  const std::string code = encode_int32(80877102);
  ASSERT_EQ(client.exchange_bytes(encode_query("wait")), "");
  EXPECT_EQ(Client(server).exchange_bytes(encode_packet(code + key.substr(0, 4) + "yyyy")), ".");
  EXPECT_EQ(Client(server).exchange_bytes(encode_packet(code + "\xff\xff\xff\xffxxxx")), ".");
  EXPECT_EQ(client.exchange_bytes(""), "");
  EXPECT_EQ(Client(server).exchange_bytes(encode_packet(code + key)), ".");
  EXPECT_EQ(client.exchange_bytes(""), "E(57014)Z");
  EXPECT_EQ(server.factory.counters.failure_count, 1);
}

TEST(PgwireProtocol, DestroysSessionAfterDisconnectInAnyState) {
  SimulatedServer server;
  for (const std::string& request : {""s, encode_query("wait") + encode_query("wait"),
                                     encode_query("copy in"), encode_query("stream")}) {
    Client client(server);
    client.log_in();
    client.get_stream().set_reading_enabled(false);
    client.exchange_bytes(request);
    EXPECT_EQ(server.factory.counters.open_count, 1);
    client.close_stream();
    server.simulator.run_for(200ms);
    EXPECT_EQ(server.factory.counters.open_count, 0);
  }
}

TEST(PgwireProtocol, AppliesBackpressureInBothDirections) {
  SimulatedServer server;
  Client client(server);
  client.log_in();
  client.get_stream().set_reading_enabled(false);
  const std::string text(5'000'000, 'y');
  client.exchange_bytes(encode_query("stream") + encode_query(text), 10s);
  EXPECT_LT(server.factory.counters.streamed_row_count, 1000);
  EXPECT_GT(client.get_stream().get_unsent_byte_count(), 4'000'000);
  client.get_stream().set_reading_enabled(true);
  EXPECT_EQ(client.exchange_bytes("", 10s),
            std::string(FakeSession::kStreamedRowCount, 'D') + "CZTDCZ");
  EXPECT_TRUE(client.last_payloads['D'].ends_with(text));
}

}  // namespace
}  // namespace tessera
