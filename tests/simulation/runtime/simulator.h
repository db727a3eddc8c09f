#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/runtime/simulated_disk.h"

namespace tessera {

class EventQueue;
class SimulatedLoop;
class SimulatedNetwork;
class Simulator;

// Delays are drawn uniformly between their bounds.
struct SimulatorOptions {
  // One way, between any two processes.
  Duration min_network_latency = 50us;
  Duration max_network_latency = 300us;
  // The probability that one write resets its connection and loses the bytes in flight.
  double connection_reset_probability = 0;
  // Before blocking work runs. Its completion follows as a separate event.
  Duration min_blocking_delay = 50us;
  Duration max_blocking_delay = 1ms;
  // The bound of each process's initial wall clock offset, in both directions.
  Duration max_wall_clock_skew = 0ms;
};

struct CrashOptions {
  // Unsynced disk state is partly lost. Otherwise it survives, as after kill -9.
  bool is_power_loss = false;
  // Peers see no connection reset, and new connections time out, until the process restarts.
  bool is_silent = false;
};

struct ProcessDelays {
  // Added to everything that the process sends.
  Duration network{};
  // Precedes each job of BlockingPool::kLog. A change applies to the waiting jobs too.
  Duration log{};
};

// One node with its disk. It is running when it is created, and the same object, with the same
// loops, serves as the Runtime after each restart. Call the fault methods from the test or from
// another process, never from this process's own code.
class SimulatedProcess : public Runtime {
 public:
  // Returns the role object. A std::unique_ptr of any type converts to the result.
  using RoleFactory = std::function<std::shared_ptr<void>(SimulatedProcess&)>;

  SimulatedProcess(Simulator& simulator, std::string name, size_t loop_count);
  ~SimulatedProcess() override;

  [[nodiscard]] size_t get_loop_count() const override { return loops_.size(); }
  EventLoop& get_loop(size_t loop_index) override;
  FileSystem& get_file_system() override { return disk_; }
  // Cuts off the process's output at once, and crashes it when the current event returns.
  void terminate_process(std::string_view reason) override;

  // Calls `factory` now and in each restart_process, and owns its result.
  void start_role(RoleFactory factory);
  // Keeps `object` until the next crash. Objects are destroyed newest first, after spawned tasks.
  template <typename T>
  T& own_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  // Drops queued work, destroys spawned tasks, then the role. Does nothing if the process is down.
  void crash_process(CrashOptions options = {});
  // Crashes the process if it is running, then starts it again on the current content of its disk.
  // For an empty or older disk, call get_disk().restore_image between the crash and the restart.
  void restart_process();
  // `handler` is called in every crash, after the role is destroyed.
  void add_crash_handler(std::function<void(const CrashOptions&)> handler);
  // Like SIGSTOP and SIGCONT: clocks advance and connections stay open, but nothing runs.
  void pause_process();
  void resume_process();
  // Like a hypervisor's pause of `duration`, which the monotonic and wall clocks omit.
  void resume_with_stopped_clocks(Duration duration);
  // The delays survive a restart.
  void set_delays(const ProcessDelays& delays) { delays_ = delays; }
  void shift_wall_clock(Duration offset) {
    max_earlier_wall_clock_error_ = get_max_wall_clock_error();
    wall_clock_offset_ += offset;
  }
  // The largest absolute offset that the wall clock has had.
  [[nodiscard]] Duration get_max_wall_clock_error() const {
    return std::max(max_earlier_wall_clock_error_, std::chrono::abs(wall_clock_offset_));
  }

  SimulatedDisk& get_disk() { return disk_; }
  Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  // True while paused too.
  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // The Simulator::get_elapsed_time at which the last pause has started.
  [[nodiscard]] Duration get_pause_time() const { return pause_time_; }
  // Returns the argument of terminate_process since the last start, or an empty string.
  [[nodiscard]] const std::string& get_termination_reason() const { return termination_reason_; }

 private:
  friend class SimulatedLoop;
  friend class SimulatedNetwork;
  friend class Simulator;

  Simulator& simulator_;
  std::string name_;
  SimulatedDisk disk_;
  std::vector<std::unique_ptr<SimulatedLoop>> loops_;
  RoleFactory role_factory_;
  std::vector<std::shared_ptr<void>> objects_;
  std::vector<std::function<void(const CrashOptions&)>> crash_handlers_;
  Duration monotonic_clock_offset_;
  Duration wall_clock_offset_;
  Duration max_earlier_wall_clock_error_{};
  ProcessDelays delays_;
  Duration pause_time_{};
  // Counts the crashes.
  uint64_t crash_count_ = 0;
  bool is_running_ = true;
  bool is_paused_ = false;
  bool is_silent_ = false;
  bool needs_cleanup_ = true;
  std::string termination_reason_;
};

// Runs any number of processes on the calling thread in virtual time. A run is a function of its
// seed. Addresses are arbitrary "host:port" strings: a connection reaches the process that listens
// on exactly that string.
//
// The destructor calls crash_all_processes. If spawned tasks use objects that the test declares
// after the Simulator, call it earlier, or pass the objects to SimulatedProcess::own_object.
class Simulator {
 public:
  explicit Simulator(uint64_t seed, SimulatorOptions options = {});
  ~Simulator();

  // The reference stays valid as long as this object.
  SimulatedProcess& add_process(std::string name, size_t loop_count = 1);
  void crash_all_processes();

  void run_for(Duration duration);
  // Evaluates `predicate` between events. Returns false if `timeout` expires first.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = 60s);
  // Spawns `task` on `loop`, runs until it ends, and returns its value or rethrows its exception.
  // Throws std::runtime_error if `timeout` expires first.
  template <typename T>
  T run_task(EventLoop& loop, Task<T> task, Duration timeout = 60s) {
    auto outcome = std::make_shared<Outcome<T>>();
    loop.spawn_task(store_outcome(std::move(task), outcome));
    if (!run_until([&] { return outcome->is_finished; }, timeout)) {
      throw std::runtime_error("run_task: timeout expired before the task finished");
    }
    if (outcome->exception) std::rethrow_exception(outcome->exception);
    return outcome->result.take_result();
  }
  // Runs `callback` after `delay`, outside any process, so it can inject faults.
  void schedule_event(Duration delay, Callback callback);

  // Stalls the bytes that `source` sends to `target`. Connections stay open, and new ones time out.
  void block_link(SimulatedProcess& source, SimulatedProcess& target);
  // Blocks both directions.
  void partition_processes(SimulatedProcess& first, SimulatedProcess& second);
  // Blocks both directions between `process` and every other existing process.
  void isolate_process(SimulatedProcess& process);
  // These two deliver the stalled bytes.
  void unblock_link(SimulatedProcess& source, SimulatedProcess& target);
  void heal_partitions();
  // Resets every connection of `process`, and loses the bytes in flight.
  void reset_connections(SimulatedProcess& process);
  // `interceptor` is called inside each write to a stream. If it returns a delay, the source sees a
  // reset at once, while the target still receives `data` after that delay, and then the reset.
  using WriteInterceptor =
      std::function<std::optional<Duration>(SimulatedProcess& source, SimulatedProcess& target,
                                            std::string_view data, uint64_t stream_id)>;
  void set_write_interceptor(WriteInterceptor interceptor) {
    write_interceptor_ = std::move(interceptor);
  }

  // Changes apply to later operations.
  SimulatorOptions& get_options() { return options_; }
  [[nodiscard]] Duration get_elapsed_time() const;
  // Returns a hash of the time and order of all events, and of all bytes sent.
  [[nodiscard]] uint64_t get_trace_hash() const;
  uint64_t generate_random();
  // Both bounds are inclusive.
  Duration generate_duration(Duration minimum, Duration maximum);
  bool generate_boolean(double probability);

 private:
  friend class SimulatedLoop;
  friend class SimulatedNetwork;
  friend class SimulatedProcess;

  template <typename T>
  struct Outcome {
    task_internal::ResultStorage<T> result;
    std::exception_ptr exception;
    bool is_finished = false;
  };
  template <typename T>
  static Task<> store_outcome(Task<T> task, std::shared_ptr<Outcome<T>> outcome) {
    try {
      if constexpr (std::is_void_v<T>) {
        co_await task;
      } else {
        outcome->result.return_value(co_await task);
      }
    } catch (...) {
      outcome->exception = std::current_exception();
    }
    outcome->is_finished = true;
  }

  SimulatorOptions options_;
  std::mt19937_64 random_;
  WriteInterceptor write_interceptor_;
  std::unique_ptr<EventQueue> events_;
  std::unique_ptr<SimulatedNetwork> network_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

}  // namespace tessera
