#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "changes/change_messages.pb.h"
#include "metadata/cluster_view.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Tracks the cluster's resolved timestamp on one coordinator event loop: every commit at or below
// it is in the stores of its primaries, and no further one can appear. It is stable. It sends
// requests only while a consumer waits. An unavailable shard or a transaction in doubt stops it,
// but not that of other shards.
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
  // Keeps the rounds going for a second, as a wait does.
  void continue_polling();
  // Also samples this process's wall clock in those rounds.
  void continue_sampling();
  // Returns the recent samples of this process's wall clock, with rising timestamps.
  [[nodiscard]] const std::deque<proto::ClockSample>& get_samples() const { return samples_; }
  // Returns the last of those timestamps, or 0.
  [[nodiscard]] Timestamp get_sampled_timestamp() const {
    return samples_.empty() ? 0 : samples_.back().timestamp();
  }

 private:
  // Returns a stable timestamp that covers all acknowledged commits, or nullopt after a timeout.
  Task<std::optional<Timestamp>> fetch_limit();
  Task<> run_rounds();
  void send_request(RpcPeer& peer, std::vector<ShardId> shard_ids, Timestamp limit);
  void publish_timestamp();
  void add_sample(Timestamp timestamp, uint64_t wall_time);

  EventLoop& loop_;
  ClusterView& view_;
  // Indexed by ShardId. A shard that does not answer keeps its value.
  std::vector<Timestamp> shard_timestamps_;
  // Its copy from the end of the last round.
  std::vector<Timestamp> published_timestamps_;
  Timestamp timestamp_ = 0;
  Timestamp max_clock_ = 0;
  std::deque<proto::ClockSample> samples_;
  size_t pending_call_count_ = 0;
  TimePoint polling_deadline_;
  TimePoint sampling_deadline_ = TimePoint::min();
  bool is_polling_ = false;
  WaitQueue advanced_;
};

}  // namespace tessera
