#include "storage/transaction_memory.h"

#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr size_t kReservationStep = size_t{256} << 10;
constexpr size_t kMaxSmallChargeSize = size_t{16} << 10;
constexpr Duration kReleaseTimeout = 2s;

}  // namespace

MemoryCharge::~MemoryCharge() {
  if (memory_ == nullptr) return;
  memory_->used_byte_count_ -= byte_count_;
  const size_t kept_byte_count = memory_->used_byte_count_ + kReservationStep;
  if (memory_->reserved_byte_count_ <= kept_byte_count + kReservationStep) return;
  memory_->pool_.reserved_byte_count -=
      std::exchange(memory_->reserved_byte_count_, kept_byte_count) - kept_byte_count;
  memory_->on_change_();
}

bool MemoryCharge::should_pause(const EventLoop& loop) const {
  if (byte_count_ <= kMaxSmallChargeSize) return false;
  const size_t unreserved_size = memory_->pool_.get_unreserved_size();
  const bool has_grown =
      unreserved_size > std::exchange(memory_->last_unreserved_size_, unreserved_size);
  std::optional<TimePoint>& deadline = memory_->wait_deadline_;
  if (unreserved_size >= memory_->pool_.capacity / 8) {
    deadline.reset();
    return false;
  }
  if (!deadline || has_grown) deadline = loop.get_time() + kReleaseTimeout;
  return loop.get_time() < *deadline;
}

void MemoryCharge::set_size(TransactionMemory& memory, size_t byte_count) {
  memory_ = &memory;
  const size_t used_byte_count = memory.used_byte_count_ - byte_count_ + byte_count;
  if (used_byte_count > memory.reserved_byte_count_) {
    SharedMemoryPool& pool = memory.pool_;
    const size_t step = used_byte_count - memory.reserved_byte_count_ + kReservationStep;
    const size_t limit =
        pool.capacity - (byte_count > kMaxSmallChargeSize ? pool.capacity / 16 : 0);
    if (pool.reserved_byte_count.fetch_add(step) + step > limit) {
      pool.reserved_byte_count -= step;
      throw SqlError(SqlState::kOutOfMemory, "out of memory")
          .with_detail(
              fmt::format("The locks and writes of open transactions exceed {} MiB on one worker.",
                          limit >> 20))
          .with_hint("Use smaller transactions, or raise the workers' --memory-mib.");
    }
    memory.reserved_byte_count_ += step;
    memory.on_change_();
  }
  memory.used_byte_count_ = used_byte_count;
  byte_count_ = byte_count;
}

}  // namespace tessera
