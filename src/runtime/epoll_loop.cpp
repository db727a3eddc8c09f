#include "runtime/epoll_loop.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace tessera {

EpollLoop::EpollLoop(BlockingThreadPools& pools, BusyPollGroup& busy_poll_group,
                     boost::asio::io_context& connect_context)
    : pools_(pools),
      busy_poll_policy_(busy_poll_group),
      network_(create_tcp_network(*this, connect_context)) {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
}

uint64_t EpollLoop::get_wall_time() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

void EpollLoop::post_callback(Callback callback) {
  bool needs_wake = false;
  {
    const std::lock_guard lock(posted_mutex_);
    posted_.push_back(std::move(callback));
    needs_wake = std::exchange(needs_wake_, false);
  }
  if (needs_wake) poller_.wake_up();
}

void EpollLoop::submit_blocking(BlockingPool pool, Callback work, Callback completion) {
  if (!is_running_) {
    // `work` must not run while the role is being constructed or destroyed.
    post_callback(
        [this, pool, work = std::move(work), completion = std::move(completion)]() mutable {
          submit_blocking(pool, std::move(work), std::move(completion));
        });
    return;
  }
  pools_[static_cast<size_t>(pool)].submit_callback(
      [this, work = std::move(work), completion = std::move(completion)]() mutable {
        work();
        // The captures of `work` are destroyed on the loop, like those of `completion`.
        post_callback([work = std::move(work), completion = std::move(completion)]() mutable {
          work = nullptr;
          completion();
        });
      });
}

bool EpollLoop::start_computation(Computation& computation) {
  return is_running_ ? thread_.start_computation(computation)
                     : EventLoop::start_computation(computation);
}

void EpollLoop::run_loop(std::string thread_name) {
  is_running_ = true;
  thread_.run_body(std::move(thread_name), [this] {
    while (is_running_) run_iteration();
  });
}

void EpollLoop::run_iteration() {
  iteration_start_time_.store(TimePoint::max(), std::memory_order_relaxed);
  poll_events();
  const TimePoint now = get_time();
  iteration_start_time_.store(now, std::memory_order_relaxed);
  set_resume_time(now);
  poller_.dispatch_events();
  utilization_meter_.advance_window(now);
  // The holder of a hot lock must not wait for one core while another is idle.
  thread_.get_core_binding().update_binding(
      now, busy_poll_policy_.has_urgent_work(now) ? 0 : utilization_meter_.get_percent());
  memory_watchers_.dispatch_events(now);
  run_posted_callbacks();
  timers_.run_expired(get_time(), is_running_);
  ready_queue_.run_all(is_running_);
  if (!background_queue_.is_empty()) run_background_slices();
  const TimePoint end_time = get_time();
  if (take_urgent_work()) busy_poll_policy_.record_urgent_work(end_time);
  background_share_.record_busy_time(end_time - now);
  if (background_share_.advance_window(end_time, get_short_request_count()))
    publish_background_share(end_time, background_share_.get_share());
}

void EpollLoop::run_background_slices() {
  TimePoint now = get_time();
  const auto run_task = [&](Callback resume) {
    set_resume_time(now);
    resume();
    ready_queue_.run_all(is_running_);
    return get_time();
  };
  for (const TimePoint end_time = now + kTimeSliceLength; now < end_time;) {
    Callback resume = background_queue_.take_short_task();
    if (resume == nullptr) break;
    now = run_task(std::move(resume));
  }
  if (Callback resume = background_queue_.take_long_task(now)) {
    take_indirect_work();
    const TimePoint end_time = run_task(std::move(resume));
    const bool has_indirect_work = take_indirect_work();
    const double share =
        std::min(background_share_.get_share(), has_indirect_work ? get_follower_share(now) : 1.0);
    background_queue_.record_long_slice(now, end_time, share, has_indirect_work);
    utilization_meter_.record_spare_time(end_time - now);
  }
}

void EpollLoop::request_stop() {
  post_callback([this] { is_running_ = false; });
}

void EpollLoop::poll_events() {
  if (ready_queue_.is_empty() && !poller_.has_recorded_events() && !memory_watchers_.has_event()) {
    const TimePoint now = get_time();
    const TimePoint deadline =
        std::min(timers_.get_next_deadline(), background_queue_.get_next_deadline());
    if (now < deadline) return wait_for_event(now, deadline);
  }
  poller_.poll_events();
}

void EpollLoop::wait_for_event(TimePoint start_time, TimePoint deadline) {
  if (!poll_without_sleep(start_time, deadline)) {
    if (prepare_sleep()) {
      poller_.wait_for_events(deadline);
    } else {
      poller_.poll_events();
    }
    memory_watchers_.set_signals_enabled(false);
  }
  const TimePoint end_time = get_time();
  busy_poll_policy_.record_wait(start_time, end_time);
  utilization_meter_.record_spare_time(end_time - start_time);
}

bool EpollLoop::poll_without_sleep(TimePoint now, TimePoint deadline) {
  for (const TimePoint end_time = now + busy_poll_policy_.get_poll_duration(now); now < end_time;) {
    if (poller_.poll_events() || now >= deadline || memory_watchers_.has_event()) return true;
    {
      const std::lock_guard lock(posted_mutex_);
      if (!posted_.empty()) return true;
    }
    std::this_thread::yield();
    const TimePoint previous_time = std::exchange(now, get_time());
    if (now - previous_time > BusyPollPolicy::kMaxShortWait)
      busy_poll_policy_.record_contention(now);
  }
  return false;
}

bool EpollLoop::prepare_sleep() {
  {
    const std::lock_guard lock(posted_mutex_);
    needs_wake_ = posted_.empty();
    if (!needs_wake_) return false;
  }
  memory_watchers_.set_signals_enabled(true);
  return !memory_watchers_.has_event();
}

void EpollLoop::run_posted_callbacks() {
  {
    const std::lock_guard lock(posted_mutex_);
    needs_wake_ = false;
    running_posted_.swap(posted_);
  }
  for (Callback& callback : running_posted_) callback();
  running_posted_.clear();
}

void EpollLoop::drop_queued_work() {
  // The destructor of a callback can queue more work.
  while (true) {
    timers_.drop_all();
    ready_queue_.drop_all();
    std::vector<Callback> posted;
    const std::lock_guard lock(posted_mutex_);
    posted.swap(posted_);
    if (posted.empty() && timers_.get_next_deadline() == TimePoint::max()) return;
  }
}

}  // namespace tessera
