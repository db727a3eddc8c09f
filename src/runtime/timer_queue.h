#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace tessera {

// An indexed binary heap of timers. Timers with equal deadlines expire in the order of their
// creation. Adding and canceling do not allocate once the vectors have grown.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, Callback callback);
  // Does nothing if the timer has expired or `timer_id` is 0.
  void cancel_timer(TimerId timer_id);
  // Returns TimePoint::max() if the queue is empty.
  [[nodiscard]] TimePoint get_next_deadline() const {
    return heap_.empty() ? TimePoint::max() : heap_.front().deadline;
  }
  // Removes the earliest timer and returns its callback. Precondition: the queue is not empty.
  Callback take_next_callback() { return remove_entry(0); }
  // Runs the timers that are due at `now`, while `is_running` is true. It stops at a timer that a
  // callback has added, so it always returns.
  void run_expired(TimePoint now, const bool& is_running);
  void drop_all();

 private:
  struct HeapEntry {
    TimePoint deadline;
    uint64_t sequence_number;
    uint32_t slot_index;

    [[nodiscard]] bool is_before(const HeapEntry& other) const {
      return deadline != other.deadline ? deadline < other.deadline
                                        : sequence_number < other.sequence_number;
    }
  };
  struct Slot {
    Callback callback;
    // The id of the slot's timer, or 0 if the slot is free.
    TimerId timer_id = 0;
    size_t heap_index = 0;
  };

  Callback remove_entry(size_t heap_index);
  // Stores `entry`, starting at the vacant `heap_index` and moving up or down as needed.
  void insert_entry(size_t heap_index, HeapEntry entry);
  void store_entry(size_t heap_index, const HeapEntry& entry);

  std::vector<HeapEntry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_sequence_number_ = 0;
};

}  // namespace tessera
