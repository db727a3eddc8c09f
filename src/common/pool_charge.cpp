#include "common/pool_charge.h"

#include "common/shared_memory_pool.h"

namespace tessera {

bool PoolCharge::try_grow_to(size_t byte_count, size_t headroom) {
  if (pool_ == nullptr || byte_count <= reserved_byte_count_) return true;
  if (!pool_->try_reserve(byte_count - reserved_byte_count_, headroom)) return false;
  reserved_byte_count_ = byte_count;
  return true;
}

void PoolCharge::reserve_bytes(size_t total_byte_count) {
  if (pool_ == nullptr) return;
  const size_t headroom = pool_->capacity / (total_byte_count <= kMaxSmallChargeSize ? 32 : 8);
  if (!try_grow_to(total_byte_count, headroom))
    throw make_out_of_memory_error(*pool_, total_byte_count, node_role_);
}

void PoolCharge::release_bytes(size_t byte_count) {
  pool_->release_bytes(byte_count);
  reserved_byte_count_ -= byte_count;
}

SqlError make_out_of_memory_error(const SharedMemoryPool& pool, size_t byte_count,
                                  std::string_view node_role) {
  return SqlError(SqlState::kOutOfMemory, "out of memory")
      .with_detail(fmt::format("The statement needs {} MiB on a {}, where all sessions share {} "
                               "MiB and {} MiB are free.",
                               (byte_count >> 20) + 1, node_role, pool.capacity >> 20,
                               pool.get_unreserved_size() >> 20))
      .with_hint("Run fewer or smaller statements, or raise the node's --memory-mib.");
}

}  // namespace tessera
