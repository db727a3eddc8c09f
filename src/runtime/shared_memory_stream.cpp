#include "runtime/shared_memory_stream.h"

#include <unistd.h>

#include <array>
#include <optional>
#include <tuple>
#include <utility>

#include "runtime/epoll_loop.h"
#include "runtime/shared_ring.h"

namespace tessera {
namespace {

// Makes a loop poll `memory_watcher` after a signal.
class PipeWatcher final : private DescriptorWatcher {
 public:
  PipeWatcher(EpollLoop& loop, int descriptor, MemoryWatcher& memory_watcher)
      : loop_(loop), descriptor_(descriptor), memory_watcher_(memory_watcher) {
    start_watching(loop.get_poller(), descriptor);
  }
  ~PipeWatcher() override { stop_watching(); }

 private:
  void handle_event(Event /*event*/) override {
    std::array<char, 64> signals;
    while (::read(descriptor_, signals.data(), signals.size()) == std::ssize(signals)) {
    }
    loop_.get_memory_watchers().mark_used(memory_watcher_);
  }

  EpollLoop& loop_;
  const int descriptor_;
  MemoryWatcher& memory_watcher_;
};

class SharedMemoryStream final : public Stream, private StreamObserver, private MemoryWatcher {
 public:
  SharedMemoryStream(std::unique_ptr<Stream> socket, std::unique_ptr<SharedMemory> memory)
      : memory_(std::move(memory)),
        socket_(std::move(socket)),
        input_(memory_->get_input_ring()),
        output_(memory_->get_output_ring()) {
    memory_->end_offer();
  }

  void attach_to_loop(EventLoop& loop, StreamObserver& observer) override {
    observer_ = &observer;
    auto& epoll_loop = dynamic_cast<EpollLoop&>(loop);
    watchers_ = &epoll_loop.get_memory_watchers();
    pipe_watcher_.emplace(epoll_loop, memory_->get_input_pipe(),
                          static_cast<MemoryWatcher&>(*this));
    socket_->attach_to_loop(loop, *this);
    is_attach_unreported_ = true;
    watchers_->mark_used(*this);
  }
  void detach_from_loop() override {
    socket_->detach_from_loop();
    pipe_watcher_.reset();
    unlink();
  }

  IoResult read_bytes(std::span<char> buffer) override {
    const size_t byte_count = input_.read_bytes(buffer);
    if (byte_count > 0) send_signal_if_needed(input_.writer_needs_signal);
    is_awaiting_input_ = byte_count == 0 && !is_closed_;
    if (is_awaiting_input_ && !is_linked()) watchers_->mark_used(*this);
    return {byte_count, byte_count == 0 && is_closed_};
  }

  IoResult write_bytes(std::string_view data) override {
    if (is_closed_) return {0, true};
    const size_t byte_count = output_.write_bytes(data);
    send_signal_if_needed(output_.reader_needs_signal);
    is_awaiting_space_ = byte_count < data.size();
    watchers_->mark_used(*this);
    return {byte_count, false};
  }

 private:
  // A signal is one byte. The write fails only if the pipe is full of earlier signals.
  void send_signal_if_needed(std::atomic<bool>& needs_signal) {
    if (needs_signal && needs_signal.exchange(false)) {
      std::ignore = ::write(memory_->get_output_pipe(), "!", 1);
    }
  }

  void handle_readable() override {
    std::array<char, 1> buffer;
    const IoResult result = socket_->read_bytes(buffer);
    is_closed_ |= result.is_closed || result.byte_count > 0;
    watchers_->mark_used(*this);
  }
  void handle_writable() override {}

  [[nodiscard]] bool has_write_event() const {
    return is_awaiting_space_ && (is_closed_ || !output_.is_full());
  }
  [[nodiscard]] bool has_read_event() const {
    return is_attach_unreported_ || (is_awaiting_input_ && (is_closed_ || !input_.is_empty()));
  }
  [[nodiscard]] bool has_event() const override { return has_read_event() || has_write_event(); }

  // The kinds alternate, so that neither starves.
  void handle_event() override {
    was_last_event_write_ = has_write_event() && !(was_last_event_write_ && has_read_event());
    if (was_last_event_write_) {
      is_awaiting_space_ = false;
      return observer_->handle_writable();
    }
    is_attach_unreported_ = is_awaiting_input_ = false;
    observer_->handle_readable();
  }

  void set_signals_enabled(bool is_enabled) override {
    // A needless store would take the cache line from the other process.
    if (input_.reader_needs_signal != is_enabled) input_.reader_needs_signal = is_enabled;
    if (is_awaiting_space_) output_.writer_needs_signal = is_enabled;
  }

  const std::unique_ptr<SharedMemory> memory_;
  const std::unique_ptr<Stream> socket_;
  std::optional<PipeWatcher> pipe_watcher_;
  SharedRing& input_;
  SharedRing& output_;
  StreamObserver* observer_ = nullptr;
  MemoryWatcherSet* watchers_ = nullptr;
  bool is_attach_unreported_ = false;
  bool is_awaiting_input_ = false;
  bool is_awaiting_space_ = false;
  bool was_last_event_write_ = false;
  // The socket has closed. `input_` then has all bytes that the other side has written.
  bool is_closed_ = false;
};

}  // namespace

std::unique_ptr<Stream> create_shared_memory_stream(std::unique_ptr<Stream> socket,
                                                    std::unique_ptr<SharedMemory> memory) {
  return std::make_unique<SharedMemoryStream>(std::move(socket), std::move(memory));
}

}  // namespace tessera
