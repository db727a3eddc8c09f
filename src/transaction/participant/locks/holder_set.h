#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>

#include "common/lock_mode.h"
#include "transaction/participant/locks/row_locker_state.h"

namespace tessera {

struct ShardTransaction;

struct LockHolder {
  ShardTransaction* transaction = nullptr;
  // Only HolderSet::set_modes may change it.
  LockModes modes = 0;
  // See Lock::suspend_holder.
  bool is_suspended = false;
  RowLockerState locker_state{};
};

// The holders of one lock, in a deterministic order. A hot row and its table have thousands, so
// each method but the iteration takes constant time.
class HolderSet {
 public:
  [[nodiscard]] auto begin() const { return holders_.begin(); }
  [[nodiscard]] auto end() const { return holders_.end(); }
  auto begin() { return holders_.begin(); }
  auto end() { return holders_.end(); }
  [[nodiscard]] const LockHolder& front() const { return holders_.front(); }
  [[nodiscard]] size_t size() const { return holders_.size(); }
  [[nodiscard]] bool empty() const { return holders_.empty(); }

  // These return null unless `transaction` is a holder.
  [[nodiscard]] const LockHolder* find_holder(const ShardTransaction& transaction) const {
    const size_t position = find_position(transaction);
    return position == size() ? nullptr : &holders_[position];
  }
  LockHolder* find_holder(const ShardTransaction& transaction) {
    const size_t position = find_position(transaction);
    return position == size() ? nullptr : &holders_[position];
  }
  // Whether a holder has one of `modes`.
  [[nodiscard]] bool has_any_mode(LockModes modes) const {
    if (index_) return (index_->held_modes & modes) != 0;
    return std::ranges::any_of(holders_,
                               [modes](const LockHolder& holder) { return holder.modes & modes; });
  }

  // `transaction` must be no holder.
  void add_holder(ShardTransaction& transaction, LockModes modes);
  // `holder` is an element in both methods.
  void set_modes(LockHolder& holder, LockModes modes);
  void remove_holder(LockHolder& holder);

 private:
  struct Index {
    void count_modes(LockModes modes, int difference);

    absl::flat_hash_map<const ShardTransaction*, uint32_t> positions;
    // The number of holders for each bit of LockModes, and the bits for which that is not 0.
    std::array<int, 8> mode_counts{};
    LockModes held_modes = 0;
  };

  // Returns size() unless `transaction` is a holder.
  [[nodiscard]] size_t find_position(const ShardTransaction& transaction) const {
    if (!index_)
      return std::ranges::find(holders_, &transaction, &LockHolder::transaction) - begin();
    const auto found = index_->positions.find(&transaction);
    return found == index_->positions.end() ? size() : found->second;
  }

  absl::InlinedVector<LockHolder, 1> holders_;
  // Null until the lock has had many holders. Until then they are in the order of their grants.
  std::unique_ptr<Index> index_;
};

}  // namespace tessera
