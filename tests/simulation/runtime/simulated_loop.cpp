#include "simulation/runtime/simulated_loop.h"

#include <algorithm>
#include <utility>

#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/simulated_network.h"

namespace tessera {
namespace {

// 2030-01-01T00:00:00Z.
constexpr Duration kInitialWallTime = 1893456000s;
// Every iteration takes time, so a loop that always yields cannot stop the clock.
constexpr Duration kMinWakeDelay = 1us;
constexpr Duration kMaxWakeDelay = 10us;
constexpr Duration kMaxPostDelay = 20us;
constexpr Duration kLogDelayPollInterval = 10ms;

}  // namespace

SimulatedLoop::SimulatedLoop(SimulatedProcess& process)
    : process_(process), simulator_(process.simulator_) {}

TimePoint SimulatedLoop::get_time() const {
  return simulator_.events_->get_time() + process_.monotonic_clock_offset_;
}

uint64_t SimulatedLoop::get_wall_time() const {
  return (kInitialWallTime + simulator_.get_elapsed_time() + process_.wall_clock_offset_).count();
}

void SimulatedLoop::schedule_coroutine(std::coroutine_handle<> handle) {
  ready_queue_.add_coroutine(handle);
  schedule_iteration();
}

void SimulatedLoop::defer_callback(Callback callback) {
  ready_queue_.add_deferred(std::move(callback));
  schedule_iteration();
}

void SimulatedLoop::post_callback(Callback callback) {
  last_post_time_ =
      std::max(last_post_time_, get_time() + simulator_.generate_duration(0ns, kMaxPostDelay));
  start_timer(last_post_time_, std::move(callback));
}

TimerId SimulatedLoop::start_timer(TimePoint deadline, Callback callback) {
  const TimerId timer_id = timers_.add_timer(deadline, std::move(callback));
  schedule_iteration();
  return timer_id;
}

void SimulatedLoop::submit_blocking(BlockingPool pool, Callback work, Callback completion) {
  start_job(pool, get_time(), std::move(work), std::move(completion));
}

void SimulatedLoop::start_job(BlockingPool pool, TimePoint submit_time, Callback work,
                              Callback completion) {
  const auto is_delayed = [this, pool, submit_time] {
    return pool == BlockingPool::kLog && get_time() < submit_time + process_.delays_.log;
  };
  if (is_delayed()) {
    start_timer(get_time() + kLogDelayPollInterval,
                [this, pool, submit_time, work = std::move(work),
                 completion = std::move(completion)]() mutable {
                  start_job(pool, submit_time, std::move(work), std::move(completion));
                });
    return;
  }
  const SimulatorOptions& options = simulator_.options_;
  const Duration delay =
      simulator_.generate_duration(options.min_blocking_delay, options.max_blocking_delay);
  start_timer(get_time() + delay, [this, pool, submit_time, is_delayed, work = std::move(work),
                                   completion = std::move(completion)]() mutable {
    // `work` also writes the records that were appended after `submit_time`, so a log
    // delay that was set since then applies to it.
    if (is_delayed()) return start_job(pool, submit_time, std::move(work), std::move(completion));
    try {
      work();
    } catch (const std::exception&) {
      // A real terminate_process does not return, so its caller may rethrow.
      if (process_.is_running_) throw;
    }
    post_callback(std::move(completion));
  });
}

std::unique_ptr<Listener> SimulatedLoop::create_listener(const std::string& address,
                                                         AcceptCallback callback) {
  return simulator_.network_->create_listener(*this, address, std::move(callback));
}

void SimulatedLoop::connect_stream(const std::string& address, Duration timeout,
                                   ConnectCallback callback) {
  simulator_.network_->connect_stream(*this, address, add_saturating(get_time(), timeout),
                                      std::move(callback));
}

void SimulatedLoop::schedule_iteration() {
  if (is_iterating_ || !process_.is_running_) return;
  const TimePoint time =
      ready_queue_.is_empty() ? std::max(get_time(), timers_.get_next_deadline()) : get_time();
  if (time >= iteration_time_) return;
  iteration_time_ = time;
  simulator_.events_->cancel_event(iteration_event_id_);
  iteration_event_id_ =
      simulator_.events_->add_event(time - process_.monotonic_clock_offset_ +
                                        simulator_.generate_duration(kMinWakeDelay, kMaxWakeDelay),
                                    [this] { run_iteration(); });
}

void SimulatedLoop::run_iteration() {
  iteration_time_ = TimePoint::max();
  if (process_.is_paused_) return;
  is_iterating_ = true;
  timers_.run_expired(get_time(), process_.is_running_);
  ready_queue_.run_all(process_.is_running_);
  is_iterating_ = false;
  schedule_iteration();
}

void SimulatedLoop::drop_queued_work() {
  do {
    timers_.drop_all();
    ready_queue_.drop_all();
  } while (timers_.get_next_deadline() != TimePoint::max());
  simulator_.events_->cancel_event(iteration_event_id_);
  iteration_time_ = TimePoint::max();
}

}  // namespace tessera
