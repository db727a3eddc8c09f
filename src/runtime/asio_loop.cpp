#include "runtime/asio_loop.h"

#include <boost/asio/post.hpp>

#include <algorithm>
#include <thread>
#include <utility>

#include "runtime/tcp_network.h"

namespace tessera {
namespace {

// Ends a poll even if events arrive faster than they are recorded.
constexpr size_t kMaxEventsPerPoll = 4096;

}  // namespace

AsioLoop::AsioLoop(BlockingThreadPools& pools, BusyPollGroup& busy_poll_group)
    : pools_(pools),
      busy_poll_policy_(busy_poll_group),
      context_(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO),
      work_guard_(context_.get_executor()),
      wake_timer_(context_),
      network_(create_tcp_network(*this)) {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
}

uint64_t AsioLoop::get_wall_time() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

void AsioLoop::post_callback(Callback callback) {
  bool needs_wake = false;
  {
    const std::lock_guard lock(posted_mutex_);
    posted_.push_back(std::move(callback));
    needs_wake = std::exchange(needs_wake_, false);
  }
  if (needs_wake) boost::asio::post(context_, [] {});
}

void AsioLoop::submit_blocking(BlockingPool pool, Callback work, Callback completion) {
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

bool AsioLoop::start_computation(Computation& computation) {
  return is_running_ ? thread_.start_computation(computation)
                     : EventLoop::start_computation(computation);
}

void AsioLoop::run_loop(std::string thread_name) {
  is_running_ = true;
  thread_.run_body(std::move(thread_name), [this] {
    while (is_running_) run_iteration();
  });
}

void AsioLoop::run_iteration() {
  poll_events();
  bool has_foreground_work = !ready_watchers_.empty();
  DescriptorWatcher::dispatch_events(ready_watchers_);
  const TimePoint now = get_time();
  utilization_meter_.advance_window(now);
  has_foreground_work |= memory_watchers_.dispatch_events(now);
  has_foreground_work |= run_posted_callbacks();
  timers_.run_expired(get_time(), is_running_);
  ready_queue_.run_all(is_running_);
  if (!background_queue_.is_empty()) run_background_slice(has_foreground_work);
}

void AsioLoop::run_background_slice(bool has_foreground_work) {
  const TimePoint start_time = get_time();
  if (has_foreground_work && !background_queue_.is_slice_due(start_time)) return;
  background_queue_.take_next_task()();
  ready_queue_.run_all(is_running_);
  const TimePoint end_time = get_time();
  background_queue_.record_slice(start_time, end_time);
  utilization_meter_.record_spare_time(end_time - start_time);
}

void AsioLoop::request_stop() {
  post_callback([this] { is_running_ = false; });
}

void AsioLoop::poll_events() {
  const TimePoint deadline = timers_.get_next_deadline();
  if (ready_queue_.is_empty() && ready_watchers_.empty() && background_queue_.is_empty() &&
      !memory_watchers_.has_event()) {
    wait_for_event(deadline);
  }
  for (size_t count = 0; count < kMaxEventsPerPoll && context_.poll_one() > 0; ++count) {
  }
}

void AsioLoop::wait_for_event(TimePoint deadline) {
  const TimePoint start_time = get_time();
  if (deadline <= start_time) return;
  if (!poll_without_sleep(start_time, deadline) && prepare_sleep()) sleep_until_event(deadline);
  const TimePoint end_time = get_time();
  busy_poll_policy_.record_wait(start_time, end_time);
  utilization_meter_.record_spare_time(end_time - start_time);
}

void AsioLoop::sleep_until_event(TimePoint deadline) {
  memory_watchers_.set_signals_enabled(true);
  if (!memory_watchers_.has_event()) {
    if (deadline < wake_time_) {
      wake_time_ = deadline;
      wake_timer_.expires_at(deadline);
      wake_timer_.async_wait([this](const boost::system::error_code& error) {
        if (!error) wake_time_ = TimePoint::max();
      });
    }
    context_.run_one();
  }
  memory_watchers_.set_signals_enabled(false);
}

bool AsioLoop::poll_without_sleep(TimePoint now, TimePoint deadline) {
  for (const TimePoint end_time = now + busy_poll_policy_.get_poll_duration(now); now < end_time;) {
    if (now >= deadline || memory_watchers_.has_event() || context_.poll_one() > 0 ||
        !ready_watchers_.empty()) {
      return true;
    }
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

bool AsioLoop::prepare_sleep() {
  const std::lock_guard lock(posted_mutex_);
  needs_wake_ = posted_.empty();
  return needs_wake_;
}

bool AsioLoop::run_posted_callbacks() {
  {
    const std::lock_guard lock(posted_mutex_);
    needs_wake_ = false;
    running_posted_.swap(posted_);
  }
  for (Callback& callback : running_posted_) callback();
  const bool has_callbacks = !running_posted_.empty();
  running_posted_.clear();
  return has_callbacks;
}

void AsioLoop::drop_queued_work() {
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
