// What clients see while their shard moves. Times are simulated. TESSERA_FIRST_SEED and
// TESSERA_SEED_COUNT select the seeds of the random test.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "metadata/heartbeat.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/environment.h"
#include "transaction/messages.pb.h"
#include "worker/worker.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;
using testing::IsEmpty;

// No transaction can migrate, so a cutover has to wait for its end.
constexpr SpillOptions kNoMigration{.migration_memory_size = 0};

class CutoverCluster : public ScenarioCluster {
 public:
  explicit CutoverCluster(uint64_t seed = 1, uint32_t loop_count = 1, SpillOptions spill = {})
      : ScenarioCluster({.worker_count = 4, .loop_count = loop_count, .spill = spill}, seed),
        administrator_(open_client(*this, 1)) {}

  SimulatedProcess& find_worker_without_replica(ShardId shard_id) {
    const std::string replicas = run_query(
        administrator_,
        fmt::format("SELECT replica_workers FROM tessera_shards WHERE shard_id = {}", shard_id));
    const auto target = std::ranges::find_if(workers, [&](const WorkerNode& worker) {
      return replicas.find(worker.process.get_name()) == std::string::npos;
    });
    return target->process;
  }
  Reply start_move(ShardId shard_id) {
    return start_move(shard_id, find_worker_without_replica(shard_id));
  }
  Reply start_move(ShardId shard_id, const SimulatedProcess& target) {
    return start_query(administrator_, fmt::format("SELECT tessera_move_shard({}, '{}')", shard_id,
                                                   target.get_name()));
  }
  // Returns after the old copy has been deleted.
  void move_shard(ShardId shard_id) {
    ASSERT_EQ(wait_for_reply(start_move(shard_id)), "");
    simulator.run_for(2s);
  }
  // Returns when a node has sent a heartbeat that satisfies `predicate`.
  void wait_for_heartbeat(std::function<bool(const proto::NodeHeartbeatRequest&)> predicate) {
    const auto is_sent = std::make_shared<bool>();
    tap.add_listener([is_sent, predicate = std::move(predicate)](const TappedFrame& frame) {
      const auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>();
      *is_sent |= heartbeat && predicate(*heartbeat);
    });
    ASSERT_TRUE(simulator.run_until([&] { return *is_sent; }));
  }
  // The drained shard then refuses writes for 1 s.
  void pause_controllers_when_drained() {
    wait_for_heartbeat([](const auto& heartbeat) {
      return std::ranges::any_of(heartbeat.shard_progress(),
                                 &proto::ShardProgressReport::is_drained);
    });
    for (SimulatedProcess* controller : controllers) controller->pause_process();
  }

 private:
  SqlClient& administrator_;
};

// Clients that repeat statements, and record errors and the longest latency.
class ClientGroup {
 public:
  explicit ClientGroup(CutoverCluster& cluster) : cluster_(cluster) {}

  // `check_rows` gets each result.
  void start_client(std::function<std::string()> make_query,
                    std::function<void(const TextRows&)> check_rows, Duration max_delay = 4ms) {
    SqlClient& client = open_client(cluster_);
    ++running_count_;
    client.get_loop().spawn_task(
        run_client(client, std::move(make_query), std::move(check_rows), max_delay));
  }
  void start_depositor(const Account& account) {
    start_client([&account] { return make_deposit(account); },
                 [this](const TextRows&) { ++deposit_count; });
  }
  void stop_clients() {
    is_stopped_ = true;
    EXPECT_TRUE(cluster_.simulator.run_until([this] { return running_count_ == 0; }));
  }

  std::vector<std::string> errors;
  Duration longest_latency{};
  int deposit_count = 0;

 private:
  Task<> run_client(SqlClient& client, std::function<std::string()> make_query,
                    std::function<void(const TextRows&)> check_rows, Duration max_delay) {
    EventLoop& loop = client.get_loop();
    while (!is_stopped_) {
      const TimePoint start_time = loop.get_time();
      const std::string query = make_query();
      try {
        check_rows(co_await client.execute_query(query));
      } catch (const SqlError& error) {
        errors.push_back(fmt::format("{}: {} {}", query, error.message, error.detail));
        break;
      }
      longest_latency = std::max(longest_latency, loop.get_time() - start_time);
      co_await loop.sleep_for(cluster_.simulator.generate_duration(0ms, max_delay));
    }
    --running_count_;
  }

  CutoverCluster& cluster_;
  int running_count_ = 0;
  bool is_stopped_ = false;
};

// Locks are taken in the order of ids, so no deadlock can occur.
void start_mixed_clients(CutoverCluster& cluster, ClientGroup& clients) {
  const auto draw_id = [&cluster] { return cluster.simulator.generate_random() % 8; };
  const auto expect_zero = [](const TextRows& rows) { EXPECT_EQ(rows.back().at(0), "0"); };
  const auto ignore_rows = [](const TextRows&) {};
  for (int count = 0; count < 2; ++count) {
    clients.start_depositor(cluster.accounts[63]);
    clients.start_client(
        [draw_id] {
          const uint64_t id = draw_id();
          return fmt::format(
              "BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = {};"
              "UPDATE accounts SET balance = balance + 1 WHERE id = {}; COMMIT",
              id, id + 1 + draw_id());
        },
        ignore_rows, 20ms);
  }
  clients.start_client(
      [] { return "UPDATE accounts SET balance = balance + 2 * (id % 2) - 1 WHERE id / 16 = 1"; },
      ignore_rows, 40ms);
  clients.start_client([] { return "SELECT sum(balance) FROM accounts WHERE id < 63"; },
                       expect_zero, 20ms);
  clients.start_client(
      [] {
        return "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = 1;"
               "SELECT count(*) - 63 + sum(balance) FROM accounts WHERE id < 63; COMMIT";
      },
      expect_zero, 20ms);
  clients.start_client(
      [draw_id] {
        return fmt::format("SELECT count(*) - 1 FROM accounts WHERE id = {}", draw_id());
      },
      expect_zero);
}

TEST(Cutover, RandomMovesCauseNoClientError) {
  for (const uint64_t seed : list_seeds(10)) {
    if (HasFailure()) return;
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    CutoverCluster cluster(seed, 1 + seed % 2);
    Simulator& simulator = cluster.simulator;
    ClientGroup clients(cluster);
    start_mixed_clients(cluster, clients);
    for (int count = 0; count < 8; ++count) {
      const ShardId shard_id = simulator.generate_boolean(0.3) ? cluster.accounts[63].shard_id
                                                               : simulator.generate_random() % 8;
      const auto& target = cluster.workers[simulator.generate_random() % 4].process;
      EXPECT_EQ(cluster.wait_for_reply(cluster.start_move(shard_id, target)), "");
    }
    clients.stop_clients();
    EXPECT_THAT(clients.errors, IsEmpty());
    EXPECT_LT(clients.longest_latency, 500ms);
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[63])),
              std::to_string(clients.deposit_count));
    EXPECT_THAT(find_leaks(cluster, cluster.monitor), IsEmpty());
  }
}

// Both shards refuse the statement, and it is then sent to one at a time.
TEST(Cutover, StatementOnTwoDrainedShardsCommitsOnBoth) {
  for (const uint64_t seed : list_seeds(20)) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    CutoverCluster cluster(seed);
    const Account& first = *std::ranges::find_if(cluster.accounts, &Account::shard_id);
    const Account& second = *std::ranges::find_if(cluster.accounts, [&](const Account& other) {
      return other.shard_id != 0 && other.primary != first.primary;
    });
    ClientGroup clients(cluster);
    for (int count = 0; count < 2; ++count) {
      clients.start_client(
          [&] {
            return fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id IN ({}, {})",
                               first.id, second.id);
          },
          [&](const TextRows&) { ++clients.deposit_count; });
    }
    for (int count = 0; count < 3; ++count) {
      const auto& first_target = cluster.find_worker_without_replica(first.shard_id);
      const auto& second_target = cluster.find_worker_without_replica(second.shard_id);
      const auto second_move = CutoverCluster::start_query(
          open_client(cluster, 1), fmt::format("SELECT tessera_move_shard({}, '{}')",
                                               second.shard_id, second_target.get_name()));
      EXPECT_EQ(cluster.wait_for_reply(cluster.start_move(first.shard_id, first_target)), "");
      EXPECT_EQ(cluster.wait_for_reply(second_move), "");
    }
    clients.stop_clients();
    EXPECT_THAT(clients.errors, IsEmpty());
    for (const Account* account : {&first, &second}) {
      EXPECT_EQ(cluster.run_with_retries(make_balance_query(*account)),
                std::to_string(clients.deposit_count));
    }
  }
}

TEST(Cutover, HeartbeatFromTheCopyCausesNoFailover) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  std::set<Epoch> published_epochs;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    const auto delta = frame.parse_request<proto::ClusterMapDelta>();
    if (!delta) return;
    for (const auto& shard : delta->shards()) {
      if (shard.id() == account.shard_id) published_epochs.insert(shard.epoch());
    }
  });
  SimulatedProcess& target = cluster.find_worker_without_replica(account.shard_id);
  ClientGroup clients(cluster);
  clients.start_depositor(account);
  cluster.simulator.block_link(*account.primary, target);
  const auto move = cluster.start_move(account.shard_id, target);
  cluster.wait_for_heartbeat(
      [](const auto& heartbeat) { return !heartbeat.incomplete_shards().empty(); });
  cluster.simulator.run_for(1ms);

  // The next heartbeat of `target` arrives after its appointment.
  cluster.simulator.heal_partitions();
  for (SimulatedProcess* controller : cluster.controllers)
    cluster.simulator.block_link(target, *controller);
  cluster.simulator.run_for(500ms);
  EXPECT_EQ(published_epochs.size(), 2);
  cluster.simulator.heal_partitions();

  EXPECT_EQ(cluster.wait_for_reply(move), "");
  clients.stop_clients();
  EXPECT_THAT(clients.errors, IsEmpty());
  EXPECT_EQ(published_epochs.size(), 2);
}

// Does what SIGTERM does, and returns its duration.
Duration stop_worker(CutoverCluster& cluster, SimulatedCluster::WorkerNode& worker) {
  const Duration start_time = cluster.simulator.get_elapsed_time();
  cluster.simulator.run_task(worker.process.get_loop(0),
                             worker.role->prepare_exit(ShutdownMode::kGraceful));
  worker.process.crash_process();
  return cluster.simulator.get_elapsed_time() - start_time;
}

TEST(Cutover, RollingRestartCausesNoClientError) {
  for (const uint64_t seed : list_seeds(2)) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    CutoverCluster cluster(seed, 1 + seed % 2);
    ClientGroup clients(cluster);
    start_mixed_clients(cluster, clients);
    for (SimulatedCluster::WorkerNode& worker : cluster.workers) {
      EXPECT_LT(stop_worker(cluster, worker), 5s);
      cluster.simulator.run_for(cluster.simulator.generate_duration(0ms, 2s));
      worker.process.restart_process();
      // The next worker stops before or after this one has got its primaries back.
      cluster.simulator.run_for(cluster.simulator.generate_duration(100ms, 5s));
    }
    clients.stop_clients();
    ASSERT_THAT(clients.errors, IsEmpty());
    EXPECT_LT(clients.longest_latency, 500ms);
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[63])),
              std::to_string(clients.deposit_count));
  }
}

TEST(Cutover, HandoverAfterARestartDelaysNoClient) {
  for (const Duration delay : {250ms, 450ms}) {
    CutoverCluster cluster;
    ClientGroup clients(cluster);
    start_mixed_clients(cluster, clients);
    stop_worker(cluster, cluster.workers[2]);
    cluster.simulator.run_for(3s);
    cluster.workers[2].process.restart_process();
    cluster.simulator.run_for(delay);
    EXPECT_LT(stop_worker(cluster, cluster.workers[3]), 2s);
    clients.stop_clients();
    EXPECT_THAT(clients.errors, IsEmpty());
    EXPECT_LT(clients.longest_latency, 200ms);
  }
}

TEST(Cutover, StoppingWorkerWaitsForALaggingReplicaButNotForADeadOneOrTheController) {
  CutoverCluster cluster;
  auto& workers = cluster.workers;
  for (const size_t index : {1, 2, 3}) {
    cluster.simulator.partition_processes(workers[0].process, workers[index].process);
  }
  workers[0].process.restart_process();
  cluster.simulator.run_for(1s);
  EXPECT_GE(stop_worker(cluster, workers[1]), 10s);
  workers[0].process.crash_process();
  cluster.simulator.run_for(2s);
  EXPECT_LT(stop_worker(cluster, workers[2]), 500ms);
  for (SimulatedProcess* controller : cluster.controllers) controller->crash_process();
  EXPECT_LT(stop_worker(cluster, workers[3]), 1s);
}

void verify_move_of_hot_shard(CutoverCluster& cluster, ClientGroup& clients) {
  cluster.simulator.run_for(1s);
  const auto move = cluster.start_move(cluster.accounts[0].shard_id);
  EXPECT_TRUE(cluster.simulator.run_until([&] { return move->has_value(); }, 2s));
  clients.stop_clients();
  EXPECT_THAT(clients.errors, IsEmpty());
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[0])),
            std::to_string(clients.deposit_count));
}

// Waiting for the queue would take longer than any drain timeout.
TEST(Cutover, RedirectsTheWaitersOfAHotRow) {
  CutoverCluster cluster;
  ClientGroup clients(cluster);
  // FOR UPDATE keeps the lock until the commit is durable, so the clients queue.
  const std::string deposit =
      "SELECT 1 FROM accounts WHERE id = 0 FOR UPDATE;" + make_deposit(cluster.accounts[0]);
  for (int count = 0; count < 500; ++count) {
    clients.start_client([&] { return deposit; },
                         [&](const TextRows&) { ++clients.deposit_count; });
  }
  verify_move_of_hot_shard(cluster, clients);
}

// These updates release their lock early, so the shard takes about 90,000 of them per second.
TEST(Cutover, MovesAShardUnderAutocommitUpdatesOfAHotRow) {
  CutoverCluster cluster;
  ClientGroup clients(cluster);
  for (int count = 0; count < 500; ++count) clients.start_depositor(cluster.accounts[0]);
  verify_move_of_hot_shard(cluster, clients);
}

// The shard always has an open transaction, which lasts longer than the appointment takes.
TEST(Cutover, LengthensTheDrainForSlowTransactions) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  const auto move = cluster.start_move(account.shard_id);
  while (!move->has_value()) {
    ASSERT_LT(cluster.simulator.get_elapsed_time(), 25s);
    ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(account)), "");
    cluster.simulator.run_for(130ms);
    ASSERT_EQ(cluster.run_query(client, "COMMIT"), "");
  }
  EXPECT_EQ(*move, "");
}

// The idle transaction is too large to migrate.
TEST(Cutover, WaitsForAnOpenTransactionWithoutPausingOthersAndFinallyAbortsIt) {
  for (const bool is_committed : {true, false}) {
    CutoverCluster cluster;
    const Account& account = cluster.accounts[0];
    const Account& neighbor = *std::ranges::find(
        cluster.accounts.begin() + 1, cluster.accounts.end(), account.shard_id, &Account::shard_id);
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(account)), "");
    ASSERT_EQ(cluster.run_query(
                  client, fmt::format("UPDATE accounts SET note = repeat('x', {}) WHERE id = {}",
                                      2 << 20, account.id)),
              "");
    cluster.simulator.run_for(1s);
    ClientGroup clients(cluster);
    clients.start_client([&] { return make_deposit(neighbor); }, [](const TextRows&) {}, 50ms);
    const auto move = cluster.start_move(account.shard_id);
    cluster.simulator.run_for(20s);
    EXPECT_FALSE(move->has_value());
    EXPECT_LT(clients.longest_latency, 20ms);
    if (!is_committed) cluster.simulator.run_for(15s);
    EXPECT_EQ(cluster.run_query(client, "COMMIT"), is_committed ? "" : "error 40001");
    EXPECT_EQ(cluster.wait_for_reply(move), "");
    clients.stop_clients();
    EXPECT_THAT(clients.errors, IsEmpty());
    EXPECT_LT(clients.longest_latency, 600ms);
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), is_committed ? "1" : "0");
  }
}

TEST(Cutover, MigratesAnIdleTransactionWithoutPausingOthers) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  const Account& neighbor = *std::ranges::find(cluster.accounts.begin() + 1, cluster.accounts.end(),
                                               account.shard_id, &Account::shard_id);
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(account)), "");
  cluster.simulator.run_for(1s);
  ClientGroup clients(cluster);
  clients.start_client([&] { return make_deposit(neighbor); }, [](const TextRows&) {}, 50ms);
  const auto move = cluster.start_move(account.shard_id);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(*move, "");
  // The transaction outlasts the timeout after which a move aborts those that cannot migrate.
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
  clients.stop_clients();
  EXPECT_THAT(clients.errors, IsEmpty());
  EXPECT_LT(clients.longest_latency, 600ms);
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), "1");
}

// A repetition of the second statement would release its rows, and the third one would overtake it.
TEST(Cutover, KeepsTheOrderOfRowLockWaits) {
  for (const uint64_t seed : list_seeds(4)) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    CutoverCluster cluster(seed);
    const ShardId shard_id = cluster.accounts[0].shard_id;
    std::vector<int> ids;
    for (const Account& account : cluster.accounts) {
      if (account.shard_id == shard_id && ids.size() < 3) ids.push_back(account.id);
    }
    ASSERT_EQ(ids.size(), 3);
    const auto make_update = [](std::string_view note, std::initializer_list<int> row_ids) {
      return fmt::format("UPDATE accounts SET note = note || '{}' WHERE id IN ({});", note,
                         fmt::join(row_ids, ", "));
    };
    SqlClient& holder = open_client(cluster);
    ASSERT_EQ(cluster.run_query(holder, "BEGIN;" + make_update("a", {ids[2]})), "");
    const auto batch =
        cluster.start_query(open_client(cluster, 1), make_update("b", {ids[0], ids[1], ids[2]}));
    cluster.simulator.run_for(100ms);
    const auto waiter = cluster.start_query(open_client(cluster), make_update("c", {ids[0]}));
    const auto move = cluster.start_move(shard_id);
    cluster.simulator.run_for(10s);
    EXPECT_EQ(*waiter, std::nullopt);
    EXPECT_EQ(cluster.run_query(holder, "COMMIT"), "");
    for (const auto& reply : {batch, waiter, move}) EXPECT_EQ(cluster.wait_for_reply(reply), "");
    EXPECT_EQ(cluster.run_with_retries(
                  "SELECT string_agg(note, ' ' ORDER BY id) FROM accounts WHERE note <> ''"),
              "bc b ab");
  }
}

TEST(Cutover, ReplicaCountChangesCauseNoClientError) {
  CutoverCluster cluster;
  ClientGroup clients(cluster);
  int commit_count = 0;
  clients.start_client([&] { return make_deposit(cluster.accounts[commit_count % 64]); },
                       [&](const TextRows&) { ++commit_count; }, 2ms);
  SqlClient& client = open_client(cluster);
  for (const int count : {4, 1, 3}) {
    ASSERT_EQ(cluster.run_query(client, fmt::format("SELECT tessera_set_replica_count({})", count)),
              "");
    EXPECT_EQ(
        cluster.run_query(client,
                          "SELECT string_agg(DISTINCT cardinality(replica_workers::text[])::text, "
                          "' ') FROM tessera_shards"),
        std::to_string(count));
  }
  EXPECT_EQ(cluster.run_query(client, "SELECT tessera_set_replica_count(5)"), "error 55000");
  clients.stop_clients();
  EXPECT_THAT(clients.errors, IsEmpty());
  cluster.accounts[0].primary->crash_process();
  EXPECT_EQ(cluster.run_with_retries("SELECT sum(balance) FROM accounts"),
            std::to_string(commit_count));
}

TEST(Cutover, MovesAShardBetweenTheStatementsOfALargeBatch) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(
                client,
                fmt::format("BEGIN; UPDATE accounts SET note = repeat('x', 2000000) WHERE id = {}",
                            account.id)),
            "");
  ASSERT_EQ(cluster.run_query(client, "SAVEPOINT batch"), "");
  const auto move = cluster.start_move(account.shard_id);
  int statement_count = 0;
  for (; !move->has_value(); ++statement_count) {
    ASSERT_LT(cluster.simulator.get_elapsed_time(), 25s);
    ASSERT_EQ(cluster.run_query(client, fmt::format("INSERT INTO accounts VALUES ({}, 1, '')",
                                                    1000 + statement_count)),
              "");
    cluster.simulator.run_for(5ms);
  }
  EXPECT_EQ(*move, "");
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
  EXPECT_EQ(cluster.run_query(client, "SELECT sum(balance + length(note)) FROM accounts"),
            std::to_string(statement_count + 2000000));
}

// The cluster has more shards than return to a worker at a time.
class Failback : public testing::Test, public ScenarioCluster {
 protected:
  explicit Failback(SpillOptions spill = kNoMigration)
      : ScenarioCluster({.shard_count = 256, .spill = spill}) {
    for (const Account& account : accounts) {
      if (account.primary == &worker) worker_accounts.emplace(account.shard_id, &account);
    }
    EXPECT_EQ(
        run_with_retries(R"(CREATE TABLE counters (id bigint PRIMARY KEY, total bigint NOT NULL);
        SELECT create_distributed_table('counters', 'id');
        ALTER TABLE counters ALTER COLUMN total SET (escrow = true);
        INSERT INTO counters SELECT id, 0 FROM accounts)"),
        "");
    initial_primary_count = count_primaries();
    worker.crash_process();
    simulator.run_for(2s);
  }

  static std::string make_increment(const Account& account) {
    return fmt::format("UPDATE counters SET total = total + 1 WHERE id = {};", account.id);
  }

  int count_primaries() {
    return std::stoi(run_with_retries(fmt::format(
        "SELECT count(*) FROM tessera_shards WHERE primary_worker = '{}'", worker.get_name())));
  }

  void restart_worker_under_load() {
    worker.restart_process();
    // Keeps the worker's move capacity at that of a loaded one.
    for (int count = 0; count < 10; ++count) {
      run_with_retries("SELECT count(*) FROM accounts");
      simulator.run_for(1s);
    }
  }

  void verify_consecutive_transactions(bool uses_escrow);

  SimulatedProcess& worker = *accounts[0].primary;
  std::map<ShardId, const Account*> worker_accounts;
  int initial_primary_count = 0;
};

TEST_F(Failback, NeitherAbortsALongTransactionNorDelaysOtherShards) {
  SqlClient& client = open_client(*this);
  ASSERT_GT(worker_accounts.size(), 16);
  ASSERT_EQ(run_query(client, "BEGIN"), "");
  for (const auto& [shard_id, account] : worker_accounts) {
    ASSERT_EQ(run_query(client, make_deposit(*account) + make_increment(*account)), "");
  }
  restart_worker_under_load();
  EXPECT_EQ(count_primaries(), initial_primary_count - std::ssize(worker_accounts));
  simulator.run_for(60s);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  simulator.run_for(1s);
  EXPECT_EQ(count_primaries(), initial_primary_count);
}

class MigratingFailback : public Failback {
 protected:
  MigratingFailback() : Failback(SpillOptions()) {}
};

TEST_F(MigratingFailback, MigratesALongTransactionOnManyShards) {
  SqlClient& client = open_client(*this);
  ASSERT_GT(worker_accounts.size(), 16);
  ASSERT_EQ(run_query(client, "BEGIN"), "");
  for (const auto& [shard_id, account] : worker_accounts) {
    ASSERT_EQ(run_query(client, make_deposit(*account)), "");
  }
  restart_worker_under_load();
  EXPECT_EQ(count_primaries(), initial_primary_count);
  simulator.run_for(60s);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(run_query(client, "SELECT sum(balance) FROM accounts"),
            std::to_string(worker_accounts.size()));
}

// Whenever a long transaction ends, an old one that has waited for it is still open, and the next
// long one starts.
void Failback::verify_consecutive_transactions(bool uses_escrow) {
  SqlClient& client = open_client(*this);
  SqlClient& waiter = open_client(*this);
  const Account& account = *worker_accounts.begin()->second;
  const std::string increment = uses_escrow ? make_increment(account) : "";
  const std::string deposits = "UPDATE accounts SET balance = balance + 1;" + increment;
  ASSERT_EQ(run_query(client, "BEGIN;" + deposits), "");
  worker.restart_process();
  for (int count = 0; count < 4; ++count) {
    const std::string insert = fmt::format(
        "INSERT INTO accounts SELECT id, 0, '' FROM generate_series({0}000, {0}999) AS id",
        count + 1);
    ASSERT_EQ(run_query(waiter, fmt::format("BEGIN;{}{}", increment, insert)), "");
    const Reply waiter_reply = start_query(waiter, make_deposit(account));
    simulator.run_for(4s);
    ASSERT_EQ(run_query(client, "COMMIT"), "");
    const Reply reply = start_query(client, "BEGIN;" + deposits);
    ASSERT_EQ(wait_for_reply(waiter_reply), "");
    simulator.run_for(10ms);
    ASSERT_EQ(run_query(waiter, "COMMIT"), "");
    ASSERT_EQ(wait_for_reply(reply), "");
  }
  EXPECT_EQ(count_primaries(), initial_primary_count);
}

TEST_F(Failback, SucceedsBetweenConsecutiveLongTransactions) {
  verify_consecutive_transactions(/*uses_escrow=*/true);
}

TEST_F(MigratingFailback, SucceedsBetweenConsecutiveLongTransactionsWithoutEscrow) {
  verify_consecutive_transactions(/*uses_escrow=*/false);
}

TEST(Cutover, FailbackSucceedsBesideOverlappingTransactionsOfOneSecond) {
  CutoverCluster cluster;
  const Account& first = cluster.accounts[0];
  first.primary->crash_process();
  cluster.simulator.run_for(2s);
  ClientGroup clients(cluster);
  for (const Account& account : cluster.accounts) {
    if (account.shard_id != first.shard_id) continue;
    clients.start_client(
        [&] { return "BEGIN;" + make_deposit(account) + "SELECT pg_sleep(1); COMMIT"; },
        [](const TextRows&) {});
    cluster.simulator.run_for(130ms);
  }
  first.primary->restart_process();
  cluster.simulator.run_for(15s);
  EXPECT_EQ(cluster.run_with_retries(fmt::format(
                "SELECT primary_worker FROM tessera_shards WHERE shard_id = {}", first.shard_id)),
            first.primary->get_name());
  clients.stop_clients();
  EXPECT_THAT(clients.errors, IsEmpty());
  EXPECT_LT(clients.longest_latency, 1s + 2s);
}

// Starts moves of all shards, and runs `start_transactions` just before their drains of 1.4 s
// start. Expects those drains to succeed if `end_transactions` runs during them.
void verify_long_drains(CutoverCluster& cluster, const std::function<void()>& start_transactions,
                        const std::function<void()>& end_transactions) {
  SqlClient& blocker = open_client(cluster);
  ASSERT_EQ(cluster.run_query(blocker, "BEGIN; UPDATE accounts SET note = '' WHERE id > 8"), "");
  cluster.simulator.run_for(2s);
  std::map<ShardId, ScenarioCluster::Reply> moves;
  for (const Account& account : cluster.accounts) {
    if (moves.contains(account.shard_id)) continue;
    moves[account.shard_id] = ScenarioCluster::start_query(
        open_client(cluster), fmt::format("SELECT tessera_move_shard({}, '{}')", account.shard_id,
                                          account.followers[0]->get_name()));
  }
  cluster.simulator.run_for(10s);
  for (const auto& [shard_id, move] : moves) ASSERT_EQ(*move, std::nullopt);
  start_transactions();
  ASSERT_EQ(cluster.run_query(blocker, "ROLLBACK"), "");
  cluster.simulator.run_for(300ms);
  const Duration start_time = cluster.simulator.get_elapsed_time();
  end_transactions();
  for (const auto& [shard_id, move] : moves) EXPECT_EQ(cluster.wait_for_reply(move), "");
  EXPECT_LT(cluster.simulator.get_elapsed_time() - start_time, 500ms);
}

// The commit needs the lock's shard, whose drain waits for the release after that commit.
TEST(Cutover, DrainAdmitsTheCommitOfASessionThatHoldsALock) {
  CutoverCluster cluster(/*seed=*/1, /*loop_count=*/1, kNoMigration);
  SqlClient& client = open_client(cluster);
  verify_long_drains(
      cluster, [&] { EXPECT_EQ(cluster.run_query(client, "SELECT pg_advisory_lock(72)"), ""); },
      [&] {
        EXPECT_EQ(cluster.run_query(client, make_deposit(cluster.accounts[0])), "");
        EXPECT_EQ(cluster.run_query(client, "SELECT pg_advisory_unlock(72)"), "t");
      });
}

// Each drain waits for a transaction that needs the other shard next.
TEST(Cutover, DrainsOfTwoShardsDoNotWaitForEachOther) {
  CutoverCluster cluster(/*seed=*/1, /*loop_count=*/1, kNoMigration);
  const std::array accounts{cluster.accounts[0], cluster.find_remote_account(cluster.accounts[0])};
  const std::array clients{&open_client(cluster), &open_client(cluster)};
  const auto make_lock_query = [](const Account& account) {
    return fmt::format("SELECT balance FROM accounts WHERE id = {} FOR SHARE;", account.id);
  };
  verify_long_drains(
      cluster,
      [&] {
        for (const int index : {0, 1})
          EXPECT_EQ(cluster.run_query(*clients[index], "BEGIN;" + make_lock_query(accounts[index])),
                    "0");
      },
      [&] {
        for (const int index : {0, 1})
          EXPECT_EQ(
              cluster.run_query(*clients[index], make_lock_query(accounts[1 - index]) + "COMMIT"),
              "0");
      });
}

// The coordinator still has the old map when it checks the reads before reporting 23505.
TEST(Cutover, SerializableUniqueViolationSurvivesTheMoveOfAReadShard) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client,
                              "BEGIN ISOLATION LEVEL SERIALIZABLE;" + make_balance_query(account)),
            "0");
  for (SimulatedProcess* process : cluster.list_processes())
    cluster.simulator.block_link(*process, cluster.coordinators[0].process);
  ASSERT_EQ(cluster.wait_for_reply(cluster.start_move(account.shard_id, *account.followers[0])),
            "");
  cluster.simulator.heal_partitions();
  for (SimulatedProcess* controller : cluster.controllers)
    cluster.simulator.block_link(*controller, cluster.coordinators[0].process);
  cluster.simulator.schedule_event(100ms, [&] { cluster.simulator.heal_partitions(); });
  EXPECT_EQ(cluster.run_query(client, fmt::format("INSERT INTO accounts VALUES ({}, 0, '')",
                                                  cluster.find_remote_account(account).id)),
            "error 23505");
}

// DROP TABLE makes the reader transfer its ACCESS SHARE lock to a shard, which refuses that because
// it is drained. The reader's commit does not need that shard.
TEST(Cutover, CommitIgnoresALockTransferThatADrainHasRefused) {
  for (ShardId shard_id = 0; shard_id < 8; ++shard_id) {
    CutoverCluster cluster;
    const Account& account = *std::ranges::find_if(
        cluster.accounts, [&](const Account& other) { return other.shard_id != shard_id; });
    SqlClient& reader = open_client(cluster);
    SqlClient& locker = open_client(cluster);
    ASSERT_EQ(cluster.run_query(reader, "CREATE TABLE notes (id int); CREATE TABLE tags (id int)"),
              "");
    ASSERT_EQ(cluster.run_query(
                  reader, "BEGIN;" + make_deposit(account) + "SELECT count(*) FROM notes, tags"),
              "0");
    const auto move = cluster.start_move(shard_id);
    cluster.pause_controllers_when_drained();
    const auto lock = ScenarioCluster::start_query(locker, "BEGIN; DROP TABLE notes, tags; COMMIT");
    cluster.simulator.run_for(300ms);
    const auto commit = ScenarioCluster::start_query(reader, "COMMIT");
    cluster.simulator.run_for(50ms);
    EXPECT_EQ(*commit, "");
    cluster.heal_cluster();
    EXPECT_EQ(cluster.wait_for_reply(commit), "");
    EXPECT_EQ(cluster.wait_for_reply(lock), "");
    EXPECT_EQ(cluster.wait_for_reply(move), "");
  }
}

TEST(Cutover, KeepsOldSnapshotsAndVerdicts) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& reader = open_client(cluster);
  SqlClient& writer = open_client(cluster);
  ASSERT_EQ(cluster.run_query(
                reader, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account)),
            "0");
  const std::string id = cluster.run_query(
      writer, "BEGIN;" + make_deposit(account) + "SELECT pg_current_xact_id(); COMMIT");
  for (int count = 0; count < 3; ++count) {
    cluster.move_shard(account.shard_id);
    ASSERT_EQ(cluster.run_query(writer, make_deposit(account)), "");
  }
  EXPECT_EQ(cluster.run_query(reader, make_balance_query(account)), "0");
  EXPECT_EQ(cluster.run_query(reader, "SELECT sum(balance) FROM accounts"), "0");
  EXPECT_EQ(cluster.run_query(writer, fmt::format("SELECT pg_xact_status('{}')", id)), "committed");
}

// The commit request is held up, so the transaction stays prepared on the moving shard.
TEST(Cutover, SecondPhaseFindsTheNewPrimary) {
  CutoverCluster cluster;
  const Account& account = cluster.accounts[0];
  const Account& home = *std::ranges::find_if(cluster.accounts, [&](const Account& other) {
    return other.primary != account.primary && other.primary != account.followers[0];
  });
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(home) + make_deposit(account)), "");
  cluster.simulator.block_link(cluster.coordinators[0].process, *home.primary);
  const auto commit = ScenarioCluster::start_query(client, "COMMIT");
  ASSERT_EQ(cluster.wait_for_reply(cluster.start_move(account.shard_id, *account.followers[0])),
            "");
  ASSERT_FALSE(commit->has_value());
  const auto deposit = ScenarioCluster::start_query(open_client(cluster, 1), make_deposit(account));
  cluster.simulator.run_for(10ms);
  ASSERT_FALSE(deposit->has_value());
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(15ms);
  EXPECT_EQ(*commit, "");
  EXPECT_EQ(*deposit, "");
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), "2");
}

TEST(Cutover, CoordinatorPausedAcrossSeveralMovesUsesNoOldCopy) {
  // After an even number of moves, the old primary has the shard again, in a later epoch.
  for (const int move_count : {2, 3}) {
    CutoverCluster cluster;
    const Account& account = cluster.accounts[0];
    SqlClient& reader = open_client(cluster);
    SqlClient& writer = open_client(cluster);
    ASSERT_EQ(cluster.run_query(reader, make_balance_query(account)), "0");
    ASSERT_EQ(cluster.run_query(writer, make_deposit(account)), "");
    SimulatedProcess& coordinator = cluster.coordinators[0].process;
    coordinator.pause_process();
    for (int count = 0; count < move_count; ++count) {
      cluster.move_shard(account.shard_id);
      ASSERT_EQ(cluster.run_with_retries(make_deposit(account)), "");
    }
    for (SimulatedProcess* controller : cluster.controllers) {
      cluster.simulator.block_link(*controller, coordinator);
    }
    cluster.simulator.schedule_event(500ms, [&] { cluster.simulator.heal_partitions(); });
    coordinator.resume_process();
    cluster.simulator.run_for(1ms);
    const auto balance = ScenarioCluster::start_query(reader, make_balance_query(account));
    EXPECT_EQ(cluster.run_query(writer, make_deposit(account)), "");
    EXPECT_GE(std::stoi(cluster.wait_for_reply(balance)), 1 + move_count);
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)),
              std::to_string(2 + move_count));
  }
}

constexpr char kInsertLargeRows[] =
    "INSERT INTO accounts SELECT id, 1, repeat('x', 20000) FROM generate_series(100, 899) AS id";

// Each worker has several batches left when the client stops reading. The first round deletes
// the copies that the scan reads, and the second one replaces them.
TEST(Cutover, SuspendedScanSurvivesTheDeletionAndReturnOfItsShards) {
  for (const int round_count : {1, 2}) {
    CutoverCluster cluster;
    ASSERT_EQ(cluster.run_with_retries(kInsertLargeRows), "");
    SqlClient& client = open_client(cluster);
    client.block_output_for(24h);
    TextRows rows;
    const auto store_rows = [](Task<TextRows> query, TextRows& result) -> Task<> {
      try {
        result = co_await query;
      } catch (const SqlError& error) {
        ADD_FAILURE() << error.message;
      }
    };
    client.get_loop().spawn_task(
        store_rows(client.execute_query("SELECT id, balance, note FROM accounts"), rows));
    cluster.simulator.run_for(100ms);
    for (int round = 0; round < round_count; ++round) {
      for (ShardId shard_id = 0; shard_id < 8; ++shard_id) cluster.move_shard(shard_id);
      ASSERT_EQ(cluster.run_with_retries("DELETE FROM accounts WHERE id % 2 = 1"), "");
    }
    ASSERT_THAT(rows, IsEmpty());
    client.block_output_for(0s);
    cluster.simulator.run_for(1s);
    std::set<int> ids;
    for (const auto& row : rows) ids.insert(std::stoi(row[0]));
    EXPECT_EQ(rows.size(), 864);
    EXPECT_EQ(ids.size(), rows.size());
    EXPECT_THAT(find_leaks(cluster, cluster.monitor), IsEmpty());
  }
}

// Both parts of the statement are refused, so for a moment the transaction has no participant.
TEST(Cutover, AutocommitInsertIntoTwoMovingShardsIsAtomic) {
  CutoverCluster cluster;
  const Account& first = cluster.accounts[0];
  const Account& second = cluster.find_remote_account(first);
  SqlClient& client = open_client(cluster);
  const std::string insert =
      fmt::format("INSERT INTO accounts VALUES ({}, 1, ''), ({}, 1, '')", first.id, second.id);
  ASSERT_EQ(cluster.run_query(client, insert), "error 23505");
  ASSERT_EQ(cluster.run_with_retries("DELETE FROM accounts"), "");
  // The requests follow a round of the timestamp quorum, and then stay in flight during the moves.
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  bool has_sent_write = false;
  cluster.tap.add_listener([&](const TappedFrame& tapped) {
    const auto request = tapped.parse_request<proto::ExecuteRequest>();
    has_sent_write |= &tapped.source == &coordinator && request && request->has_locking() &&
                      request->relation_id() >= kFirstUserRelationId;
  });
  const auto reply = ScenarioCluster::start_query(client, insert);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return has_sent_write; }));
  cluster.simulator.isolate_process(coordinator);
  for (const Account* account : {&first, &second}) {
    ASSERT_EQ(cluster.wait_for_reply(cluster.start_move(account->shard_id, *account->followers[0])),
              "");
  }
  int refusal_count = 0;
  cluster.tap.add_listener([&](const TappedFrame& tapped) {
    if (&tapped.target == &coordinator && tapped.frame.header.type == FrameType::kError)
      ++refusal_count;
  });
  for (const Account* account : {&first, &second})
    cluster.simulator.unblock_link(coordinator, *account->primary);
  cluster.simulator.run_for(50ms);
  ASSERT_EQ(refusal_count, 2);
  cluster.simulator.heal_partitions();
  EXPECT_EQ(cluster.wait_for_reply(reply), "");
  EXPECT_EQ(cluster.run_with_retries("SELECT count(*) FROM accounts"), "2");
}

// The statement has several chunks in flight, each for all shards.
TEST(Cutover, PipelinedInsertStartsDuringADrain) {
  for (const uint64_t seed : list_seeds(3)) {
    CutoverCluster cluster(seed);
    const Account& account = cluster.accounts[0];
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(client, make_balance_query(account)), "0");
    const auto move = cluster.start_move(account.shard_id);
    cluster.pause_controllers_when_drained();
    const auto insert = ScenarioCluster::start_query(client, kInsertLargeRows);
    cluster.simulator.run_for(100ms);
    ASSERT_FALSE(insert->has_value());
    cluster.heal_cluster();
    EXPECT_EQ(cluster.wait_for_reply(insert), "");
    EXPECT_EQ(cluster.wait_for_reply(move), "");
    EXPECT_EQ(cluster.run_with_retries("SELECT sum(balance) FROM accounts"), "800");
  }
}

}  // namespace
}  // namespace tessera
