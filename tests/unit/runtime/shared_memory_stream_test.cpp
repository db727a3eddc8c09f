#include "runtime/shared_memory_stream.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <string>
#include <thread>

#include "runtime/process_runtime.h"
#include "runtime/shared_ring.h"
#include "unit/runtime/listen_on_free_port.h"

namespace tessera {
namespace {

std::string make_pattern(size_t size) {
  std::string pattern(size, '\0');
  for (size_t index = 0; index < size; ++index) pattern[index] = static_cast<char>(index % 251);
  return pattern;
}

TEST(SharedRing, PassesBytesInOrderBetweenThreads) {
  const auto ring = std::make_unique<SharedRing>();
  const std::string pattern = make_pattern(5 * SharedRing::kCapacity);
  std::thread writer([&] {
    for (std::string_view rest = pattern; !rest.empty(); std::this_thread::yield()) {
      rest.remove_prefix(ring->write_bytes(rest.substr(0, 70'001)));
    }
  });
  std::string received;
  for (std::array<char, 9'973> buffer; received.size() < pattern.size();) {
    received.append(buffer.data(), ring->read_bytes(buffer));
  }
  writer.join();
  EXPECT_TRUE(received == pattern);
}

TEST(SharedRing, CopiesAtMostItsCapacityWithInvalidPositions) {
  const auto ring = std::make_unique<SharedRing>();
  std::string buffer(3 * SharedRing::kCapacity, 'x');
  ring->write_position = 5;
  ring->read_position = 12'345;
  EXPECT_LE(ring->write_bytes(buffer), SharedRing::kCapacity);
  EXPECT_LE(ring->read_bytes(buffer), SharedRing::kCapacity);
}

// Writes `output` as fast as its stream accepts it, and then destroys the stream.
struct Endpoint : StreamObserver {
  void handle_readable() override {
    std::array<char, 4096> buffer;
    for (IoResult result{1}; result.byte_count > 0;) {
      result = stream->read_bytes(buffer);
      input.append(buffer.data(), result.byte_count);
      if (result.is_closed) return close_handler();
    }
  }
  void handle_writable() override {
    output.remove_prefix(stream->write_bytes(output).byte_count);
    if (output.empty()) stream.reset();
  }

  std::unique_ptr<Stream> stream;
  std::string_view output;
  std::string input;
  std::function<void()> close_handler;
};

// The two detached ends of a loopback connection.
class SharedMemoryStream : public testing::Test {
 protected:
  // Calls `scenario` on loop 0, and returns once it has stopped the runtime.
  void run_scenario(const std::function<void()>& scenario) {
    Network& network = runtime_->get_loop(0).get_network();
    const auto set_stream = [&](Endpoint& endpoint, std::unique_ptr<Stream> stream) {
      endpoint.stream = std::move(stream);
      if (server_.stream && client_.stream) scenario();
    };
    std::unique_ptr<Listener> listener;
    const std::string address = listen_on_free_port([&](const std::string& candidate) {
      listener = network.create_listener(candidate, [&](std::unique_ptr<Stream> stream) {
        set_stream(server_, std::move(stream));
      });
    });
    network.connect_stream(address, 30s, [&](std::unique_ptr<Stream> stream, auto) {
      set_stream(client_, std::move(stream));
    });
    runtime_->run_loops();
  }

  const std::unique_ptr<ProcessRuntime> runtime_ = create_process_runtime({.loop_count = 2});
  Endpoint server_;
  Endpoint client_;
};

TEST_F(SharedMemoryStream, WakesAnIdleReaderAndReportsTheCloseAfterAllBytes) {
  const std::string pattern = make_pattern(20 * SharedRing::kCapacity + 1);
  client_.output = pattern;
  server_.close_handler = [&] { runtime_->request_stop(); };
  run_scenario([&] {
    auto offered = SharedMemory::create_offer(*client_.stream);
    EXPECT_FALSE(offered->is_accepted());
    auto accepted = SharedMemory::accept_offer(*server_.stream, offered->get_offer());
    EXPECT_TRUE(offered->is_accepted());
    client_.stream = create_shared_memory_stream(std::move(client_.stream), std::move(offered));
    server_.stream = create_shared_memory_stream(std::move(server_.stream), std::move(accepted));
    EventLoop& server_loop = runtime_->get_loop(1);
    server_loop.post_callback([&] { server_.stream->attach_to_loop(server_loop, server_); });
    EventLoop& loop = runtime_->get_loop(0);
    client_.stream->attach_to_loop(loop, client_);
    loop.start_timer(loop.get_time() + 30ms, [&] { client_.handle_writable(); });
  });
  EXPECT_TRUE(server_.input == pattern);
}

TEST_F(SharedMemoryStream, RefusesInvalidAndEndedOffers) {
  run_scenario([&] {
    const auto offered = SharedMemory::create_offer(*client_.stream);
    const std::string& offer = offered->get_offer();
    for (const std::string& invalid_offer :
         {std::string(), std::string("a b c"), offer + "1", fmt::format("{} 1 0", ::getpid())}) {
      EXPECT_EQ(SharedMemory::accept_offer(*server_.stream, invalid_offer), nullptr);
    }
    offered->end_offer();
    EXPECT_EQ(SharedMemory::accept_offer(*server_.stream, offer), nullptr);
    EXPECT_FALSE(offered->is_accepted());
    runtime_->request_stop();
  });
}

}  // namespace
}  // namespace tessera
