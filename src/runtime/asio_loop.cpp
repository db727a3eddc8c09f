#include "runtime/asio_loop.h"

#include <boost/asio/post.hpp>

#include <utility>

#include "runtime/tcp_network.h"

namespace tessera {
namespace {

// Ends a poll even if events arrive faster than they are recorded.
constexpr size_t kMaxEventsPerPoll = 4096;

}  // namespace

AsioLoop::AsioLoop(BlockingThreadPools& pools)
    : pools_(pools),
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

void AsioLoop::run_loop() {
  is_running_ = true;
  while (is_running_) {
    poll_events();
    DescriptorWatcher::dispatch_events(ready_watchers_);
    run_posted_callbacks();
    timers_.run_expired(get_time(), is_running_);
    ready_queue_.run_all(is_running_);
  }
}

void AsioLoop::request_stop() {
  post_callback([this] { is_running_ = false; });
}

void AsioLoop::poll_events() {
  const TimePoint deadline = timers_.get_next_deadline();
  if (ready_queue_.is_empty() && ready_watchers_.empty() && deadline > get_time() &&
      prepare_sleep()) {
    if (deadline < wake_time_) {
      wake_time_ = deadline;
      wake_timer_.expires_at(deadline);
      wake_timer_.async_wait([this](const boost::system::error_code& error) {
        if (!error) wake_time_ = TimePoint::max();
      });
    }
    context_.run_one();
  }
  for (size_t count = 0; count < kMaxEventsPerPoll && context_.poll_one() > 0; ++count) {
  }
}

bool AsioLoop::prepare_sleep() {
  const std::lock_guard lock(posted_mutex_);
  needs_wake_ = posted_.empty();
  return needs_wake_;
}

void AsioLoop::run_posted_callbacks() {
  {
    const std::lock_guard lock(posted_mutex_);
    needs_wake_ = false;
    running_posted_.swap(posted_);
  }
  for (Callback& callback : running_posted_) callback();
  running_posted_.clear();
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
