// Hidden increments in triggers, functions, WITH, upserts and subtransactions.

#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/exclusive_increment_count.h"
#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

class LedgerClaims : public testing::Test {
 protected:
  using Reply = ScenarioCluster::Reply;

  static constexpr char kDeposit[] = "UPDATE wallets SET total = total + 1 WHERE id = 1";
  static constexpr char kBlockedStep[] = "UPDATE accounts SET note = 'b' WHERE id = 1";
  static constexpr char kRead[] = "SELECT total FROM wallets WHERE id = 1";

  void SetUp() override {
    ASSERT_EQ(cluster_.run_with_retries(fmt::format(R"(
        CREATE TABLE wallets (id int PRIMARY KEY, total int); INSERT INTO wallets VALUES (1, 0);
        CREATE TABLE entries (id serial PRIMARY KEY, note text);
        CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (parent_id int REFERENCES parents ON DELETE CASCADE);
        CREATE FUNCTION deposit() RETURNS int LANGUAGE plpgsql AS $$ BEGIN {}; RETURN 1; END $$;
        CREATE FUNCTION apply_row() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM deposit(); RETURN NULL; END $$;
        CREATE TRIGGER apply_row AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION apply_row();
        CREATE TRIGGER "A" AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION apply_row())",
                                                    kDeposit)),
              "");
  }

  void block_step() {
    ASSERT_EQ(cluster_.run_query(blocker_, "BEGIN; UPDATE accounts SET note = 'a' WHERE id = 1"),
              "");
  }
  Reply start_and_settle(SqlClient& client, const std::string& text) {
    Reply reply = ScenarioCluster::start_query(client, text);
    cluster_.simulator.run_for(300ms);
    return reply;
  }
  // Returns whether a deposit can commit while a transaction waits after `statement`.
  bool allows_concurrent_deposit(const std::string& statement) {
    block_step();
    const Reply reply =
        start_and_settle(open_client(cluster_), fmt::format("{}; {}", statement, kBlockedStep));
    EXPECT_EQ(*reply, std::nullopt);
    const Reply deposit_reply = start_and_settle(other_, kDeposit);
    const bool has_committed = deposit_reply->has_value();
    cluster_.run_query(blocker_, "ROLLBACK");
    EXPECT_FALSE(cluster_.wait_for_reply(reply).starts_with("error"));
    EXPECT_EQ(cluster_.wait_for_reply(deposit_reply), "");
    return has_committed;
  }

  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_);
  SqlClient& blocker_ = open_client(cluster_);
  SqlClient& other_ = open_client(cluster_, 1);
};

TEST_F(LedgerClaims, StepThatCanObserveTheOrderHasTheMutex) {
  ASSERT_TRUE(allows_concurrent_deposit("INSERT INTO entries (note) VALUES ('a'), ('b')"));
  for (const std::string& statement : std::vector<std::string>{
           "INSERT INTO entries DEFAULT VALUES; INSERT INTO entries DEFAULT VALUES",
           "SELECT deposit(), clock_timestamp()", "SELECT deposit(), pg_try_advisory_xact_lock(1)",
           "SELECT deposit() FROM parents FOR UPDATE",
           "DO $$ DECLARE note text; BEGIN note := deposit() || clock_timestamp()::text; END $$",
           "SELECT deposit(); INSERT INTO wallets VALUES (1, 0) ON CONFLICT DO NOTHING",
           "SELECT deposit(); INSERT INTO parents VALUES (1), (2) ON CONFLICT DO NOTHING",
           fmt::format("WITH wallet AS ({} RETURNING id) DELETE FROM entries "
                       "WHERE id = -1 AND EXISTS (SELECT FROM wallet)",
                       kDeposit),
           fmt::format("WITH wallet AS ({}) DELETE FROM entries WHERE id = -1", kDeposit),
           "DELETE FROM parents WHERE id = 1"}) {
    EXPECT_FALSE(allows_concurrent_deposit(statement)) << statement;
  }
}

TEST_F(LedgerClaims, UpsertOfTheIncrementedRowHasTheIncrement) {
  const std::string text = fmt::format(
      "{}; INSERT INTO wallets VALUES (1, 0) ON CONFLICT (id) "
      "DO UPDATE SET total = wallets.total * 10 RETURNING total",
      kDeposit);
  EXPECT_EQ(cluster_.run_query(client_, text), "10");
  EXPECT_EQ(client_.get_rerun_count(), 1);
}

TEST_F(LedgerClaims, ForeignKeyCheckDoesNotWaitForAPreparedIncrement) {
  const auto& account = cluster_.accounts[0];
  const auto& home_account = cluster_.find_remote_account(account);
  ASSERT_EQ(
      cluster_.run_with_retries(fmt::format(
          "CREATE TABLE totals (id int PRIMARY KEY, total int);"
          "SELECT create_distributed_table('totals', 'id'); INSERT INTO totals VALUES ({}, 0)",
          account.id)),
      "");
  cluster_.intercept_request<proto::PrepareRequest>([&] {
    cluster_.simulator.block_link(cluster_.coordinators[0].process, *home_account.primary);
  });
  const Reply reply = ScenarioCluster::start_query(
      client_, fmt::format("{}; UPDATE totals SET total = total + 1 WHERE id = {}",
                           make_deposit(home_account), account.id));
  cluster_.simulator.run_for(20ms);
  const auto start_lock = [&](std::string_view columns) {
    return ScenarioCluster::start_query(
        open_client(cluster_, 1),
        fmt::format("SELECT {} FROM totals WHERE id = {} FOR KEY SHARE", columns, account.id));
  };
  const Reply key_reply = start_lock("id");
  const Reply total_reply = start_lock("total");
  cluster_.simulator.run_for(60ms);
  EXPECT_EQ(*key_reply, std::to_string(account.id));
  EXPECT_EQ(*total_reply, std::nullopt);
  cluster_.heal_cluster();
  cluster_.wait_for_reply(reply);
}

TEST_F(LedgerClaims, HandlerDoesNotGetTheErrorOfARerun) {
  EXPECT_EQ(cluster_.run_query(client_, R"(
      DO $$ BEGIN PERFORM deposit(); PERFORM FROM wallets; EXCEPTION WHEN OTHERS THEN NULL; END $$)"),
            "");
  EXPECT_EQ(cluster_.run_with_retries(kRead), "1");
}

TEST_F(LedgerClaims, HandledErrorEndsItsWindow) {
  const ExclusiveIncrementCount exclusive_increments;
  EXPECT_EQ(cluster_.run_query(client_, fmt::format(R"(BEGIN; DO $$ BEGIN
      PERFORM deposit(); RAISE 'undone'; EXCEPTION WHEN OTHERS THEN PERFORM FROM wallets; END $$;
      {} FOR UPDATE)",
                                                    kRead)),
            "0");
  EXPECT_EQ(client_.get_rerun_count(), 0);
  EXPECT_EQ(exclusive_increments.get_count(), 0);
  EXPECT_EQ(cluster_.run_query(other_, fmt::format("{} FOR UPDATE NOWAIT", kRead)), "error 55P03");
}

TEST_F(LedgerClaims, TransactionAfterACommitRunsAgainForALockProbe) {
  block_step();
  const Reply reply = start_and_settle(client_, fmt::format(R"(
      DO $$ DECLARE run_count int := 0; BEGIN
        PERFORM deposit(); COMMIT;
        run_count := run_count + 1; UPDATE wallets SET total = total + run_count WHERE id = 1; {};
        COMMIT;
      END $$)",
                                                            kBlockedStep));
  EXPECT_EQ(cluster_.run_query(other_, fmt::format("{} FOR UPDATE NOWAIT", kRead)), "1");
  EXPECT_EQ(*start_and_settle(other_, kDeposit), "");
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(cluster_.run_with_retries(kRead), "3");
}

TEST_F(LedgerClaims, WindowDoesNotOutlastItsRerunPoint) {
  EXPECT_EQ(cluster_.run_query(client_, R"(DO $$ BEGIN
      PERFORM deposit();
      IF true THEN COMMIT; PERFORM deposit(); END IF; PERFORM FROM wallets; END $$)"),
            "");
  EXPECT_EQ(cluster_.run_with_retries(kRead), "2");
}

TEST_F(LedgerClaims, RerunKeepsTheReservedId) {
  const std::string id = cluster_.run_query(client_, "SELECT tessera_next_xact_id()");
  EXPECT_EQ(cluster_.run_query(client_, fmt::format("{}; {}", kDeposit, kRead)), "1");
  EXPECT_EQ(client_.get_rerun_count(), 1);
  EXPECT_EQ(cluster_.run_with_retries(fmt::format("SELECT pg_xact_status('{}')", id)), "committed");
}

TEST_F(LedgerClaims, RerunSkipsSequenceValuesOnlyAfterALaterOne) {
  const std::string text = fmt::format(
      "INSERT INTO entries DEFAULT VALUES; {}; SELECT max(id) FROM entries", kBlockedStep);
  EXPECT_EQ(cluster_.run_query(client_, text), "1");
  EXPECT_EQ(client_.get_rerun_count(), 1);
  block_step();
  const Reply reply = start_and_settle(open_client(cluster_), text);
  EXPECT_EQ(cluster_.run_query(other_, "SELECT nextval('entries_id_seq')"), "3");
  cluster_.run_query(blocker_, "ROLLBACK");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "4");
}

// Each form moves money between two accounts on different shards, and some set the time of both.
class LedgerWorkload final : public FaultedWorkload {
 public:
  explicit LedgerWorkload(SimulatedCluster& cluster)
      : FaultedWorkload(cluster, {SqlState::kInvalidTransactionState}) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(R"(
        DROP TABLE IF EXISTS wallets, transfers;
        CREATE TABLE wallets (id int PRIMARY KEY, total int CHECK (total >= 0), updated_at date);
        CREATE TABLE transfers (id int PRIMARY KEY, amount int);
        SELECT create_distributed_table('wallets', 'id'), create_distributed_table('transfers', 'id');
        INSERT INTO wallets SELECT generate_series(1, 3), 200, '2000-01-01';
        CREATE OR REPLACE FUNCTION apply_transfer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.id % 3 = 0 THEN
            WITH target AS (UPDATE wallets SET total = total + NEW.amount WHERE id = 1 RETURNING id)
            UPDATE wallets SET total = total - NEW.amount WHERE id = 2 AND EXISTS (TABLE target);
            RETURN NULL;
          END IF;
          INSERT INTO wallets VALUES (1, 0, date '2000-01-01' + NEW.id) ON CONFLICT (id) DO UPDATE
          SET total = wallets.total + NEW.amount, updated_at = excluded.updated_at;
          UPDATE wallets SET total = total - NEW.amount, updated_at = date '2000-01-01' + NEW.id
          WHERE id = 2;
          UPDATE wallets SET total = total + 0, updated_at = date '2000-01-01' + NEW.id WHERE id = 3;
          RETURN NULL;
        END $$;
        CREATE TRIGGER apply_transfer AFTER INSERT ON transfers FOR EACH ROW
        EXECUTE FUNCTION apply_transfer();
        CREATE OR REPLACE FUNCTION try_transfer(id int, amount int) RETURNS bool
        LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO transfers VALUES (id, amount); RETURN true;
        EXCEPTION WHEN check_violation THEN RETURN false; END $$;
        CREATE OR REPLACE PROCEDURE run_batch(id int, amount int, OUT is_posted bool)
        LANGUAGE plpgsql AS $$ BEGIN COMMIT; is_posted := try_transfer(id, amount); COMMIT; END $$)");
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    check_audit(co_await client.execute_with_retries(kAuditQuery));
    const TextRows transfers = co_await client.execute_with_retries("SELECT id FROM transfers");
    for (const auto& transfer : transfers) acknowledged_ids_.erase(std::stoi(transfer[0]));
    if (!acknowledged_ids_.empty()) violations_.emplace_back("an acknowledged transfer is missing");
    co_return violations_;
  }

 private:
  static constexpr char kAuditQuery[] = R"(
      SELECT sum(total) - 600, count(DISTINCT updated_at) - 1,
        sum(total) FILTER (WHERE id = 1) - 200 - (SELECT coalesce(sum(amount), 0) FROM transfers)
      FROM wallets)";

  [[nodiscard]] int get_burst_length() const override { return 25; }

  void check_audit(const TextRows& rows) {
    if (rows == TextRows{{"0", "0", "0"}}) return;
    violations_.push_back(
        fmt::format("the sum differs by {}, {} times differ, wallet 1 differs by {}", rows[0][0],
                    rows[0][1], rows[0][2]));
  }

  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(8);
    if (choice < 2) co_return check_audit(co_await client.execute_query(kAuditQuery));
    const int id = ++last_transfer_id_;
    const int amount = draw_below(61) - 30;
    const std::string text = choice == 2 ? fmt::format("CALL run_batch({}, {}, NULL)", id, amount)
                                         : fmt::format("SELECT try_transfer({}, {})", id, amount);
    const TextRows rows = co_await client.execute_query(text);
    if (rows[0][0] == "t") acknowledged_ids_.insert(id);
    ++path_counts_[rows[0][0] == "t" ? "acknowledged transfer" : "insufficient funds"];
  }

  int last_transfer_id_ = 0;
  std::set<int> acknowledged_ids_;
};

TEST(LedgerClaimFaults, EachSnapshotHasWholeTransfersAndTheLastTime) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<LedgerWorkload>(cluster);
      },
      /*default_seed_count=*/4, "acknowledged transfer", {"insufficient funds"});
}

}  // namespace
}  // namespace tessera
