#include "simulation/controller/controller_test_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "metadata/admin_client.h"
#include "metadata/quorum/quorum_member.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr size_t kControllerCount = 2;
constexpr size_t kLoopCount = 2;
constexpr size_t kReplicaCount = BootstrapOptions().replica_count;

void fill_report(TestNode& node, size_t loop_index, LoopReport& report) {
  const ClusterView& view = node.client->get_view(loop_index);
  for (ShardId id = 0; view.has_map() && id < view.get_shard_count(); ++id) {
    const ShardPlacement& shard = view.get_map().shards[id];
    if (get_owning_loop(id, view.get_shard_count(), kLoopCount) != loop_index ||
        std::ranges::count(shard.replicas, node.get_id()) == 0) {
      continue;
    }
    if (node.is_lagging) report.lagging_shards.push_back(id);
    if (shard.primary == node.get_id() &&
        shard.primary_incarnation == view.get_local_incarnation()) {
      if (!node.can_add_members && shard.replicas.size() > kReplicaCount) {
        report.shard_progress.push_back(
            {.shard_id = id,
             .epoch = shard.epoch,
             .members = {shard.replicas.begin(), shard.replicas.begin() + kReplicaCount}});
      } else if (shard.transfer_target != 0) {
        report.shard_progress.push_back({.shard_id = id,
                                         .epoch = shard.epoch,
                                         .members = shard.replicas,
                                         .is_drained = node.can_drain});
      }
    }
  }
  report.sync_delay = node.sync_delay;
  report.is_active |= node.sync_delay > Duration::zero();
  report.oldest_snapshot = node.oldest_snapshot;
  if (node.role == NodeRole::kWorker)
    report.clock = node.process->get_loop(loop_index).get_wall_time();
}

proto::ShardLoadResponse describe_loads(const TestNode& node, const ClusterView& view) {
  proto::ShardLoadResponse response;
  for (ShardId id = 0; view.has_map() && id < view.get_shard_count(); ++id) {
    if (view.get_map().shards[id].primary != node.get_id()) continue;
    proto::ShardLoadResponse::Shard& shard = *response.add_shards();
    shard.set_shard_id(id);
    shard.set_size_bytes(node.shard_size_bytes);
  }
  return response;
}

Task<> store_outcome(Task<proto::AdminResponse> call,
                     std::shared_ptr<ControllerTestCluster::RequestOutcome> outcome) {
  try {
    outcome->response = co_await std::move(call);
    outcome->error = "";
  } catch (const SqlError& error) {
    outcome->error = error.message;
  }
}

}  // namespace

ControllerTestCluster::ControllerTestCluster(uint64_t seed, BootstrapOptions bootstrap)
    : metadata(seed), simulator(seed), stores(kControllerCount) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::string name = fmt::format("controller-{}", index + 1);
    const ControllerOptions options{
        .name = name, .listen_address = name + ":1", .bootstrap = bootstrap};
    controller_addresses_.push_back(options.listen_address);
    controllers.push_back(&simulator.add_process(name));
    controllers.back()->start_role([this, index, options](SimulatedProcess& process) {
      stores[index] = &process.own_object(
          std::make_unique<SimulatedMetadataStore>(metadata, process.get_loop(0)));
      ControllerOptions current_options = options;
      current_options.supported_versions = supported_versions;
      return std::make_unique<Controller>(process, *stores[index], current_options);
    });
  }
  coordinator = &add_node("coordinator-1", NodeRole::kCoordinator);
  for (uint32_t index = 0; index < bootstrap.worker_count; ++index) {
    workers.push_back(&add_node(fmt::format("worker-{}", index + 1), NodeRole::kWorker));
  }
  SimulatedProcess& observer = simulator.add_process("observer");
  observer_ = &observer.own_object(create_rpc_server(observer, "", NodeOptions().cluster_name));
}

TestNode& ControllerTestCluster::add_node(const std::string& name, NodeRole role,
                                          std::string host) {
  if (host.empty()) host = name;
  TestNode& node = nodes.emplace_back(
      TestNode{.name = name, .role = role, .process = &simulator.add_process(host, kLoopCount)});
  node.process->start_role([this, &node, host](SimulatedProcess&) {
    start_node(node, host);
    return nullptr;
  });
  return node;
}

void ControllerTestCluster::start_node(TestNode& node, const std::string& host) {
  SimulatedProcess& process = *node.process;
  const NodeOptions options{.name = node.name,
                            .zone = node.zone,
                            .listen_address = host + ":1",
                            .controller_addresses = controller_addresses_,
                            .supported_versions = supported_versions};
  RpcServer& server =
      process.own_object(create_rpc_server(process, options.listen_address, options.cluster_name));
  node.server = &server;
  node.client = &process.own_object(create_cluster_client(process, server, node.role, options));
  for (size_t index = 0; index < kLoopCount; ++index) {
    node.client->add_reporter(
        index, [&node, index](LoopReport& report) { fill_report(node, index, report); });
    RpcNode& rpc_node = server.get_node(index);
    rpc_node.register_handler<proto::ShardLoadRequest>(
        [&node, &rpc_node, index](const proto::ShardLoadRequest&, RpcCaller caller) {
          rpc_node.send_response(caller, describe_loads(node, node.client->get_view(index)));
        });
  }
  ClusterView& view = node.client->get_view(0);
  view.add_listener([this, &view, previous_version = newest_map_.version]() mutable {
    // For the first map, this checks that it is newer than any map from before the start.
    EXPECT_GT(view.get_map().version, std::exchange(previous_version, view.get_map().version));
    check_map(view.get_map());
  });
}

void ControllerTestCluster::start_quorum_members() {
  for (TestNode& node : nodes) {
    SimulatedProcess& process = *node.process;
    process.own_object(std::make_unique<QuorumMember>(
        process, *node.server,
        node.role == NodeRole::kWorker ? &process.get_file_system() : nullptr));
    for (size_t index = 0; index < kLoopCount; ++index) {
      RpcNode& rpc_node = node.server->get_node(index);
      rpc_node.register_handler<proto::ShardCeilingRequest>(
          [&rpc_node](const proto::ShardCeilingRequest& /*request*/, RpcCaller caller) {
            rpc_node.send_response(caller, proto::ShardCeilingResponse());
          });
    }
  }
}

void ControllerTestCluster::check_map(const ClusterMap& map) {
  const bool is_newest = map.version > newest_map_.version;
  for (ShardId id = 0; id < map.shards.size(); ++id) {
    const ShardPlacement& shard = map.shards[id];
    const std::pair primary(shard.primary, shard.primary_incarnation);
    EXPECT_EQ(appointments_.try_emplace({id, shard.epoch}, primary).first->second, primary);
    EXPECT_EQ(std::ranges::count(shard.replicas, shard.primary), 1);
    EXPECT_EQ(map.nodes.at(shard.primary).incarnation, shard.primary_incarnation);
    if (is_newest && !newest_map_.shards.empty()) {
      EXPECT_GE(shard.epoch, newest_map_.shards[id].epoch);
      EXPECT_TRUE(allows_moves || shard.replicas == newest_map_.shards[id].replicas);
    }
  }
  if (is_newest) newest_map_ = map;
}

proto::ClusterStatusResponse ControllerTestCluster::fetch_controller_status(
    size_t controller_index) {
  RpcNode& node = observer_->get_node(0);
  const proto::ClusterStatusRequest request;
  return simulator
      .run_task(node.get_loop(), node.get_peer(controller_addresses_[controller_index], 0)
                                     .call_method<proto::ClusterStatusResponse>(request, 50ms))
      .response;
}

proto::ClusterStatusResponse ControllerTestCluster::fetch_status() {
  return fetch_controller_status(find_leader());
}

void ControllerTestCluster::inject_heartbeat(const proto::NodeHeartbeatRequest& heartbeat) {
  RpcPeer& leader = observer_->get_node(0).get_peer(controller_addresses_[find_leader()], 0);
  const auto result = simulator.run_task(
      leader.get_loop(), leader.call_method<proto::NodeHeartbeatResponse>(heartbeat));
  EXPECT_TRUE(result.response.is_leader());
}

std::shared_ptr<ControllerTestCluster::RequestOutcome> ControllerTestCluster::start_request(
    proto::AdminRequest::Kind kind, const std::string& node_name, ShardId shard_id) {
  proto::AdminRequest request;
  request.set_kind(kind);
  request.set_node_name(node_name);
  request.set_shard_id(shard_id);
  return start_request(request);
}

std::shared_ptr<ControllerTestCluster::RequestOutcome> ControllerTestCluster::start_request(
    const proto::AdminRequest& request) {
  auto outcome = std::make_shared<RequestOutcome>();
  RpcNode& node = observer_->get_node(0);
  node.get_loop().spawn_task(store_outcome(
      run_admin_request(node, request, {.controller_addresses = controller_addresses_}), outcome));
  return outcome;
}

std::string ControllerTestCluster::wait_for_outcome(
    const std::shared_ptr<RequestOutcome>& outcome) {
  EXPECT_TRUE(simulator.run_until([&] { return outcome->error.has_value(); }, 120s));
  return outcome->error.value_or("timeout");
}

void ControllerTestCluster::forget_maps() {
  newest_map_ = {};
  appointments_.clear();
}

size_t ControllerTestCluster::find_leader() {
  return fetch_controller_status(0).is_leader() ? 0 : 1;
}

bool ControllerTestCluster::wait_until_ready(Duration timeout) {
  const Duration deadline = simulator.get_elapsed_time() + timeout;
  while (simulator.get_elapsed_time() < deadline) {
    simulator.run_for(50ms);
    const proto::ClusterStatusResponse status = fetch_status();
    const auto running_count = std::ranges::count_if(
        nodes, [](const TestNode& node) { return node.process->is_running(); });
    if (status.shard_count() > 0 && status.serving_shard_count() == status.shard_count() &&
        status.ready_nodes_size() == running_count) {
      return true;
    }
  }
  return false;
}

size_t ControllerTestCluster::count_primaries(const TestNode& worker) const {
  return std::ranges::count(newest_map_.shards, worker.get_id(), &ShardPlacement::primary);
}

}  // namespace tessera
