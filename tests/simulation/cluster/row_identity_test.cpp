// Statements with old snapshots follow their rows through the version headers.
// TESSERA_FIRST_SEED and TESSERA_SEED_COUNT select the seeds.

#include <gtest/gtest.h>

#include <map>

#include "simulation/cluster/scenario_cluster.h"
#include "simulation/environment.h"
#include "simulation/model/random_source.h"

namespace tessera {
namespace {

constexpr int kRowCount = 6;
constexpr int kKeyCount = 9;

struct Seat {
  // Identifies an initial row. It is -1 for later ones.
  int label = -1;
  bool has_update_lock_write = false;
  int update_count = 0;
  // The first subtransaction of the open transaction that has locked the row.
  std::optional<int> locker_id{};
  // Whether PostgreSQL has a MultiXact of that subtransaction and another one.
  bool has_multixact = false;
};
// By primary key.
using Seats = std::map<int, Seat>;

// Returns a statement, and applies it to `seats`.
std::string draw_write(model::RandomSource& random, Seats& seats, int subtransaction_id) {
  const int key = random.draw_below(kKeyCount);
  const int other_key = random.draw_below(kKeyCount);
  if (seats.try_emplace(key).second)
    return fmt::format("INSERT INTO seats VALUES ({}, -1, 0)", key);
  if (!seats.contains(other_key)) {
    seats[other_key] = seats.extract(key).mapped();
    seats[other_key].has_update_lock_write = true;
    ++seats[other_key].update_count;
    return fmt::format("UPDATE seats SET id = {} WHERE id = {}", other_key, key);
  }
  if (random.draw_boolean(25)) {
    seats.erase(key);
    return fmt::format("DELETE FROM seats WHERE id = {}", key);
  }
  const bool takes_update_lock = random.draw_boolean(25);
  auto& seat = seats[key];
  if (!seat.locker_id) seat.locker_id = subtransaction_id;
  seat.has_multixact |= seat.locker_id != subtransaction_id;
  seat.has_update_lock_write |=
      takes_update_lock && (!seat.has_multixact || seat.update_count == 0);
  ++seat.update_count;
  return fmt::format(
      "SELECT '' FROM seats WHERE id = {0} FOR {1}; UPDATE seats SET price = price + 1 WHERE id = "
      "{0}",
      key, takes_update_lock ? "UPDATE" : "SHARE");
}

void roll_back_seats(Seats& seats, Seats saved_seats) {
  for (auto& [key, saved] : saved_seats) {
    const bool is_written = !seats.contains(key) || seats[key].label != saved.label ||
                            seats[key].update_count != saved.update_count;
    saved.has_multixact |= saved.locker_id && (is_written || seats[key].has_multixact);
  }
  seats = std::move(saved_seats);
}

// Returns a transaction with nested savepoints, and applies it to `seats`.
std::string draw_transaction(model::RandomSource& random, Seats& seats) {
  std::string text = "BEGIN;";
  for (auto& [key, seat] : seats) {
    seat.locker_id.reset();
    seat.has_multixact = false;
  }
  // Each has its subtransaction id.
  std::vector<std::pair<int, Seats>> savepoints;
  for (int count = random.draw_below(20); count > 0; --count) {
    if (random.draw_boolean(20)) {
      savepoints.emplace_back(count, seats);
      text += "SAVEPOINT s;";
    }
    text += draw_write(random, seats, savepoints.empty() ? 0 : savepoints.back().first) + ";";
    if (savepoints.empty() || !random.draw_boolean(30)) continue;
    if (random.draw_boolean(60)) {
      roll_back_seats(seats, savepoints.back().second);
      text += "ROLLBACK TO s;";
    }
    savepoints.pop_back();
    text += "RELEASE s;";
  }
  return text + "COMMIT";
}

class SeatCluster : public ScenarioCluster {
 public:
  SeatCluster(const ClusterShape& cluster_shape, uint64_t seed)
      : ScenarioCluster(cluster_shape, seed) {
    EXPECT_EQ(run_query(writer, fmt::format(R"(
        CREATE TABLE seats (id int, label int, price int, owner int DEFAULT {},
                            PRIMARY KEY (owner, id));
        SELECT create_distributed_table('seats', 'owner'))",
                                            owner.id)),
              "");
    for (int key = 0; key < kRowCount; ++key) {
      seats[key].label = key;
      EXPECT_EQ(run_query(writer, fmt::format("INSERT INTO seats VALUES ({0}, {0}, 0)", key)), "");
    }
    run_query(checker, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE seats; SAVEPOINT s");
    run_query(follower, "BEGIN");
    for (int label = 0; label < kRowCount; ++label) {
      run_query(
          follower,
          fmt::format("DECLARE c{0} CURSOR FOR SELECT id FROM seats WHERE label = {0} FOR SHARE",
                      label));
    }
  }

  void check_row(int label) {
    SCOPED_TRACE(fmt::format("label {}", label));
    const auto row =
        std::ranges::find(seats, label, [](const auto& entry) { return entry.second.label; });
    const bool is_deleted = row == seats.end();
    EXPECT_EQ(run_query(follower, fmt::format("FETCH c{}", label)),
              is_deleted ? "" : std::to_string(row->first));
    EXPECT_EQ(
        run_query(checker,
                  fmt::format("SELECT label FROM seats WHERE id = {} FOR KEY SHARE", label)),
        is_deleted || row->second.has_update_lock_write ? "error 40001" : std::to_string(label));
    EXPECT_EQ(run_query(checker, "ROLLBACK TO s"), "");
  }

  // DECLARE takes its table lock on shard 0, so the rows are on a shard with another primary.
  const Account& owner = find_remote_account(*std::ranges::find(accounts, 0, &Account::shard_id));
  SqlClient& writer = open_client(*this);
  SqlClient& checker = open_client(*this, 1);
  SqlClient& follower = open_client(*this, 1);
  Seats seats;
};

// `change_primary` runs between the commits and the locks. Even seeds spill every row.
void verify_histories(const std::function<void(SeatCluster&)>& change_primary) {
  for (const uint64_t seed : list_seeds(10)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ClusterShape shape{.shard_count = 2};
    shape.worker_count = 4;
    // A move then copies the store instead of replaying the log.
    shape.retained_entry_bytes = 0;
    if (seed % 2 == 0) shape.spill = {.shard_memory_size = 1, .batch_row_count = 2};
    SeatCluster cluster(shape, seed);
    model::RandomSource random(seed);
    for (int count = 0; count < 2; ++count) {
      const std::string text = draw_transaction(random, cluster.seats);
      ASSERT_EQ(cluster.run_query(cluster.writer, text), "") << text;
    }
    change_primary(cluster);
    for (int label = 0; label < kRowCount; ++label) cluster.check_row(label);
  }
}

TEST(RowIdentity, IsKnownToTheWritingPrimary) {
  verify_histories([](SeatCluster&) {});
}

TEST(RowIdentity, RollbackRestoresASpilledSuccessor) {
  SeatCluster cluster({.spill = {.shard_memory_size = 1, .batch_row_count = 2}}, /*seed=*/1);
  ASSERT_EQ(cluster.run_query(cluster.writer, R"(BEGIN; UPDATE seats SET id = id + 10;
      SAVEPOINT s; UPDATE seats SET id = id + 10; UPDATE seats SET price = 1;
      ROLLBACK TO s; COMMIT)"),
            "");
  EXPECT_EQ(cluster.run_query(cluster.follower, "FETCH c1"), "11");
}

TEST(RowIdentity, SpilledUpdateCorrectsItsPredictedLock) {
  SeatCluster cluster({.spill = {.shard_memory_size = 1, .batch_row_count = 2}}, /*seed=*/1);
  ASSERT_EQ(cluster.run_query(cluster.writer, "CREATE SEQUENCE numbers"), "");
  ASSERT_EQ(
      cluster.run_query(cluster.writer, "UPDATE seats SET id = greatest(id, -nextval('numbers'))"),
      "");
  cluster.check_row(/*label=*/1);
}

TEST(RowIdentity, SpillKeepsTheSubtransactionOfALock) {
  SeatCluster cluster({.spill = {.shard_memory_size = 1, .batch_row_count = 2}}, /*seed=*/1);
  ASSERT_EQ(cluster.run_query(cluster.writer, "BEGIN; UPDATE seats SET price = 1"), "");
  cluster.run_query(cluster.writer, "SELECT id FROM seats FOR UPDATE");
  ASSERT_EQ(cluster.run_query(cluster.writer, R"(UPDATE seats SET price = 2 WHERE id = 1;
      SAVEPOINT s; UPDATE seats SET price = 3; COMMIT)"),
            "");
  cluster.seats[1].has_update_lock_write = true;
  for (int label = 0; label < kRowCount; ++label) cluster.check_row(label);
}

TEST(RowIdentity, SurvivesAFailover) {
  verify_histories([](SeatCluster& cluster) {
    cluster.owner.primary->crash_process();
    cluster.simulator.run_for(2s);
  });
}

TEST(RowIdentity, SurvivesAShardCopy) {
  verify_histories([](SeatCluster& cluster) {
    const ScenarioCluster::Account& account = cluster.owner;
    const auto spare = std::ranges::find_if(cluster.workers, [&](auto& worker) {
      return &worker.process != account.primary &&
             std::ranges::count(account.followers, &worker.process) == 0;
    });
    const std::string name = spare->process.get_name();
    cluster.run_query(cluster.writer,
                      fmt::format("SELECT tessera_move_shard({}, '{}')", account.shard_id, name));
    EXPECT_EQ(cluster.run_query(cluster.writer,
                                "SELECT primary_worker FROM tessera_shards WHERE shard_id > 0"),
              name);
  });
}

}  // namespace
}  // namespace tessera
