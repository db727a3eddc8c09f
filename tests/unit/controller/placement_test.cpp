#include "controller/placement.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

namespace tessera {
namespace {

// Worker ids are 1 to the sum of `zone_sizes`.
std::vector<NodeInfo> make_workers(const std::vector<uint32_t>& zone_sizes) {
  std::vector<NodeInfo> workers;
  for (size_t zone_index = 0; zone_index < zone_sizes.size(); ++zone_index) {
    for (uint32_t index = 0; index < zone_sizes[zone_index]; ++index) {
      const NodeId id = workers.size() + 1;
      workers.push_back({.id = id,
                         .name = fmt::format("worker-{}", id),
                         .zone = fmt::format("zone-{}", zone_index)});
    }
  }
  return workers;
}

int compute_spread(const std::vector<int>& counts) {
  return std::ranges::max(counts) - std::ranges::min(counts);
}

TEST(Placement, BalancesEveryEventLoop) {
  constexpr uint32_t kShardCount = 2048;
  const std::vector<std::vector<uint32_t>> clusters = {{3},  {4},       {7},
                                                       {40}, {2, 2, 2}, {13, 13, 13}};
  for (const auto& zone_sizes : clusters) {
    const std::vector<NodeInfo> workers = make_workers(zone_sizes);
    const auto placement = place_shards(workers, kShardCount, 3);
    for (const uint32_t loop_count : {1, 3, 8}) {
      SCOPED_TRACE(fmt::format("workers={} loops={}", workers.size(), loop_count));
      std::vector primary_counts(loop_count, std::vector<int>(workers.size()));
      std::vector replica_counts = primary_counts;
      for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
        const uint32_t loop_index = get_owning_loop(shard_id, kShardCount, loop_count);
        ++primary_counts[loop_index][placement[shard_id].front() - 1];
        for (const NodeId id : placement[shard_id]) ++replica_counts[loop_index][id - 1];
      }
      for (uint32_t loop_index = 0; loop_index < loop_count; ++loop_index) {
        EXPECT_LE(compute_spread(primary_counts[loop_index]), 1);
        // A loop's range starts and ends with a partial pass over the ring.
        EXPECT_LE(compute_spread(replica_counts[loop_index]), 5);
      }
    }
  }
}

TEST(Placement, BalancesZonesOfDifferentSizes) {
  constexpr uint32_t kShardCount = 2048;
  for (const auto& zone_sizes : std::vector<std::vector<uint32_t>>{
           {14, 13, 13}, {14, 14, 13}, {2, 1, 1}, {4, 3, 3}, {34, 33, 33}, {6, 5, 3}}) {
    const std::vector<NodeInfo> workers = make_workers(zone_sizes);
    std::map<NodeId, double> replica_counts;
    for (const std::vector<NodeId>& replicas : place_shards(workers, kShardCount, 3)) {
      for (const NodeId id : replicas) ++replica_counts[id];
    }
    for (const NodeInfo& worker : workers) {
      const double expected = kShardCount / static_cast<double>(std::ranges::count(
                                                workers, worker.zone, &NodeInfo::zone));
      EXPECT_NEAR(replica_counts[worker.id], expected, 5)
          << worker.name << " of " << workers.size();
    }
  }
}

TEST(Placement, UsesDistinctWorkersAndZones) {
  const std::vector<std::vector<uint32_t>> clusters = {
      {5}, {3, 3}, {2, 2, 2}, {20, 1, 1}, {9, 4, 3, 2}};
  for (const auto& zone_sizes : clusters) {
    const std::vector<NodeInfo> workers = make_workers(zone_sizes);
    for (const uint32_t replica_count : {1, 3, 5}) {
      for (const std::vector<NodeId>& replicas : place_shards(workers, 256, replica_count)) {
        std::set<std::string> zones;
        for (const NodeId id : replicas) zones.insert(workers[id - 1].zone);
        ASSERT_EQ(std::set(replicas.begin(), replicas.end()).size(), replica_count);
        ASSERT_EQ(zones.size(), std::min<size_t>(replica_count, zone_sizes.size()));
      }
    }
  }
}

TEST(Placement, BoundsThePeersOfEachWorker) {
  for (const std::vector<uint32_t>& zone_sizes : {std::vector{40U}, {100U, 100U, 100U}}) {
    std::map<NodeId, std::set<NodeId>> peers;
    for (const std::vector<NodeId>& replicas : place_shards(make_workers(zone_sizes), 8192, 3)) {
      for (const NodeId id : replicas) peers[id].insert(replicas.begin(), replicas.end());
    }
    for (const auto& [id, members] : peers) {
      EXPECT_LE(members.size() - 1, 2 * kScatterWidth);
      EXPECT_GE(members.size() - 1, kScatterWidth);
    }
  }
}

TEST(Placement, IgnoresRegistrationOrder) {
  std::vector<NodeInfo> workers = make_workers({4, 3, 4});
  const auto expected = place_shards(workers, 64, 3);
  std::ranges::reverse(workers);
  EXPECT_EQ(place_shards(workers, 64, 3), expected);
}

}  // namespace
}  // namespace tessera
