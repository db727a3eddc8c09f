#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "rpc/frame.h"
#include "rpc/rpc_node.h"
#include "simulation/runtime/simulator.h"
#include "simulation/runtime/test_stream.h"

namespace tessera {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
// The request type selects the server's behavior.
using EchoRequest = google::protobuf::BytesValue;
using RecordedMessage = google::protobuf::UInt64Value;
using UnansweredRequest = google::protobuf::BoolValue;
using UnknownRequest = google::protobuf::FloatValue;

constexpr const char* kServerAddress = "server:1";

class RpcFixture {
 public:
  explicit RpcFixture(uint64_t seed = 1, const std::string& client_cluster_name = "cluster")
      : simulator(seed),
        server(simulator.add_process("server", 2)),
        client(simulator.add_process("client")),
        client_rpc(client.own_object(create_rpc_server(client, "", client_cluster_name))),
        client_node(client_rpc.get_node(0)),
        peer(client_node.get_peer(kServerAddress, 1)) {
    server.start_role([this](Runtime& runtime) { return create_server(runtime); });
  }

  template <typename Request>
  RpcResult<EchoRequest> call_server(const Request& request, Duration timeout = kNoTimeout) {
    return simulator.run_task(client.get_loop(0), peer.call_method<EchoRequest>(request, timeout));
  }

  Simulator simulator;
  SimulatedProcess& server;
  SimulatedProcess& client;
  RpcServer& client_rpc;
  RpcNode& client_node;
  RpcPeer& peer;
  RpcServer* server_rpc = nullptr;
  RpcNode* server_node = nullptr;
  std::vector<uint64_t> recorded_values;
  std::vector<RpcCaller> unanswered_callers;
  std::vector<ConnectionId> disconnected_ids;

 private:
  std::unique_ptr<RpcServer> create_server(Runtime& runtime) {
    auto rpc_server = create_rpc_server(runtime, kServerAddress, "cluster");
    server_rpc = rpc_server.get();
    server_node = &rpc_server->get_node(1);
    server_node->register_handler<EchoRequest>(
        [this](const EchoRequest& request, RpcCaller caller) {
          server_node->send_response(caller, request);
        });
    server_node->register_handler<RecordedMessage>(
        [this](const RecordedMessage& request, RpcCaller caller) {
          recorded_values.push_back(request.value());
          server_node->send_response(caller, request);
        });
    server_node->register_handler<UnansweredRequest>(
        [this](const UnansweredRequest&, RpcCaller caller) {
          unanswered_callers.push_back(caller);
        });
    server_node->add_disconnect_handler(
        [this](ConnectionId id) { disconnected_ids.push_back(id); });
    return rpc_server;
  }
};

TEST(Rpc, EchoesPayloadsLargerThanTheWindow) {
  RpcFixture fixture;
  for (const size_t size : {0, 1, 100'000, 5'000'000}) {
    EchoRequest request;
    request.mutable_value()->resize(size);
    for (size_t index = 0; index < size; ++index) {
      (*request.mutable_value())[index] = static_cast<char>(index % 251);
    }
    const auto result = fixture.call_server(request, Duration::max() - 1ns);
    ASSERT_EQ(result.status, RpcStatus::kOk);
    EXPECT_TRUE(result.response.value() == request.value());
  }
  EXPECT_EQ(fixture.peer.get_queued_byte_count(), 0);
}

TEST(Rpc, TransportsEveryErrorField) {
  RpcFixture fixture;
  SqlError sent(SqlState::kUniqueViolation, "message {{}} \xff");
  const auto fields = {&SqlError::detail,     &SqlError::hint,        &SqlError::context,
                       &SqlError::table_name, &SqlError::column_name, &SqlError::constraint_name,
                       &SqlError::routine};
  for (const auto field : fields) sent.*field = std::to_string(++sent.position);
  fixture.simulator.schedule_event(
      1s, [&] { fixture.server_node->send_error(fixture.unanswered_callers.at(0), sent); });
  const auto result = fixture.call_server(UnansweredRequest());
  ASSERT_EQ(result.status, RpcStatus::kRemoteError);
  EXPECT_EQ(result.error->sqlstate, sent.sqlstate);
  EXPECT_EQ(result.error->message, sent.message);
  EXPECT_EQ(result.error->position, sent.position);
  for (const auto field : fields) EXPECT_EQ((*result.error).*field, sent.*field);
}

TEST(Rpc, ReportsUnknownMethodAndOversizedRequest) {
  RpcFixture fixture;
  EXPECT_EQ(fixture.call_server(UnknownRequest()).status, RpcStatus::kRemoteError);
  EchoRequest request;
  request.mutable_value()->resize(kMaxRpcPayloadSize);
  EXPECT_EQ(fixture.call_server(request).error->sqlstate, SqlState::kProgramLimitExceeded);
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kOk);
  fixture.peer.send_message(request);
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kOutcomeUnknown);
}

TEST(Rpc, RefusesOtherClusterAndMissingLoop) {
  RpcFixture other_cluster(1, "other");
  auto result = other_cluster.call_server(EchoRequest());
  ASSERT_EQ(result.status, RpcStatus::kNotDelivered);
  EXPECT_THAT(result.error->message, HasSubstr("cluster_name is \"other\""));

  RpcFixture fixture;
  const EchoRequest request;
  result = fixture.simulator.run_task(
      fixture.client.get_loop(0),
      fixture.client_node.get_peer(kServerAddress, 2).call_method<EchoRequest>(request));
  ASSERT_EQ(result.status, RpcStatus::kNotDelivered);
  EXPECT_THAT(result.error->message, HasSubstr("loop_index is 2"));
}

TEST(Rpc, RefusesRequestsOnceItKnowsThatTheClusterIdsDiffer) {
  RpcFixture fixture;
  fixture.client_rpc.set_cluster_id(1);
  EXPECT_EQ(fixture.call_server(RecordedMessage()).status, RpcStatus::kOk);
  fixture.server_rpc->set_cluster_id(2);
  EXPECT_EQ(fixture.call_server(RecordedMessage()).status, RpcStatus::kRemoteError);
  EXPECT_EQ(fixture.recorded_values.size(), 1);
}

TEST(Rpc, IgnoresResponseAfterTimeout) {
  RpcFixture fixture;
  EXPECT_EQ(fixture.call_server(UnansweredRequest(), 100ms).status, RpcStatus::kOutcomeUnknown);
  fixture.server_node->send_response(fixture.unanswered_callers.at(0), EchoRequest());
  EchoRequest request;
  request.set_value("second");
  EXPECT_EQ(fixture.call_server(request).response.value(), "second");
}

TEST(Rpc, ReconnectsAfterServerRestart) {
  RpcFixture fixture;
  fixture.simulator.schedule_event(1s, [&] { fixture.server.crash_process(); });
  EXPECT_EQ(fixture.call_server(UnansweredRequest()).status, RpcStatus::kOutcomeUnknown);
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kNotDelivered);
  EXPECT_LT(fixture.simulator.get_elapsed_time(), 1100ms);
  fixture.server.restart_process();
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kOk);
}

TEST(Rpc, KeepsIdleConnectionOpenAndClosesSilentOne) {
  RpcFixture fixture;
  fixture.simulator.schedule_event(
      30s, [&] { fixture.simulator.partition_processes(fixture.client, fixture.server); });
  EXPECT_EQ(fixture.call_server(UnansweredRequest()).status, RpcStatus::kOutcomeUnknown);
  EXPECT_GT(fixture.simulator.get_elapsed_time(), 32s);
  EXPECT_LT(fixture.simulator.get_elapsed_time(), 34s);
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kNotDelivered);
  EXPECT_THAT(fixture.disconnected_ids, ElementsAre(fixture.unanswered_callers[0].connection_id));
  fixture.simulator.heal_partitions();
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kOk);
}

TEST(Rpc, KeepsConnectionOpenAfterBothSidesStall) {
  RpcFixture fixture;
  ASSERT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kOk);
  fixture.client.pause_process();
  fixture.server.pause_process();
  fixture.simulator.run_for(20s);
  fixture.client.resume_process();
  fixture.server.resume_process();
  fixture.simulator.run_for(10s);
  EXPECT_THAT(fixture.disconnected_ids, ElementsAre());
}

TEST(Rpc, DeliversMessagesFromAcceptingSide) {
  RpcFixture fixture;
  std::vector<uint64_t> values;
  fixture.client_node.register_handler<RecordedMessage>(
      [&](const RecordedMessage& message, RpcCaller) { values.push_back(message.value()); });
  fixture.peer.send_message(UnansweredRequest());
  ASSERT_TRUE(fixture.simulator.run_until([&] { return !fixture.unanswered_callers.empty(); }));
  RecordedMessage message;
  message.set_value(7);
  fixture.server_node->send_to_connection(fixture.unanswered_callers[0].connection_id, message);
  fixture.simulator.run_for(10ms);
  EXPECT_THAT(values, ElementsAre(7));
}

TEST(Rpc, ClosesConnectionAfterInvalidBytes) {
  RpcFixture fixture;
  for (const std::string& bytes :
       {std::string("GET / HTTP/1.1\r\n\r\n"), "\x01" + std::string(40, '\xff'), std::string()}) {
    TestStream stream(fixture.simulator, fixture.client, kServerAddress);
    stream.send_bytes(bytes);
    EXPECT_TRUE(fixture.simulator.run_until([&] { return stream.is_closed(); }, 5s));
  }
  EXPECT_EQ(fixture.call_server(EchoRequest()).status, RpcStatus::kOk);
}

// Checks the delivery guarantees under random faults and returns the trace hash.
uint64_t run_calls_with_faults(uint64_t seed) {
  constexpr uint64_t kCallCount = 400;
  RpcFixture fixture(seed);
  Simulator& simulator = fixture.simulator;
  simulator.get_options().connection_reset_probability = 0.02;
  std::vector<std::vector<RpcStatus>> statuses(kCallCount);
  for (uint64_t index = 0; index < kCallCount; ++index) {
    RecordedMessage request;
    request.set_value(index);
    fixture.peer.start_call<RecordedMessage>(
        request, kNoTimeout, [&statuses, index](const RpcResult<RecordedMessage>& result) {
          statuses[index].push_back(result.status);
          if (result.status == RpcStatus::kOk) EXPECT_EQ(result.response.value(), index);
        });
    if (simulator.generate_boolean(0.01)) {
      fixture.server.crash_process({.is_silent = simulator.generate_boolean(0.5)});
    }
    if (!fixture.server.is_running() && simulator.generate_boolean(0.1)) {
      fixture.server.restart_process();
    }
    if (simulator.generate_boolean(0.01)) simulator.block_link(fixture.server, fixture.client);
    if (simulator.generate_boolean(0.1)) simulator.heal_partitions();
    simulator.run_for(simulator.generate_duration(0ms, simulator.generate_boolean(0.1) ? 1s : 1ms));
  }
  simulator.run_for(10s);
  for (uint64_t index = 0; index < kCallCount; ++index) {
    const auto delivery_count = std::ranges::count(fixture.recorded_values, index);
    EXPECT_EQ(statuses[index].size(), 1);
    EXPECT_LE(delivery_count, statuses[index].at(0) == RpcStatus::kNotDelivered ? 0 : 1);
    EXPECT_GE(delivery_count, statuses[index].at(0) == RpcStatus::kOk ? 1 : 0);
  }
  EXPECT_GT(fixture.recorded_values.size(), kCallCount / 4);
  return simulator.get_trace_hash();
}

TEST(Rpc, DeliversAtMostOnceUnderFaultsAndRepeatsFromSeed) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    const uint64_t hash = run_calls_with_faults(seed);
    EXPECT_EQ(run_calls_with_faults(seed), hash);
    EXPECT_NE(std::exchange(previous_hash, hash), hash);
  }
}

}  // namespace
}  // namespace tessera
