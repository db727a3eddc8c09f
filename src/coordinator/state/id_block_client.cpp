#include "coordinator/state/id_block_client.h"

#include <algorithm>

#include "transaction/driver/driver_context.h"

namespace tessera {
namespace {

constexpr uint64_t kIdBlockSize = uint64_t{1} << kIdBlockBitCount;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 20ms;
// A range of kMinReservedIdCount ids is extended in time at up to a million ids per second.
constexpr Duration kUsagePollInterval = 50ms;
constexpr Duration kFirstBlockPollInterval = 1ms;

// After a restore or a loss of data, transactions up to this block can lack a status.
uint64_t find_lost_id_block(const ClusterMap& map) {
  return std::max(map.skipped_id_block, map.lost_id_block);
}

// Returns the first block from `min_block` on whose granting shard is available.
std::optional<uint64_t> find_grantable_block(const ClusterMap& map, uint64_t min_block) {
  for (uint64_t block = min_block; block < min_block + count_id_shards(map.shards.size());
       ++block) {
    if (has_live_majority(map, get_granting_shard(block, map.shards.size()))) return block;
  }
  return std::nullopt;
}

}  // namespace

IdBlockClient::IdBlockClient(EventLoop& loop, ClusterClient& cluster_client)
    : loop_(loop), cluster_client_(cluster_client) {
  cluster_client.add_reporter(
      0, [this](LoopReport& report) { report.is_starting = last_block_ == 0; });
  loop.spawn_task(reserve_ids());
}

Task<> IdBlockClient::wait_for_first_block(EventLoop& loop, const ClusterView& view) const {
  const TimePoint deadline = loop.get_time() + kUnavailableTimeout;
  while (last_block_ == 0 && loop.get_time() < deadline &&
         find_grantable_block(view.get_map(), 0)) {
    co_await loop.sleep_for(kFirstBlockPollInterval);
  }
}

Task<> IdBlockClient::reserve_ids() {
  ClusterView& view = cluster_client_.get_view(0);
  while (!view.has_map()) co_await view.wait_for_change();
  for (ShardId shard_id = 0; shard_id < count_id_shards(view.get_shard_count()); ++shard_id)
    loop_.spawn_task(record_ranges(shard_id));
  while (true) {
    const uint64_t lost_block = find_lost_id_block(view.get_map());
    // Once the abandoned worker has been removed from the map, only the skipped blocks show it.
    const bool has_lost_block =
        lost_block >= first_block_ ||
        cluster_client_.get_max_known_id_block() > first_block_ + kIdBlockMargin / 2;
    if (has_lost_block ||
        (allocator_.needs_block() && recorded_end_id_ == (last_block_ + 1) * kIdBlockSize)) {
      co_await request_block(lost_block, has_lost_block);
    } else {
      extend_range();
      co_await view.wait_for_change(loop_.get_time() + kUsagePollInterval);
    }
  }
}

Task<> IdBlockClient::request_block(uint64_t lost_block, bool is_first) {
  ClusterView& view = cluster_client_.get_view(0);
  proto::IdRangeRequest request;
  request.set_is_new_block(true);
  request.set_max_known_block(std::max(cluster_client_.get_max_known_id_block(), lost_block));
  max_granted_block_ = std::max(max_granted_block_, request.max_known_block());
  // Failed attempts cycle through the id shards, and so skip at most one block for each.
  const uint32_t id_shard_count = count_id_shards(view.get_shard_count());
  const uint64_t min_block = max_granted_block_ + 1 + failure_count_ % id_shard_count;
  const uint64_t block = find_grantable_block(view.get_map(), min_block).value_or(min_block);
  const uint64_t offset = is_first ? loop_.generate_random() % (kIdBlockSize / 4) : 0;
  request.set_shard_id(get_granting_shard(block, view.get_shard_count()));
  request.set_first_id(block * kIdBlockSize + offset);
  request.set_end_id(request.first_id() + (is_first ? kMinReservedIdCount : kIdBlockSize));
  const auto result = co_await view.get_primary_peer(request.shard_id())
                          .call_method<proto::IdRangeResponse>(request, kRequestTimeout);
  if (!result.response.is_recorded()) {
    if (result.response.max_block() >= block) {
      max_granted_block_ = result.response.max_block();
    } else if (++failure_count_ % id_shard_count == 0) {
      co_await view.wait_for_change(loop_.get_time() + kRetryInterval);
    }
    co_return;
  }
  if (is_first) {
    first_block_ = block;
    allocator_.discard_blocks(offset);
  }
  recorded_end_id_ = request.end_id();
  allocator_.set_end_id(recorded_end_id_);
  allocator_.add_block(block);
  last_block_ = max_granted_block_ = block;
  failure_count_ = 0;
  range_ = request;
  range_.set_is_new_block(false);
  range_change_.notify_all();
  cluster_client_.request_heartbeat();
}

// Keeps about as many unused ids in the range as it has used ones.
void IdBlockClient::extend_range() {
  const uint64_t block_end_id = (last_block_ + 1) * kIdBlockSize;
  if (range_.end_id() == block_end_id) return;
  const uint64_t next_id = allocator_.get_next_id();
  const uint64_t target_count = std::max(kMinReservedIdCount, next_id - range_.first_id());
  if (allocator_.needs_block()) {
    range_.set_end_id(block_end_id);
  } else if (range_.end_id() - next_id < target_count * 3 / 4) {
    range_.set_end_id(next_id + target_count);
  } else {
    return;
  }
  range_change_.notify_all();
}

Task<> IdBlockClient::record_ranges(ShardId shard_id) {
  ClusterView& view = cluster_client_.get_view(0);
  for (uint64_t end_id = 0;;) {
    while (range_.end_id() == end_id) co_await range_change_.wait_for_notification(loop_);
    proto::IdRangeRequest request = range_;
    request.set_shard_id(shard_id);
    const auto result =
        co_await view.get_primary_peer(shard_id).call_method<proto::IdRangeResponse>(
            request, kRequestTimeout);
    if (!result.response.is_recorded()) {
      co_await view.wait_for_change(loop_.get_time() + (has_live_majority(view.get_map(), shard_id)
                                                            ? kRetryInterval
                                                            : kRequestTimeout));
      continue;
    }
    end_id = request.end_id();
    recorded_end_id_ = std::max(recorded_end_id_, end_id);
    allocator_.set_end_id(recorded_end_id_);
  }
}

}  // namespace tessera
