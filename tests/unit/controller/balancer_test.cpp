#include "controller/balancer.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "controller/move_creation.h"
#include "controller/placement.h"
#include "simulation/environment.h"

namespace tessera {
namespace {

using ShardWeight = double (*)(const BalancerShard&);

double get_unit_weight(const BalancerShard& /*shard*/) { return 1; }
double get_size(const BalancerShard& shard) { return static_cast<double>(shard.load.size_bytes); }
double get_write_rate(const BalancerShard& shard) { return shard.load.writes_per_second; }

// Worker ids start at 1.
struct Model {
  Model(size_t old_worker_count, size_t worker_count, size_t zone_count = 1,
        uint32_t shard_count = 2048) {
    std::vector<NodeInfo> old_workers;
    for (NodeId id = 1; id <= worker_count; ++id) {
      workers.push_back({.id = id, .zone = std::to_string(id % zone_count)});
      if (id > old_worker_count) continue;
      old_workers.push_back(
          {.id = id, .name = fmt::format("{:04}", id), .zone = workers.back().zone});
    }
    for (std::vector<NodeId>& replicas : place_shards(old_workers, shard_count, 3)) {
      shards.push_back({.replicas = std::move(replicas)});
    }
  }

  // Sizes vary by a factor of 3, and request rates follow Zipf's law.
  void add_uneven_load(uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<double> ranks(shards.size());
    std::iota(ranks.begin(), ranks.end(), 10);
    std::ranges::shuffle(ranks, random);
    for (size_t index = 0; index < shards.size(); ++index) {
      shards[index].load = {.size_bytes = (100 + random() % 200) << 20,
                            .reads_per_second = 5000 / ranks[index],
                            .writes_per_second = 10000 / ranks[index]};
    }
  }

  // Returns the number of replicas that are copied.
  size_t rebalance_shards() {
    Balancer balancer(workers, shards);
    size_t copy_count = 0;
    for (const proto::ShardMove& move : plan_rebalance(balancer)) {
      std::vector<NodeId>& replicas = shards[move.shard_id()].replicas;
      copy_count += std::ranges::count_if(
          move.new_replicas(), [&](NodeId id) { return std::ranges::count(replicas, id) == 0; });
      replicas.assign(move.new_replicas().begin(), move.new_replicas().end());
    }
    return copy_count;
  }

  // Returns the largest relative deviation of a worker from the mean, for primaries and replicas.
  [[nodiscard]] double compute_deviation(ShardWeight get_weight) const {
    double deviation = 0;
    for (const size_t counted_replica_count : {1, 3}) {
      std::vector<double> totals(workers.size());
      for (const BalancerShard& shard : shards) {
        for (size_t index = 0; index < counted_replica_count; ++index) {
          totals[shard.replicas[index] - 1] += get_weight(shard);
        }
      }
      const double mean =
          std::reduce(totals.begin(), totals.end()) / static_cast<double>(totals.size());
      for (const double total : totals) deviation = std::max(deviation, std::abs(total / mean - 1));
    }
    return deviation;
  }

  [[nodiscard]] size_t count_zones(const std::vector<NodeId>& replicas) const {
    std::set<std::string> zones;
    for (const NodeId id : replicas) zones.insert(workers[id - 1].zone);
    return zones.size();
  }

  std::vector<BalancerWorker> workers;
  std::vector<BalancerShard> shards;
};

TEST(Balancer, LeavesAnEvenPlacementAlone) {
  for (const size_t worker_count : {3, 4, 7, 40}) {
    const Model model(worker_count, worker_count);
    Balancer balancer(model.workers, model.shards);
    EXPECT_EQ(plan_rebalance(balancer).size(), 0) << "worker_count=" << worker_count;
  }
}

TEST(Balancer, FillsAddedWorkersWithFewCopies) {
  for (const auto& [old_count, count] : {std::pair(4, 8), {3, 4}, {4, 5}, {40, 41}, {40, 80}}) {
    SCOPED_TRACE(fmt::format("{} to {} workers", old_count, count));
    Model model(old_count, count);
    EXPECT_LE(model.rebalance_shards(), 1.1 * 3 * 2048 * (count - old_count) / count);
    EXPECT_LE(model.compute_deviation(get_unit_weight), 0.07);
    EXPECT_EQ(model.rebalance_shards(), 0);
  }
}

TEST(Balancer, EvensOutSizeAndLoad) {
  for (const uint64_t seed : list_seeds(5)) {
    Model model(4, 8);
    model.add_uneven_load(seed);
    EXPECT_LE(model.rebalance_shards(), 3 * 2048 / 2 * 1.05);
    for (const ShardWeight get_weight : {get_unit_weight, get_size, get_write_rate}) {
      EXPECT_LE(model.compute_deviation(get_weight), 0.05) << "seed=" << seed;
    }
  }
}

TEST(Balancer, SpreadsShardsOverTheEventLoopsOfAnAddedWorker) {
  Model model(4, 8);
  model.rebalance_shards();
  std::map<std::pair<NodeId, uint32_t>, int> primary_counts;
  for (ShardId id = 0; id < 2048; ++id) {
    ++primary_counts[{model.shards[id].replicas[0], get_owning_loop(id, 2048, 4)}];
  }
  for (const auto& [loop, count] : primary_counts) EXPECT_NEAR(count, 64, 13);
}

TEST(Balancer, SeparatesHotShardsWithoutCopies) {
  Model model(4, 4);
  for (const ShardId id : {0, 4, 8, 12}) model.shards[id].load.reads_per_second = 10000;
  EXPECT_EQ(model.rebalance_shards(), 0);
  std::set<NodeId> primaries;
  for (const ShardId id : {0, 4, 8, 12}) primaries.insert(model.shards[id].replicas[0]);
  EXPECT_EQ(primaries.size(), 4);
}

TEST(Balancer, KeepsZonesDistinctAndPeersBounded) {
  Model model(60, 120, 3);
  model.add_uneven_load(1);
  model.rebalance_shards();
  std::map<NodeId, std::set<NodeId>> peers;
  for (const BalancerShard& shard : model.shards) {
    EXPECT_EQ(model.count_zones(shard.replicas), 3);
    for (const NodeId id : shard.replicas)
      peers[id].insert(shard.replicas.begin(), shard.replicas.end());
  }
  EXPECT_EQ(peers.size(), 120);
  for (const auto& [id, ids] : peers) EXPECT_LE(ids.size() - 1, kMaxPeerCount);
}

TEST(Balancer, RespectsPinnedShardsUnavailableWorkersAndDiskSpace) {
  Model model(4, 7, 1, 64);
  for (BalancerShard& shard : model.shards) shard.load.size_bytes = 1 << 30;
  model.shards[0].is_pinned = true;
  const std::vector<NodeId> pinned_replicas = model.shards[0].replicas;
  model.workers[4].accepts_replicas = false;
  model.workers[5].free_byte_count = uint64_t{4} << 30;
  model.rebalance_shards();
  std::map<NodeId, int> replica_counts;
  for (const BalancerShard& shard : model.shards) {
    for (const NodeId id : shard.replicas) ++replica_counts[id];
  }
  EXPECT_EQ(model.shards[0].replicas, pinned_replicas);
  EXPECT_EQ(replica_counts[5], 0);
  EXPECT_EQ(replica_counts[6], 3);
  EXPECT_GE(replica_counts[7], 30);
}

TEST(Balancer, ReplacesAWorkerWithinItsZone) {
  Model model(9, 9, 3);
  model.workers[0].accepts_replicas = false;
  Balancer balancer(model.workers, model.shards);
  std::map<NodeId, int> replica_counts;
  for (const ShardId id : balancer.get_shard_order()) {
    if (std::ranges::count(model.shards[id].replicas, 1) > 0) {
      ASSERT_TRUE(balancer.replace_replica(id, 1));
    }
    EXPECT_EQ(model.count_zones(balancer.get_replicas(id)), 3);
    for (const NodeId node_id : balancer.get_replicas(id)) ++replica_counts[node_id];
  }
  EXPECT_EQ(replica_counts[1], 0);
  EXPECT_NEAR(replica_counts[4], 1024, 50);
}

TEST(Balancer, CoolsAWorkerByCopiesOnlyIfItsFollowersAreBusy) {
  for (const size_t worker_count : {6, 39}) {
    Model model(worker_count, worker_count, 3);
    for (BalancerShard& shard : model.shards)
      shard.load.writes_per_second = shard.replicas[0] == 1 ? 1000 : 1;
    Balancer balancer(model.workers, model.shards);
    balancer.cool_worker(1);
    for (const BalancerWorker& worker : model.workers)
      EXPECT_LT(balancer.get_request_load(worker.id), worker_count == 6 ? 1.6 : 4) << worker.id;
    size_t copy_count = 0;
    for (const auto& move : list_planned_moves(balancer, proto::ShardMove::HOT_WORKER)) {
      EXPECT_EQ(move.old_replicas(0), 1);
      std::set<NodeId> zones;
      for (const NodeId id : move.new_replicas()) zones.insert(id % 3);
      EXPECT_EQ(zones.size(), 3);
      if (!std::ranges::is_permutation(move.old_replicas(), move.new_replicas())) ++copy_count;
    }
    EXPECT_EQ(copy_count > 0, worker_count == 39);
  }
}

TEST(Balancer, DoesNotMoveTheOnlyHotShard) {
  Model model(6, 6);
  model.shards[0].load.writes_per_second = 10'000;
  Balancer balancer(model.workers, model.shards);
  EXPECT_EQ(balancer.cool_worker(model.shards[0].replicas[0]), 0);
}

TEST(Balancer, FreesDiskSpaceWithoutFillingAnotherDisk) {
  Model model(6, 6, 1, 120);
  for (BalancerShard& shard : model.shards) shard.load.size_bytes = uint64_t{1} << 30;
  for (BalancerWorker& worker : model.workers)
    worker.free_byte_count = uint64_t{worker.id == 1 ? 5U : 32U} << 30;
  Balancer balancer(model.workers, model.shards);
  balancer.free_disk_space(1, 0.7);
  for (const BalancerWorker& worker : model.workers)
    EXPECT_NEAR(balancer.get_disk_usage(worker.id), 0.68, 0.02);
  EXPECT_EQ(list_planned_moves(balancer, proto::ShardMove::DISK_SPACE).size(), 15);
}

}  // namespace
}  // namespace tessera
