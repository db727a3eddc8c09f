#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "changes/notification_messages.pb.h"
#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// Its primary has the NotificationQueue.
inline constexpr ShardId kNotificationShardId = 0;
// The size of a batch counts this many bytes for each notification, beside its text.
inline constexpr size_t kNotificationOverhead = 64;
inline constexpr size_t kMaxNotificationBatchSize = size_t{16} << 20;

// Orders the notifications of all coordinators, in memory (docs/internals/changes.md). A
// transaction joins the queue before its commit, and gets a position once it and all earlier ones
// are decided.
class NotificationQueue {
 public:
  using Update = proto::NotificationUpdateRequest;

  explicit NotificationQueue(uint64_t epoch) : epoch_(epoch) {}
  NotificationQueue(proto::NotificationHandover handover, TimePoint now);

  [[nodiscard]] uint64_t get_epoch() const { return epoch_; }
  [[nodiscard]] uint64_t get_end_position() const { return start_position_ + released_.size(); }

  // Throws 54000 if there is no space for a new transaction.
  void apply_update(Update update, TimePoint now);
  // Includes the first batches from `position` on, if that is available.
  proto::NotificationRelayStatus read_status(uint64_t position, TimePoint now);
  // Omits the oldest released entries of a large queue. Its epoch is 0 if the pending ones are too
  // large.
  [[nodiscard]] proto::NotificationHandover make_handover() const;

 private:
  struct Entry {
    Update update;
    size_t byte_count = 0;
    // When it becomes overdue, or once it is released, when it expires.
    TimePoint deadline;
  };

  void release_decided_entries(TimePoint now);
  void remove_old_entries(TimePoint now);

  uint64_t epoch_;
  std::deque<Entry> pending_;
  absl::flat_hash_map<TransactionId, Entry*> pending_by_id_;
  size_t pending_byte_count_ = 0;
  std::deque<Entry> released_;
  size_t released_byte_count_ = 0;
  uint64_t start_position_ = 0;
};

}  // namespace tessera
