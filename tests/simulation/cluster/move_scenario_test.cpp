// Moves, drains and replacements through SQL, with faults at chosen steps.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/move_workload.h"
#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

using testing::AnyOf;
using testing::IsEmpty;

// The shard of `account_` starts on three of six workers. The other three have no shards.
class MoveScenario : public testing::Test {
 protected:
  explicit MoveScenario(Duration replacement_delay = 5min)
      : cluster_({.spare_worker_count = 3, .replacement_delay = replacement_delay}) {}
  ~MoveScenario() override { simulator_.crash_all_processes(); }

  SimulatedProcess& get_spare(size_t index = 0) { return cluster_.workers[3 + index].process; }
  [[nodiscard]] std::string make_move(const SimulatedProcess& target) const {
    return fmt::format("SELECT tessera_move_shard({}, '{}')", account_.shard_id, target.get_name());
  }
  std::string get_shard_column(const std::string& column) {
    return cluster_.run_with_retries(fmt::format(
        "SELECT {} FROM tessera_shards WHERE shard_id = {}", column, account_.shard_id));
  }
  std::string get_last_phase() {
    return cluster_.run_with_retries(
        "SELECT phase FROM tessera_moves ORDER BY move_id DESC LIMIT 1");
  }
  std::string count_replicas_on(const SimulatedProcess& worker) {
    return cluster_.run_with_retries(
        fmt::format("SELECT count(*) FROM tessera_shards WHERE replica_workers LIKE '%{}%'",
                    worker.get_name()));
  }
  // Starts a move to the first spare worker that stays in the copy phase.
  ScenarioCluster::Reply start_blocked_move() {
    simulator_.partition_processes(*account_.primary, get_spare());
    ScenarioCluster::Reply reply = ScenarioCluster::start_query(client_, make_move(get_spare()));
    simulator_.run_for(2s);
    EXPECT_EQ(get_last_phase(), "copying");
    return reply;
  }
  // Starts a move to the first spare worker that stays in the transfer phase, because the
  // transaction is too large to migrate.
  ScenarioCluster::Reply start_move_beside_open_transaction() {
    EXPECT_EQ(cluster_.run_query(open_client(cluster_),
                                 "BEGIN; UPDATE accounts SET note = repeat('x', 2000000) "
                                 "WHERE id = " +
                                     std::to_string(account_.id)),
              "");
    ScenarioCluster::Reply reply = ScenarioCluster::start_query(client_, make_move(get_spare()));
    simulator_.run_for(2s);
    EXPECT_EQ(get_last_phase(), "transferring");
    return reply;
  }
  // Moves all three replicas of the shard to the spare workers.
  void move_whole_shard() {
    const std::array sources = {account_.primary, account_.followers[0], account_.followers[1]};
    for (size_t index = 0; index < sources.size(); ++index) {
      ASSERT_EQ(cluster_.run_with_retries(make_move(*sources[index])), "");
      ASSERT_EQ(cluster_.run_with_retries(make_move(get_spare(index))), "");
    }
    ASSERT_THAT(checker_.wait_for_final_placement(), IsEmpty());
  }
  void expect_intact_cluster(const std::string& expected_total) {
    EXPECT_THAT(checker_.wait_for_final_placement(), IsEmpty());
    EXPECT_EQ(cluster_.run_with_retries("SELECT count(*) FROM accounts"), "64");
    EXPECT_EQ(cluster_.run_with_retries("SELECT sum(balance) FROM accounts"), expected_total);
    EXPECT_THAT(cluster_.unexpected_terminations, IsEmpty());
  }

  ScenarioCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  PlacementChecker checker_{cluster_, cluster_.tap};
  const ScenarioCluster::Account& account_ = cluster_.accounts[0];
  SqlClient& client_ = open_client(cluster_);
};

TEST_F(MoveScenario, ReplacesTheOldPrimaryOrOnlyTransfers) {
  const std::string first = account_.followers[0]->get_name();
  const std::string second = account_.followers[1]->get_name();
  ASSERT_EQ(cluster_.run_query(client_, make_move(get_spare())), "");
  EXPECT_EQ(get_shard_column("replica_workers"), fmt::format("{{worker3,{},{}}}", first, second));
  ASSERT_EQ(cluster_.run_query(client_, make_move(*account_.followers[1])), "");
  EXPECT_EQ(get_shard_column("replica_workers"), fmt::format("{{{},worker3,{}}}", second, first));
  EXPECT_EQ(get_shard_column("primary_worker"), second);
  EXPECT_EQ(get_last_phase(), "done");
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, RefusesImpossibleRequestsWithoutAChange) {
  const std::string placement = get_shard_column("replica_workers");
  get_spare(0).crash_process();
  get_spare(1).get_disk().set_free_byte_count(1 << 20);
  simulator_.run_for(3s);
  ASSERT_EQ(cluster_.run_query(client_, "SELECT tessera_drain_worker('worker5')"), "");
  for (const auto& [call, sqlstate] : std::vector<std::pair<std::string, std::string>>{
           {"tessera_move_shard(8, 'worker0')", "42704"},
           {"tessera_move_shard(-1, 'worker0')", "42704"},
           {"tessera_move_shard(0, 'worker9')", "42704"},
           {"tessera_move_shard(0, 'coordinator0')", "42704"},
           {"tessera_move_shard(0, 'worker3')", "55000"},
           {"tessera_move_shard(0, 'worker4')", "53100"},
           {"tessera_move_shard(0, 'worker5')", "55000"},
           {"tessera_drain_worker('worker0')", "53100"},
           {"tessera_remove_node('worker0')", "55000"},
           {"tessera_remove_node('coordinator1')", "55000"},
           {"tessera_cancel_move(0)", "55000"}}) {
    EXPECT_EQ(cluster_.run_query(client_, "SELECT " + call), "error " + sqlstate) << call;
  }
  ASSERT_EQ(cluster_.run_query(client_, "SELECT tessera_drain_worker('worker4')"), "");
  EXPECT_EQ(cluster_.run_query(client_, "SELECT tessera_drain_worker('worker0')"), "error 55000");
  EXPECT_EQ(cluster_.run_with_retries("SELECT count(*) FROM tessera_nodes WHERE is_draining"), "2");
  EXPECT_EQ(cluster_.run_with_retries("SELECT count(*) FROM tessera_moves"), "0");
  EXPECT_EQ(get_shard_column("replica_workers"), placement);
}

TEST_F(MoveScenario, RefusesATargetWhoseCompactionsNeedItsFreeSpace) {
  get_spare().get_disk().set_free_byte_count(uint64_t{1200} << 20);
  cluster_.workers[3].key_value_store.set_compaction_space(uint64_t{1000} << 20);
  simulator_.run_for(3s);
  EXPECT_EQ(cluster_.run_query(client_, make_move(get_spare())), "error 53100");
}

TEST_F(MoveScenario, RefusesATargetWhoseCompactionsWouldNeedTheSpaceOfTheCopy) {
  ASSERT_EQ(cluster_.run_with_retries("UPDATE accounts SET note = repeat('x', 10000)"), "");
  simulator_.run_for(15s);
  const uint64_t size_bytes = std::stoull(get_shard_column("size_bytes"));
  ASSERT_GT(size_bytes, 0);
  const auto set_free_space = [&](uint64_t usable_byte_count) {
    for (size_t index = 0; index < 3; ++index)
      get_spare(index).get_disk().set_free_byte_count((uint64_t{512} << 20) + usable_byte_count);
    simulator_.run_for(3s);
  };
  set_free_space(size_bytes * 3 / 2);
  EXPECT_EQ(cluster_.run_query(client_, make_move(get_spare())), "error 53100");
  set_free_space(size_bytes * 5 / 2);
  EXPECT_EQ(cluster_.run_query(client_, make_move(get_spare())), "");
}

TEST_F(MoveScenario, RollsBackACanceledMove) {
  const std::string placement = get_shard_column("replica_workers");
  const auto reply = start_blocked_move();
  EXPECT_EQ(
      cluster_.run_with_retries(fmt::format("SELECT tessera_cancel_move({})", account_.shard_id)),
      "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 55000");
  EXPECT_EQ(get_last_phase(), "canceled");
  EXPECT_EQ(get_shard_column("replica_workers"), placement);
  simulator_.heal_partitions();
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, RollsBackWhenTheTargetStaysDown) {
  const auto reply = start_blocked_move();
  get_spare().crash_process();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 55000");
  EXPECT_EQ(get_last_phase(), "failed");
  EXPECT_EQ(count_replicas_on(get_spare()), "0");
  cluster_.heal_cluster();
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, RollsBackWhenThePrimaryCannotReachTheTarget) {
  const auto reply = start_blocked_move();
  simulator_.run_for(35s);
  EXPECT_EQ(reply->value_or("timeout"), "error 55000");
  EXPECT_EQ(get_last_phase(), "failed");
  EXPECT_EQ(count_replicas_on(get_spare()), "0");
  cluster_.heal_cluster();
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, CompletesWhenTheSourceStaysDown) {
  const auto reply = start_blocked_move();
  account_.primary->crash_process();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(get_shard_column("primary_worker"), "worker3");
  cluster_.heal_cluster();
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, WaitsThroughAControllerFailover) {
  const auto reply = start_blocked_move();
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  cluster_.controllers[1]->restart_process();
  simulator_.heal_partitions();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(cluster_.run_with_retries("SELECT count(*) FROM tessera_moves"), "1");
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, ContinuesAfterItsStatementHasEnded) {
  ASSERT_EQ(cluster_.run_query(client_, "SET statement_timeout = '3s'"), "");
  EXPECT_EQ(cluster_.wait_for_reply(start_blocked_move()), "error 57014");
  const auto reply = ScenarioCluster::start_query(client_, make_move(get_spare()));
  simulator_.run_for(500ms);
  client_.cancel_statement();
  simulator_.run_for(10ms);
  EXPECT_EQ(*reply, "error 57014");
  simulator_.heal_partitions();
  expect_intact_cluster("0");
  EXPECT_EQ(get_shard_column("primary_worker"), "worker3");
}

TEST_F(MoveScenario, SurvivesACrashOfEachPartyAtEachMoment) {
  int deposit_count = 0;
  for (Duration delay = 0ms; delay < 1200ms; delay += 70ms) {
    for (int party = 0; party < 3; ++party) {
      SimulatedProcess* source = account_.primary;
      SimulatedProcess* target = &get_spare();
      if (get_shard_column("primary_worker") == target->get_name()) std::swap(source, target);
      ASSERT_EQ(cluster_.run_with_retries(make_deposit(account_)), "");
      const auto reply = ScenarioCluster::start_query(client_, make_move(*target));
      simulator_.run_for(delay);
      for (SimulatedProcess* process :
           party == 2 ? cluster_.controllers : std::vector{party == 0 ? source : target}) {
        process->crash_process({.is_power_loss = true});
      }
      simulator_.run_for(2s);
      cluster_.heal_cluster();
      // A target that is down from the start is refused.
      ASSERT_THAT(cluster_.wait_for_reply(reply), AnyOf("", delay == 0s ? "error 55000" : ""));
      expect_intact_cluster(std::to_string(++deposit_count));
      ASSERT_FALSE(HasFailure()) << "delay=" << delay / 1ms << " ms, party=" << party;
    }
  }
}

// They are in one zone if the move keeps the spread.
TEST_F(MoveScenario, SurvivesTheLossOfSourceAndTarget) {
  const auto reply = start_move_beside_open_transaction();
  account_.primary->crash_process();
  get_spare().crash_process();
  simulator_.run_for(2s);
  EXPECT_EQ(cluster_.run_query(open_client(cluster_), make_deposit(account_)), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 55000");
  cluster_.heal_cluster();
  expect_intact_cluster("1");
}

TEST_F(MoveScenario, RollsBackAtOnceWithoutTheTargetAndAFollower) {
  const auto reply = start_move_beside_open_transaction();
  account_.followers[0]->crash_process();
  get_spare().crash_process();
  simulator_.run_for(2500ms);
  EXPECT_EQ(cluster_.run_query(open_client(cluster_), make_deposit(account_)), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 55000");
  cluster_.heal_cluster();
  expect_intact_cluster("1");
}

TEST_F(MoveScenario, FailsIfTheDiskOfTheNewPrimaryIsFull) {
  const auto reply = start_move_beside_open_transaction();
  get_spare().get_disk().set_free_byte_count(1 << 20);
  simulator_.run_for(5s);
  EXPECT_EQ(reply->value_or("no reply"), "error 55000");
  account_.followers[0]->get_disk().set_free_byte_count(1 << 20);
  simulator_.run_for(3s);
  EXPECT_EQ(cluster_.run_query(client_, make_move(*account_.followers[0])), "error 53100");
}

TEST_F(MoveScenario, StaleCoordinatorUsesNoOldCopy) {
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(account_)), "");
  for (SimulatedProcess* controller : cluster_.controllers) {
    simulator_.partition_processes(cluster_.coordinators[0].process, *controller);
  }
  // After the second move the stale map names the right worker, in an old epoch.
  int balance = 1;
  for (SimulatedProcess* target : {&get_spare(), account_.primary, &get_spare(1)}) {
    ASSERT_EQ(cluster_.run_with_retries(make_move(*target)), "");
    ASSERT_EQ(cluster_.run_with_retries(make_deposit(account_)), "");
    EXPECT_THAT(cluster_.run_query(client_, make_balance_query(account_)),
                AnyOf(std::to_string(++balance), "error 40001"));
    const std::string reply = cluster_.run_query(client_, make_deposit(account_));
    EXPECT_THAT(reply, AnyOf("", "error 40001"));
    if (reply.empty()) ++balance;
  }
  simulator_.heal_partitions();
  expect_intact_cluster(std::to_string(balance));
}

TEST_F(MoveScenario, ScansSeeEveryRowOnceAcrossCutovers) {
  SqlClient& mover = open_client(cluster_, 1);
  for (int round = 0; round < 6; ++round) {
    const auto reply = ScenarioCluster::start_query(
        mover, make_move(round % 2 == 0 ? get_spare() : *account_.primary));
    while (!reply->has_value()) {
      ASSERT_EQ(cluster_.run_query(client_, "SELECT count(*) || ' ' || sum(id) FROM accounts"),
                "64 2016");
    }
    ASSERT_EQ(*reply, "");
  }
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, RebalancesOntoAddedWorkersAndDrainsAnOldOne) {
  const std::string plan_size =
      cluster_.run_with_retries("SELECT count(*) FROM tessera_rebalance_plan");
  EXPECT_EQ(cluster_.run_query(client_, "SELECT tessera_rebalance()"), plan_size);
  for (const auto& worker : cluster_.workers) EXPECT_EQ(count_replicas_on(worker.process), "4");
  EXPECT_EQ(cluster_.run_query(client_, "SELECT tessera_rebalance()"), "0");

  ASSERT_EQ(cluster_.run_query(client_, "SELECT tessera_drain_worker('worker0')"), "");
  EXPECT_EQ(count_replicas_on(cluster_.workers[0].process), "0");
  expect_intact_cluster("0");
  ASSERT_EQ(cluster_.run_query(client_, "SELECT tessera_remove_node('worker0')"), "");
  EXPECT_EQ(cluster_.run_query(client_, "SELECT count(*) FROM tessera_nodes"), "7");
  simulator_.run_for(1s);
  EXPECT_FALSE(cluster_.workers[0].process.is_running());
  expect_intact_cluster("0");
}

TEST_F(MoveScenario, RemovesADeadWorkerWithoutWaitingForTheReplacementDelay) {
  account_.primary->crash_process();
  simulator_.run_for(2s);
  ASSERT_EQ(cluster_.run_query(client_, fmt::format("SELECT tessera_remove_node('{}')",
                                                    account_.primary->get_name())),
            "");
  expect_intact_cluster("0");
  // It joins as a new worker, and deletes its old replicas.
  account_.primary->restart_process();
  expect_intact_cluster("0");
  EXPECT_EQ(cluster_.run_query(client_, make_move(*account_.primary)), "");
}

TEST_F(MoveScenario, RecoversThePlacementAfterTheMetadataIsRestoredOrLost) {
  const MetadataRecords old_records = cluster_.metadata.get_records();
  move_whole_shard();
  const std::string placement = get_shard_column("replica_workers");
  int deposit_count = 0;
  for (const MetadataRecords& backup : {old_records, MetadataRecords()}) {
    ASSERT_EQ(cluster_.run_with_retries(make_deposit(account_)), "");
    for (SimulatedProcess* process : cluster_.list_processes()) {
      process->crash_process({.is_power_loss = true});
    }
    cluster_.metadata.restore_records(backup);
    // At first only the workers of the old placement return. They have deleted the shard.
    for (SimulatedProcess* process : cluster_.list_processes()) {
      if (process->get_name() < "worker3") process->restart_process();
    }
    simulator_.run_for(8s);
    EXPECT_EQ(get_shard_column("replica_workers"), placement);
    EXPECT_EQ(cluster_.run_query(open_client(cluster_), make_balance_query(account_)),
              "error 40001");
    cluster_.heal_cluster();
    expect_intact_cluster(std::to_string(++deposit_count));
  }
}

TEST_F(MoveScenario, RollsBackAMoveThatTheMetadataHasLost) {
  const std::string placement = get_shard_column("replica_workers");
  start_blocked_move();
  cluster_.coordinators[0].process.restart_process();
  cluster_.metadata.restore_records({});
  simulator_.run_for(8s);
  simulator_.heal_partitions();
  expect_intact_cluster("0");
  EXPECT_EQ(get_shard_column("replica_workers"), placement);
}

// The leader keeps running, so it has heartbeats from before the restore, which carry no map.
TEST_F(MoveScenario, RestoredRecordOfAFinishedMoveDoesNotEmptyTheShard) {
  ASSERT_EQ(cluster_.run_with_retries(make_deposit(account_)), "");
  start_blocked_move();
  const MetadataRecords old_records = cluster_.metadata.get_records();
  simulator_.heal_partitions();
  ASSERT_THAT(checker_.wait_for_final_placement(), IsEmpty());
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_EQ(cluster_.run_with_retries(make_move(*account_.followers[index])), "");
    ASSERT_EQ(cluster_.run_with_retries(make_move(get_spare(index + 1))), "");
  }
  ASSERT_THAT(checker_.wait_for_final_placement(), IsEmpty());
  get_spare().crash_process();
  simulator_.run_for(12s);
  cluster_.metadata.restore_records(old_records);
  simulator_.run_for(8s);
  cluster_.heal_cluster();
  expect_intact_cluster("1");
}

TEST(ZonedMoveScenario, KeepsFiveReplicasSpread) {
  ScenarioCluster cluster({.worker_count = 9, .replica_count = 5, .zone_count = 3});
  for (const auto& worker : cluster.workers) {
    ASSERT_EQ(cluster.run_with_retries(
                  fmt::format("SELECT tessera_move_shard(0, '{}')", worker.process.get_name())),
              "");
    EXPECT_EQ(cluster.run_with_retries(
                  "SELECT count(*) FROM tessera_nodes, tessera_shards WHERE shard_id = 0 AND "
                  "strpos(replica_workers, name) > 0 GROUP BY zone ORDER BY 1 DESC LIMIT 1"),
              "2");
  }
}

class ReplacementScenario : public MoveScenario {
 protected:
  ReplacementScenario() : MoveScenario(20s) {}
};

TEST_F(ReplacementScenario, ReplacesEveryOriginalWorkerInTurn) {
  ASSERT_EQ(cluster_.run_with_retries("UPDATE accounts SET balance = 1"), "");
  for (size_t index = 0; index < 3; ++index) {
    SimulatedProcess& worker = cluster_.workers[index].process;
    worker.crash_process();
    simulator_.run_for(15s);
    EXPECT_NE(count_replicas_on(worker), "0");
    expect_intact_cluster("64");
    EXPECT_EQ(count_replicas_on(worker), "0");
  }
  cluster_.heal_cluster();
  expect_intact_cluster("64");
}

TEST_F(ReplacementScenario, MovesNothingWithoutAMajority) {
  account_.primary->crash_process();
  account_.followers[0]->crash_process();
  simulator_.run_for(40s);
  EXPECT_EQ(cluster_.run_with_retries("SELECT count(*) FROM tessera_moves"), "0");
  account_.followers[0]->restart_process();
  account_.primary->restart_process();
  expect_intact_cluster("0");
}

}  // namespace
}  // namespace tessera
