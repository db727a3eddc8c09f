#include "changes/resolved_timestamp.h"

#include <algorithm>

#include "metadata/quorum/quorum_client.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr Duration kResolutionInterval = 100ms;
constexpr Duration kResolutionTimeout = 1s;
constexpr size_t kMaxClockSampleCount = 10min / kResolutionInterval;

}  // namespace

Timestamp ResolvedTimestampTracker::get_timestamp(std::span<const ShardId> shard_ids) const {
  if (published_timestamps_.empty()) return 0;
  Timestamp minimum = kMaxTimestamp;
  for (const ShardId shard_id : shard_ids)
    minimum = std::min(minimum, published_timestamps_[shard_id]);
  return minimum;
}

Task<> ResolvedTimestampTracker::wait_for_advance() {
  continue_polling();
  co_await advanced_.wait_for_notification(loop_, loop_.get_time() + 2 * kResolutionInterval);
}

void ResolvedTimestampTracker::continue_polling() {
  polling_deadline_ = loop_.get_time() + kResolutionTimeout;
  if (!std::exchange(is_polling_, true)) loop_.spawn_task(run_rounds());
}

void ResolvedTimestampTracker::continue_sampling() {
  sampling_deadline_ = loop_.get_time() + kResolutionTimeout;
  continue_polling();
}

// Without `max_clock_`, a commit whose coordinator has failed could stay above every bound for as
// long as timestamps are ahead of the wall clocks.
Task<std::optional<Timestamp>> ResolvedTimestampTracker::fetch_limit() {
  QuorumClient& quorum = view_.get_quorum();
  const TimePoint deadline = loop_.get_time() + kResolutionTimeout;
  quorum.request_stability({.timestamp = max_clock_});
  const auto bound = co_await quorum.wait_for_bound(quorum.request_round(), deadline);
  if (!bound) co_return std::nullopt;
  const Timestamp limit = std::max(bound->timestamp, max_clock_);
  if (!co_await quorum.wait_until_stable({.timestamp = limit}, deadline)) co_return std::nullopt;
  co_return limit;
}

Task<> ResolvedTimestampTracker::run_rounds() {
  shard_timestamps_.resize(view_.get_shard_count());
  while (loop_.get_time() < polling_deadline_) {
    const TimePoint next_round_time = loop_.get_time() + kResolutionInterval;
    const uint64_t wall_time = loop_.get_wall_time();
    const std::optional<Timestamp> limit = co_await fetch_limit();
    if (!limit) continue;
    if (loop_.get_time() < sampling_deadline_) add_sample(*limit, wall_time);
    auto groups = group_by_primary(view_, list_all_shards(view_));
    for (auto& [peer, shard_ids] : groups.get_groups())
      send_request(*peer, std::move(shard_ids), *limit);
    co_await loop_.sleep_for(std::max(next_round_time - loop_.get_time(), kResolutionInterval / 2));
    // A call to a former primary can remain pending after its successor has answered.
    publish_timestamp();
  }
  is_polling_ = false;
}

void ResolvedTimestampTracker::add_sample(Timestamp timestamp, uint64_t wall_time) {
  if (timestamp <= get_sampled_timestamp()) return;
  if (samples_.size() == kMaxClockSampleCount) samples_.pop_front();
  samples_.emplace_back().set_timestamp(timestamp);
  samples_.back().set_wall_time(wall_time);
}

void ResolvedTimestampTracker::send_request(RpcPeer& peer, std::vector<ShardId> shard_ids,
                                            Timestamp limit) {
  proto::ResolvedTimestampRequest request;
  request.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
  request.set_max_timestamp(limit);
  ++pending_call_count_;
  peer.start_call<proto::ResolvedTimestampResponse>(
      request, kResolutionTimeout,
      [this, shard_ids = std::move(shard_ids)](RpcResult<proto::ResolvedTimestampResponse> result) {
        if (std::ssize(shard_ids) == result.response.timestamps_size()) {
          max_clock_ = std::max(max_clock_, result.response.clock());
          for (int index = 0; index < result.response.timestamps_size(); ++index) {
            Timestamp& known = shard_timestamps_[shard_ids[index]];
            known = std::max(known, result.response.timestamps(index));
          }
        }
        if (--pending_call_count_ == 0) publish_timestamp();
      });
}

void ResolvedTimestampTracker::publish_timestamp() {
  if (published_timestamps_ == shard_timestamps_) return;
  published_timestamps_ = shard_timestamps_;
  timestamp_ = std::ranges::min(shard_timestamps_);
  advanced_.notify_all();
}

}  // namespace tessera
