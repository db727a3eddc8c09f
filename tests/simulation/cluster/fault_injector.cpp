#include "simulation/cluster/fault_injector.h"

#include <spdlog/spdlog.h>

#include "transaction/messages.pb.h"
#include "worker/worker.h"

namespace tessera {
namespace {

constexpr Duration kRestartInterval = 500ms;
// Larger frames carry a chunk of a large transaction.
constexpr size_t kLargeFrameSize = 100'000;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, MessageTap& tap)
    : cluster_(cluster), simulator_(cluster.simulator), tap_(tap), replayer_(cluster, tap) {
  add_process_faults();
  add_network_faults();
  add_storage_faults();
  tap.add_listener([this](const TappedFrame& frame) { inspect_frame(frame); });
}

void FaultInjector::add_fault_kind(std::string_view name, size_t weight,
                                   std::function<void(SimulatedProcess&)> inject) {
  if (!fault_kinds_.empty() && draw_below(3) == 0) return;
  fault_kinds_.insert(fault_kinds_.end(), weight, {name, std::move(inject)});
}

void FaultInjector::add_process_faults() {
  add_fault_kind("crash", 5, [this](SimulatedProcess& process) { crash_process(process); });
  add_fault_kind("crash of all nodes", 1, [this](SimulatedProcess& /*process*/) {
    for (SimulatedProcess* each : cluster_.list_processes()) crash_process(*each);
  });
  // The process is killed at any step of it, or after it.
  add_fault_kind("clean stop", 3, [this](SimulatedProcess& process) {
    SimulatedCluster::WorkerNode& worker = find_worker_or_draw(process);
    if (!worker.process.is_running() || worker.process.is_paused()) return;
    worker.process.get_loop(0).spawn_task(worker.role->prepare_exit(ShutdownMode::kFast));
    simulator_.schedule_event(simulator_.generate_duration(0ms, 100ms), [this, &worker] {
      crash_process(worker.process);
      if (!is_running_) cluster_.start_process(worker.process);
    });
  });
  add_fault_kind("pause", 3, [this](SimulatedProcess& process) {
    process.pause_process();
    schedule_undo([&process] { process.resume_process(); });
  });
  // The worker runs again at any step of its failover.
  add_fault_kind("wrong suspicion", 2, [this](SimulatedProcess& process) {
    SimulatedProcess& worker = find_worker_or_draw(process).process;
    worker.pause_process();
    simulator_.schedule_event(simulator_.generate_duration(100ms, 250ms), [this, &worker] {
      if (is_running_) worker.resume_process();
    });
  });
  add_fault_kind("clock jump", 2, [this](SimulatedProcess& process) {
    process.shift_wall_clock(simulator_.generate_duration(-60s, 60s));
  });
}

void FaultInjector::add_stopped_clocks() {
  add_fault_kind("pause with stopped clocks", 10, [this](SimulatedProcess& process) {
    // A coordinator that stops with its worker learns of no successor either.
    SimulatedProcess& coordinator =
        cluster_.coordinators[draw_below(cluster_.coordinators.size())].process;
    std::vector<SimulatedProcess*> processes{&process};
    if (&coordinator != &process && draw_below(2) == 0) processes.push_back(&coordinator);
    std::erase_if(processes, [](auto* each) { return !each->is_running() || each->is_paused(); });
    for (SimulatedProcess* each : processes) each->pause_process();
    schedule_undo([this, processes, start_time = simulator_.get_elapsed_time()] {
      for (SimulatedProcess* each : processes) {
        if (each->is_paused() && each->get_pause_time() == start_time)
          each->resume_with_stopped_clocks(simulator_.get_elapsed_time() - start_time);
      }
    });
  });
}

void FaultInjector::add_network_faults() {
  add_fault_kind("isolation", 2, [this](SimulatedProcess& process) {
    simulator_.isolate_process(process);
    schedule_undo([this] { simulator_.heal_partitions(); });
  });
  add_fault_kind("one-way partition", 2, [this](SimulatedProcess& process) {
    SimulatedProcess& other = draw_process();
    if (&process == &other) return;
    simulator_.block_link(process, other);
    schedule_undo([this, &process, &other] { simulator_.unblock_link(process, other); });
  });
  // One coordinator still reaches the process, and neither learns that it has been replaced.
  add_fault_kind("partition with a coordinator", 3, [this](SimulatedProcess& process) {
    SimulatedProcess& coordinator =
        cluster_.coordinators[draw_below(cluster_.coordinators.size())].process;
    const bool has_stale_map = draw_below(2) == 0;
    for (SimulatedProcess* peer : cluster_.list_processes()) {
      if (peer == &process || peer == &coordinator) continue;
      simulator_.partition_processes(process, *peer);
      if (has_stale_map) simulator_.partition_processes(coordinator, *peer);
    }
    schedule_undo([this] { simulator_.heal_partitions(); });
  });
  add_fault_kind("one-way partition from a role", 2, [this](SimulatedProcess& process) {
    const std::string_view role = draw_below(2) == 0 ? "coordinator" : "worker";
    const bool is_inbound = draw_below(2) == 0;
    for (SimulatedProcess* peer : cluster_.list_processes()) {
      if (peer == &process || !peer->get_name().starts_with(role)) continue;
      simulator_.block_link(is_inbound ? *peer : process, is_inbound ? process : *peer);
    }
    schedule_undo([this] { simulator_.heal_partitions(); });
  });
  add_fault_kind("slow network", 2, [this](SimulatedProcess& process) {
    process.set_delays({.network = simulator_.generate_duration(20ms, 400ms)});
    schedule_undo([&process] { process.set_delays({}); });
  });
  add_fault_kind("connection reset", 1,
                 [this](SimulatedProcess& process) { simulator_.reset_connections(process); });
}

void FaultInjector::add_storage_faults() {
  if (draw_below(5) == 0) {
    add_fault_kind("old metadata", 3,
                   [this](SimulatedProcess& /*process*/) { restore_metadata(); });
  } else if (cluster_.shape.replica_count > 1) {
    add_fault_kind("old or empty disk", 4,
                   [this](SimulatedProcess& /*process*/) { replace_disk(); });
  }
  add_fault_kind("metadata outage", 1, [this](SimulatedProcess& /*process*/) {
    cluster_.metadata.set_available(false);
    schedule_undo([this] { cluster_.metadata.set_available(true); });
  });
  add_fault_kind("disk failure", 3, [this](SimulatedProcess& process) { fail_disk(process); });
  add_fault_kind("slow or hung disk", 2, [this](SimulatedProcess& process) {
    SimulatedProcess& worker = find_worker_or_draw(process).process;
    worker.set_delays({.log = draw_below(2) == 0 ? 1h : simulator_.generate_duration(20ms, 1s)});
    schedule_undo([&worker] { worker.set_delays({}); });
  });
  add_fault_kind("overloaded store", 1, [this](SimulatedProcess& process) {
    SimulatedKeyValueStore& store = find_worker_or_draw(process).key_value_store;
    store.set_overloaded(true);
    schedule_undo([&store] { store.set_overloaded(false); });
  });
}

void FaultInjector::run_with_faults(Duration duration) {
  const Duration end_time = simulator_.get_elapsed_time() + duration;
  const Duration max_gap = simulator_.generate_duration(1s, 6s);
  if (draw_below(4) == 0) simulator_.get_options().connection_reset_probability = 0.001;
  if (draw_below(4) == 0) cluster_.metadata.set_options({.failure_probability = 0.05});
  if (draw_below(3) == 0) replayer_.set_probability(0.05);
  if (draw_below(2) == 0) stall_probability_ = 0.01;
  is_running_ = true;
  Duration fault_time = simulator_.get_elapsed_time() + simulator_.generate_duration(0s, max_gap);
  while (simulator_.get_elapsed_time() < end_time) {
    simulator_.run_for(simulator_.generate_duration(0s, kRestartInterval));
    for (SimulatedProcess* process : cluster_.list_processes()) {
      if (!process->get_termination_reason().empty()) cluster_.start_process(*process);
    }
    if (simulator_.get_elapsed_time() < fault_time) continue;
    fault_time += simulator_.generate_duration(0s, max_gap);
    is_fault_armed_ = !is_fault_armed_ && draw_below(4) != 0;
    if (!is_fault_armed_) inject_fault(draw_process());
  }
  is_running_ = false;
  replayer_.set_probability(0);
}

void FaultInjector::inspect_frame(const TappedFrame& frame) {
  if (!is_running_ || frame.source.get_name() == "replayer" || frame.source.get_name() == "sender")
    return;
  const bool is_commit_step =
      frame.is_request<proto::PrepareRequest>() || frame.is_request<proto::CommitRequest>() ||
      frame.is_request<proto::FinishRequest>() || frame.frame.payload.size() > kLargeFrameSize;
  const bool is_request = frame.is_request<proto::ExecuteRequest>();
  if ((is_commit_step || is_request) &&
      simulator_.generate_boolean(stall_probability_ / (is_request ? 4 : 1))) {
    ++fault_counts_["stalled message"];
    tap_.stall_frame(simulator_.generate_duration(0s, draw_below(2) == 0 ? 20ms : 2500ms));
  }
  if (!is_fault_armed_ || !is_commit_step || draw_below(3) != 0) return;
  is_fault_armed_ = false;
  SimulatedProcess& process = draw_below(4) == 0 ? frame.source : frame.target;
  const SimulatorOptions& options = simulator_.get_options();
  simulator_.schedule_event(simulator_.generate_duration(
                                0s, 3 * options.max_network_latency + options.max_blocking_delay),
                            [this, &process] {
                              if (is_running_) inject_fault(process);
                            });
}

void FaultInjector::inject_fault(SimulatedProcess& process) {
  const FaultKind& kind = fault_kinds_[draw_below(fault_kinds_.size())];
  spdlog::info("at {} ms: {} on {}", simulator_.get_elapsed_time() / 1ms, kind.name,
               process.get_name());
  ++fault_counts_[std::string(kind.name)];
  kind.inject(process);
}

SimulatedProcess& FaultInjector::draw_process() {
  if (draw_below(3) == 0) return cluster_.workers[draw_below(cluster_.workers.size())].process;
  const auto processes = cluster_.list_processes();
  return *processes[draw_below(processes.size())];
}

SimulatedCluster::WorkerNode& FaultInjector::find_worker_or_draw(const SimulatedProcess& process) {
  for (auto& worker : cluster_.workers) {
    if (&worker.process == &process) return worker;
  }
  return cluster_.workers[draw_below(cluster_.workers.size())];
}

void FaultInjector::schedule_undo(Callback undo) {
  simulator_.schedule_event(simulator_.generate_duration(0ms, draw_below(2) == 0 ? 300ms : 7000ms),
                            [this, undo = std::move(undo)]() mutable {
                              if (is_running_) undo();
                            });
}

void FaultInjector::crash_process(SimulatedProcess& process) {
  process.crash_process({.is_power_loss = draw_below(2) == 0, .is_silent = draw_below(3) == 0});
  schedule_undo([this, &process] { cluster_.start_process(process); });
}

void FaultInjector::replace_disk() {
  const size_t index = draw_below(cluster_.shape.replica_count / 2);
  auto& [process, key_value_store, role] = cluster_.workers[index];
  DiskImage current{process.get_disk().save_image(), key_value_store};
  current.key_value_store.set_overloaded(false);
  current.key_value_store.set_full(false);
  const auto saved = saved_disks_.find(index);
  if (saved != saved_disks_.end() || draw_below(2) == 0) {
    crash_process(process);
    const DiskImage image =
        saved != saved_disks_.end()
            ? saved->second
            : DiskImage{{}, SimulatedKeyValueStore(simulator_.generate_random())};
    process.get_disk().restore_image(image.files);
    key_value_store = image.key_value_store;
  }
  saved_disks_.insert_or_assign(index, std::move(current));
}

void FaultInjector::restore_metadata() {
  if (saved_metadata_) {
    cluster_.metadata.restore_records(draw_below(3) == 0 ? MetadataRecords() : *saved_metadata_);
  } else {
    saved_metadata_ = cluster_.metadata.get_records();
  }
}

// A full disk fails every write to the log and the store; otherwise some writes or syncs fail.
void FaultInjector::fail_disk(SimulatedProcess& process) {
  SimulatedCluster::WorkerNode& worker = find_worker_or_draw(process);
  const auto set_failures = [&worker](double write_probability, double sync_probability,
                                      bool is_store_full) {
    worker.process.get_disk().set_write_failure_probability(write_probability);
    worker.process.get_disk().set_sync_failure_probability(sync_probability);
    worker.key_value_store.set_full(is_store_full);
  };
  const size_t mode = draw_below(5);
  set_failures(mode == 0 ? 1 : (mode == 1 ? 0.2 : 0), mode > 2 ? 0.2 : 0, mode == 0 || mode == 2);
  schedule_undo([this, set_failures, &worker] {
    set_failures(0, 0, false);
    // Sectors whose sync has failed are lost only now.
    if (draw_below(2) == 0) worker.process.crash_process({.is_power_loss = true});
    cluster_.start_process(worker.process);
  });
}

}  // namespace tessera
