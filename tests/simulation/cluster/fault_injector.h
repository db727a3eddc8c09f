#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "simulation/cluster/message_replayer.h"
#include "simulation/cluster/traffic_monitor.h"

namespace tessera {

// Injects random, overlapping faults. Each run uses a random subset of the kinds, so that those
// coincide more often.
//
// A run stays within what the cluster tolerates without time for repair: at most half of the
// replica count, rounded down, of the workers ever lose data from their disks, and in a run in
// which the metadata store loses data, none does.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, MessageTap& tap);

  // Adds a kind of fault, which is drawn in proportion to `weight` in the runs that use it.
  void add_fault_kind(std::string_view name, size_t weight,
                      std::function<void(SimulatedProcess&)> inject);
  // Adds pauses that the clocks of the process omit. Table locks and memberships do not tolerate
  // them.
  void add_stopped_clocks();
  // Runs the simulation for `duration`. Faults that are in force then stay in force.
  void run_with_faults(Duration duration);
  [[nodiscard]] const PathCounts& get_fault_counts() const { return fault_counts_; }

 private:
  struct FaultKind {
    std::string_view name;
    std::function<void(SimulatedProcess&)> inject;
  };
  struct DiskImage {
    SimulatedDisk::Image files;
    SimulatedKeyValueStore key_value_store;
  };

  void add_process_faults();
  void add_network_faults();
  void add_storage_faults();
  void inject_fault(SimulatedProcess& process);
  void inspect_frame(const TappedFrame& frame);
  void crash_process(SimulatedProcess& process);
  void replace_disk();
  void restore_metadata();
  void fail_disk(SimulatedProcess& process);
  // Runs `undo` after a random time, unless run_with_faults has returned.
  void schedule_undo(Callback undo);
  SimulatedProcess& draw_process();
  SimulatedCluster::WorkerNode& find_worker_or_draw(const SimulatedProcess& process);
  size_t draw_below(size_t limit) { return simulator_.generate_random() % limit; }

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  MessageTap& tap_;
  MessageReplayer replayer_;
  // Each kind appears `weight` times.
  std::vector<FaultKind> fault_kinds_;
  PathCounts fault_counts_;
  // By worker index.
  std::map<size_t, DiskImage> saved_disks_;
  std::optional<MetadataRecords> saved_metadata_;
  double stall_probability_ = 0;
  // The next fault follows a message of the commit protocol.
  bool is_fault_armed_ = false;
  bool is_running_ = false;
};

}  // namespace tessera
