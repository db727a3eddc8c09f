// Other transactions and faults can make an increment wait, but never make it lock exclusively.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/exclusive_increment_count.h"
#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

// The table stock (id, available, price) with the option, and its row 1 with the price 7.
class Claims : public testing::Test {
 protected:
  using Reply = ScenarioCluster::Reply;
  struct Transaction {
    SqlClient& client;
    Reply reply;
  };

  static constexpr char kWaits[] = "waits";
  static constexpr char kLock[] = "SELECT id FROM stock FOR UPDATE";
  static constexpr char kPriceChange[] = "UPDATE stock SET price = price + 1 WHERE id = 1";
  static constexpr char kNote[] = "UPDATE accounts SET note = 'a' WHERE id = 1";

  explicit Claims(const ClusterShape& shape = {}) : cluster_(shape) {}
  void TearDown() override { EXPECT_EQ(exclusive_increments_.get_count(), 0); }

  void create_stock(int available) {
    ASSERT_EQ(cluster_.run_with_retries(fmt::format(
                  "DROP TABLE IF EXISTS stock;"
                  "CREATE TABLE stock (id int PRIMARY KEY, available int CHECK (available >= 0), "
                  "price int) WITH (speculative_increments); INSERT INTO stock VALUES (1, {}, 7)",
                  available)),
              "");
  }
  static std::string make_sale(int quantity) {
    return fmt::format(
        "UPDATE stock SET available = available - {0} WHERE id = 1 AND available >= {0} "
        "RETURNING price",
        quantity);
  }
  static std::string make_note(const ScenarioCluster::Account& account) {
    return fmt::format("UPDATE accounts SET note = 'a' WHERE id = {}", account.id);
  }
  std::string poll_reply(const Reply& reply) {
    std::ignore = cluster_.simulator.run_until([&] { return reply->has_value(); }, 100ms);
    return reply->value_or(kWaits);
  }
  std::string run_query(SqlClient& client, const std::string& text) {
    return poll_reply(ScenarioCluster::start_query(client, text));
  }
  Transaction begin_with(const std::string& text, const std::string& expected_reply) {
    SqlClient& client = open_client(cluster_);
    EXPECT_EQ(run_query(client, "BEGIN"), "");
    const Reply reply = ScenarioCluster::start_query(client, text);
    EXPECT_EQ(poll_reply(reply), expected_reply) << text;
    return {client, reply};
  }
  void end_with(const Transaction& transaction, const std::string& text) {
    EXPECT_EQ(run_query(transaction.client, text), "");
  }
  std::string read_available() { return cluster_.run_with_retries("SELECT available FROM stock"); }
  [[nodiscard]] const ScenarioCluster::Account& find_account(ShardId shard_id) const {
    return *std::ranges::find(cluster_.accounts, shard_id, &ScenarioCluster::Account::shard_id);
  }

  ScenarioCluster cluster_;
  ExclusiveIncrementCount exclusive_increments_;
};

TEST_F(Claims, FirstIncrementsOfARowShareItsLock) {
  create_stock(100);
  begin_with(make_sale(1), "7");
  begin_with(make_sale(1), "7");
  EXPECT_EQ(run_query(open_client(cluster_, 1), make_sale(1)), "7");
  EXPECT_EQ(read_available(), "99");
}

TEST_F(Claims, RowBeforeAddColumnSharesItsLock) {
  create_stock(100);
  ASSERT_EQ(cluster_.run_with_retries("ALTER TABLE stock ADD sold int DEFAULT 5, ADD label text"),
            "");
  constexpr char kIncrement[] = "UPDATE stock SET sold = sold + 1 WHERE id = 1";
  const Transaction first = begin_with(kIncrement, "");
  end_with(begin_with(kIncrement, ""), "COMMIT");
  end_with(first, "COMMIT");
  EXPECT_EQ(cluster_.run_with_retries("SELECT stock::text FROM stock"), "(1,100,7,7,)");
}

TEST_F(Claims, EveryAcknowledgedSaleCommits) {
  create_stock(4);
  std::vector<Transaction> sales;
  for (int index = 0; index < 10; ++index) {
    SqlClient& client = open_client(cluster_);
    sales.push_back({client, ScenarioCluster::start_query(client, "BEGIN;" + make_sale(1))});
    poll_reply(sales.back().reply);
  }
  const Reply price_reply =
      ScenarioCluster::start_query(open_client(cluster_), "UPDATE stock SET price = 8");
  std::vector<std::string> replies;
  for (const Transaction& sale : sales) {
    replies.push_back(poll_reply(sale.reply));
    end_with(sale, "COMMIT");
  }
  EXPECT_THAT(replies, testing::ElementsAre("7", "7", "7", "7", "", "", "", "", "", ""));
  EXPECT_EQ(poll_reply(price_reply), "");
  EXPECT_EQ(read_available(), "0");
}

TEST_F(Claims, CommitDoesNotWaitForAQueuedLockRequest) {
  create_stock(10);
  const Transaction sale = begin_with(make_sale(1), "7");
  end_with(sale, kNote);
  const Transaction locker = begin_with(kLock, kWaits);
  end_with(sale, "COMMIT");
  EXPECT_EQ(poll_reply(locker.reply), "1");
  EXPECT_EQ(run_query(locker.client, "SELECT note FROM accounts WHERE id = 1"), "a");
}

TEST_F(Claims, SalesBehindAPriceChangeAreGrantedTogether) {
  create_stock(1000);
  const Transaction blocker = begin_with(kLock, "1");
  const Transaction price_change = begin_with(kPriceChange, kWaits);
  std::vector<Transaction> sales;
  for (int index = 0; index < 20; ++index) sales.push_back(begin_with(make_sale(1), kWaits));
  end_with(blocker, "COMMIT");
  EXPECT_EQ(poll_reply(price_change.reply), "");
  EXPECT_EQ(poll_reply(sales[0].reply), kWaits);
  end_with(price_change, "COMMIT");
  for (const Transaction& sale : sales) EXPECT_EQ(poll_reply(sale.reply), "8");
}

TEST_F(Claims, SalesDoNotStarveAPriceChange) {
  create_stock(1000);
  const Transaction first_sale = begin_with(make_sale(1), "7");
  const Transaction price_change = begin_with(kPriceChange, kWaits);
  const Transaction second_sale = begin_with(make_sale(1), kWaits);
  end_with(first_sale, "COMMIT");
  EXPECT_EQ(poll_reply(price_change.reply), "");
  end_with(price_change, "COMMIT");
  EXPECT_EQ(poll_reply(second_sale.reply), "8");
}

TEST_F(Claims, UndecidedIncrementKeepsItsQueuePosition) {
  create_stock(3);
  const Transaction blocker = begin_with(kLock, "1");
  const Transaction pending = begin_with(make_sale(2), kWaits);
  const Transaction undecided = begin_with(make_sale(2), kWaits);
  const Transaction locker = begin_with(kLock, kWaits);
  end_with(blocker, "COMMIT");
  EXPECT_EQ(poll_reply(pending.reply), "7");
  const Transaction small_sale = begin_with(make_sale(1), kWaits);
  end_with(pending, "ROLLBACK");
  EXPECT_EQ(poll_reply(undecided.reply), "7");
  EXPECT_EQ(poll_reply(locker.reply), kWaits);
  EXPECT_EQ(poll_reply(small_sale.reply), kWaits);
}

TEST_F(Claims, FailureOnTheCommittedRowDoesNotWaitForAnOpenRestock) {
  for (const char* value : {"available + 5", "5"}) {
    create_stock(0);
    const Transaction restock =
        begin_with(fmt::format("UPDATE stock SET available = {} WHERE id = 1", value), "");
    const Transaction sale = begin_with(make_sale(1), "");
    begin_with("UPDATE stock SET available = available - 1 WHERE id = 1", "error 23514");
    end_with(restock, "COMMIT");
    EXPECT_EQ(run_query(open_client(cluster_), std::string(kLock) + " NOWAIT"), "1");
    end_with(sale, "COMMIT");
  }
}

TEST_F(Claims, SaleSeesAnAcknowledgedRestockThatIsStillPrepared) {
  create_stock(0);
  const Transaction restock = begin_with(make_note(find_account(1)), "");
  end_with(restock, "UPDATE stock SET available = available + 5 WHERE id = 1");
  end_with(restock, "COMMIT");
  // The shard of `stock` cannot log the outcome.
  for (SimulatedProcess* follower : find_account(0).followers) follower->pause_process();
  const Reply reply = ScenarioCluster::start_query(restock.client, make_sale(1));
  cluster_.simulator.run_for(20ms);
  for (SimulatedProcess* follower : find_account(0).followers) follower->resume_process();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "7");
}

TEST_F(Claims, CycleThroughAQueuePositionHasNoVictim) {
  create_stock(10);
  const Transaction second = begin_with(kNote, "");
  const Transaction first = begin_with(make_sale(1), "7");
  const Transaction locker = begin_with(kLock, kWaits);
  const Reply note_reply = ScenarioCluster::start_query(first.client, kNote);
  EXPECT_EQ(poll_reply(note_reply), kWaits);
  EXPECT_EQ(run_query(second.client, make_sale(1)), "7");
  end_with(second, "COMMIT");
  EXPECT_EQ(poll_reply(note_reply), "");
  end_with(first, "COMMIT");
  EXPECT_EQ(poll_reply(locker.reply), "1");
}

TEST_F(Claims, UndecidedIncrementInACycleGetsADeadlock) {
  create_stock(3);
  const Transaction first = begin_with(make_sale(2), "7");
  const Transaction undecided = begin_with(make_sale(2), kWaits);
  const Transaction second = begin_with(kNote, "");
  const Reply note_reply = ScenarioCluster::start_query(first.client, kNote);
  EXPECT_EQ(poll_reply(note_reply), kWaits);
  EXPECT_EQ(run_query(second.client, make_sale(2)), "error 40P01");
  EXPECT_EQ(poll_reply(note_reply), "");
  end_with(first, "COMMIT");
  EXPECT_EQ(poll_reply(undecided.reply), "");
}

TEST_F(Claims, AllWaitingIncrementsFollowEachExclusiveHolder) {
  create_stock(1000);
  const Transaction holder = begin_with(kLock, "1");
  std::vector<Transaction> lockers;
  std::vector<Transaction> sales;
  for (int index = 0; index < 10; ++index) {
    lockers.push_back(begin_with(kLock, kWaits));
    sales.push_back(begin_with(make_sale(1), kWaits));
  }
  end_with(holder, "COMMIT");
  for (const Transaction& sale : sales) ASSERT_EQ(poll_reply(sale.reply), "7");
  const Transaction late_sale = begin_with(make_sale(1), kWaits);
  for (const Transaction& sale : sales) end_with(sale, "COMMIT");
  EXPECT_EQ(poll_reply(lockers[0].reply), "1");
  EXPECT_EQ(poll_reply(late_sale.reply), kWaits);
}

TEST_F(Claims, AllWaitingIncrementsFollowAnEarlyRelease) {
  constexpr char kUpdate[] = "UPDATE stock SET price = 8 WHERE id = 1";
  create_stock(1000);
  const Transaction holder = begin_with(kUpdate, "");
  std::vector<Transaction> sales;
  for (int index = 0; index < 10; ++index) {
    begin_with(kUpdate, kWaits);
    sales.push_back(begin_with(make_sale(1), kWaits));
  }
  end_with(holder, "COMMIT");
  for (const Transaction& sale : sales) ASSERT_EQ(poll_reply(sale.reply), "8");
}

TEST_F(Claims, LastItemsSellConcurrently) {
  create_stock(40);
  std::vector<Transaction> sales;
  for (int index = 0; index < 40; ++index) sales.push_back(begin_with(make_sale(1), "7"));
  const Transaction late_sale = begin_with(make_sale(1), kWaits);
  for (const Transaction& sale : sales) end_with(sale, "COMMIT");
  EXPECT_EQ(poll_reply(late_sale.reply), "");
  EXPECT_EQ(read_available(), "0");
}

class ClaimsInDoubt : public Claims, public testing::WithParamInterface<bool> {
 protected:
  ClaimsInDoubt() : Claims({.worker_count = 4, .replica_count = 1}) {}
};

// The log does not have the guard, which the second sale would falsify.
TEST_P(ClaimsInDoubt, IncrementWaitsForARestoredClaim) {
  create_stock(10);
  ASSERT_EQ(cluster_.run_with_retries(
                fmt::format("ALTER TABLE stock ALTER available SET (escrow = {})", GetParam())),
            "");
  const Transaction guarded = begin_with(make_note(find_account(2)), "");
  end_with(guarded, "UPDATE stock SET available = available - 1 WHERE id = 1 AND available >= 10");
  find_account(2).primary->pause_process();
  ASSERT_EQ(run_query(guarded.client, "COMMIT"), kWaits);
  find_account(0).primary->restart_process();
  ASSERT_EQ(cluster_.run_with_retries(make_balance_query(find_account(0))), "0");
  SqlClient& client = open_client(cluster_, 1);
  const Reply reply = ScenarioCluster::start_query(client, make_sale(3));
  cluster_.simulator.run_for(300ms);
  EXPECT_EQ(*reply, std::nullopt);
  find_account(2).primary->resume_process();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "7");
}

INSTANTIATE_TEST_SUITE_P(Escrow, ClaimsInDoubt, testing::Bool());

// Checkouts and transfers on two listings and sellers, with sell-outs, restocks, price changes,
// slow lock holders and new columns. Each runs as a procedure or interactively.
class MixWorkload final : public FaultedWorkload {
 public:
  MixWorkload(SimulatedCluster& cluster, bool has_escrow_columns)
      : FaultedWorkload(cluster, {SqlState::kRaiseException}),
        has_escrow_columns_(has_escrow_columns),
        forces_spills_(cluster.shape.spill.shard_memory_size < SpillOptions().shard_memory_size) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(R"(
        DROP TABLE IF EXISTS listings, sellers, orders;
        CREATE TABLE listings (id int PRIMARY KEY, available int, sold int, price int)
          WITH (speculative_increments);
        CREATE TABLE sellers (id int PRIMARY KEY, balance int) WITH (speculative_increments);
        CREATE TABLE orders (id int PRIMARY KEY, amount int);
        SELECT create_distributed_table('listings', 'id'), create_distributed_table('sellers', 'id'),
          create_distributed_table('orders', 'id');
        INSERT INTO listings VALUES (0, 30, 0, 1), (1, 30, 0, 1);
        INSERT INTO sellers VALUES (0, 0), (1, 0);
        CREATE OR REPLACE PROCEDURE checkout(listing_id int, order_id int) LANGUAGE plpgsql AS $$
        DECLARE amount int; BEGIN
          UPDATE listings SET available = available - 1, sold = sold + 1
          WHERE id = listing_id AND available >= 1 RETURNING price INTO amount;
          IF NOT FOUND THEN RAISE 'sold out'; END IF;
          INSERT INTO orders VALUES (order_id, amount);
          UPDATE sellers SET balance = balance + amount WHERE id = listing_id;
        END $$;
        CREATE OR REPLACE PROCEDURE transfer(source_id int) LANGUAGE plpgsql AS $$ BEGIN
          UPDATE sellers SET balance = balance - 1 WHERE id = source_id;
          UPDATE sellers SET balance = balance + 1 WHERE id = 1 - source_id;
        END $$)");
    if (!has_escrow_columns_) co_return;
    co_await client.execute_with_retries(
        "ALTER TABLE listings ALTER available SET (escrow), ALTER sold SET (escrow);"
        "ALTER TABLE sellers ALTER balance SET (escrow)");
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    const TextRows rows = co_await client.execute_with_retries(
        "SELECT least(min(available), 0), sum(sold) - (SELECT count(*) FROM orders),"
        "  (SELECT sum(balance) FROM sellers) - (SELECT sum(amount) FROM orders) FROM listings");
    if (rows != TextRows{{"0", "0", "0"}}) violations_.emplace_back("the audit is not exact");
    // A transaction that must spill takes exclusive locks. No other reason may follow from that.
    const int count = exclusive_increments_.get_count() -
                      (forces_spills_ ? exclusive_increments_.get_memory_count() : 0);
    if (count != 0)
      violations_.push_back(fmt::format("{} increments took the exclusive lock", count));
    co_return violations_;
  }

 private:
  [[nodiscard]] int get_burst_length() const override { return 25; }

  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(200);
    const int id = draw_below(2);
    if (choice < 2) {
      co_await client.execute_query(
          fmt::format("BEGIN; SELECT FROM sellers WHERE id = {} FOR UPDATE", id));
      co_await client.get_loop().sleep_for(draw_below(700) * 1ms);
      co_await client.execute_query("COMMIT");
    } else if (choice < 3) {
      co_await client.execute_query(
          fmt::format("ALTER TABLE listings ADD extra_{} int DEFAULT 1", ++last_number_));
    } else if (choice < 15) {
      // Beside escrow columns, an increment of another column is exclusive by its form.
      const char* price_change =
          has_escrow_columns_ ? "price = price % 9 + 1" : "price = price + 1";
      co_await client.execute_query(
          fmt::format("UPDATE listings SET {} WHERE id = {}",
                      choice < 9 ? price_change : "available = available + 20", id));
    } else if (choice < 50) {
      co_await client.execute_query(fmt::format("CALL transfer({})", id));
    } else if (choice < 125) {
      co_await client.execute_query(fmt::format("CALL checkout({}, {})", id, ++last_number_));
      ++path_counts_["acknowledged checkout"];
    } else {
      co_await run_interactive_checkout(client, id, ++last_number_);
    }
  }

  Task<> run_interactive_checkout(SqlClient& client, int listing_id, int order_id) {
    co_await client.execute_query("BEGIN");
    const TextRows rows = co_await client.execute_query(
        fmt::format("UPDATE listings SET available = available - 1, sold = sold + 1 "
                    "WHERE id = {} AND available >= 1 RETURNING price",
                    listing_id));
    if (rows.empty()) {
      ++path_counts_["sold out"];
    } else {
      co_await client.execute_query(
          fmt::format("INSERT INTO orders VALUES ({}, {})", order_id, rows[0][0]));
      co_await client.execute_query(fmt::format(
          "UPDATE sellers SET balance = balance + {} WHERE id = {}", rows[0][0], listing_id));
    }
    co_await client.execute_query("COMMIT");
  }

  bool has_escrow_columns_;
  bool forces_spills_;
  ExclusiveIncrementCount exclusive_increments_;
  int last_number_ = 0;
};

TEST(ClaimFaults, MixMakesNoExclusiveIncrement) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<MixWorkload>(cluster, /*has_escrow_columns=*/false);
      },
      /*default_seed_count=*/10, "acknowledged checkout", {"sold out", "restored and committed"});
}

TEST(ClaimFaults, MixOnEscrowColumnsMakesNoExclusiveIncrement) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<MixWorkload>(cluster, /*has_escrow_columns=*/true);
      },
      /*default_seed_count=*/6, "acknowledged checkout", {"sold out"});
}

}  // namespace
}  // namespace tessera
