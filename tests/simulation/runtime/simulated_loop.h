#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/ready_queue.h"
#include "runtime/timer_queue.h"
#include "simulation/runtime/simulator.h"

namespace tessera {

// An EventLoop in virtual time. All of its pending work, including posted callbacks, I/O events and
// blocking work, is held in its own timers, so a pause delays that work and a crash drops it.
class SimulatedLoop : public EventLoop, public Network {
 public:
  explicit SimulatedLoop(SimulatedProcess& process);

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] uint64_t get_wall_time() const override;
  uint64_t generate_random() override { return simulator_.generate_random(); }
  Network& get_network() override { return *this; }
  void schedule_coroutine(std::coroutine_handle<> handle) override;
  void defer_callback(Callback callback) override;
  void post_callback(Callback callback) override;
  TimerId start_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer_id) override { timers_.cancel_timer(timer_id); }
  void submit_blocking(BlockingPool pool, Callback work, Callback completion) override;

  std::unique_ptr<Listener> create_listener(const std::string& address,
                                            AcceptCallback callback) override;
  void connect_stream(const std::string& address, Duration timeout,
                      ConnectCallback callback) override;

  [[nodiscard]] uint8_t get_utilization_percent() const override { return utilization_percent_; }

  void set_utilization_percent(uint8_t percent) { utilization_percent_ = percent; }
  SimulatedProcess& get_process() { return process_; }
  // Ensures that an iteration is scheduled for the earliest pending work.
  void schedule_iteration();
  void drop_queued_work();
  // Delays each slice of a long task, like a real loop under load. It is 0 by default.
  void set_long_task_delay(Duration delay) { long_task_delay_ = delay; }
  using EventLoop::destroy_spawned_tasks;
  using EventLoop::enable_spawning;

 private:
  void post_background(Duration used_time, Callback resume) override {
    if (long_task_delay_ == Duration::zero() || used_time <= kShortTaskDuration)
      return post_callback(std::move(resume));
    start_timer(get_time() + long_task_delay_, std::move(resume));
  }
  void run_iteration();
  void start_job(BlockingPool pool, TimePoint submit_time, Callback work, Callback completion);

  SimulatedProcess& process_;
  Simulator& simulator_;
  ReadyQueue ready_queue_;
  TimerQueue timers_;
  TimePoint last_post_time_;
  Duration long_task_delay_{};
  // The scheduled iteration, with the loop time of the work that it was scheduled for.
  TimerId iteration_event_id_ = 0;
  TimePoint iteration_time_ = TimePoint::max();
  uint8_t utilization_percent_ = 0;
  bool is_iterating_ = false;
};

}  // namespace tessera
