#include <spdlog/spdlog.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "unit/pgwire/simulated_server.h"

// The first byte selects how much of a valid login precedes the input. No input may crash the
// server or keep a session open after its client has disconnected.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;  // NOLINT(google-build-using-namespace)
  if (size == 0) return 0;
  spdlog::set_level(spdlog::level::off);
  static auto* const server = new SimulatedServer();
  const std::string_view login = SimulatedServer::get_login_bytes();
  auto stream = server->connect_stream();
  stream->send_bytes(data[0] % 2 == 0 ? login : login.substr(0, data[0] / 2));
  stream->send_bytes({reinterpret_cast<const char*>(data + 1), size - 1});
  server->simulator.run_for(2ms);
  stream.reset();
  server->simulator.run_for(1ms);
  const bool is_closed =
      server->simulator.run_until([] { return server->factory.counters.open_count == 0; }, 1h);
  TESSERA_CHECK(is_closed, "a session outlives its connection");
  return 0;
}
