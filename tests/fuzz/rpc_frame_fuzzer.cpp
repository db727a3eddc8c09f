#include <spdlog/spdlog.h>

#include <cstddef>
#include <cstdint>

#include "common/cluster_version.h"
#include "rpc/frame.h"
#include "rpc/transport.pb.h"
#include "simulation/runtime/test_stream.h"

// Sends the input to a listening node. The first byte selects whether a valid handshake precedes
// it. No input may crash the node or keep a silent connection open.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;  // NOLINT(google-build-using-namespace)
  if (size == 0) return 0;
  spdlog::set_level(spdlog::level::off);
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("node");
  RpcNode& node = process.own_object(create_rpc_server(process, "node:1", "")).get_node(0);
  node.register_handler<proto::RpcError>([&node](const proto::RpcError& request, RpcCaller caller) {
    node.send_response(caller, request);
  });
  TestStream stream(simulator, process, "node:1");
  if (data[0] % 2 == 0) {
    proto::RpcHandshake handshake;
    handshake.set_protocol_version(kRpcProtocolVersion);
    write_version_range({}, handshake);
    ByteQueue output;
    append_frame(output, {.type = FrameType::kHandshake}, &handshake);
    stream.send_bytes(output.get_bytes());
    simulator.run_for(10ms);
  }
  stream.send_bytes({reinterpret_cast<const char*>(data + 1), size - 1});
  const bool is_closed = simulator.run_until([&] { return stream.is_closed(); });
  TESSERA_CHECK(is_closed, "a silent connection stays open");
  return 0;
}
