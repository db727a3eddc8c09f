#include "common/stderr_sink.h"

#include <fmt/core.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

namespace tessera {
namespace {

constexpr size_t kMaxQueuedByteCount = size_t{4} << 20;
constexpr int kFlushTimeoutMilliseconds = 1000;

bool wait_until_writable(int timeout_milliseconds) {
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  return poll(&request, 1, timeout_milliseconds) > 0;
}

class StderrSink final : public spdlog::sinks::base_sink<std::mutex>,
                         public std::enable_shared_from_this<StderrSink> {
 protected:
  void sink_it_(const spdlog::details::log_msg& record) override {
    if (queued_bytes_.size() >= kMaxQueuedByteCount) {
      ++dropped_count_;
      return;
    }
    if (dropped_count_ > 0) {
      const std::string message = fmt::format("dropped {} log records because stderr was full",
                                              std::exchange(dropped_count_, 0));
      queue_record({record.logger_name, spdlog::level::warn, message});
    }
    queue_record(record);
    if (has_thread_) return;
    write_queued_bytes(/*timeout_milliseconds=*/0);
    if (!queued_bytes_.empty()) start_thread();
  }

  void flush_() override { write_queued_bytes(kFlushTimeoutMilliseconds); }

 private:
  void queue_record(const spdlog::details::log_msg& record) {
    spdlog::memory_buf_t line;
    formatter_->format(record, line);
    queued_bytes_.append(line.data(), line.size());
  }

  // A writable pipe takes PIPE_BUF bytes without blocking.
  void write_queued_bytes(int timeout_milliseconds) {
    size_t offset = 0;
    while (offset < queued_bytes_.size() && wait_until_writable(timeout_milliseconds)) {
      const size_t size = std::min<size_t>(queued_bytes_.size() - offset, PIPE_BUF);
      const ssize_t result = write(STDERR_FILENO, queued_bytes_.data() + offset, size);
      if (result < 0 && (errno == EINTR || errno == EAGAIN)) break;
      offset = result < 0 ? queued_bytes_.size() : offset + result;
    }
    queued_bytes_.erase(0, offset);
  }

  // The thread ends when the queue is empty. It must not receive the process's signals.
  void start_thread() {
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    std::thread([self = shared_from_this()] { self->drain_queue(); }).detach();
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    has_thread_ = true;
  }

  void drain_queue() {
    while (true) {
      wait_until_writable(/*timeout_milliseconds=*/-1);
      const std::lock_guard lock(mutex_);
      write_queued_bytes(/*timeout_milliseconds=*/0);
      has_thread_ = !queued_bytes_.empty();
      if (!has_thread_) return;
    }
  }

  std::string queued_bytes_;
  size_t dropped_count_ = 0;
  bool has_thread_ = false;
};

}  // namespace

std::shared_ptr<spdlog::sinks::sink> create_stderr_sink() { return std::make_shared<StderrSink>(); }

}  // namespace tessera
