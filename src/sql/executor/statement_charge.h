#pragma once

#include <cstddef>

namespace tessera {

class SharedMemoryPool;
struct ExecutionContext;

// Memory that a running statement holds in its node's SharedMemoryPool, until this object is
// destroyed. The first kStepSize bytes are not reserved, so short statements never touch the pool.
class StatementCharge {
 public:
  explicit StatementCharge(const ExecutionContext& context) : context_(context) {}
  StatementCharge(const StatementCharge&) = delete;
  StatementCharge& operator=(const StatementCharge&) = delete;
  ~StatementCharge() { shrink_to(0); }

  // Throws 53200 unless the pool keeps as many bytes for others as this charge then has.
  void grow_to(size_t byte_count) {
    if (byte_count > reserved_byte_count_ + kStepSize) reserve_bytes(byte_count);
  }
  void shrink_to(size_t byte_count) {
    if (reserved_byte_count_ > (byte_count == 0 ? 0 : byte_count + kStepSize)) {
      release_bytes(reserved_byte_count_ - byte_count);
    }
  }
  void set_size(size_t byte_count) {
    shrink_to(byte_count);
    grow_to(byte_count);
  }
  // Whether this charge has a quarter of the pool, or all reservations together have half of it.
  [[nodiscard]] bool is_memory_low() const;

 private:
  static constexpr size_t kStepSize = size_t{256} << 10;

  void reserve_bytes(size_t total_byte_count);
  void release_bytes(size_t byte_count);

  const ExecutionContext& context_;
  // Null until the first reservation.
  SharedMemoryPool* pool_ = nullptr;
  size_t reserved_byte_count_ = 0;
};

}  // namespace tessera
