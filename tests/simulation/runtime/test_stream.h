#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "common/check.h"
#include "runtime/byte_queue.h"
#include "simulation/runtime/simulator.h"

namespace tessera {

// A raw client connection on loop 0 of a simulated process, driven by the test itself.
class TestStream : private StreamObserver {
 public:
  // Runs the simulation until the connection is established.
  TestStream(Simulator& simulator, SimulatedProcess& process, const std::string& address) {
    EventLoop& loop = process.get_loop(0);
    loop.get_network().connect_stream(
        address, 1s, [&](std::unique_ptr<Stream> stream, const ConnectionError& error) {
          TESSERA_CHECK(stream != nullptr, "could not connect to {}: {}", address, error.message);
          stream_ = std::move(stream);
          stream_->attach_to_loop(loop, *this);
        });
    const bool is_connected = simulator.run_until([this] { return stream_ != nullptr; });
    TESSERA_CHECK(is_connected, "process {} does not run", process.get_name());
  }

  void send_bytes(std::string_view bytes) {
    output_.append_bytes(bytes);
    handle_writable();
  }
  // While reading is disabled, the other side's writes fill the window and then block.
  void set_reading_enabled(bool is_enabled) {
    is_reading_enabled_ = is_enabled;
    handle_readable();
  }
  ByteQueue& get_input() { return input_; }
  [[nodiscard]] size_t get_unsent_byte_count() const { return output_.get_size(); }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  void handle_readable() override {
    std::array<char, 65536> buffer;
    while (is_reading_enabled_) {
      const IoResult result = stream_->read_bytes(buffer);
      is_closed_ = result.is_closed;
      if (result.byte_count == 0) return;
      input_.append_bytes({buffer.data(), result.byte_count});
    }
  }
  void handle_writable() override {
    if (!output_.write_to_stream(*stream_)) output_ = {};
  }

  std::unique_ptr<Stream> stream_;
  ByteQueue input_;
  ByteQueue output_;
  bool is_reading_enabled_ = true;
  bool is_closed_ = false;
};

}  // namespace tessera
