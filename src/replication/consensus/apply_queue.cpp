#include "replication/consensus/apply_queue.h"

#include "replication/consensus/shard_replica.h"

namespace tessera {
namespace {

// The work between two polls for I/O.
constexpr Duration kApplySliceDuration = 500us;
// Followers wait this long for an overloaded store. The entries of a much longer wait would
// overload it again, and so keep a move's target backlogged (journal/shard-moves.md).
constexpr Duration kApplyRetryInterval = 1ms;

}  // namespace

void ApplyQueue::enqueue_replica(ShardReplica& replica) {
  (replica.is_appointed() ? primary_apply_queue_ : follower_apply_queue_).push_back(&replica);
  schedule_apply();
}

void ApplyQueue::schedule_apply() {
  if (std::exchange(is_apply_scheduled_, true)) return;
  event_loop_.post_callback([this] { apply_entries(); });
}

void ApplyQueue::schedule_apply_retry() {
  if (std::exchange(is_apply_retry_scheduled_, true)) return;
  event_loop_.start_timer(event_loop_.get_time() + kApplyRetryInterval, [this] {
    is_apply_retry_scheduled_ = false;
    schedule_apply();
  });
}

void ApplyQueue::apply_entries() {
  is_apply_scheduled_ = false;
  const bool is_overloaded = store_.is_overloaded();
  for (const TimePoint slice_end = event_loop_.get_time() + kApplySliceDuration;
       event_loop_.get_time() < slice_end;) {
    std::deque<ShardReplica*>& queue = !primary_apply_queue_.empty() || is_overloaded
                                           ? primary_apply_queue_
                                           : follower_apply_queue_;
    if (queue.empty()) {
      if (!follower_apply_queue_.empty()) schedule_apply_retry();
      return;
    }
    ShardReplica* replica = queue.front();
    queue.pop_front();
    replica->apply_queued_entries(slice_end);
  }
  schedule_apply();
}

}  // namespace tessera
