#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/wait_queue.h"

namespace tessera {

// Runs the steps of one event loop's logins in order, a few per iteration. When thousands of
// clients connect at once, the loop thus keeps polling for the messages of established sessions.
// The queue is a foreground task, so the logins do not wait behind hundreds of yielding statements.
class LoginQueue {
 public:
  explicit LoginQueue(EventLoop& loop) : loop_(loop) {}

  Task<> wait_for_time_slice();
  // Limits the first steps of TLS handshakes that are in the thread pool. Otherwise the second step
  // of the earliest client would wait for the signatures of all others, and all could time out.
  Task<> acquire_handshake_slot();
  void release_handshake_slot();

 private:
  struct Waiter : boost::intrusive::list_base_hook<WaitQueue::AutoUnlink> {
    WaitQueue wakeup;
  };

  using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  static void resume_first_waiter(WaiterList& waiters);
  Task<> resume_waiters();

  EventLoop& loop_;
  bool is_resuming_waiters_ = false;
  WaiterList waiters_;
  size_t free_slot_count_ = 8;
  WaiterList slot_waiters_;
};

}  // namespace tessera
