#pragma once

#include <atomic>

#include "metadata/cluster_client.h"
#include "metadata/id_block_allocator.h"
#include "transaction/id_block.pb.h"

namespace tessera {

// Allocates a coordinator's ids from blocks, which it requests from the id shards on loop 0: the
// first one at startup, and each further one when half of the current one is used. It allocates
// only ids in a range that an id shard has recorded. In the first block that range starts at a
// random id and grows with its use, so that it rarely contains an id of another cluster.
class IdBlockClient final : public UniqueIdAllocator {
 public:
  // Call it before the loops run. Both arguments outlive this object.
  IdBlockClient(EventLoop& loop, ClusterClient& cluster_client);

  uint64_t allocate_unique_id() override { return allocator_.allocate_id(); }
  [[nodiscard]] bool is_future_id(uint64_t id) const override {
    return allocator_.is_future_id(id);
  }
  // Returns once the first block has arrived, or the id shards have proved unavailable. `view`
  // belongs to `loop`, which can be any loop of the process.
  Task<> wait_for_first_block(EventLoop& loop, const ClusterView& view) const;

 private:
  Task<> reserve_ids();
  // Makes one attempt to get a block above `lost_block`. With `is_first`, it replaces all others.
  Task<> request_block(uint64_t lost_block, bool is_first);
  void extend_range();
  Task<> record_ranges(ShardId shard_id);

  EventLoop& loop_;
  ClusterClient& cluster_client_;
  IdBlockAllocator allocator_;
  // The range of the last block that each id shard should record.
  proto::IdRangeRequest range_;
  WaitQueue range_change_;
  // The highest `end_id` that a shard has recorded.
  uint64_t recorded_end_id_ = 0;
  // None of the allocator's blocks is below this one.
  uint64_t first_block_ = 0;
  // The highest block that is known to be granted to any coordinator, or skipped.
  uint64_t max_granted_block_ = 0;
  // The failed requests for a block since the last successful one.
  uint64_t failure_count_ = 0;
  // 0 until the first block has arrived.
  std::atomic<uint64_t> last_block_ = 0;
};

}  // namespace tessera
