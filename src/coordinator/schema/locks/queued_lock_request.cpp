#include "coordinator/schema/locks/queued_lock_request.h"

#include <ranges>

#include "coordinator/schema/locks/lock_announcements.h"

namespace tessera {

QueuedLockRequest::QueuedLockRequest(LoopContext& loop, SessionTransaction& transaction,
                                     uint32_t announced_oid, LockMode mode, bool skips_queue)
    : loop_(loop),
      transaction_(transaction),
      key_(announced_oid, mode),
      // A session has one entry in the lock views.
      skips_queue_(skips_queue || transaction.get_queued_request() != nullptr) {}

QueuedLockRequest::~QueuedLockRequest() {
  if (transaction_.get_queued_request() == this) transaction_.set_queued_request(nullptr);
  if (state_ != State::kWaiting && state_ != State::kSent) return;
  LockQueue& queue = loop_.lock_queues.at(key_);
  (is_waiting() ? queue.waiting_requests : queue.sent_requests).erase(position_);
  admit_waiters(kMaxSentCount);
  if (queue.sent_requests.empty()) loop_.lock_queues.erase(key_);
}

void QueuedLockRequest::release_waiters(LoopContext& loop) {
  for (auto& [key, queue] : loop.lock_queues) {
    if (can_be_announced(loop, key.first)) continue;
    while (!queue.waiting_requests.empty())
      queue.waiting_requests.front()->leave_waiters(State::kReleased);
  }
}

std::vector<TransactionId> QueuedLockRequest::list_preceding_ids() const {
  std::vector<TransactionId> ids;
  for (const QueuedLockRequest* request :
       loop_.lock_queues.at(key_).sent_requests | std::views::take(kMaxSentCount)) {
    std::ranges::copy(request->transaction_.get_distributed_transaction().list_transaction_ids(),
                      std::back_inserter(ids));
  }
  return ids;
}

Task<bool> QueuedLockRequest::wait_for_admission() {
  if (skips_queue_) co_return true;
  const Duration timeout = transaction_.get_lock_timeout();
  const TimePoint deadline = timeout == Duration::zero() ? TimePoint::max() : start_time_ + timeout;
  const uint64_t blocked_waiter_count = transaction_.get_blocked_waiter_count();
  std::list<QueuedLockRequest*>& waiters = loop_.lock_queues[key_].waiting_requests;
  position_ = waiters.insert(waiters.end(), this);
  state_ = State::kWaiting;
  transaction_.set_queued_request(this);
  admit_waiters(kMaxSentCount);
  while (is_waiting()) {
    if (transaction_.get_blocked_waiter_count() != blocked_waiter_count) {
      leave_waiters(State::kSent);
    } else if (loop_.event_loop.get_time() >= deadline) {
      throw SqlError(SqlState::kLockNotAvailable, "canceling statement due to lock timeout");
    } else {
      co_await transaction_.wait_for_wakeup(deadline);
    }
  }
  co_return state_ == State::kSent;
}

void QueuedLockRequest::leave_waiters(State state) {
  LockQueue& queue = loop_.lock_queues.at(key_);
  if (state == State::kSent) {
    queue.sent_requests.splice(queue.sent_requests.end(), queue.waiting_requests, position_);
  } else {
    queue.waiting_requests.erase(position_);
  }
  state_ = state;
  admission_time_ = loop_.event_loop.get_time();
  transaction_.wake_session();
}

void QueuedLockRequest::admit_waiters(size_t max_sent_count) {
  if (skips_queue_) return;
  LockQueue& queue = loop_.lock_queues.at(key_);
  while (!queue.waiting_requests.empty() && queue.sent_requests.size() < max_sent_count)
    queue.waiting_requests.front()->leave_waiters(State::kSent);
}

}  // namespace tessera
