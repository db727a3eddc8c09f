#include "replication/transfer/catch_up_tracker.h"

#include <algorithm>

namespace tessera {
namespace {

using Seconds = std::chrono::duration<double>;

// A receiver flushes its store after the last chunk, which can take long on a slow disk.
constexpr Duration kProgressTimeout = 30s;
constexpr Duration kWindowDuration = 500ms;
// A lag is small if it has at most this size or takes at most this long.
constexpr size_t kSmallLagByteCount = size_t{16} << 10;
constexpr Seconds kSmallLagDuration = 10ms;
constexpr double kCatchUpSpeedFraction = 0.75;
constexpr double kLimitRecoveryFactor = 1.25;
// Covers the time from the last chunk to the first acknowledged entry.
constexpr Seconds kMinRemainingCopyTime = 5s;
// If the copy takes longer than estimated, the backlog still grows at this fraction of its average
// rate. It then reaches the hard limit of twice its memory only after 16 times as long.
constexpr double kMinGrowthFraction = 0.25;
// An estimate from a smaller fraction of the copy would be mostly noise.
constexpr double kMinCopyProgress = 0.01;
// Both bound the pause of one writer.
constexpr Duration kMaxWriteDelay = 500ms;
constexpr double kMinRateLimit = 10;
// A higher limit would not bind, so it is lifted.
constexpr double kMaxRateLimit = 1e6;
// Unused allowance accumulates for this long, so that bursts below the limit are not delayed.
constexpr Duration kBurstDuration = 50ms;

}  // namespace

void CatchUpTracker::record_copy(NodeId node_id, LogIndex base_index, uint64_t byte_count,
                                 double progress, TimePoint now) {
  const auto [position, is_new] = receivers_.try_emplace(node_id);
  Receiver& receiver = position->second;
  if (is_new || byte_count == 0) receiver = {.copy_start_time = now};
  receiver.needed_index = base_index;
  receiver.progress_time = now;
  copied_byte_counts_[node_id] = byte_count;
  receiver.copy_progress = progress;
}

double CatchUpTracker::compute_speed(Position start, LogIndex match_index, TimePoint now) {
  return static_cast<double>(match_index - start.index) / Seconds(now - start.time).count();
}

void CatchUpTracker::record_match(NodeId node_id, LogIndex match_index, bool is_move_target,
                                  bool is_backlogged, TimePoint now) {
  if (!is_move_target && !receivers_.contains(node_id)) return;
  const bool is_close = is_lag_small(node_id, match_index);
  if (!is_move_target && is_close) return remove_receiver(node_id);
  if (match_index < get_base_index()) return;
  Receiver& receiver = receivers_[node_id];
  if (match_index < receiver.needed_index) return;
  // A slow replica acknowledges a megabyte at a time, so windows end only at an acknowledgement.
  if (match_index == receiver.needed_index && match_index < log_.get_last_index()) return;
  receiver.progress_time = now;
  receiver.needed_index = match_index;
  receiver.was_close_in_window |= is_close && !is_backlogged;
  if (receiver.window_start) {
    if (now - receiver.window_start->time < kWindowDuration) return;
    receiver.speed = compute_speed(*receiver.window_start, match_index, now);
    // A disk that stops for compactions is fast in most windows, and still falls behind.
    const double sustained_speed =
        std::min(receiver.speed, compute_speed(receiver.lag_start, match_index, now));
    receiver.rate_limit = receiver.was_close_in_window
                              ? std::min(receiver.rate_limit * kLimitRecoveryFactor, kMaxRateLimit)
                              : std::max(sustained_speed * kCatchUpSpeedFraction, kMinRateLimit);
  }
  if (!receiver.window_start || receiver.was_close_in_window)
    receiver.lag_start = {now, match_index};
  receiver.window_start = {now, match_index};
  receiver.was_close_in_window = false;
}

void CatchUpTracker::remove_receiver(NodeId node_id) {
  receivers_.erase(node_id);
  if (receivers_.empty()) close_unused_spill();
}

void CatchUpTracker::close_unused_spill() {
  std::optional<LogIndex> needed_index = find_needed_index();
  if (member_index_) needed_index = std::min(*member_index_, needed_index.value_or(*member_index_));
  if (!needed_index || find_spill() == nullptr || spill_->ends_before(*needed_index))
    set_spill(nullptr);
}

void CatchUpTracker::set_spill(std::shared_ptr<LogSpill> spill) {
  if (spill_) spill_->close_file();
  spill_ = std::move(spill);
}

LogIndex CatchUpTracker::get_base_index() const {
  return find_spill() != nullptr ? spill_->get_base_index() : log_.get_base_index();
}

Epoch CatchUpTracker::get_epoch(LogIndex index) const {
  return index < log_.get_base_index() ? spill_->get_epoch(index) : log_.get_epoch(index);
}

double CatchUpTracker::compute_rate_limit(const Receiver& receiver, TimePoint now,
                                          size_t free_byte_count) const {
  // A receiver that takes entries also frees their memory, so only its speed limits the writers.
  if (receiver.window_start) return receiver.rate_limit > 0 ? receiver.rate_limit : kMaxRateLimit;
  const double progress = std::max(receiver.copy_progress, kMinCopyProgress);
  const Seconds remaining_time =
      kMinRemainingCopyTime + Seconds(now - receiver.copy_start_time) * (1 - progress) / progress;
  const double average_growth = static_cast<double>(log_.get_last_index() - receiver.needed_index) /
                                Seconds(now - receiver.copy_start_time + kWindowDuration).count();
  return std::max(static_cast<double>(free_byte_count) /
                      static_cast<double>(log_.get_average_entry_size()) / remaining_time.count(),
                  average_growth * kMinGrowthFraction);
}

void CatchUpTracker::handle_tick(TimePoint now, size_t free_byte_count,
                                 absl::FunctionRef<bool(NodeId)> is_move_target) {
  std::erase_if(receivers_, [&](const auto& entry) {
    return entry.second.progress_time < now - kProgressTimeout ||
           entry.second.needed_index < get_base_index();
  });
  close_unused_spill();
  double rate_limit = kMaxRateLimit;
  for (const auto& [node_id, receiver] : receivers_) {
    if (!is_move_target(node_id)) continue;
    rate_limit = std::min(rate_limit, compute_rate_limit(receiver, now, free_byte_count));
  }
  entry_interval_ =
      rate_limit >= kMaxRateLimit
          ? Duration::zero()
          : std::chrono::duration_cast<Duration>(Seconds(1 / std::max(rate_limit, kMinRateLimit)));
}

std::optional<LogIndex> CatchUpTracker::find_needed_index() const {
  std::optional<LogIndex> index;
  for (const auto& [node_id, receiver] : receivers_) {
    index = std::min(index.value_or(receiver.needed_index), receiver.needed_index);
  }
  return index;
}

uint64_t CatchUpTracker::get_copied_byte_count(NodeId node_id) const {
  const auto entry = copied_byte_counts_.find(node_id);
  return entry == copied_byte_counts_.end() ? 0 : entry->second;
}

bool CatchUpTracker::is_lag_small(NodeId node_id, LogIndex match_index) const {
  // A drain waits for the uncommitted entries anyway.
  const LogIndex lag = std::max(log_.get_applied_index(), match_index) - match_index;
  if (lag <= std::max<size_t>(1, kSmallLagByteCount / log_.get_average_entry_size())) return true;
  const auto receiver = receivers_.find(node_id);
  return receiver != receivers_.end() &&
         static_cast<double>(lag) <= receiver->second.speed * kSmallLagDuration.count();
}

void CatchUpTracker::charge_entry(TimePoint now) {
  next_entry_time_ = std::min(std::max(next_entry_time_, now - kBurstDuration) + entry_interval_,
                              now + kMaxWriteDelay);
}

Duration CatchUpTracker::get_write_delay(TimePoint now) const {
  return std::max({next_entry_time_, last_slot_time_, now}) - now;
}

Duration CatchUpTracker::reserve_write_slot(TimePoint now) {
  last_slot_time_ = std::clamp(std::max(next_entry_time_, last_slot_time_ + entry_interval_), now,
                               now + kMaxWriteDelay);
  return last_slot_time_ - now;
}

}  // namespace tessera
