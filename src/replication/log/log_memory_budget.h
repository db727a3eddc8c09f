#pragma once

#include <algorithm>
#include <atomic>

#include "replication/log/shard_log.h"
#include "replication/replica.h"

namespace tessera {

// One event loop's limits for the applied entries that it keeps in memory, and its use of them.
class LogMemoryBudget {
 public:
  // All loops of the worker share `worker_pinned_byte_count`.
  LogMemoryBudget(const ReplicationOptions& options, size_t loop_count,
                  std::atomic<size_t>& worker_pinned_byte_count)
      : retention_limit_(options.retained_entry_bytes / loop_count),
        catch_up_limit_(options.catch_up_entry_bytes),
        loop_count_(loop_count),
        worker_pinned_byte_count_(worker_pinned_byte_count) {}

  LogMemoryUsage& get_usage() { return usage_; }
  void set_pinned_byte_count(size_t byte_count) {
    worker_pinned_byte_count_ += byte_count - usage_.pinned_byte_count;
    usage_.pinned_byte_count = byte_count;
  }

  [[nodiscard]] size_t get_retention_limit() const { return retention_limit_; }
  // What the worker's other loops leave of the limit, because one hot shard can need all of it.
  [[nodiscard]] size_t get_catch_up_limit() const {
    const size_t other_byte_count = worker_pinned_byte_count_ - usage_.pinned_byte_count;
    return catch_up_limit_ -
           std::min(other_byte_count, catch_up_limit_ - catch_up_limit_ / loop_count_);
  }

 private:
  const size_t retention_limit_;
  const size_t catch_up_limit_;
  const size_t loop_count_;
  std::atomic<size_t>& worker_pinned_byte_count_;
  LogMemoryUsage usage_;
};

}  // namespace tessera
