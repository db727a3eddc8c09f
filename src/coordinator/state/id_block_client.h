#pragma once

#include <atomic>

#include "metadata/cluster_client.h"
#include "metadata/id_block_allocator.h"

namespace tessera {

// Allocates a coordinator's ids from blocks, which it requests from kIdBlockShardId on loop 0: the
// first one at startup, and each further one when half of the current one is used.
class IdBlockClient final : public UniqueIdAllocator {
 public:
  // Call it before the loops run. Both arguments outlive this object.
  IdBlockClient(EventLoop& loop, ClusterClient& cluster_client);

  uint64_t allocate_unique_id() override { return allocator_.allocate_id(); }
  [[nodiscard]] bool is_future_id(uint64_t id) const override {
    return allocator_.is_future_id(id);
  }
  [[nodiscard]] uint64_t get_max_known_block() const override;
  // Returns once the first block has arrived, or kIdBlockShardId has proved unavailable. `view`
  // belongs to `loop`, which can be any loop of the process.
  Task<> wait_for_first_block(EventLoop& loop, const ClusterView& view) const;

 private:
  Task<> request_blocks();

  EventLoop& loop_;
  ClusterClient& cluster_client_;
  IdBlockAllocator allocator_;
  // 0 until the first block has arrived.
  std::atomic<uint64_t> last_block_ = 0;
};

}  // namespace tessera
