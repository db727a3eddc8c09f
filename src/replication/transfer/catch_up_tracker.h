#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>

#include "replication/log/log_spill.h"
#include "replication/log/shard_log.h"
#include "runtime/event_loop.h"

namespace tessera {

// The replicas that are copying a shard from this one or catching up from its log. It tells which
// entries they still need, and how fast the log may grow so that they finish.
//
// - During a copy, the backlog may use the remaining memory in the estimated remaining time. Delays
//   cannot slow large transactions enough, so the replica moves any excess to a LogSpill.
// - Afterwards, a replica that stays behind for a whole measurement window limits the log to 3/4 of
//   its own speed, so that its lag shrinks. The limit rises again once the lag is small.
class CatchUpTracker {
 public:
  explicit CatchUpTracker(const ShardLog& log) : log_(log) {}

  // `progress` is the estimated fraction of the copy that has been sent.
  void record_copy(NodeId node_id, LogIndex base_index, uint64_t byte_count, double progress,
                   TimePoint now);
  // Call it at each tick for a tracked replica that accepts entries. A move's target is tracked
  // from the first call on. Another replica never slows writers, and is tracked from its copy until
  // it has caught up.
  // `is_backlogged`: it has many entries to apply, and so is not close whatever it has
  // acknowledged.
  void record_match(NodeId node_id, LogIndex match_index, bool is_move_target, bool is_backlogged,
                    TimePoint now);
  void remove_receiver(NodeId node_id);
  void remove_all_receivers() {
    receivers_.clear();
    copied_byte_counts_.clear();
    member_index_.reset();
    set_spill(nullptr);
  }
  // Removes the replicas without progress, and recomputes the limit. The backlog may grow by
  // `free_byte_count` more.
  void handle_tick(TimePoint now, size_t free_byte_count,
                   absl::FunctionRef<bool(NodeId)> is_move_target);

  // Returns the file with the entries before the log's base, or null.
  [[nodiscard]] LogSpill* find_spill() const {
    return spill_ && spill_->is_usable() ? spill_.get() : nullptr;
  }
  // Keeps that file while it has entries from `index` on, which a member lacks.
  void set_member_index(std::optional<LogIndex> index) {
    member_index_ = index;
    close_unused_spill();
  }
  [[nodiscard]] bool has_member_index() const { return member_index_.has_value(); }
  // Closes the previous file. `spill` can be null.
  void set_spill(std::shared_ptr<LogSpill> spill);
  // Like ShardLog::get_base_index and get_epoch, but these include the entries of the file.
  [[nodiscard]] LogIndex get_base_index() const;
  [[nodiscard]] Epoch get_epoch(LogIndex index) const;

  // Returns the index after which all entries must be kept, or nothing.
  [[nodiscard]] std::optional<LogIndex> find_needed_index() const;
  // Of the node's latest copy. It stays available after the node has caught up.
  [[nodiscard]] uint64_t get_copied_byte_count(NodeId node_id) const;
  void forget_copy(NodeId node_id) { copied_byte_counts_.erase(node_id); }
  // True if `node_id` would get the entries after `match_index` within a few milliseconds.
  [[nodiscard]] bool is_lag_small(NodeId node_id, LogIndex match_index) const;

  [[nodiscard]] bool is_limiting() const { return entry_interval_ > Duration::zero(); }
  // These three require is_limiting.
  void charge_entry(TimePoint now);
  [[nodiscard]] Duration get_write_delay(TimePoint now) const;
  Duration reserve_write_slot(TimePoint now);

 private:
  struct Position {
    TimePoint time;
    LogIndex index = 0;
  };
  struct Receiver {
    LogIndex needed_index = 0;
    TimePoint progress_time;
    double copy_progress = 0;
    TimePoint copy_start_time;
    // The current measurement window. It starts with the first record_match.
    std::optional<Position> window_start;
    // The end of the last window in which the replica was close, or the start of the first window.
    Position lag_start;
    bool was_close_in_window = false;
    // In entries per second: the speed in the last window, and the limit, which is 0 if none.
    double speed = 0;
    double rate_limit = 0;
  };

  void close_unused_spill();
  static double compute_speed(Position start, LogIndex match_index, TimePoint now);
  [[nodiscard]] double compute_rate_limit(const Receiver& receiver, TimePoint now,
                                          size_t free_byte_count) const;

  const ShardLog& log_;
  std::shared_ptr<LogSpill> spill_;
  std::optional<LogIndex> member_index_;
  std::map<NodeId, Receiver> receivers_;
  std::map<NodeId, uint64_t> copied_byte_counts_;
  // The average time between two entries that the limit allows, or 0.
  Duration entry_interval_{};
  TimePoint next_entry_time_ = TimePoint::min();
  TimePoint last_slot_time_ = TimePoint::min();
};

}  // namespace tessera
