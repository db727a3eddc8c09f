#include "runtime/blocking_thread_pool.h"

#include <pthread.h>

#include <system_error>
#include <utility>

#include "common/check.h"
#include "runtime/core_binding.h"

namespace tessera {

void set_current_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

BlockingThreadPool::BlockingThreadPool(std::string thread_name, size_t max_thread_count,
                                       ThreadPriority priority)
    : thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      priority_(priority) {
  TESSERA_CHECK(max_thread_count > 0, "max_thread_count of pool {} is 0", thread_name_);
}

void BlockingThreadPool::start_first_thread() {
  const std::lock_guard lock(mutex_);
  if (threads_.empty()) threads_.emplace_back([this] { run_thread(); });
}

void BlockingThreadPool::submit_callback(Callback callback) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    ++unfinished_count_;
    callbacks_.push_back(std::move(callback));
    if (callbacks_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      try {
        threads_.emplace_back([this] { run_thread(); });
      } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
        // At pids.max or RLIMIT_NPROC, the existing threads run the callback.
      }
    }
  }
  condition_.notify_one();
}

void BlockingThreadPool::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  callbacks_.clear();
}

void BlockingThreadPool::run_thread() {
  set_current_thread_name(thread_name_);
  set_current_thread_priority(priority_);
  CoreBinding::reset_inherited_affinity();
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return is_stopped_ || !callbacks_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) return;
    Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    lock.unlock();
    callback();
    --unfinished_count_;
  }
}

}  // namespace tessera
