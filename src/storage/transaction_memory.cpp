#include "storage/transaction_memory.h"

#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr size_t kReservationStep = size_t{256} << 10;
constexpr size_t kMaxSmallChargeSize = size_t{16} << 10;
constexpr size_t kMaxTransactionShare = size_t{1} << 30;
constexpr Duration kReleaseTimeout = 2s;

// The larger a transaction is on this worker, the more it must leave to the others.
size_t compute_headroom(const SharedMemoryPool& pool, size_t transaction_byte_count) {
  return std::clamp(transaction_byte_count / 4, pool.capacity / 16, pool.capacity / 5);
}

}  // namespace

MemoryCharge::~MemoryCharge() {
  if (memory_ == nullptr) return;
  if (reported_byte_count_ > 0) {
    memory_->pool_.resize_transaction(transaction_id_, reported_byte_count_, 0);
  }
  memory_->used_byte_count_ -= byte_count_;
  release_unused_reservation();
}

void MemoryCharge::release_unused_reservation() {
  const size_t kept_byte_count = memory_->used_byte_count_ + kReservationStep;
  if (memory_->reserved_byte_count_ <= kept_byte_count + kReservationStep) return;
  memory_->pool_.release_bytes(std::exchange(memory_->reserved_byte_count_, kept_byte_count) -
                               kept_byte_count);
  memory_->on_change_();
}

bool MemoryCharge::is_near_limit() const {
  if (byte_count_ <= kMaxSmallChargeSize) return false;
  const SharedMemoryPool& pool = memory_->pool_;
  return pool.get_unreserved_size() <
         compute_headroom(pool, transaction_byte_count_) + pool.capacity / 16;
}

bool MemoryCharge::should_pause(const EventLoop& loop) const {
  if (byte_count_ <= kMaxSmallChargeSize) return false;
  const size_t unreserved_size = memory_->pool_.get_unreserved_size();
  const bool has_grown =
      unreserved_size > std::exchange(memory_->last_unreserved_size_, unreserved_size);
  std::optional<TimePoint>& deadline = memory_->wait_deadline_;
  if (!is_near_limit()) {
    deadline.reset();
    return false;
  }
  if (!deadline || has_grown) deadline = loop.get_time() + kReleaseTimeout;
  return loop.get_time() < *deadline;
}

bool MemoryCharge::is_excessive() const {
  if (byte_count_ <= kMaxSmallChargeSize) return false;
  const SharedMemoryPool& pool = memory_->pool_;
  const bool is_pool_half_full = pool.get_unreserved_size() < pool.capacity / 2;
  return transaction_byte_count_ >
         std::min(kMaxTransactionShare, pool.capacity / (is_pool_half_full ? 128 : 4));
}

void MemoryCharge::set_size(TransactionMemory& memory, TransactionId transaction_id,
                            size_t byte_count) {
  memory_ = &memory;
  transaction_id_ = transaction_id;
  SharedMemoryPool& pool = memory.pool_;
  if (byte_count > reported_byte_count_ + kMaxSmallChargeSize ||
      byte_count < reported_byte_count_) {
    transaction_byte_count_ = pool.resize_transaction(
        transaction_id, std::exchange(reported_byte_count_, byte_count), byte_count);
  }
  const size_t used_byte_count = memory.used_byte_count_ - byte_count_ + byte_count;
  if (used_byte_count > memory.reserved_byte_count_) {
    const size_t step = used_byte_count - memory.reserved_byte_count_ + kReservationStep;
    const size_t headroom =
        byte_count <= kMaxSmallChargeSize ? 0 : compute_headroom(pool, transaction_byte_count_);
    if (!pool.try_reserve(step, headroom)) {
      throw SqlError(SqlState::kOutOfMemory, "out of memory")
          .with_detail(
              fmt::format("Open transactions and running statements exceed {} MiB on one worker.",
                          (pool.capacity - headroom) >> 20))
          .with_hint("Use smaller transactions, or raise the workers' --memory-mib.");
    }
    memory.reserved_byte_count_ += step;
    memory.on_change_();
  }
  memory.used_byte_count_ = used_byte_count;
  if (std::exchange(byte_count_, byte_count) > byte_count) release_unused_reservation();
}

}  // namespace tessera
