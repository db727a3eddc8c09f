#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace tessera {

// Calls run_job(job_index, thread_index) for each job, on up to `thread_count` threads. After an
// exception it starts no further job, and rethrows once the running ones have ended.
void run_parallel_jobs(size_t job_count, size_t thread_count,
                       const std::function<void(size_t, size_t)>& run_job);

// Prints the processed bytes to stderr, at most once per second. Thread-safe.
class ProgressMeter {
 public:
  // `total_byte_count` is 0 if it is unknown.
  ProgressMeter(std::string verb, uint64_t total_byte_count)
      : verb_(std::move(verb)), total_byte_count_(total_byte_count) {}

  void add_bytes(uint64_t byte_count);
  void print_progress() const;

 private:
  using Clock = std::chrono::steady_clock;

  std::string verb_;
  uint64_t total_byte_count_;
  Clock::time_point start_time_ = Clock::now();
  std::atomic<uint64_t> byte_count_ = 0;
  std::atomic<int64_t> printed_second_ = 0;
};

}  // namespace tessera
