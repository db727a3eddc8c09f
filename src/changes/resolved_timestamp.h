#pragma once

#include <span>
#include <vector>

#include "changes/change_messages.pb.h"
#include "metadata/cluster_view.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Tracks the cluster's resolved timestamp on one coordinator event loop: every commit at or below
// it is in the stores of its primaries, and no further one can appear. It sends requests only while
// a consumer waits. An unavailable shard or a transaction in doubt stops it, but not that of
// other shards.
class ResolvedTimestampTracker {
 public:
  ResolvedTimestampTracker(EventLoop& loop, ClusterView& view) : loop_(loop), view_(view) {}

  // Never decreases. 0 until every shard has answered.
  [[nodiscard]] Timestamp get_timestamp() const { return timestamp_; }
  // The same for only `shard_ids`, which must not be empty.
  [[nodiscard]] Timestamp get_timestamp(std::span<const ShardId> shard_ids) const;
  // Returns the highest clock value that a worker has reported.
  [[nodiscard]] Timestamp get_max_clock() const { return max_clock_; }
  // Returns when the timestamp of any shard has advanced, or after 200 ms.
  Task<> wait_for_advance();

 private:
  Task<> run_rounds();
  void send_request(RpcPeer& peer, std::vector<ShardId> shard_ids);
  void publish_timestamp();

  EventLoop& loop_;
  ClusterView& view_;
  // Indexed by ShardId. A shard that does not answer keeps its value.
  std::vector<Timestamp> shard_timestamps_;
  // Its copy from the end of the last round.
  std::vector<Timestamp> published_timestamps_;
  Timestamp timestamp_ = 0;
  Timestamp max_clock_ = 0;
  size_t pending_call_count_ = 0;
  TimePoint polling_deadline_;
  bool is_polling_ = false;
  WaitQueue advanced_;
};

}  // namespace tessera
