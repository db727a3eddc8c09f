#include "simulation/cluster/fault_injector.h"

#include <spdlog/spdlog.h>

namespace tessera {

void FaultInjector::run_with_faults(Duration duration) {
  Simulator& simulator = cluster_.simulator;
  const Duration end_time = simulator.get_elapsed_time() + duration;
  const Duration max_gap = simulator.generate_duration(1s, 6s);
  if (simulator.generate_boolean(0.3)) simulator.get_options().connection_reset_probability = 0.001;
  is_running_ = true;
  while (simulator.get_elapsed_time() < end_time) {
    // Clients are busy just after each half second, so most faults interrupt a protocol.
    simulator.run_for(simulator.generate_duration(0ms, max_gap));
    if (simulator.generate_boolean(0.8)) {
      simulator.run_for(500ms - simulator.get_elapsed_time() % 500ms +
                        simulator.generate_duration(0ms, 15ms));
    }
    inject_fault();
  }
  is_running_ = false;
}

SimulatedProcess& FaultInjector::draw_process() {
  if (draw_below(3) == 0) return cluster_.workers[draw_below(cluster_.workers.size())].process;
  const auto processes = cluster_.list_processes();
  return *processes[draw_below(processes.size())];
}

void FaultInjector::schedule_undo(Callback undo) {
  Simulator& simulator = cluster_.simulator;
  simulator.schedule_event(simulator.generate_duration(0ms, draw_below(2) == 0 ? 300ms : 7000ms),
                           [this, undo = std::move(undo)]() mutable {
                             if (is_running_) undo();
                           });
}

void FaultInjector::crash_process(SimulatedProcess& process) {
  process.crash_process({.is_power_loss = draw_below(2) == 0, .is_silent = draw_below(3) == 0});
  schedule_undo([&process] {
    if (!process.is_running()) process.restart_process();
  });
}

void FaultInjector::replace_disk() {
  auto& [process, key_value_store] = cluster_.workers.front();
  DiskImage current{process.get_disk().save_image(), key_value_store};
  if (saved_disk_ || draw_below(2) == 0) {
    crash_process(process);
    const DiskImage image = saved_disk_.value_or(
        DiskImage{{}, SimulatedKeyValueStore(cluster_.simulator.generate_random())});
    process.get_disk().restore_image(image.files);
    key_value_store = image.key_value_store;
  }
  saved_disk_ = std::move(current);
}

void FaultInjector::inject_fault() {
  Simulator& simulator = cluster_.simulator;
  SimulatedProcess& process = draw_process();
  SimulatedProcess& other = draw_process();
  const size_t kind = draw_below(14);
  spdlog::info("at {} ms: fault {} on {} and {}", simulator.get_elapsed_time() / 1ms, kind,
               process.get_name(), other.get_name());
  switch (kind) {
    case 0:
      for (SimulatedProcess* each : cluster_.list_processes()) crash_process(*each);
      break;
    case 1:
    case 2:
      if (!process.is_running() || process.is_paused()) break;
      process.pause_process();
      schedule_undo([&process] {
        if (process.is_paused()) process.resume_process();
      });
      break;
    case 3:
      simulator.isolate_process(process);
      schedule_undo([&simulator] { simulator.heal_partitions(); });
      break;
    case 4:
      if (&process == &other) break;
      simulator.block_link(process, other);
      schedule_undo([&] { simulator.unblock_link(process, other); });
      break;
    case 5:
      // Coordinators still reach the process, which cannot learn that it has been replaced.
      for (SimulatedProcess* peer : cluster_.list_processes()) {
        if (peer != &process && !peer->get_name().starts_with("coordinator")) {
          simulator.partition_processes(process, *peer);
        }
      }
      schedule_undo([&simulator] { simulator.heal_partitions(); });
      break;
    case 6:
      simulator.reset_connections(process);
      break;
    case 7:
      process.shift_wall_clock(simulator.generate_duration(0s, 120s) - 60s);
      break;
    case 8:
    case 9:
      replace_disk();
      break;
    case 10:
      cluster_.metadata.set_available(false);
      schedule_undo([this] { cluster_.metadata.set_available(true); });
      break;
    default:
      crash_process(process);
  }
}

}  // namespace tessera
