#pragma once

#include <gtest/gtest.h>

#include "metadata/admin_client.h"
#include "simulation/cluster/scenario_cluster.h"
#include "worker/worker.h"

namespace tessera {

// A cluster of any shape whose workers can lose their disks and be abandoned.
class WorkerLossFixture : public testing::Test, public ScenarioCluster {
 protected:
  explicit WorkerLossFixture(const ClusterShape& cluster_shape) : ScenarioCluster(cluster_shape) {}

  struct DiskImage {
    SimulatedDisk::Image files;
    SimulatedKeyValueStore store{1};
  };

  WorkerNode& find_worker(const SimulatedProcess& process) {
    return *std::ranges::find(workers, &process, [](WorkerNode& node) { return &node.process; });
  }
  DiskImage save_disk(WorkerNode& worker) {
    return {worker.process.get_disk().save_image(), worker.key_value_store};
  }
  void restart_with_disk(WorkerNode& worker, const DiskImage& image) {
    worker.process.crash_process();
    worker.process.get_disk().restore_image(image.files);
    worker.key_value_store = image.store;
    worker.process.restart_process();
  }
  void stop_cleanly(WorkerNode& worker) {
    simulator.run_task(worker.process.get_loop(0), worker.role->prepare_exit(ShutdownMode::kFast));
    worker.process.crash_process({.is_power_loss = true});
  }
  // Returns the error with its detail and hint, or an empty string.
  std::string abandon_worker(WorkerNode& worker, bool accepts_table_loss = false) {
    proto::AdminRequest request;
    request.set_kind(proto::AdminRequest::ABANDON_WORKER);
    request.set_node_name(worker.process.get_name());
    request.set_accepts_table_loss(accepts_table_loss);
    try {
      simulator.run_task(
          operator_process.get_loop(0),
          run_admin_request(operator_server.get_node(0), request,
                            {.controller_addresses = {"controller0:1", "controller1:1"}}));
      return "";
    } catch (const SqlError& error) {
      return fmt::format("{}. {} {}", error.message, error.detail, error.hint);
    }
  }
  std::string read_balance_once() {
    simulator.run_for(5s);
    return run_query(open_client(*this), make_balance_query(account));
  }
  // Returns the id of a transaction that makes a deposit and ends with `last_command`.
  std::string run_deposit(const std::string& last_command = "COMMIT") {
    SqlClient& client = open_client(*this);
    std::string id = run_query(client, "BEGIN;" + make_deposit(account) + "SELECT txid_current()");
    EXPECT_EQ(run_query(client, last_command), "");
    return id;
  }
  std::string get_status(const std::string& id) {
    return run_with_retries(fmt::format("SELECT txid_status({})", id));
  }

  const Account& account = accounts[0];
  SimulatedProcess& operator_process = simulator.add_process("operator");
  RpcServer& operator_server =
      operator_process.own_object(create_rpc_server(operator_process, "", "tessera"));
};

// By default, each of three workers has a replica of every shard.
class LostMember : public WorkerLossFixture {
 protected:
  explicit LostMember(const ClusterShape& cluster_shape = {}) : WorkerLossFixture(cluster_shape) {}

  // Commits a deposit without `survivor`, and loses the two workers that have it.
  std::string lose_deposit() {
    survivor.process.crash_process();
    simulator.run_for(1s);
    std::string id = run_deposit();
    first.process.crash_process();
    second.process.crash_process();
    survivor.process.restart_process();
    simulator.run_for(2s);
    return id;
  }

  WorkerNode& first = find_worker(*account.primary);
  WorkerNode& second = find_worker(*account.followers[0]);
  WorkerNode& survivor = find_worker(*account.followers[1]);
};

}  // namespace tessera
