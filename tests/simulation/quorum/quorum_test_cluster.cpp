#include "simulation/quorum/quorum_test_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/quorum/generation_planner.h"
#include "metadata/quorum/quorum_member.h"
#include "simulation/quorum/quorum_tasks.h"

namespace tessera {
namespace {

constexpr Duration kPlanningInterval = 100ms;

RpcServer& start_rpc_server(SimulatedProcess& process) {
  return process.own_object(create_rpc_server(process, process.get_name() + ":1", "test"));
}

RpcNode& start_rpc_node(SimulatedProcess& process) { return start_rpc_server(process).get_node(0); }

}  // namespace

QuorumTestCluster::QuorumTestCluster(uint64_t seed, size_t worker_count, Timestamp stored_timestamp)
    : simulator(seed), shard_ceiling(stored_timestamp) {
  reference_process_ = &simulator.add_process("reference");
  for (size_t index = 0; index < worker_count; ++index) {
    const std::string name = fmt::format("worker-{}", index);
    map.nodes[get_node_id(index)] = {.id = get_node_id(index),
                                     .name = name,
                                     .rpc_address = name + ":1",
                                     .zone = fmt::format("zone-{}", index % 3),
                                     .is_alive = true};
    workers.push_back(&simulator.add_process(name));
    MemberRestartRecord* record = &restart_records_.emplace_back();
    workers.back()->add_crash_handler([record](const CrashOptions& crash) {
      if (crash.is_power_loss) std::construct_at(record);
    });
    workers.back()->start_role([record](SimulatedProcess& process) {
      return std::make_unique<QuorumMember>(process, start_rpc_server(process),
                                            &process.get_file_system(), record);
    });
  }
  for (size_t index = 0; index < kClientCount; ++index) {
    Client& client =
        clients.emplace_back(Client{&simulator.add_process(fmt::format("client-{}", index))});
    client.process->start_role([&client](SimulatedProcess& process) {
      RpcNode& rpc_node = start_rpc_node(process);
      auto quorum = create_quorum_client(rpc_node);
      client.quorum = quorum.get();
      client.rpc_node = &rpc_node;
      return quorum;
    });
  }
  // Otherwise the first generation can lack the workers that are still syncing their disks.
  simulator.run_for(10ms);
  for (size_t index = 0; index < 2; ++index) {
    controllers.push_back(&simulator.add_process(fmt::format("controller-{}", index)));
    controllers.back()->start_role([this](SimulatedProcess& process) {
      process.get_loop(0).spawn_task(run_controller(start_rpc_node(process)));
      return nullptr;
    });
  }
  if (!wait_for_generation(1)) throw std::runtime_error("generation 1 has not started");
}

Task<> QuorumTestCluster::run_controller(RpcNode& rpc_node) {
  EventLoop& loop = rpc_node.get_loop();
  GenerationPlanner planner(rpc_node, [this] { return fetch_shard_ceiling(); });
  while (true) {
    const proto::QuorumState stored_state = state;
    const ClusterMap stored_map = map;
    const uint64_t version = state_version_;
    for (const Client& client : clients)
      rpc_node.get_peer(client.process->get_name() + ":1", 0).send_message(stored_state);
    const auto next_state = co_await planner.plan_next_state(stored_state, stored_map);
    // The write to the metadata store.
    co_await loop.sleep_for(next_state ? simulator.generate_duration(0ms, 20ms)
                                       : kPlanningInterval);
    if (!next_state || version != state_version_) continue;
    if (next_state->shard_recovery_generation() != state.shard_recovery_generation())
      shard_recovery_generations.push_back(next_state->shard_recovery_generation());
    state = *next_state;
    ++state_version_;
  }
}

void QuorumTestCluster::replace_disk(size_t worker_index, const SimulatedDisk::Image& image) {
  workers[worker_index]->crash_process();
  std::construct_at(&restart_records_[worker_index]);
  workers[worker_index]->get_disk().restore_image(image);
  workers[worker_index]->restart_process();
}

void QuorumTestCluster::crash_controllers() {
  for (SimulatedProcess* controller : controllers) controller->crash_process();
}

void QuorumTestCluster::restart_controllers() {
  for (SimulatedProcess* controller : controllers) controller->restart_process();
}

bool QuorumTestCluster::wait_for_generation(uint64_t number, Duration timeout) {
  const auto has_generation = [&](const Client& client) {
    return client.quorum->get_generation_number() >= number;
  };
  return simulator.run_until(
      [&] {
        return state.generation().number() >= number &&
               std::ranges::all_of(clients, has_generation);
      },
      timeout);
}

std::optional<QuorumValues> QuorumTestCluster::fetch_bound(size_t client_index, Duration timeout) {
  const Client& client = clients[client_index];
  const RoundNumber round_number = client.quorum->request_round();
  return simulator.run_task(client.get_loop(), await_bound(*client.quorum, round_number,
                                                           client.get_loop().get_time() + timeout));
}

bool QuorumTestCluster::make_stable(size_t client_index, QuorumValues values, Duration timeout) {
  const Client& client = clients[client_index];
  return simulator.run_task(
      client.get_loop(),
      await_stability(*client.quorum, values, client.get_loop().get_time() + timeout));
}

Timestamp QuorumTestCluster::get_wall_time(Duration offset) {
  return reference_process_->get_loop(0).get_wall_time() + offset.count();
}

}  // namespace tessera
