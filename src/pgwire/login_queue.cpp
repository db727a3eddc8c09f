#include "pgwire/login_queue.h"

#include <algorithm>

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
  // A step takes up to about 100 us, so the logins get up to half of a saturated loop.
  constexpr Duration kStepInterval = 200us;
  constexpr int64_t kMaxStepCountPerIteration = 64;
  is_resuming_waiters_ = true;
  while (!waiters_.empty()) {
    const TimePoint yield_time = loop_.get_time();
    co_await loop_.yield_thread();
    const int64_t step_count = std::clamp<int64_t>((loop_.get_time() - yield_time) / kStepInterval,
                                                   1, kMaxStepCountPerIteration);
    for (int64_t index = 0; index < step_count && !waiters_.empty(); ++index)
      resume_first_waiter(waiters_);
  }
  is_resuming_waiters_ = false;
}

}  // namespace tessera
