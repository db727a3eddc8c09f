#include "runtime/admission_queue.h"

#include "common/sql_error.h"

namespace tessera {

bool AdmissionQueue::try_admit() {
  if (is_admitting_waiters_ || admitted_count_ == kMaxCountPerIteration) return false;
  if (admitted_count_++ == 0) loop_.defer_callback([this] { admitted_count_ = 0; });
  return true;
}

Task<> AdmissionQueue::wait_for_admission() {
  Waiter waiter;
  waiters_.push_back(waiter);
  if (!is_admitting_waiters_) loop_.spawn_task(admit_waiters());
  if (co_await waiter.wakeup.wait_for_notification(loop_, loop_.get_time() + kTimeout)) co_return;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not start the statement: the {} is overloaded", role_)
      .with_detail(fmt::format("The statement was queued for {} ms.", kTimeout / 1ms))
      .with_hint("The transaction did not commit and can be retried after a delay.");
}

Task<> AdmissionQueue::admit_waiters() {
  is_admitting_waiters_ = true;
  while (!waiters_.empty()) {
    co_await loop_.yield_thread();
    for (size_t count = 0; count < kMaxCountPerIteration && !waiters_.empty(); ++count) {
      waiters_.front().wakeup.notify_all();
      waiters_.pop_front();
    }
  }
  is_admitting_waiters_ = false;
}

}  // namespace tessera
