#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/thread_priority.h"

namespace tessera {

// Truncates `name` to the kernel's limit of 15 bytes.
void set_current_thread_name(const std::string& name);

// Runs callbacks in FIFO order on up to `max_thread_count` threads, which start on demand.
class BlockingThreadPool {
 public:
  BlockingThreadPool(std::string thread_name, size_t max_thread_count,
                     ThreadPriority priority = ThreadPriority::kNormal);
  ~BlockingThreadPool() { stop_threads(); }

  // Call it at the start of a process. Otherwise the system can refuse the first thread later, and
  // the callbacks then wait until another submit_callback gets one.
  void start_first_thread();
  // Thread-safe. Does nothing after stop_threads.
  void submit_callback(Callback callback);
  // Waits for the running callbacks and drops the queued ones.
  void stop_threads();
  // Thread-safe, and takes no lock.
  [[nodiscard]] bool has_unfinished_callbacks() const { return unfinished_count_ > 0; }

 private:
  void run_thread();

  const std::string thread_name_;
  const size_t max_thread_count_;
  const ThreadPriority priority_;
  std::atomic<size_t> unfinished_count_ = 0;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Callback> callbacks_;
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace tessera
