#include "simulation/runtime/simulator.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/simulated_loop.h"
#include "simulation/runtime/simulated_network.h"

namespace tessera {

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string name, size_t loop_count)
    : simulator_(simulator),
      name_(std::move(name)),
      disk_(simulator.generate_random()),
      monotonic_clock_offset_(simulator.generate_duration(1h, 1000h)),
      wall_clock_offset_(simulator.generate_duration(-simulator.options_.max_wall_clock_skew,
                                                     simulator.options_.max_wall_clock_skew)) {
  while (loops_.size() < loop_count) loops_.push_back(std::make_unique<SimulatedLoop>(*this));
}

SimulatedProcess::~SimulatedProcess() = default;

EventLoop& SimulatedProcess::get_loop(size_t loop_index) { return *loops_.at(loop_index); }

void SimulatedProcess::terminate_process(std::string_view reason) {
  if (!is_running_) return;
  spdlog::info("process {} terminates: {}", name_, reason);
  termination_reason_ = reason;
  is_running_ = false;
  disk_.set_frozen(true);
  simulator_.schedule_event(0ns, [this, crash_count = crash_count_] {
    if (crash_count == crash_count_) crash_process();
  });
}

void SimulatedProcess::start_role(RoleFactory factory) {
  role_factory_ = std::move(factory);
  objects_.push_back(role_factory_(*this));
}

void SimulatedProcess::crash_process(CrashOptions options) {
  if (!std::exchange(needs_cleanup_, false)) return;
  ++crash_count_;
  is_running_ = false;
  is_paused_ = false;
  is_silent_ = options.is_silent;
  // Destructors do not run in a real crash, so they must not reach the disk or the network.
  disk_.set_frozen(true);
  simulator_.network_->close_endpoints(*this);

  for (auto& loop : loops_) loop->drop_queued_work();
  for (auto& loop : loops_) loop->destroy_spawned_tasks();
  for (auto& loop : loops_) loop->drop_queued_work();
  while (!objects_.empty()) objects_.pop_back();
  for (auto& loop : loops_) loop->drop_queued_work();

  disk_.set_frozen(false);
  if (options.is_power_loss) disk_.simulate_power_loss();
  for (const auto& handler : crash_handlers_) handler(options);
}

void SimulatedProcess::restart_process() {
  crash_process();
  for (auto& loop : loops_) {
    loop->drop_queued_work();
    loop->enable_spawning();
  }
  is_running_ = true;
  needs_cleanup_ = true;
  termination_reason_.clear();
  if (std::exchange(is_silent_, false)) simulator_.network_->resume_deliveries();
  if (role_factory_) objects_.push_back(role_factory_(*this));
}

void SimulatedProcess::add_crash_handler(std::function<void(const CrashOptions&)> handler) {
  crash_handlers_.push_back(std::move(handler));
}

void SimulatedProcess::pause_process() {
  if (!std::exchange(is_paused_, is_running_)) pause_time_ = simulator_.get_elapsed_time();
}

void SimulatedProcess::resume_process() {
  is_paused_ = false;
  for (auto& loop : loops_) loop->schedule_iteration();
}

void SimulatedProcess::resume_with_stopped_clocks(Duration duration) {
  monotonic_clock_offset_ -= duration;
  shift_wall_clock(-duration);
  resume_process();
  // The notifications of the pause have times that the clock has not reached now.
  simulator_.network_->notify_readers(*this);
}

Simulator::Simulator(uint64_t seed, SimulatorOptions options)
    : options_(options),
      random_(seed),
      events_(std::make_unique<EventQueue>()),
      network_(std::make_unique<SimulatedNetwork>(*this)) {}

Simulator::~Simulator() {
  // The handlers can refer to objects that were declared after the Simulator.
  for (auto& process : processes_) process->crash_handlers_.clear();
  crash_all_processes();
  events_->drop_events();
}

SimulatedProcess& Simulator::add_process(std::string name, size_t loop_count) {
  return *processes_.emplace_back(
      std::make_unique<SimulatedProcess>(*this, std::move(name), loop_count));
}

void Simulator::crash_all_processes() {
  for (size_t index = processes_.size(); index > 0; --index) processes_[index - 1]->crash_process();
}

void Simulator::run_for(Duration duration) {
  const TimePoint deadline = add_saturating(events_->get_time(), duration);
  while (events_->run_next_event(deadline)) {
  }
}

bool Simulator::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const TimePoint deadline = add_saturating(events_->get_time(), timeout);
  while (!predicate()) {
    if (!events_->run_next_event(deadline)) return predicate();
  }
  return true;
}

void Simulator::schedule_event(Duration delay, Callback callback) {
  events_->add_event(add_saturating(events_->get_time(), delay), std::move(callback));
}

void Simulator::block_link(SimulatedProcess& source, SimulatedProcess& target) {
  network_->block_link(source, target);
}

void Simulator::partition_processes(SimulatedProcess& first, SimulatedProcess& second) {
  block_link(first, second);
  block_link(second, first);
}

void Simulator::isolate_process(SimulatedProcess& process) {
  for (auto& other : processes_) {
    if (other.get() != &process) partition_processes(process, *other);
  }
}

void Simulator::unblock_link(SimulatedProcess& source, SimulatedProcess& target) {
  network_->unblock_link(source, target);
}

void Simulator::heal_partitions() { network_->unblock_all_links(); }

void Simulator::reset_connections(SimulatedProcess& process) {
  network_->reset_connections(process);
}

Duration Simulator::get_elapsed_time() const { return events_->get_time().time_since_epoch(); }

uint64_t Simulator::get_trace_hash() const { return events_->get_trace_hash(); }

uint64_t Simulator::generate_random() { return random_(); }

Duration Simulator::generate_duration(Duration minimum, Duration maximum) {
  TESSERA_CHECK(minimum <= maximum, "minimum {} ns exceeds maximum {} ns", minimum.count(),
                maximum.count());
  return Duration(std::uniform_int_distribution(minimum.count(), maximum.count())(random_));
}

bool Simulator::generate_boolean(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace tessera
