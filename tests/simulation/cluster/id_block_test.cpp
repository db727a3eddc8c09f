// The availability of transaction ids, and their uniqueness under random faults.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/admin_client.h"
#include "metadata/id_block_allocator.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/environment.h"
#include "simulation/session/recording_client.h"

namespace tessera {
namespace {

void inject_fault(ScenarioCluster& cluster, const MetadataRecords& old_records) {
  Simulator& simulator = cluster.simulator;
  std::vector<SimulatedProcess*> processes = cluster.controllers;
  for (auto& worker : cluster.workers) processes.push_back(&worker.process);
  processes.push_back(&cluster.coordinators[0].process);
  const auto draw_process = [&]() -> SimulatedProcess& {
    return *processes[simulator.generate_random() % processes.size()];
  };
  SimulatedProcess& process = draw_process();
  switch (simulator.generate_random() % 7) {
    case 0:
      return process.crash_process({.is_silent = simulator.generate_boolean(0.5)});
    case 1:
      if (process.is_running()) process.pause_process();
      return;
    case 2:
      return simulator.block_link(process, draw_process());
    case 3:
      return cluster.metadata.restore_records(simulator.generate_boolean(0.5) ? old_records
                                                                              : MetadataRecords());
    case 4:
      for (SimulatedProcess* restarted : processes) restarted->restart_process();
      return;
    default:
      process.restart_process();
  }
}

TEST(IdBlocks, IncreaseWithEachCoordinatorRestartUnderRandomFaults) {
  for (const uint64_t seed : list_seeds(3)) {
    ScenarioCluster cluster({.coordinator_count = 1}, seed);
    const MetadataRecords old_records = cluster.metadata.get_records();
    uint64_t previous_block = 0;
    for (int round = 0; round < 8; ++round) {
      SCOPED_TRACE(fmt::format("seed {}, round {}", seed, round));
      const std::string id = cluster.run_with_retries("SELECT tessera_next_xact_id()");
      ASSERT_EQ(id.find_first_not_of("0123456789"), std::string::npos) << id;
      const uint64_t block = get_id_block(std::stoull(id));
      ASSERT_GT(block, std::exchange(previous_block, block));
      for (int step = 0; step < 4; ++step) {
        cluster.coordinators[0].process.restart_process();
        inject_fault(cluster, old_records);
        cluster.simulator.run_for(cluster.simulator.generate_duration(0s, 2s));
      }
      cluster.heal_cluster();
    }
  }
}

TEST(IdBlocks, FirstWriteOnARestartedCoordinatorSucceeds) {
  ScenarioCluster cluster;
  for (auto& worker : cluster.workers) worker.process.set_delays({.log = 200ms});
  cluster.coordinators[0].process.restart_process();
  RecordingClient client(cluster.simulator, cluster.coordinators[0]);
  client.select_database("tessera");
  EXPECT_THAT(client.run_query(make_deposit(cluster.accounts[0])),
              testing::StartsWith("C(UPDATE 1)"));
}

std::string look_up_id_status(ScenarioCluster& cluster, TransactionId id) {
  return cluster.run_with_retries(fmt::format("SELECT txid_status({})", id));
}

TransactionId assign_id(ScenarioCluster& cluster) {
  return std::stoull(cluster.run_with_retries("BEGIN; SELECT txid_current(); ROLLBACK"));
}

TEST(IdBlocks, LookupDoesNotAbortAnIdOfTheNextBlock) {
  ScenarioCluster cluster({.coordinator_count = 1});
  const TransactionId id = assign_id(cluster) + make_transaction_id(1000, 0);
  EXPECT_EQ(look_up_id_status(cluster, id + make_transaction_id(1 << kIdBlockBitCount, 0)),
            "error 22023");
  cluster.coordinators[0].process.restart_process();
  EXPECT_EQ(look_up_id_status(cluster, id), "aborted");
}

TEST(IdBlocks, RestartGivesNoVerdictForTheUnusedPartOfABlock) {
  ScenarioCluster cluster({.coordinator_count = 1});
  const TransactionId id = assign_id(cluster);
  cluster.coordinators[0].process.restart_process();
  for (auto& worker : cluster.workers) worker.process.restart_process();
  EXPECT_EQ(look_up_id_status(cluster, id), "aborted");
  const TransactionId distance = make_transaction_id(kMinReservedIdCount, 0);
  EXPECT_EQ(look_up_id_status(cluster, id + distance), "error 22023");
  EXPECT_EQ(look_up_id_status(cluster, id - distance), "error 22023");
}

TEST(IdBlocks, RangeGrowsWithItsUse) {
  ScenarioCluster cluster({.coordinator_count = 1});
  const TransactionId first_id = assign_id(cluster);
  SqlClient& client = open_client(cluster);
  std::string statements;
  for (int count = 0; count < 1000; ++count)
    statements += "BEGIN; SELECT txid_current(); ROLLBACK;";
  for (uint64_t count = 0; count <= kMinReservedIdCount; count += 1000) {
    ASSERT_THAT(cluster.run_query(client, statements), testing::Not(testing::StartsWith("error")));
    cluster.simulator.run_for(2ms);
  }
  const TransactionId id = assign_id(cluster);
  ASSERT_GT(id, first_id + make_transaction_id(kMinReservedIdCount, 0));
  cluster.coordinators[0].process.restart_process();
  EXPECT_EQ(look_up_id_status(cluster, id), "aborted");
  EXPECT_EQ(look_up_id_status(cluster, id + make_transaction_id(2 * kMinReservedIdCount, 0)),
            "error 22023");
}

TEST(IdBlocks, NewClusterHasNoVerdictForAnIdOfAnotherCluster) {
  for (const uint64_t seed : list_seeds(3)) {
    const std::string foreign_id =
        ScenarioCluster({}, 2 * seed).run_with_retries("SELECT txid_current()");
    ScenarioCluster cluster({}, 2 * seed + 1);
    for (int count = 0; count < 50; ++count) cluster.run_with_retries("SELECT txid_current()");
    EXPECT_THAT(cluster.run_with_retries(fmt::format("SELECT txid_status({})", foreign_id)),
                testing::AnyOf("", "error 22023"))
        << "seed=" << seed;
  }
}

TEST(IdBlocks, UnknownBlockHasNoVerdictWhileItsShardIsUnavailable) {
  ScenarioCluster cluster({.worker_count = 5});
  const auto block_account =
      std::ranges::find(cluster.accounts, ShardId{0}, &ScenarioCluster::Account::shard_id);
  const std::vector failed_workers = {block_account->primary, block_account->followers[0]};
  const auto account = std::ranges::find_if(cluster.accounts, [&](const auto& candidate) {
    const auto has_failed = [&](SimulatedProcess* worker) {
      return std::ranges::count(failed_workers, worker) > 0;
    };
    return !has_failed(candidate.primary) && !std::ranges::all_of(candidate.followers, has_failed);
  });
  ASSERT_NE(account, cluster.accounts.end());
  const TransactionId id =
      std::stoull(cluster.run_with_retries(make_deposit(*account) + "SELECT txid_current()"));
  const TransactionId foreign_id = id + make_transaction_id(uint64_t{100} << kIdBlockBitCount, 0);
  cluster.simulator.run_for(3s);
  SqlClient& client = open_client(cluster);
  const auto look_up_status = [&](TransactionId transaction_id) {
    return cluster.run_query(client, fmt::format("SELECT txid_status({})", transaction_id));
  };
  ASSERT_EQ(look_up_status(foreign_id), "error 22023");

  for (SimulatedProcess* worker : failed_workers) worker->pause_process();
  EXPECT_EQ(look_up_status(foreign_id), "error 40001");
  EXPECT_EQ(look_up_status(id), "committed");
}

TEST(IdBlocks, CoordinatorThatMissesAnAbandonmentReplacesItsBlock) {
  ScenarioCluster cluster({.worker_count = 4});
  cluster.simulator.isolate_process(cluster.coordinators[1].process);
  // Without restart proofs, the shards of the abandoned worker need a forced takeover.
  for (auto& worker : cluster.workers) worker.process.crash_process({.is_power_loss = true});
  for (auto& worker : cluster.workers) worker.process.restart_process();
  cluster.workers[0].process.crash_process();
  SimulatedProcess& process = cluster.simulator.add_process("operator");
  RpcServer& server = process.own_object(create_rpc_server(process, "", "tessera"));
  for (const auto kind : {proto::AdminRequest::ABANDON_WORKER, proto::AdminRequest::REMOVE_NODE}) {
    cluster.simulator.run_for(20s);
    proto::AdminRequest request;
    request.set_kind(kind);
    request.set_node_name(cluster.workers[0].process.get_name());
    cluster.simulator.run_task(
        process.get_loop(0),
        run_admin_request(server.get_node(0), request,
                          {.controller_addresses = {"controller0:1", "controller1:1"}}));
  }
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(5s);
  for (const auto& account : cluster.accounts) {
    const std::string id = cluster.run_with_retries("BEGIN;" + make_deposit(account) +
                                                    "SELECT txid_current(); ROLLBACK");
    ASSERT_EQ(cluster.run_with_retries(fmt::format("SELECT txid_status({})", id)), "aborted");
  }
}

}  // namespace
}  // namespace tessera
