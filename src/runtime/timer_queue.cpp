#include "runtime/timer_queue.h"

#include <utility>

#include "common/check.h"

namespace tessera {
namespace {

// A TimerId is the slot index plus 1 in the low bits and the sequence number in the others.
constexpr int kSlotBitCount = 24;
constexpr uint64_t kSlotMask = (uint64_t{1} << kSlotBitCount) - 1;

}  // namespace

TimerId TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  if (free_slots_.empty()) {
    TESSERA_CHECK(slots_.size() < kSlotMask, "pending timer count exceeds {}", kSlotMask);
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const HeapEntry entry{deadline, next_sequence_number_++, free_slots_.back()};
  free_slots_.pop_back();
  Slot& slot = slots_[entry.slot_index];
  slot.callback = std::move(callback);
  slot.timer_id = (entry.sequence_number << kSlotBitCount) | (entry.slot_index + 1);
  heap_.push_back(entry);
  insert_entry(heap_.size() - 1, entry);
  return slot.timer_id;
}

void TimerQueue::cancel_timer(TimerId timer_id) {
  const uint64_t slot_index = (timer_id & kSlotMask) - 1;
  if (slot_index < slots_.size() && slots_[slot_index].timer_id == timer_id) {
    remove_entry(slots_[slot_index].heap_index);
  }
}

void TimerQueue::run_expired(TimePoint now, const bool& is_running) {
  const uint64_t end_sequence_number = next_sequence_number_;
  while (is_running && get_next_deadline() <= now &&
         heap_.front().sequence_number < end_sequence_number) {
    take_next_callback()();
  }
}

void TimerQueue::drop_all() {
  while (!heap_.empty()) remove_entry(heap_.size() - 1);
}

Callback TimerQueue::remove_entry(size_t heap_index) {
  Slot& slot = slots_[heap_[heap_index].slot_index];
  free_slots_.push_back(heap_[heap_index].slot_index);
  slot.timer_id = 0;
  const HeapEntry last = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) insert_entry(heap_index, last);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::insert_entry(size_t heap_index, HeapEntry entry) {
  while (heap_index > 0 && entry.is_before(heap_[(heap_index - 1) / 2])) {
    store_entry(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].is_before(heap_[child])) ++child;
    if (!heap_[child].is_before(entry)) break;
    store_entry(heap_index, heap_[child]);
    heap_index = child;
  }
  store_entry(heap_index, entry);
}

void TimerQueue::store_entry(size_t heap_index, const HeapEntry& entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace tessera
