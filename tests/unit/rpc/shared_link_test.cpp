#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "rpc/connection.h"
#include "rpc/rpc_node.h"
#include "rpc/transport.pb.h"
#include "rpc/write_pacer.h"
#include "simulation/runtime/simulator.h"

namespace tessera {
namespace {

using LargeMessage = google::protobuf::BytesValue;
using NumberedMessage = google::protobuf::UInt64Value;

constexpr uint32_t kLoopCount = 3;
constexpr Duration kRoundTripTime = 4ms;

// Two processes with kLoopCount loops each.
struct LinkFixture {
  explicit LinkFixture(uint64_t seed = 1) : simulator(seed) {
    simulator.get_options().min_network_latency = kRoundTripTime / 2;
    simulator.get_options().max_network_latency = kRoundTripTime / 2;
    simulator.set_write_interceptor(
        [this](SimulatedProcess& source, auto&, auto, uint64_t stream_id) {
          if (&source == &client) client_writes.insert(stream_id);
          return std::nullopt;
        });
    for (uint32_t index = 0; index < kLoopCount; ++index) {
      RpcNode& node = server_rpc.get_node(index);
      node.register_handler<NumberedMessage>(
          [this, &node, index](const NumberedMessage& message, RpcCaller caller) {
            received_numbers[{index, caller.connection_id}].push_back(message.value());
            node.send_response(caller, message);
          });
      node.register_handler<LargeMessage>(
          [this](const LargeMessage&, RpcCaller) { ++large_message_count; });
      node.add_disconnect_handler([this](ConnectionId) { ++disconnect_count; });
    }
  }

  RpcPeer& get_peer(uint64_t pair_index) {
    return client_rpc.get_node(pair_index / kLoopCount % kLoopCount)
        .get_peer("server:1", pair_index % kLoopCount);
  }
  Duration measure_call(uint64_t pair_index) {
    const Duration start_time = simulator.get_elapsed_time();
    RpcPeer& peer = get_peer(pair_index);
    const NumberedMessage message;
    EXPECT_EQ(
        simulator.run_task(peer.get_loop(), peer.call_method<NumberedMessage>(message)).status,
        RpcStatus::kOk);
    return simulator.get_elapsed_time() - start_time;
  }
  // Opens all channels and lets the round-trip estimates converge.
  void warm_link() {
    for (uint64_t index = 0; index < 100; ++index) measure_call(index);
  }

  // The stream id of each write.
  std::multiset<uint64_t> client_writes;
  std::map<std::pair<uint32_t, ConnectionId>, std::vector<uint64_t>> received_numbers;
  int large_message_count = 0;
  int disconnect_count = 0;
  Simulator simulator;
  SimulatedProcess& server = simulator.add_process("server", kLoopCount);
  SimulatedProcess& client = simulator.add_process("client", kLoopCount);
  RpcServer& server_rpc = server.own_object(create_rpc_server(server, "server:1", "cluster"));
  RpcServer& client_rpc = client.own_object(create_rpc_server(client, "", "cluster"));
};

TEST(SharedLink, CarriesAllPairsOfLoopsAndDelaysNoSequentialCall) {
  LinkFixture fixture;
  fixture.warm_link();
  EXPECT_EQ(*fixture.client_writes.begin(), *fixture.client_writes.rbegin());
  for (uint64_t index = 0; index < 100; ++index) {
    EXPECT_LT(fixture.measure_call(index), kRoundTripTime + 500us);
  }
}

TEST(SharedLink, WritesFourBatchesPerRoundTripWhenBusy) {
  LinkFixture fixture;
  fixture.warm_link();
  fixture.client_writes.clear();
  for (uint64_t index = 0; index < 4000; ++index) {
    fixture.get_peer(index).send_message(LargeMessage());
    fixture.simulator.run_for(kRoundTripTime / 40);
  }
  fixture.simulator.run_for(2 * kRoundTripTime);
  EXPECT_EQ(fixture.large_message_count, 4000);
  EXPECT_NEAR(static_cast<double>(fixture.client_writes.size()), 400, 30);
}

TEST(SharedLink, ExpeditedMessageIsNotPaced) {
  LinkFixture fixture;
  fixture.warm_link();
  for (int index = 0; index < 100; ++index) {
    fixture.get_peer(0).send_message(LargeMessage());
    fixture.simulator.run_for(kRoundTripTime / 40);
  }
  fixture.client_writes.clear();
  for (size_t write_count = 1; write_count <= 10; ++write_count) {
    fixture.get_peer(0).get_loop().expedite_next_message();
    fixture.get_peer(0).send_message(LargeMessage());
    EXPECT_EQ(fixture.client_writes.size(), write_count);
  }
  fixture.simulator.run_for(2 * kRoundTripTime);
  EXPECT_EQ(fixture.large_message_count, 110);
}

TEST(WritePacer, LengthensIntervalsWithUtilizationButDelaysNoIdleLink) {
  for (const auto& [percent, expected_interval] :
       std::map<int, Duration>{{0, 1ms}, {45, 1ms}, {60, 4ms}, {80, 8ms}, {255, 8ms}}) {
    WritePacer pacer;
    for (int count = 0; count < 1000; ++count) pacer.record_round_trip(kRoundTripTime + 15ns);
    pacer.record_utilization(percent);
    const TimePoint start_time(1s);
    for (int count = 0; count < WritePacer::kMaxInFlightBatchCount; ++count) {
      EXPECT_LE(pacer.get_next_write_time(), start_time);
      pacer.record_write(start_time);
    }
    EXPECT_EQ(pacer.get_next_write_time() - start_time, expected_interval) << percent;
  }
}

TEST(SharedLink, BatchHeaderCarriesUtilizationAndClocks) {
  const BatchClocks clocks = decode_batch_clocks(encode_batch_clocks(
      {.sender_clock = 7, .echoed_clock = UINT32_MAX, .utilization_percent = 99}));
  EXPECT_EQ(clocks.sender_clock, 7);
  EXPECT_EQ(clocks.echoed_clock, UINT32_MAX);
  EXPECT_EQ(clocks.utilization_percent, 99);
}

TEST(SharedLink, LargeMessageDoesNotBlockOtherChannels) {
  LinkFixture fixture;
  fixture.warm_link();
  LargeMessage message;
  message.mutable_value()->resize(size_t{32} << 20);
  fixture.get_peer(0).send_message(message);
  for (int index = 0; index < 10; ++index) EXPECT_LT(fixture.measure_call(1), 3 * kRoundTripTime);
  EXPECT_EQ(fixture.large_message_count, 0);
  EXPECT_TRUE(fixture.simulator.run_until([&] { return fixture.large_message_count == 1; }));
}

TEST(SharedLink, BlockedAddressReceivesOnlyProbes) {
  LinkFixture fixture;
  fixture.warm_link();
  fixture.client_rpc.get_node(0).set_address_blocked("server:1", true);
  fixture.simulator.run_for(1s);
  RpcPeer& peer = fixture.get_peer(0);
  const auto send_request = [&]<typename Request>(const Request& request) {
    return fixture.simulator.run_task(peer.get_loop(), peer.call_method<Request>(request)).status;
  };
  // The server has no handler for RpcIdleQuery, so its response is an error.
  EXPECT_EQ(send_request(proto::RpcIdleQuery()), RpcStatus::kRemoteError);
  EXPECT_EQ(send_request(NumberedMessage()), RpcStatus::kNotDelivered);
}

TEST(SharedLink, ClosesOneLoopsChannelsAloneAndAllWithTheLink) {
  LinkFixture fixture;
  fixture.warm_link();
  fixture.client_rpc.get_node(0).close_connections("server:1");
  fixture.simulator.run_for(10s);
  EXPECT_EQ(fixture.disconnect_count, kLoopCount);
  fixture.simulator.reset_connections(fixture.client);
  fixture.simulator.run_for(2 * kRoundTripTime);
  EXPECT_EQ(fixture.disconnect_count, kLoopCount * kLoopCount);
  fixture.warm_link();
}

TEST(SharedLink, KeepsAnIdleConnectionIfARequestFollowsTheIdleQuery) {
  LinkFixture fixture;
  RpcNode& node = fixture.server_rpc.get_node(0);
  int query_count = 0;
  node.register_handler<proto::RpcIdleQuery>(
      [&](const proto::RpcIdleQuery& query, RpcCaller caller) {
        if (++query_count == 1) fixture.get_peer(0).send_message(NumberedMessage());
        node.send_response(caller, query);
      });
  fixture.measure_call(0);
  fixture.simulator.run_for(kRpcIdleTimeout + 15s);
  EXPECT_EQ(query_count, 1);
  EXPECT_EQ(fixture.disconnect_count, 0);
  fixture.simulator.run_for(kRpcIdleTimeout);
  EXPECT_EQ(fixture.disconnect_count, 1);
  fixture.client_writes.clear();
  fixture.simulator.run_for(kRpcIdleTimeout);
  EXPECT_THAT(fixture.client_writes, testing::IsEmpty());
  fixture.measure_call(0);
}

TEST(SharedLink, SkipsNoMessageOfAConnectionUnderResets) {
  constexpr uint64_t kCallCount = 2000;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    LinkFixture fixture(seed);
    fixture.simulator.get_options().connection_reset_probability = 0.03;
    std::map<uint64_t, RpcStatus> statuses;
    for (uint64_t number = 0; number < kCallCount; ++number) {
      NumberedMessage message;
      message.set_value(number);
      fixture.get_peer(number).start_call<NumberedMessage>(
          message, kNoTimeout, [&statuses, number](const auto& result) {
            EXPECT_TRUE(statuses.emplace(number, result.status).second);
          });
      fixture.simulator.run_for(fixture.simulator.generate_duration(0ms, 1ms));
    }
    fixture.simulator.run_for(10s);
    std::set<uint64_t> delivered_numbers;
    for (const auto& [connection, numbers] : fixture.received_numbers) {
      for (size_t index = 0; index < numbers.size(); ++index) {
        EXPECT_EQ(numbers[index], numbers[0] + index * kLoopCount * kLoopCount);
        EXPECT_TRUE(delivered_numbers.insert(numbers[index]).second);
      }
    }
    EXPECT_GT(delivered_numbers.size(), kCallCount / 4);
    EXPECT_EQ(statuses.size(), kCallCount);
    for (const auto& [number, status] : statuses) {
      if (status == RpcStatus::kOutcomeUnknown) continue;
      EXPECT_EQ(delivered_numbers.contains(number), status == RpcStatus::kOk);
    }
  }
}

}  // namespace
}  // namespace tessera
