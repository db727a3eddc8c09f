#include "cli/parallel_jobs.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <future>
#include <vector>

namespace tessera {

void run_parallel_jobs(size_t job_count, size_t thread_count,
                       const std::function<void(size_t, size_t)>& run_job) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads(std::min(thread_count, job_count));
  for (size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::async(std::launch::async, [&, thread_index] {
      const absl::Cleanup skip_remaining_jobs = [&] { next_index = job_count; };
      for (size_t index = next_index++; index < job_count; index = next_index++)
        run_job(index, thread_index);
    });
  }
  for (std::future<void>& thread : threads) thread.get();
}

void ProgressMeter::add_bytes(uint64_t byte_count) {
  byte_count_ += byte_count;
  const int64_t second = (Clock::now() - start_time_) / std::chrono::seconds(1);
  if (printed_second_.exchange(second) < second) print_progress();
}

void ProgressMeter::print_progress() const {
  const std::chrono::duration<double> elapsed_time = Clock::now() - start_time_;
  const double megabyte_count = static_cast<double>(byte_count_) / 1e6;
  const std::string share =
      total_byte_count_ == 0 ? "" : fmt::format(" ({}%)", byte_count_ * 100 / total_byte_count_);
  fmt::print(stderr, "{} {:.1f} MB{} in {:.1f} s, {:.0f} MB/s\n", verb_, megabyte_count, share,
             elapsed_time.count(), megabyte_count / elapsed_time.count());
}

}  // namespace tessera
