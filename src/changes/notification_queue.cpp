#include "changes/notification_queue.h"

#include "common/sql_error.h"

namespace tessera {
namespace {

// For the pending entries, and for the released ones.
constexpr size_t kMaxQueueByteCount = 2 * kMaxNotificationBatchSize;
constexpr size_t kMaxStatusByteCount = size_t{1} << 20;
constexpr size_t kMaxHandoverByteCount = size_t{4} << 20;
constexpr int kMaxOverdueCount = 1024;
constexpr Duration kOutcomeTimeout = 500ms;
constexpr Duration kBatchRetention = 30s;

// Approximates the memory of a parsed batch.
size_t estimate_batch_size(const proto::NotificationBatch& batch) {
  return batch.ByteSizeLong() + (kNotificationOverhead * (batch.notifications_size() + 1));
}

}  // namespace

NotificationQueue::NotificationQueue(proto::NotificationHandover handover, TimePoint now)
    : epoch_(handover.epoch()), start_position_(handover.start_position()) {
  for (Update& update : *handover.mutable_entries()) apply_update(std::move(update), now);
}

proto::NotificationHandover NotificationQueue::make_handover() const {
  proto::NotificationHandover handover;
  size_t byte_count = pending_byte_count_;
  if (byte_count > kMaxHandoverByteCount) return handover;
  size_t first_index = released_.size();
  while (first_index > 0 &&
         (byte_count += released_[first_index - 1].byte_count) <= kMaxHandoverByteCount)
    --first_index;
  handover.set_epoch(epoch_);
  handover.set_start_position(start_position_ + first_index);
  for (size_t index = first_index; index < released_.size(); ++index)
    *handover.add_entries() = released_[index].update;
  for (const Entry& entry : pending_) *handover.add_entries() = entry.update;
  return handover;
}

void NotificationQueue::apply_update(Update update, TimePoint now) {
  if (const auto known = pending_by_id_.find(update.transaction_id());
      known != pending_by_id_.end()) {
    Update& stored = known->second->update;
    if (stored.state() == Update::UNDECIDED) stored.set_state(update.state());
  } else if (update.has_batch()) {
    const size_t byte_count = estimate_batch_size(update.batch());
    if (pending_byte_count_ + byte_count > kMaxQueueByteCount) {
      throw SqlError(SqlState::kProgramLimitExceeded, "too many notifications in the NOTIFY queue");
    }
    pending_byte_count_ += byte_count;
    Entry& entry =
        pending_.emplace_back(Entry{std::move(update), byte_count, now + kOutcomeTimeout});
    pending_by_id_[entry.update.transaction_id()] = &entry;
  }
  release_decided_entries(now);
}

void NotificationQueue::release_decided_entries(TimePoint now) {
  for (; !pending_.empty() && pending_.front().update.state() != Update::UNDECIDED;
       pending_.pop_front()) {
    Entry& entry = pending_.front();
    pending_by_id_.erase(entry.update.transaction_id());
    pending_byte_count_ -= entry.byte_count;
    if (entry.update.state() == Update::COMMITTED) {
      entry.deadline = now + kBatchRetention;
      released_byte_count_ += entry.byte_count;
      released_.push_back(std::move(entry));
    } else if (entry.update.state() == Update::LOST) {
      // Every reader finds a gap.
      start_position_ = get_end_position() + 1;
      released_.clear();
      released_byte_count_ = 0;
    }
  }
}

void NotificationQueue::remove_old_entries(TimePoint now) {
  while (!released_.empty() &&
         (released_byte_count_ > kMaxQueueByteCount || released_.front().deadline < now)) {
    released_byte_count_ -= released_.front().byte_count;
    released_.pop_front();
    ++start_position_;
  }
}

proto::NotificationRelayStatus NotificationQueue::read_status(uint64_t position, TimePoint now) {
  remove_old_entries(now);
  proto::NotificationRelayStatus status;
  status.set_epoch(epoch_);
  status.set_start_position(start_position_);
  status.set_end_position(get_end_position());
  status.set_usage(static_cast<double>(pending_byte_count_) / kMaxQueueByteCount);
  for (size_t byte_count = 0; position >= start_position_ && position < get_end_position() &&
                              byte_count < kMaxStatusByteCount;
       ++position) {
    const Entry& entry = released_[position - start_position_];
    *status.add_batches() = entry.update.batch();
    byte_count += entry.byte_count;
  }
  if (pending_.empty() || pending_.front().deadline > now) return status;
  for (Entry& entry : pending_) {
    if (status.overdue_transaction_ids_size() == kMaxOverdueCount) break;
    if (entry.deadline > now || entry.update.state() != Update::UNDECIDED) continue;
    entry.deadline = now + kOutcomeTimeout;
    status.add_overdue_transaction_ids(entry.update.transaction_id());
  }
  return status;
}

}  // namespace tessera
