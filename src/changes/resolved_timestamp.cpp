#include "changes/resolved_timestamp.h"

#include <algorithm>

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

Task<> ResolvedTimestampTracker::run_rounds() {
  shard_timestamps_.resize(view_.get_shard_count());
  while (loop_.get_time() < polling_deadline_) {
    const bool is_sampled = loop_.get_time() < sampling_deadline_;
    const uint64_t wall_time = loop_.get_wall_time();
    auto groups = group_by_primary(view_, list_all_shards(view_));
    for (auto& [peer, shard_ids] : groups.get_groups()) send_request(*peer, std::move(shard_ids));
    co_await loop_.sleep_for(kResolutionInterval);
    // A call to a former primary can remain pending after its successor has answered.
    publish_timestamp();
    if (is_sampled) add_sample(max_clock_, wall_time);
  }
  is_polling_ = false;
}

void ResolvedTimestampTracker::add_sample(Timestamp timestamp, uint64_t wall_time) {
  if (timestamp <= get_sampled_timestamp()) return;
  if (samples_.size() == kMaxClockSampleCount) samples_.pop_front();
  samples_.emplace_back().set_timestamp(timestamp);
  samples_.back().set_wall_time(wall_time);
}

void ResolvedTimestampTracker::send_request(RpcPeer& peer, std::vector<ShardId> shard_ids) {
  proto::ResolvedTimestampRequest request;
  request.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
  request.set_min_clock(max_clock_);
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
