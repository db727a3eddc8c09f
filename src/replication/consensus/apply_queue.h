#pragma once

#include <deque>

#include "storage/mvcc_store.h"

namespace tessera {

class ShardReplica;

// Applies the committed entries of one event loop's replicas that do not serve, in time slices.
class ApplyQueue {
 public:
  ApplyQueue(EventLoop& event_loop, const MvccStore& store)
      : event_loop_(event_loop), store_(store) {}

  void enqueue_replica(ShardReplica& replica);

 private:
  void schedule_apply();
  void schedule_apply_retry();
  void apply_entries();

  EventLoop& event_loop_;
  const MvccStore& store_;
  // The replicas of appointed primaries are applied first, and also while the store is overloaded.
  std::deque<ShardReplica*> primary_apply_queue_;
  std::deque<ShardReplica*> follower_apply_queue_;
  bool is_apply_scheduled_ = false;
  bool is_apply_retry_scheduled_ = false;
};

}  // namespace tessera
