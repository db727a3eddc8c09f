#include "metadata/quorum/quorum_client.h"

#include <algorithm>

namespace tessera {

void QuorumClient::add_waiter(Awaiter& waiter) {
  waiters_.push_back(waiter);
  start_deadline_timer(waiter.deadline_);
}

void QuorumClient::resume_waiters() {
  const TimePoint now = loop_.get_time();
  TimePoint deadline = TimePoint::max();
  for (auto iterator = waiters_.begin(); iterator != waiters_.end();) {
    Awaiter& waiter = *iterator++;
    if (!waiter.await_ready()) {
      if (now < waiter.deadline_) {
        deadline = std::min(deadline, waiter.deadline_);
        continue;
      }
      waiter.has_timed_out_ = true;
    }
    waiter.unlink();
    loop_.schedule_coroutine(waiter.handle_);
  }
  start_deadline_timer(deadline);
}

void QuorumClient::start_deadline_timer(TimePoint deadline) {
  if (deadline >= earliest_deadline_) return;
  loop_.cancel_timer(deadline_timer_id_);
  earliest_deadline_ = deadline;
  deadline_timer_id_ = loop_.start_timer(deadline, [this] {
    deadline_timer_id_ = 0;
    earliest_deadline_ = TimePoint::max();
    resume_waiters();
  });
}

}  // namespace tessera
