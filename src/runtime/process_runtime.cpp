#include "runtime/process_runtime.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include <csignal>
#include <cstdlib>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "common/check.h"
#include "runtime/disk_space_wait.h"
#include "runtime/epoll_loop.h"
#include "runtime/exit_watchdog.h"
#include "runtime/posix_file_system.h"
#include "runtime/tls_network.h"

namespace tessera {
namespace {

constexpr size_t kMaxOverflowThreadCount = 1024;
// A loop is busy once an iteration has lasted this long, provided that its thread is runnable.
constexpr Duration kMinBusyDuration = 20ms;
// Otherwise it is blocked after this long.
constexpr Duration kMinBlockedDuration = 400ms;

class EpollRuntime : public ProcessRuntime {
 public:
  explicit EpollRuntime(const ProcessRuntimeOptions& options)
      : thread_name_(options.thread_name),
        corruption_handler_(options.corruption_handler),
        pools_{{{"pool-log", options.log_thread_count, ThreadPriority::kLowLatency},
                {"pool-read", options.read_thread_count},
                {"pool-background", options.background_thread_count, ThreadPriority::kBackground},
                {"pool-compute", options.loop_count + 1, ThreadPriority::kComputation},
                {"pool-overflow", kMaxOverflowThreadCount, ThreadPriority::kIdle}}},
        handshake_pool_("pool-tls", options.loop_count),
        busy_poll_group_{options.busy_poll_duration},
        signals_(main_context_) {
    TESSERA_CHECK(options.loop_count > 0, "loop_count is 0");
    raise_descriptor_limit();
    if (!options.data_directory.empty()) {
      file_system_ = create_posix_file_system(options.data_directory);
    }
    while (loops_.size() <= options.loop_count) {
      const bool is_monitor = loops_.size() == options.loop_count;
      loops_.push_back(std::make_unique<EpollLoop>(
          pools_, is_monitor ? monitor_poll_group_ : busy_poll_group_, main_context_));
      if (options.tls_context == nullptr) continue;
      loops_.back()->wrap_network([&](std::unique_ptr<Network> transport) {
        return create_tls_network(*loops_.back(), std::move(transport), options.tls_context,
                                  handshake_pool_);
      });
    }
    if (options.should_handle_signals) {
      signals_.add(SIGTERM);
      signals_.add(SIGINT);
      exit_watchdog_.emplace();
    }
  }
  // A callback that is queued on one loop can own a stream of another.
  ~EpollRuntime() override { drop_queued_work(); }

  [[nodiscard]] size_t get_loop_count() const override { return loops_.size() - 1; }
  EventLoop& get_loop(size_t loop_index) override { return *loops_.at(loop_index); }
  EventLoop& get_monitor_loop() override { return *loops_.back(); }
  [[nodiscard]] bool has_busy_loop() const override {
    // A loop can wait for a lock of the allocator or the C library that such a thread holds.
    const bool has_low_priority_work =
        pools_[static_cast<size_t>(BlockingPool::kComputationOverflow)]
            .has_unfinished_callbacks() ||
        std::ranges::any_of(
            loops_, [](const auto& loop) { return loop->get_thread().has_detached_threads(); });
    bool is_busy = false;
    for (size_t index = 0; index < get_loop_count(); ++index) {
      const Duration duration = loops_[index]->get_iteration_duration();
      if (duration < kMinBusyDuration) continue;
      const bool is_runnable = has_low_priority_work || loops_[index]->get_thread().is_runnable();
      if (!is_runnable && duration >= kMinBlockedDuration) return false;
      is_busy |= is_runnable;
    }
    return is_busy;
  }
  FileSystem& get_file_system() override {
    TESSERA_CHECK(file_system_ != nullptr, "data_directory is empty");
    return *file_system_;
  }
  void terminate_process(std::string_view reason) override { exit_process(reason, EXIT_FAILURE); }
  void terminate_without_restart(std::string_view reason) override {
    // RestartPreventExitStatus in packaging/tessera@.service.
    constexpr int kNoRestartExitStatus = 3;
    exit_process(reason, kNoRestartExitStatus);
  }
  [[noreturn]] static void exit_process(std::string_view reason, int exit_status) {
    spdlog::critical("terminating the process: {}", reason);
    spdlog::default_logger()->flush();
    std::_Exit(exit_status);
  }
  void terminate_on_corruption(std::string_view reason) override {
    if (corruption_handler_) corruption_handler_(reason);
    terminate_process(reason);
  }

  void run_loops() override {
    for (BlockingThreadPool& pool : pools_) pool.start_first_thread();
    handshake_pool_.start_first_thread();
    std::vector<std::thread> threads;
    threads.reserve(loops_.size());
    for (size_t index = 0; index < get_loop_count(); ++index) {
      threads.emplace_back(
          [this, index] { loops_[index]->run_loop(fmt::format("{}-{}", thread_name_, index)); });
    }
    threads.emplace_back([this] {
      set_current_thread_priority(ThreadPriority::kLowLatency);
      loops_.back()->run_loop("monitor");
    });
    wait_for_signal();
    main_context_.run();

    // A thread that waits for disk space would never be joined.
    set_disk_space_wait_enabled(false);
    for (auto& loop : loops_) loop->request_stop();
    const ShutdownInterrupt interrupt;
    for (std::thread& thread : threads) thread.join();
    for (BlockingThreadPool& pool : pools_) pool.stop_threads();
    handshake_pool_.stop_threads();
    drop_queued_work();
    for (auto& loop : loops_) loop->destroy_spawned_tasks();
    drop_queued_work();
  }
  void request_stop() override { main_context_.stop(); }
  void set_shutdown_handler(std::function<Task<>(ShutdownMode)> handler) override {
    shutdown_handler_ = std::move(handler);
  }

 private:
  void wait_for_signal() {
    signals_.async_wait([this](const boost::system::error_code& /*error*/, int signal_number) {
      spdlog::info("stopping after signal {}", signal_number);
      if (!shutdown_handler_) return request_stop();
      const auto mode = signal_number == SIGINT ? ShutdownMode::kFast : ShutdownMode::kGraceful;
      loops_[0]->post_callback([this, mode, handler = std::exchange(shutdown_handler_, nullptr)] {
        loops_[0]->spawn_task(run_shutdown_task(handler(mode)));
      });
      wait_for_signal();
    });
  }
  Task<> run_shutdown_task(Task<> task) {
    co_await task;
    request_stop();
  }
  void drop_queued_work() {
    for (auto& loop : loops_) loop->drop_queued_work();
  }

  // Outlives the members whose destructors can block.
  std::optional<ExitWatchdog> exit_watchdog_;
  const std::string thread_name_;
  const std::function<void(std::string_view)> corruption_handler_;
  std::unique_ptr<FileSystem> file_system_;
  BlockingThreadPools pools_;
  BlockingThreadPool handshake_pool_;
  BusyPollGroup busy_poll_group_;
  BusyPollGroup monitor_poll_group_{0ns};
  // The last one is the monitor loop.
  std::vector<std::unique_ptr<EpollLoop>> loops_;
  // Runs on the thread that calls run_loops, waits for signals and establishes connections.
  boost::asio::io_context main_context_;
  boost::asio::signal_set signals_;
  std::function<Task<>(ShutdownMode)> shutdown_handler_;
};

}  // namespace

std::unique_ptr<ProcessRuntime> create_process_runtime(const ProcessRuntimeOptions& options) {
  return std::make_unique<EpollRuntime>(options);
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tessera
