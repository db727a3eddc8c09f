#pragma once

#include <memory>
#include <utility>

#include "common/pool_charge.h"

namespace tessera {

// Adds up the objects that a session can accumulate, such as cursors, each of which is too small
// for a PoolCharge. Not thread-safe.
class MemoryAccount {
 public:
  // Nothing is reserved if `pool` is null.
  explicit MemoryAccount(SharedMemoryPool* pool) : pool_(pool), charge_(pool) {}

  // Throws 53200 unless a quarter of the pool stays free, or the sum is small.
  void add_bytes(size_t byte_count);
  void remove_bytes(size_t byte_count);
  [[nodiscard]] size_t get_size() const { return byte_count_; }

 private:
  SharedMemoryPool* const pool_;
  PoolCharge charge_;
  size_t byte_count_ = 0;
};

// One object's part of a MemoryAccount.
class AccountCharge {
 public:
  explicit AccountCharge(std::shared_ptr<MemoryAccount> account, size_t byte_count = 0)
      : account_(std::move(account)) {
    set_size(byte_count);
  }
  AccountCharge(const AccountCharge&) = delete;
  AccountCharge& operator=(const AccountCharge&) = delete;
  ~AccountCharge() { shrink_to(0); }

  [[nodiscard]] size_t get_size() const { return byte_count_; }
  // Throws like MemoryAccount::add_bytes, and then keeps its size.
  void set_size(size_t byte_count) {
    shrink_to(byte_count);
    if (byte_count > byte_count_) account_->add_bytes(byte_count - byte_count_);
    byte_count_ = byte_count;
  }
  void shrink_to(size_t byte_count) {
    if (byte_count >= byte_count_) return;
    account_->remove_bytes(std::exchange(byte_count_, byte_count) - byte_count);
  }

 private:
  const std::shared_ptr<MemoryAccount> account_;
  size_t byte_count_ = 0;
};

}  // namespace tessera
