#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <string>
#include <thread>

#include "rpc/rpc_node.h"
#include "runtime/process_runtime.h"
#include "runtime/task_group.h"
#include "unit/runtime/listen_on_free_port.h"

namespace tessera {
namespace {

using google::protobuf::BytesValue;

Task<> run_echo_calls(RpcPeer& peer, size_t payload_size, int call_count, int& success_count) {
  BytesValue request;
  for (int index = 0; index < call_count; ++index) {
    request.set_value(std::string(payload_size, static_cast<char>(index)) + "end");
    const auto result = co_await peer.call_method<BytesValue>(request, 60s);
    if (result.status == RpcStatus::kOk && result.response.value() == request.value()) {
      ++success_count;
    }
  }
}

Task<> run_clients(ProcessRuntime& runtime, RpcNode& node, std::string address,
                   int& success_count) {
  TaskGroup group(node.get_loop());
  for (uint32_t loop_index = 0; loop_index < runtime.get_loop_count(); ++loop_index) {
    RpcPeer& peer = node.get_peer(address, loop_index);
    group.start_task(run_echo_calls(peer, 20'000'000, 2, success_count));
    for (size_t size = 0; size < 10; ++size) {
      group.start_task(run_echo_calls(peer, size, 200, success_count));
    }
  }
  co_await group.wait_for_tasks();
  runtime.request_stop();
}

void check_concurrent_calls(const std::string& host) {
  const auto runtime = create_process_runtime({.loop_count = 3});
  std::unique_ptr<RpcServer> server;
  const std::string address = listen_on_free_port(
      [&](const std::string& candidate) { server = create_rpc_server(*runtime, candidate, "c"); });
  for (size_t index = 0; index < 3; ++index) {
    RpcNode& node = server->get_node(index);
    node.register_handler<BytesValue>([&node](const BytesValue& request, RpcCaller caller) {
      node.send_response(caller, request);
    });
  }
  int success_count = 0;
  runtime->get_loop(1).spawn_task(run_clients(
      *runtime, server->get_node(1), host + address.substr(address.rfind(':')), success_count));
  runtime->run_loops();
  EXPECT_EQ(success_count, 3 * (2 + 10 * 200));
}

TEST(RpcSocket, EchoesConcurrentCallsOnEveryLoop) { check_concurrent_calls("127.0.0.1"); }

// 0.0.0.0 is not a loopback address, but Linux connects it to 127.0.0.1.
TEST(RpcSocket, EchoesConcurrentCallsOverASharedLink) { check_concurrent_calls("0.0.0.0"); }

TEST(RpcSocket, ReportsBusyPortAndRefusedConnection) {
  const auto runtime = create_process_runtime({});
  std::unique_ptr<RpcServer> server;
  const std::string address = listen_on_free_port(
      [&](const std::string& candidate) { server = create_rpc_server(*runtime, candidate, "c"); });
  EXPECT_THAT([&] { create_rpc_server(*runtime, address, "c"); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr(address + ": Address already in use")));

  server = create_rpc_server(*runtime, "", "c");
  RpcResult<BytesValue> result;
  server->get_node(0)
      .get_peer(address, 0)
      .start_call<BytesValue>(BytesValue(), kNoTimeout, [&](RpcResult<BytesValue> received) {
        result = std::move(received);
        runtime->request_stop();
      });
  runtime->run_loops();
  ASSERT_EQ(result.status, RpcStatus::kNotDelivered);
  EXPECT_THAT(result.error->message, testing::HasSubstr("Connection refused"));
  EXPECT_EQ(result.error->cause, ErrorCause::kConnectionRefused);
}

// Returns the status of a call whose handler repeats `step` for longer than kRpcReceiveTimeout.
RpcStatus call_stalled_loop(void (*step)()) {
  const auto runtime = create_process_runtime({.loop_count = 2});
  std::unique_ptr<RpcServer> server;
  const std::string address = listen_on_free_port(
      [&](const std::string& candidate) { server = create_rpc_server(*runtime, candidate, "c"); });
  // The caller's loop counts the time, as it does for its timeout.
  std::atomic<int> interval_count = 0;
  runtime->get_loop(0).spawn_task([](EventLoop& loop, std::atomic<int>& count) -> Task<> {
    for (;; ++count) co_await loop.sleep_for(kRpcReceiveTimeout / 6);
  }(runtime->get_loop(0), interval_count));
  std::atomic<bool> has_call_ended = false;
  RpcNode& node = server->get_node(1);
  node.register_handler<BytesValue>([&](const BytesValue& request, RpcCaller caller) {
    for (interval_count = 0; interval_count < 10 && !has_call_ended;) step();
    node.send_response(caller, request);
  });
  RpcStatus status{};
  server->get_node(0)
      .get_peer(address, 1)
      .start_call<BytesValue>(BytesValue(), kNoTimeout, [&](const RpcResult<BytesValue>& result) {
        status = result.status;
        has_call_ended = true;
        runtime->request_stop();
      });
  runtime->run_loops();
  return status;
}

TEST(RpcSocket, WaitsForAComputingLoop) {
  EXPECT_EQ(call_stalled_loop([] {}), RpcStatus::kOk);
}

TEST(RpcSocket, TimesOutOnABlockedLoop) {
  // The first sleep outlasts the timeout, so that the thread is never runnable before it.
  EXPECT_EQ(call_stalled_loop([] { std::this_thread::sleep_for(2 * kRpcReceiveTimeout); }),
            RpcStatus::kOutcomeUnknown);
}

}  // namespace
}  // namespace tessera
