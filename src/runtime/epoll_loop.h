#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <random>
#include <vector>

#include "runtime/background_queue.h"
#include "runtime/blocking_thread_pool.h"
#include "runtime/busy_poll_policy.h"
#include "runtime/event_loop.h"
#include "runtime/loop_thread.h"
#include "runtime/memory_watcher.h"
#include "runtime/monotonic_clock.h"
#include "runtime/network.h"
#include "runtime/poller.h"
#include "runtime/ready_queue.h"
#include "runtime/tcp_network.h"
#include "runtime/timer_queue.h"
#include "runtime/utilization_meter.h"

namespace tessera {

// Indexed by BlockingPool.
using BlockingThreadPools = std::array<BlockingThreadPool, 5>;

// The EventLoop of a real thread. Private to src/runtime.
//
// One iteration polls, then handles I/O events, posted callbacks and timers, then runs
// coroutines and deferred callbacks. Input that arrives meanwhile waits for the next iteration, so
// batches grow with the load and no stage starves. It ends with the BackgroundQueue's slices.
class EpollLoop : public EventLoop {
 public:
  // See create_tcp_network for `connect_context`.
  EpollLoop(BlockingThreadPools& pools, BusyPollGroup& busy_poll_group,
            boost::asio::io_context& connect_context);
  ~EpollLoop() override { drop_queued_work(); }

  [[nodiscard]] TimePoint get_time() const override { return read_monotonic_clock(); }
  [[nodiscard]] uint64_t get_wall_time() const override;
  uint64_t generate_random() override { return random_(); }
  Network& get_network() override { return *network_; }
  void schedule_coroutine(std::coroutine_handle<> handle) override {
    ready_queue_.add_coroutine(handle);
  }
  void defer_callback(Callback callback) override {
    ready_queue_.add_deferred(std::move(callback));
  }
  void post_callback(Callback callback) override;
  TimerId start_timer(TimePoint deadline, Callback callback) override {
    return timers_.add_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId timer_id) override { timers_.cancel_timer(timer_id); }
  void submit_blocking(BlockingPool pool, Callback work, Callback completion) override;
  bool start_computation(Computation& computation) override;

  // Runs iterations until request_stop, at first on the calling thread.
  void run_loop(std::string thread_name);
  // Thread-safe.
  void request_stop();
  void drop_queued_work();
  using EventLoop::destroy_spawned_tasks;

  // Replaces the network with a layer around it. Call it before the network is used.
  void wrap_network(absl::AnyInvocable<std::unique_ptr<Network>(std::unique_ptr<Network>)> wrap) {
    network_ = wrap(std::move(network_));
  }
  Poller& get_poller() { return poller_; }
  MemoryWatcherSet& get_memory_watchers() { return memory_watchers_; }
  [[nodiscard]] const UtilizationMeter& get_utilization_meter() const { return utilization_meter_; }
  // Returns the time since the last poll, or 0 while the loop polls. Thread-safe.
  [[nodiscard]] Duration get_iteration_duration() const {
    return std::max(get_time() - iteration_start_time_.load(std::memory_order_relaxed), 0ns);
  }
  [[nodiscard]] const LoopThread& get_thread() const { return thread_; }

 private:
  void post_background(Duration used_time, Callback resume) override {
    background_queue_.add_task(get_time(), used_time, std::move(resume));
  }
  void run_iteration();
  void run_background_slices();
  // Polls for I/O, after waiting if there is no work.
  void poll_events();
  // Waits until there is I/O or a posted callback, or `deadline` has come. It polls at least once.
  void wait_for_event(TimePoint start_time, TimePoint deadline);
  // The same without sleeping, for a limited time. Returns false if the wait must go on.
  bool poll_without_sleep(TimePoint now, TimePoint deadline);
  // Returns false if a posted callback or memory event is waiting. Otherwise the next one wakes the
  // loop.
  bool prepare_sleep();
  void run_posted_callbacks();

  BlockingThreadPools& pools_;
  BusyPollPolicy busy_poll_policy_;
  UtilizationMeter utilization_meter_;
  Poller poller_;
  std::unique_ptr<Network> network_;
  std::mt19937_64 random_;
  MemoryWatcherSet memory_watchers_;
  ReadyQueue ready_queue_;
  BackgroundQueue background_queue_;
  BackgroundShare background_share_;
  LoopThread thread_{*this};
  TimerQueue timers_;
  std::vector<Callback> running_posted_;
  bool is_running_ = false;
  std::atomic<TimePoint> iteration_start_time_ = TimePoint::max();

  // Guards the members below it, which other threads write.
  alignas(64) std::mutex posted_mutex_;
  std::vector<Callback> posted_;
  bool needs_wake_ = false;
};

}  // namespace tessera
