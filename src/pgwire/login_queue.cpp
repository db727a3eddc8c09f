#include "pgwire/login_queue.h"

namespace tessera {

Task<> LoginQueue::wait_for_time_slice() {
  Waiter waiter;
  waiters_.push_back(waiter);
  if (!is_resuming_waiters_) loop_.spawn_task(resume_waiters());
  co_await waiter.wakeup.wait_for_notification(loop_);
}

Task<> LoginQueue::acquire_handshake_slot() {
  if (free_slot_count_ > 0) {
    --free_slot_count_;
    co_return;
  }
  Waiter waiter;
  slot_waiters_.push_back(waiter);
  co_await waiter.wakeup.wait_for_notification(loop_);
}

void LoginQueue::release_handshake_slot() {
  if (!slot_waiters_.empty()) return resume_first_waiter(slot_waiters_);
  ++free_slot_count_;
}

void LoginQueue::resume_first_waiter(WaiterList& waiters) {
  waiters.front().wakeup.notify_all();
  waiters.pop_front();
}

Task<> LoginQueue::resume_waiters() {
  // A saturated loop has one slice in several milliseconds, and a login has about five steps.
  constexpr size_t kStepCountPerSlice = 16;
  is_resuming_waiters_ = true;
  for (size_t step_index = 0; !waiters_.empty(); ++step_index) {
    if (step_index % kStepCountPerSlice == 0) co_await loop_.yield_to_foreground(0ns);
    resume_first_waiter(waiters_);
  }
  is_resuming_waiters_ = false;
}

}  // namespace tessera
