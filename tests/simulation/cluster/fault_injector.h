#pragma once

#include <optional>

#include "simulation/cluster/simulated_cluster.h"

namespace tessera {

// Injects random, overlapping faults. Only one worker of a run ever loses data from its disk,
// which is what three replicas tolerate without time for repair.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Runs the simulation for `duration`. Faults that are in force then stay in force.
  void run_with_faults(Duration duration);

 private:
  struct DiskImage {
    SimulatedDisk::Image files;
    SimulatedKeyValueStore key_value_store;
  };

  void inject_fault();
  void crash_process(SimulatedProcess& process);
  void replace_disk();
  // Runs `undo` after a random time, unless run_with_faults has returned.
  void schedule_undo(Callback undo);
  SimulatedProcess& draw_process();
  size_t draw_below(size_t limit) { return cluster_.simulator.generate_random() % limit; }

  SimulatedCluster& cluster_;
  std::optional<DiskImage> saved_disk_;
  bool is_running_ = false;
};

}  // namespace tessera
