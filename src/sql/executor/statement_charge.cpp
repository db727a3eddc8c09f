#include "sql/executor/statement_charge.h"

#include "common/pool_charge.h"
#include "common/shared_memory_pool.h"
#include "sql/executor/execution_context.h"
#include "sql/executor/spill/spill_storage.h"

namespace tessera {

bool StatementCharge::is_memory_low() const {
  return pool_ != nullptr && (reserved_byte_count_ > pool_->capacity / 4 ||
                              pool_->get_unreserved_size() < pool_->capacity / 2);
}

void StatementCharge::reserve_bytes(size_t total_byte_count) {
  if (context_.spill_storage != nullptr) pool_ = context_.spill_storage->get_memory_pool();
  if (pool_ == nullptr) return;
  const size_t headroom = total_byte_count <= kMaxSmallChargeSize
                              ? pool_->capacity / 32
                              : std::max(total_byte_count, pool_->capacity / 4);
  if (!pool_->try_reserve(total_byte_count - reserved_byte_count_, headroom)) {
    throw make_out_of_memory_error(*pool_, total_byte_count,
                                   context_.access != nullptr ? "worker" : "coordinator");
  }
  reserved_byte_count_ = total_byte_count;
}

void StatementCharge::release_bytes(size_t byte_count) {
  pool_->release_bytes(byte_count);
  reserved_byte_count_ -= byte_count;
}

}  // namespace tessera
