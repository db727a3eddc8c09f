#include "simulation/replication/replication_cluster.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace tessera {

struct ReplicationCluster::WorkerRole {
  WorkerRole(ReplicationCluster& cluster, NodeId node_id, SimulatedProcess& process)
      : worker(cluster.get_worker(node_id)),
        rpc_server(create_rpc_server(process, cluster.map_.nodes.at(node_id).rpc_address, "test")),
        storage(create_storage_engine(process, worker.store)) {
    std::vector<ReplicationLoopContext> contexts;
    for (size_t index = 0; index < process.get_loop_count(); ++index) {
      EventLoop& loop = process.get_loop(index);
      MvccStore& store = storage->get_store(index);
      HybridClock& clock = clocks.emplace_back();
      RpcNode& rpc_node = rpc_server->get_node(index);
      contexts.push_back({rpc_node, views.emplace_back(rpc_node), store, clock,
                          [&, node_id](ShardId shard_id, Replica& replica) {
                            return std::make_unique<CheckedStateMachine>(
                                cluster.histories_[shard_id], node_id, shard_id, replica, loop,
                                store, clock);
                          }});
    }
    service =
        create_replication_service(process, std::move(contexts), cluster.options_.replication);
    worker.role = this;
  }
  ~WorkerRole() { worker.role = nullptr; }

  Worker& worker;
  std::unique_ptr<RpcServer> rpc_server;
  std::unique_ptr<StorageEngine> storage;
  std::deque<ClusterView> views;
  std::deque<HybridClock> clocks;
  std::unique_ptr<ReplicationService> service;
};

ReplicationCluster::ReplicationCluster(const ReplicationClusterOptions& options)
    : options_(options),
      histories_(options.shard_count),
      simulator_(options.seed, options.simulator) {
  for (ShardId shard_id = 0; shard_id < options.shard_count; ++shard_id) {
    ShardPlacement& placement = map_.shards.emplace_back();
    for (uint32_t index = 0; index < options.replica_count; ++index) {
      placement.replicas.push_back((shard_id + index) % options.worker_count + 1);
    }
    placement.primary = placement.replicas[0];
    placement.epoch = placement.primary_incarnation = 1;
  }
  for (NodeId node_id = 1; node_id <= options.worker_count; ++node_id) {
    workers_.push_back({.store = SimulatedKeyValueStore(simulator_.generate_random())});
    map_.nodes[node_id] = {
        .id = node_id, .rpc_address = fmt::format("worker{}:1", node_id), .incarnation = 1};
    start_process(node_id, simulator_.generate_random() % 3 + 1, {});
  }
  publish_map();
}

ReplicationCluster::~ReplicationCluster() = default;

void ReplicationCluster::start_process(NodeId node_id, uint32_t loop_count,
                                       const SimulatedDisk::Image& files) {
  map_.nodes.at(node_id).loop_count = loop_count;
  SimulatedProcess& process = simulator_.add_process(fmt::format("worker{}", node_id), loop_count);
  get_worker(node_id).process = &process;
  process.get_disk().restore_image(files);
  process.start_role([this, node_id](SimulatedProcess& runtime) {
    return std::make_unique<WorkerRole>(*this, node_id, runtime);
  });
}

void ReplicationCluster::restart_worker(NodeId node_id, uint32_t loop_count) {
  SimulatedProcess& process = get_process(node_id);
  process.crash_process();
  process.get_disk().set_write_failure_probability(0);
  process.get_disk().set_sync_failure_probability(0);
  if (loop_count == 0 || loop_count == process.get_loop_count()) {
    process.restart_process();
  } else {
    // The unused process must not keep the address silent.
    process.start_role([](SimulatedProcess&) { return nullptr; });
    process.restart_process();
    start_process(node_id, loop_count, process.get_disk().save_image());
  }
  ++map_.nodes.at(node_id).incarnation;
  for (ShardId shard_id = 0; shard_id < map_.shards.size(); ++shard_id) {
    if (map_.shards[shard_id].primary == node_id) appoint_primary(shard_id, node_id);
  }
  publish_map();
}

ReplicationCluster::DiskImage ReplicationCluster::save_disk(NodeId node_id) {
  return {get_process(node_id).get_disk().save_image(), get_store(node_id)};
}

void ReplicationCluster::restore_disk(NodeId node_id, const DiskImage& image) {
  get_process(node_id).get_disk().restore_image(image.files);
  get_store(node_id) = image.store;
}

void ReplicationCluster::set_receives_maps(NodeId node_id, bool receives_maps) {
  get_worker(node_id).receives_maps = receives_maps;
}

void ReplicationCluster::appoint_primary(ShardId shard_id, NodeId node_id) {
  ShardPlacement& placement = map_.shards[shard_id];
  ++placement.epoch;
  placement.primary = node_id;
  if (placement.transfer_target == node_id) placement.transfer_target = 0;
  placement.primary_incarnation = map_.nodes.at(node_id).incarnation;
}

void ReplicationCluster::set_replicas(ShardId shard_id, std::vector<NodeId> replicas) {
  map_.shards[shard_id].replicas = std::move(replicas);
  map_.shards[shard_id].replicas_version = map_.version + 1;
}

void ReplicationCluster::set_transfer_target(ShardId shard_id, NodeId node_id) {
  map_.shards[shard_id].transfer_target = node_id;
}

void ReplicationCluster::appoint_drained_targets() {
  for (const auto& [node_id, node] : map_.nodes) {
    if (get_worker(node_id).role == nullptr) continue;
    for (const ShardProgress& progress : get_report(node_id).shard_progress) {
      const ShardPlacement& placement = map_.shards[progress.shard_id];
      if (!progress.is_drained || progress.epoch != placement.epoch ||
          placement.transfer_target == 0) {
        continue;
      }
      appoint_primary(progress.shard_id, placement.transfer_target);
      publish_map();
    }
  }
}

void ReplicationCluster::publish_map() {
  ++map_.version;
  const auto map = std::make_shared<const ClusterMap>(map_);
  for (const auto& [node_id, node] : map_.nodes) {
    Worker& worker = get_worker(node_id);
    if (!worker.process->is_running() || !worker.receives_maps) continue;
    for (size_t index = 0; index < node.loop_count; ++index) {
      EventLoop& loop = worker.process->get_loop(index);
      loop.start_timer(loop.get_time() + simulator_.generate_duration(0ms, options_.max_map_delay),
                       [&view = worker.role->views[index], map, node] {
                         if (view.has_map() && view.get_map().version > map->version) return;
                         view.install_map(map, node.id, node.incarnation);
                       });
    }
  }
}

void ReplicationCluster::submit_entry(ShardId shard_id, size_t payload_size, bool is_deferred) {
  for (CheckedStateMachine* machine : histories_[shard_id].machines) {
    if (!machine->is_primary()) continue;
    std::string payload = fmt::format("{:<{}}", ++payload_count_, payload_size);
    machine->get_loop().post_callback([machine, is_deferred, payload = std::move(payload)] {
      if (!machine->is_primary() || !machine->admits_writes()) return;
      if (is_deferred) return machine->defer_entry(payload);
      machine->append_entry(payload);
    });
  }
}

void ReplicationCluster::submit_read(ShardId shard_id) {
  for (CheckedStateMachine* machine : histories_[shard_id].machines) {
    if (!machine->is_primary()) continue;
    machine->get_loop().post_callback([machine] {
      if (machine->is_primary()) machine->serve_read();
    });
  }
}

bool ReplicationCluster::commit_entries(size_t entry_count, size_t payload_size, Duration timeout) {
  if (!poll_until([this] { return is_serving(); }, timeout)) return false;
  std::vector<size_t> expected_counts;
  for (ShardId shard_id = 0; shard_id < histories_.size(); ++shard_id) {
    expected_counts.push_back(histories_[shard_id].entries.size() + entry_count);
    for (size_t index = 0; index < entry_count; ++index) submit_entry(shard_id, payload_size);
  }
  return poll_until(
      [&] {
        return std::ranges::equal(histories_, expected_counts,
                                  [](const ShardHistory& history, size_t expected_count) {
                                    return history.entries.size() >= expected_count;
                                  });
      },
      timeout);
}

CheckedStateMachine* ReplicationCluster::find_machine(NodeId node_id, ShardId shard_id) {
  const auto& machines = histories_[shard_id].machines;
  const auto position = std::ranges::find(machines, node_id, &CheckedStateMachine::get_node_id);
  return position == machines.end() ? nullptr : *position;
}

LoopReport ReplicationCluster::get_report(NodeId node_id) {
  LoopReport report;
  WorkerRole& role = *get_worker(node_id).role;
  for (size_t index = 0; index < role.views.size(); ++index) {
    role.service->fill_report(index, report);
  }
  return report;
}

bool ReplicationCluster::is_serving() {
  for (ShardId shard_id = 0; shard_id < map_.shards.size(); ++shard_id) {
    const ShardPlacement& placement = map_.shards[shard_id];
    const CheckedStateMachine* machine = find_machine(placement.primary, shard_id);
    if (machine == nullptr || machine->get_primary_epoch() != placement.epoch) return false;
  }
  return true;
}

bool ReplicationCluster::has_converged() {
  if (!is_serving()) return false;
  for (ShardId shard_id = 0; shard_id < map_.shards.size(); ++shard_id) {
    for (const CheckedStateMachine* machine : histories_[shard_id].machines) {
      const bool is_placed =
          std::ranges::count(map_.shards[shard_id].replicas, machine->get_node_id()) > 0;
      if (machine->get_applied_count() != (is_placed ? histories_[shard_id].entries.size() : 0)) {
        return false;
      }
    }
  }
  for (const auto& [node_id, node] : map_.nodes) {
    const WorkerRole* role = get_worker(node_id).role;
    if (role == nullptr) continue;
    for (const ClusterView& view : role->views) {
      if (!view.has_map() || view.get_map().version != map_.version) return false;
    }
    if (!get_report(node_id).lagging_shards.empty()) return false;
  }
  return true;
}

bool ReplicationCluster::poll_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Duration deadline = simulator_.get_elapsed_time() + timeout;
  while (!predicate()) {
    if (simulator_.get_elapsed_time() >= deadline) return false;
    simulator_.run_for(5ms);
  }
  return true;
}

bool ReplicationCluster::wait_for_convergence(Duration timeout) {
  const Duration deadline = simulator_.get_elapsed_time() + timeout;
  // The state must last long enough for entries in flight to commit and for deletions to end.
  Duration stable_time = Duration::max();
  const auto is_stable = [&] {
    const Duration now = simulator_.get_elapsed_time();
    stable_time = has_converged() ? std::min(stable_time, now + 1500ms) : Duration::max();
    return now >= stable_time;
  };
  if (!poll_until(is_stable, timeout)) return false;
  for (ShardHistory& history : histories_) {
    for (CheckedStateMachine* machine : std::vector(history.machines)) {
      // A removed replica first finishes a running copy, which the rate limit can make slow.
      const auto is_complete = [&] {
        return has_converged() &&
               !simulator_.run_task(machine->get_loop(), machine->has_partial_data());
      };
      if (!poll_until(is_complete, deadline - simulator_.get_elapsed_time())) return false;
      simulator_.run_task(machine->get_loop(), machine->verify_store());
    }
  }
  return true;
}

}  // namespace tessera
