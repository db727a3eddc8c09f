#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "common/sql_error.h"

namespace tessera {

class SharedMemoryPool;

// Enough for a statement whose operators all spill. Such a charge can use nearly all of the pool.
inline constexpr size_t kMaxSmallChargeSize = size_t{4} << 20;

// Memory outside the executor's operators, such as a syntax tree or a message, that is reserved in
// a SharedMemoryPool until this object is destroyed.
class PoolCharge {
 public:
  // Nothing is reserved if `pool` is null.
  explicit PoolCharge(SharedMemoryPool* pool, std::string_view node_role = "coordinator")
      : pool_(pool), node_role_(node_role) {}
  PoolCharge(const PoolCharge&) = delete;
  PoolCharge& operator=(const PoolCharge&) = delete;
  ~PoolCharge() { shrink_to(0); }

  // Throws 53200 unless an eighth of the pool stays free.
  void grow_to(size_t byte_count) {
    if (byte_count > reserved_byte_count_ + kStepSize) reserve_bytes(byte_count);
  }
  // Returns false unless `headroom` bytes stay free.
  [[nodiscard]] bool try_grow_to(size_t byte_count, size_t headroom);
  void shrink_to(size_t byte_count) {
    if (byte_count < reserved_byte_count_) release_bytes(reserved_byte_count_ - byte_count);
  }
  void set_size(size_t byte_count) {
    shrink_to(byte_count);
    grow_to(byte_count);
  }

 private:
  // Short statements never touch the pool.
  static constexpr size_t kStepSize = size_t{256} << 10;

  void reserve_bytes(size_t total_byte_count);
  void release_bytes(size_t byte_count);

  SharedMemoryPool* const pool_;
  const std::string_view node_role_;
  size_t reserved_byte_count_ = 0;
};

// The memory of a computation's result. Its owner keeps this object.
struct RetainedMemory {
  size_t byte_count = 0;
  // Null unless `byte_count` exceeds kMaxSmallChargeSize.
  std::shared_ptr<const PoolCharge> charge;
};

SqlError make_out_of_memory_error(const SharedMemoryPool& pool, size_t byte_count,
                                  std::string_view node_role);

}  // namespace tessera
