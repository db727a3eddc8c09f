#pragma once

#include <boost/intrusive/list.hpp>

#include <coroutine>

#include "runtime/event_loop.h"

namespace tessera {

// A condition variable for the coroutines of one event loop: check the condition in a loop.
// Destroying the queue wakes its waiters.
class WaitQueue {
 public:
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

  class [[nodiscard]] Awaiter : public boost::intrusive::list_base_hook<AutoUnlink> {
   public:
    Awaiter(WaitQueue& queue, EventLoop& loop, TimePoint deadline)
        : queue_(queue), loop_(loop), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;
    ~Awaiter() { cancel_timer(); }

    [[nodiscard]] bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle) {
      handle_ = handle;
      queue_.waiters_.push_back(*this);
      if (deadline_ == TimePoint::max()) return;
      timer_id_ = loop_.start_timer(deadline_, [this] {
        timer_id_ = 0;
        has_timed_out_ = true;
        wake_coroutine();
      });
    }
    // Returns false if the deadline passed before a notification.
    bool await_resume() const noexcept { return !has_timed_out_; }  // NOLINT(*-nodiscard)

   private:
    friend class WaitQueue;

    void cancel_timer() {
      if (timer_id_ != 0) loop_.cancel_timer(std::exchange(timer_id_, 0));
    }
    void wake_coroutine() {
      unlink();
      cancel_timer();
      loop_.schedule_coroutine(handle_);
    }

    WaitQueue& queue_;
    EventLoop& loop_;
    TimePoint deadline_;
    std::coroutine_handle<> handle_;
    TimerId timer_id_ = 0;
    bool has_timed_out_ = false;
  };

  WaitQueue() = default;
  WaitQueue(const WaitQueue&) = delete;
  WaitQueue& operator=(const WaitQueue&) = delete;
  ~WaitQueue() { notify_all(); }

  Awaiter wait_for_notification(EventLoop& loop, TimePoint deadline = TimePoint::max()) {
    return {*this, loop, deadline};
  }
  // Wakes the waiters in arrival order.
  void notify_all() {
    while (!waiters_.empty()) waiters_.front().wake_coroutine();
  }

 private:
  boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace tessera
