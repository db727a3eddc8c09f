#include "transaction/participant/locks/holder_set.h"

#include <bit>

namespace tessera {
namespace {

constexpr size_t kMinIndexedHolderCount = 16;

}  // namespace

void HolderSet::Index::count_modes(LockModes modes, int difference) {
  for (; modes != 0; modes &= modes - 1) {
    const int number = std::countr_zero(modes);
    mode_counts[number] += difference;
    held_modes &= ~(1U << number);
    if (mode_counts[number] != 0) held_modes |= 1U << number;
  }
}

void HolderSet::add_holder(ShardTransaction& transaction, LockModes modes) {
  holders_.push_back({&transaction, modes});
  if (!index_ && size() < kMinIndexedHolderCount) return;
  if (!index_) index_ = std::make_unique<Index>();
  for (size_t position = index_->positions.size(); position < size(); ++position) {
    index_->positions.emplace(holders_[position].transaction, position);
    index_->count_modes(holders_[position].modes, 1);
  }
}

void HolderSet::set_modes(LockHolder& holder, LockModes modes) {
  if (index_) {
    index_->count_modes(holder.modes, -1);
    index_->count_modes(modes, 1);
  }
  holder.modes = modes;
}

void HolderSet::remove_holder(LockHolder& holder) {
  if (!index_) {
    holders_.erase(&holder);
    return;
  }
  index_->count_modes(holder.modes, -1);
  index_->positions[holders_.back().transaction] = &holder - holders_.data();
  index_->positions.erase(holder.transaction);
  holder = holders_.back();
  holders_.pop_back();
}

}  // namespace tessera
