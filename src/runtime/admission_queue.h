#pragma once

#include <boost/intrusive/list.hpp>

#include <cstddef>
#include <string_view>

#include "runtime/wait_queue.h"

namespace tessera {

// Limits the new transactions that one event loop starts between two polls for I/O. Under overload
// they wait here, in order, and the messages of transactions that hold locks do not wait behind
// them.
class AdmissionQueue {
 public:
  static constexpr size_t kMaxCountPerIteration = 256;
  static constexpr Duration kTimeout = 1s;

  // `role` names the node in errors.
  AdmissionQueue(EventLoop& loop, std::string_view role) : loop_(loop), role_(role) {}

  // If it returns false, the caller must await wait_for_admission.
  bool try_admit();
  // Throws 40001 after kTimeout.
  Task<> wait_for_admission();

 private:
  struct Waiter : boost::intrusive::list_base_hook<WaitQueue::AutoUnlink> {
    WaitQueue wakeup;
  };

  Task<> admit_waiters();

  EventLoop& loop_;
  std::string_view role_;
  size_t admitted_count_ = 0;
  bool is_admitting_waiters_ = false;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace tessera
