#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "runtime/background_throttle.h"

namespace tessera {

// Decides how much CPU time compactions take while the event loops are busy, and when writers must
// pause for them (journal/compaction-pacing.md). Thread-safe.
//
// A slow compaction lets level 0 grow, so the next one merges more files for the same rewrite of
// the base level. The share of a core therefore rises gradually with the file count, and settles
// where compactions run continuously and just keep up. Reads pay for each file of their loop, and
// the same CPU time is added to the share.
class CompactionPacer {
 public:
  explicit CompactionPacer(int writer_count);

  // The number of level 0 files that starts a compaction.
  [[nodiscard]] int get_level0_trigger() const { return level0_trigger_; }
  // One thread at a time may call it.
  void update_debt(int level0_file_count, uint64_t pending_byte_count);
  // Reads have spent `duration` on each level 0 file that they consulted.
  void record_reads(Duration duration) {
    read_duration_.fetch_add(duration.count(), std::memory_order_relaxed);
  }
  // Compactions are not limited while there are more calls of the first than of the second.
  void add_waiter() { ++waiter_count_; }
  void remove_waiter() { --waiter_count_; }

  // Call it before a batch of bulk writes is added to level 0.
  void record_bulk_write(TimePoint now) { bulk_write_time_ = now; }
  // Call it before update_debt when level 0 has got files of bulk writes. They count less toward
  // the debt, because each compaction of such a stream rewrites what the previous ones have
  // written.
  void add_bulk_files(int file_count) { bulk_file_count_ += file_count; }
  // True while more bulk writes are likely, and level 0 can take them at little cost for reads.
  // One rewrite of the lower levels then serves all of them (journal/bulk-costs.md).
  bool should_defer_compactions(TimePoint now);

  // Returns the share of a core that compactions get at least. 1 means no limit.
  double compute_min_share(TimePoint now);
  // A compaction calls it after about 100 microseconds of work.
  void pause_if_due();

  // True if one compaction at a time does not keep up.
  [[nodiscard]] bool needs_parallel_compactions() const { return debt_ >= 1; }
  // See KeyValueStore for these two.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }

 private:
  // Returns the share of a core that reads spend on level 0.
  double measure_read_share(TimePoint now);

  const int writer_count_;
  const int level0_trigger_;
  const int backlog_file_count_;
  std::atomic<int> level0_file_count_ = 0;
  // An upper bound of those among them that add_bulk_files has counted.
  int bulk_file_count_ = 0;
  std::atomic<bool> has_backlog_ = false;
  // 0 up to the trigger, and 1 where compactions are no longer limited.
  std::atomic<double> debt_ = 0;
  std::atomic<bool> is_overloaded_ = false;
  std::atomic<int> waiter_count_ = 0;
  std::atomic<TimePoint> bulk_write_time_ = TimePoint::min();
  // Since `read_window_start_time_`.
  std::atomic<Duration::rep> read_duration_ = 0;
  std::mutex read_window_mutex_;
  TimePoint read_window_start_time_;
  // The share of a core that each level 0 file of a loop cost the reads in the previous window.
  double read_share_ = 0;
  ThreadThrottle throttle_;
};

}  // namespace tessera
