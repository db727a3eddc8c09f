// Transactions whose rows have left the lock table (trap 20 and transaction/README.md).

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr const char* kUpdateAll = "UPDATE accounts SET balance = balance + 1";
constexpr const char* kSumQuery = "SELECT sum(balance) FROM accounts";

class Spills : public testing::Test {
 protected:
  std::string run_owner(const std::string& text) { return cluster_.run_query(owner_, text); }
  std::string run_other(const std::string& text) { return cluster_.run_query(other_, text); }
  // Returns the reply of a query of the other session, after checking that it waits.
  ScenarioCluster::Reply start_blocked_query(const std::string& text) {
    ScenarioCluster::Reply reply = ScenarioCluster::start_query(other_, text);
    cluster_.simulator.run_for(100ms);
    EXPECT_EQ(*reply, std::nullopt);
    return reply;
  }
  // An overloaded store also pauses the background merge.
  void set_stores_overloaded(bool is_overloaded) {
    for (auto& worker : cluster_.workers) worker.key_value_store.set_overloaded(is_overloaded);
  }
  // The commit is acknowledged, and `participant` stays prepared until recovery asks for it.
  void commit_without_second_phase(SimulatedProcess& participant) {
    cluster_.intercept_request<proto::CommitRequest>(
        [&] { cluster_.simulator.block_link(cluster_.coordinators[0].process, participant); });
    ASSERT_EQ(run_owner("COMMIT"), "");
  }
  uint64_t count_path(const std::string& name) {
    return PathCounts(cluster_.monitor.get_path_counts())[name];
  }
  void TearDown() override {
    cluster_.heal_cluster();
    EXPECT_EQ(find_leaks(cluster_, cluster_.monitor), std::vector<std::string>());
  }

  // Every row spills.
  ScenarioCluster cluster_{{.spill = {.shard_memory_size = 1, .batch_row_count = 2}}};
  SqlClient& owner_ = open_client(cluster_, 0);
  SqlClient& other_ = open_client(cluster_, 1);
  const ScenarioCluster::Account& home_ = cluster_.accounts[0];
  const ScenarioCluster::Account& remote_ = cluster_.find_remote_account(home_);
};

TEST_F(Spills, ReaderWaitsForAPreparedSpill) {
  ASSERT_EQ(run_owner("BEGIN;" + make_deposit(home_) + kUpdateAll), "");
  EXPECT_EQ(run_other(make_balance_query(remote_)), "0");
  commit_without_second_phase(*remote_.primary);
  EXPECT_EQ(run_other(make_balance_query(remote_)), "1");
}

TEST_F(Spills, LocksOfAnAcknowledgedCommitAreFree) {
  ASSERT_EQ(run_owner("BEGIN;" + make_deposit(home_) +
                      "SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE) AS locked"),
            "64");
  cluster_.tap.add_listener([this](const TappedFrame& frame) {
    if (!frame.is_request<proto::FinishRequest>() || &frame.target != remote_.primary) return;
    cluster_.simulator.block_link(frame.source, frame.target);
    cluster_.simulator.schedule_event(20ms, [this] { cluster_.simulator.heal_partitions(); });
  });
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(run_other(fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE NOWAIT",
                                  remote_.id)),
            "0");
}

TEST_F(Spills, PreparedSpillSurvivesItsPrimary) {
  ASSERT_EQ(run_owner("BEGIN;" + make_deposit(home_) + kUpdateAll), "");
  ASSERT_EQ(run_owner("SAVEPOINT s; DELETE FROM accounts; ROLLBACK TO s"), "");
  commit_without_second_phase(*remote_.primary);
  remote_.primary->crash_process();
  EXPECT_EQ(cluster_.run_with_retries(make_deposit(remote_)), "");
  EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "66");
}

TEST_F(Spills, FailoverDropsTheSpillOfAnOpenTransaction) {
  ASSERT_EQ(run_owner(std::string("BEGIN;") + kUpdateAll), "");
  remote_.primary->crash_process();
  EXPECT_EQ(run_owner("COMMIT"), "error 40001");
  EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "0");
}

TEST_F(Spills, ReadersSeeACommitBeforeItsMerge) {
  const std::string point_query = "SELECT balance FROM accounts WHERE id = 100";
  ASSERT_EQ(run_owner("BEGIN; DELETE FROM accounts WHERE id < 32;"
                      "INSERT INTO accounts SELECT id, 1, '' FROM generate_series(100, 139) id"),
            "");
  // The row cache now has the keys as absent.
  ASSERT_EQ(run_other(point_query), "");
  ASSERT_EQ(run_other("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts"),
            "64");
  const uint64_t merge_count = count_path("merged spill");
  set_stores_overloaded(true);
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(run_other("SELECT count(*) FROM accounts"), "64");
  ASSERT_EQ(run_other("COMMIT"), "");
  EXPECT_EQ(run_other(point_query), "1");
  EXPECT_EQ(run_other("SELECT count(*) FROM accounts"), "72");
  EXPECT_EQ(count_path("merged spill"), merge_count);
}

TEST_F(Spills, WriterFollowsACommitBeforeItsMerge) {
  for (int count = 0; count < 3; ++count) ASSERT_EQ(run_owner(kUpdateAll), "");
  EXPECT_EQ(run_owner("INSERT INTO accounts SELECT id FROM generate_series(64, 999) id"), "");
  EXPECT_EQ(run_owner("INSERT INTO accounts VALUES (999)"), "error 23505");
  // Unlike those insertions, deletions need a merge.
  EXPECT_EQ(run_owner("DELETE FROM accounts WHERE id >= 64"), "");
  EXPECT_EQ(run_owner("INSERT INTO accounts VALUES (999)"), "");
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(run_other(kSumQuery), "192");
}

TEST_F(Spills, SpilledLocksKeepTheirModes) {
  ASSERT_EQ(run_owner("BEGIN; UPDATE accounts SET balance = 1 WHERE id % 2 = 0"), "");
  EXPECT_EQ(run_other("SELECT id FROM accounts WHERE id = 2 FOR SHARE NOWAIT"), "error 55P03");
  EXPECT_EQ(run_other("SELECT id FROM accounts WHERE id = 2 FOR KEY SHARE NOWAIT"), "2");
  EXPECT_EQ(run_other("SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE SKIP LOCKED) s"),
            "32");
  const auto reply = start_blocked_query(
      "UPDATE accounts SET balance = balance + 1 WHERE id = 2 RETURNING balance");
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "2");
}

TEST_F(Spills, RollbackToASavepointReleasesOnlyItsLocks) {
  ASSERT_EQ(run_owner("BEGIN; SELECT 1 FROM accounts WHERE id = 2 FOR SHARE"), "1");
  ASSERT_EQ(run_owner(std::string("SAVEPOINT s;") + kUpdateAll), "");
  const auto reply = start_blocked_query("SELECT id FROM accounts WHERE id = 2 FOR SHARE");
  ASSERT_EQ(run_owner("ROLLBACK TO s"), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "2");
  EXPECT_EQ(run_other("SELECT id FROM accounts WHERE id = 2 FOR UPDATE NOWAIT"), "error 55P03");
  EXPECT_EQ(run_other("SELECT id FROM accounts WHERE id = 3 FOR UPDATE NOWAIT"), "3");
  ASSERT_EQ(run_owner(make_deposit(home_) + "COMMIT"), "");
  EXPECT_EQ(run_other(kSumQuery), "1");
}

TEST_F(Spills, RollbackUndoesWritesThatFollowATriggersWrites) {
  ASSERT_EQ(
      run_owner(R"(CREATE TABLE audit (id int); SELECT create_distributed_table('audit', 'id');
      CREATE INDEX ON accounts (balance) WITH (global = true);
      CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO audit SELECT generate_series(0, 63); RETURN NULL; END';
      CREATE TRIGGER write_audit BEFORE UPDATE ON accounts EXECUTE FUNCTION write_audit())"),
      "");
  ASSERT_EQ(run_owner(fmt::format("BEGIN; SAVEPOINT s; {}; ROLLBACK TO s", kUpdateAll)), "");
  ASSERT_EQ(run_other("UPDATE accounts SET balance = 500 WHERE id = 1"), "");
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(run_other(kSumQuery), "500");
  EXPECT_EQ(run_other("SELECT count(*) FROM accounts WHERE balance = 0"), "63");
  EXPECT_EQ(run_other("SELECT count(*) FROM audit"), "64");
}

// As in PostgreSQL, the holder's update conflicts with KEY SHARE only if it was the row's only
// locker.
TEST_F(Spills, SpilledLockRecordsOtherLockers) {
  SqlClient& reader = open_client(cluster_, 0);
  const std::pair<std::string, std::string> cases[] = {
      {"SELECT id FROM accounts WHERE id = 1 FOR NO KEY UPDATE", "1"},
      {"BEGIN; UPDATE accounts SET note = 'aborted' WHERE id = 1; ROLLBACK", "1"},
      {"UPDATE accounts SET note = 'committed' WHERE id = 1", "error 40001"}};
  for (const auto& [other_text, expected] : cases) {
    cluster_.run_query(reader, "ROLLBACK");
    cluster_.run_query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    ASSERT_EQ(run_other("UPDATE accounts SET balance = 1 WHERE id = 1"), "");
    ASSERT_EQ(run_owner("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE"), "1");
    ASSERT_EQ(run_owner("UPDATE accounts SET balance = 2 WHERE id <> 1"), "");
    run_other(other_text);
    ASSERT_EQ(run_owner("SELECT id FROM accounts WHERE id = 1 FOR UPDATE"), "1");
    ASSERT_EQ(run_owner("UPDATE accounts SET balance = 2 WHERE id = 1; COMMIT"), "");
    EXPECT_EQ(cluster_.run_query(reader, "SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE"),
              expected)
        << other_text;
  }
  cluster_.run_query(reader, "ROLLBACK");
}

// The writes exceed the transaction's share of the memory from about the 70th update on.
TEST(HotSpilledRows, AreNotSpilledByEachUpdate) {
  constexpr int kUpdateCount = 140;
  for (const int row_count : {1, 2}) {
    SCOPED_TRACE(fmt::format("row_count={}", row_count));
    ScenarioCluster cluster({.shard_count = 1, .transaction_memory_size = 32 << 20});
    SqlClient& client = open_client(cluster);
    const std::string update = fmt::format(
        "UPDATE accounts SET balance = balance + 1, note = repeat('x', {}) WHERE id < {}",
        24'000 / row_count, row_count);
    const auto count_spills = [&] {
      return PathCounts(cluster.monitor.get_path_counts())["spill"];
    };
    ASSERT_EQ(cluster.run_query(client, "BEGIN"), "");
    int spilling_update_count = 0;
    for (int count = 0; count < kUpdateCount; ++count) {
      const uint64_t spill_count = count_spills();
      ASSERT_EQ(cluster.run_query(client, update), "");
      if (count_spills() > spill_count) ++spilling_update_count;
    }
    EXPECT_GT(spilling_update_count, 0);
    EXPECT_LT(spilling_update_count, 10);
    EXPECT_EQ(cluster.run_query(client, "COMMIT; SELECT sum(balance) FROM accounts"),
              std::to_string(kUpdateCount * row_count));
  }
}

class PendingRows : public Spills {
 protected:
  static std::string make_insertion(int first_id, int last_id) {
    return fmt::format("INSERT INTO accounts SELECT id, 1, '' FROM generate_series({}, {}) id;",
                       first_id, last_id);
  }
  // The workers then no longer know the writers of the pending versions.
  void pass_horizon() { cluster_.simulator.run_for(200s); }
  void restart_workers() {
    for (auto& worker : cluster_.workers) worker.process.crash_process({.is_power_loss = true});
    cluster_.heal_cluster();
  }
  void SetUp() override {
    cluster_.simulator.run_for(1s);
    initial_counts_ = cluster_.monitor.get_path_counts();
  }
  void TearDown() override {
    EXPECT_GT(count_path("pending version"), initial_counts_["pending version"]);
    Spills::TearDown();
  }

  PathCounts initial_counts_;
};

TEST_F(PendingRows, AppearAtTheCommitTimestampWithoutAMerge) {
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 199)), "");
  EXPECT_EQ(run_owner(kSumQuery), "100");
  // This also fills the row cache.
  ASSERT_EQ(run_other(std::string("BEGIN ISOLATION LEVEL REPEATABLE READ;") + kSumQuery), "0");
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(run_owner(kSumQuery), "100");
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(run_other(kSumQuery), "0");
  ASSERT_EQ(run_other("COMMIT"), "");
  pass_horizon();
  restart_workers();
  EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "100");
  EXPECT_EQ(count_path("merged spill"), initial_counts_["merged spill"]);
}

TEST_F(PendingRows, IncludeTheirIndexEntries) {
  ASSERT_EQ(run_owner("CREATE INDEX ON accounts (balance)"), "");
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(200, 299) + "ROLLBACK"), "");
  cluster_.simulator.run_for(1s);
  const uint64_t merge_count = count_path("merged spill");
  ASSERT_EQ(run_owner(make_insertion(100, 199)), "");
  pass_horizon();
  EXPECT_EQ(run_other("SELECT count(*) FROM accounts WHERE balance = 1"), "100");
  EXPECT_EQ(count_path("merged spill"), merge_count);
}

TEST_F(PendingRows, LockTheirKeys) {
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 199)), "");
  EXPECT_EQ(run_owner("SAVEPOINT s;" + make_insertion(150, 150)), "error 23505");
  ASSERT_EQ(run_owner("ROLLBACK TO s"), "");
  const auto reply = start_blocked_query(make_insertion(120, 120));
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 23505");
}

TEST_F(PendingRows, StayHiddenAfterARollback) {
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 199) + "ROLLBACK"), "");
  EXPECT_EQ(run_other(kSumQuery), "0");
  pass_horizon();
  EXPECT_GT(count_path("purged version"), 0);
  restart_workers();
  EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "0");
}

TEST_F(PendingRows, StayHiddenAfterARollbackToASavepoint) {
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 149) + "SAVEPOINT s;" +
                      make_insertion(150, 199) + "ROLLBACK TO s"),
            "");
  set_stores_overloaded(true);
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(run_other(kSumQuery), "50");
  set_stores_overloaded(false);
  pass_horizon();
  restart_workers();
  EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "50");
}

TEST_F(PendingRows, StayHiddenThroughRestartsAndMoves) {
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 199)), "");
  cluster_.simulator.run_for(1s);
  set_stores_overloaded(true);
  ASSERT_EQ(run_owner("ROLLBACK"), "");
  restart_workers();
  EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "0");
  set_stores_overloaded(false);
  for (auto& worker : cluster_.workers) {
    cluster_.run_with_retries(fmt::format("SELECT tessera_move_shard({}, '{}')", home_.shard_id,
                                          worker.process.get_name()));
    EXPECT_EQ(cluster_.run_with_retries(kSumQuery), "0");
  }
}

TEST_F(PendingRows, StayHiddenThroughACopyAndTheMigrationOfTheirTransaction) {
  cluster_.add_worker();
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 199)), "");
  cluster_.simulator.run_for(1s);
  ASSERT_EQ(run_other(fmt::format("SELECT tessera_move_shard({}, '{}')", home_.shard_id,
                                  cluster_.workers.back().process.get_name())),
            "");
  EXPECT_EQ(run_other(kSumQuery), "0");
  EXPECT_EQ(run_owner(kSumQuery), "100");
  ASSERT_EQ(run_owner("COMMIT"), "");
  EXPECT_EQ(run_other(kSumQuery), "100");
}

TEST_F(PendingRows, YieldToLaterWritesOfTheirTransaction) {
  ASSERT_EQ(run_owner("BEGIN;" + make_insertion(100, 199) +
                      "DELETE FROM accounts WHERE id >= 190;"
                      "UPDATE accounts SET balance = 2 WHERE id >= 180; COMMIT"),
            "");
  EXPECT_EQ(run_other(kSumQuery), "100");
  pass_horizon();
  EXPECT_EQ(run_other("SELECT count(*) FROM accounts WHERE balance > 0"), "90");
}

TEST_F(PendingRows, FailNoValidationOfTheirOwnTransaction) {
  ASSERT_EQ(run_owner("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM accounts WHERE id = 100;" +
                      make_insertion(100, 199)),
            "");
  // The validation reads only the shards that have changed.
  ASSERT_EQ(run_other("UPDATE accounts SET note = 'a'"), "");
  EXPECT_EQ(run_owner("COMMIT"), "");
}

// The victim's undo wakes the other transaction, whose wait must still count as the same one.
TEST_F(Spills, DeadlockThatOutlastsAnUndoIsReported) {
  ASSERT_EQ(run_owner("BEGIN;" + make_deposit(home_)), "");
  ASSERT_EQ(run_other("BEGIN;" + make_deposit(remote_)), "");
  const auto owner_reply = ScenarioCluster::start_query(owner_, make_deposit(remote_));
  const auto other_reply = ScenarioCluster::start_query(other_, kUpdateAll);
  EXPECT_EQ(cluster_.wait_for_reply(other_reply), "error 40P01");
  ASSERT_EQ(run_other("ROLLBACK"), "");
  EXPECT_EQ(cluster_.wait_for_reply(owner_reply), "");
  ASSERT_EQ(run_owner("COMMIT"), "");
}

// The ordered retries reach the owner's row last, so each of their undos wakes the owner.
TEST_F(Spills, DeadlockThatOutlastsEveryUndoIsReported) {
  const auto& last = cluster_.accounts.back();
  const auto& shared = cluster_.find_remote_account(last);
  ASSERT_EQ(run_owner("BEGIN;" + make_deposit(last)), "");
  ASSERT_EQ(run_other("BEGIN;" + make_deposit(shared)), "");
  const auto owner_reply = ScenarioCluster::start_query(owner_, make_deposit(shared));
  EXPECT_EQ(run_other(kUpdateAll), "error 40P01");
  ASSERT_EQ(run_other("ROLLBACK"), "");
  EXPECT_EQ(cluster_.wait_for_reply(owner_reply), "");
  ASSERT_EQ(run_owner("COMMIT"), "");
}

}  // namespace
}  // namespace tessera
