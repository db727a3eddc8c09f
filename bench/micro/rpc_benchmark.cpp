// Measures the CPU time of one RPC with a 100-byte request and response between two event loops
// over loopback TCP. Usage: rpc_benchmark <port> <concurrent calls> <seconds>

#include <fmt/core.h>
#include <google/protobuf/wrappers.pb.h>

#include <ctime>
#include <string>

#include "common/check.h"
#include "rpc/rpc_node.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

using google::protobuf::BytesValue;

Task<> run_calls(RpcPeer& peer, uint64_t& call_count) {
  BytesValue request;
  request.set_value(std::string(100, 'x'));
  while (true) {
    const auto result = co_await peer.call_method<BytesValue>(request, 10s);
    TESSERA_CHECK(result.response.value() == request.value(), "the response differs");
    ++call_count;
  }
}

void run_benchmark(const std::string& address, int concurrency, int second_count) {
  const auto runtime = create_process_runtime({.loop_count = 2});
  const auto server = create_rpc_server(*runtime, address, "benchmark");
  RpcNode& callee = server->get_node(0);
  callee.register_handler<BytesValue>([&callee](const BytesValue& request, RpcCaller caller) {
    callee.send_response(caller, request);
  });
  EventLoop& loop = runtime->get_loop(1);
  uint64_t call_count = 0;
  for (int index = 0; index < concurrency; ++index) {
    loop.spawn_task(run_calls(server->get_node(1).get_peer(address, 0), call_count));
  }
  loop.start_timer(loop.get_time() + second_count * 1s, [&] { runtime->request_stop(); });
  const std::clock_t start_time = std::clock();
  runtime->run_loops();
  const double cpu_seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  fmt::print("concurrency {}: {} calls/s, {:.2f} us of CPU per call (caller and callee)\n",
             concurrency, call_count / second_count,
             cpu_seconds * 1e6 / static_cast<double>(call_count));
}

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: rpc_benchmark <port> <concurrent calls> <seconds>\n");
    return 2;
  }
  tessera::run_benchmark(fmt::format("127.0.0.1:{}", arguments[1]), std::stoi(arguments[2]),
                         std::stoi(arguments[3]));
}
