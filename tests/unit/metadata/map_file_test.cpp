#include "metadata/map_file.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulated_disk.h"

namespace tessera {
namespace {

proto::SavedClusterMap make_map(uint64_t version, int shard_count) {
  proto::SavedClusterMap saved_map;
  saved_map.mutable_map()->set_version(version);
  for (int index = 0; index < shard_count; ++index) {
    saved_map.mutable_map()->add_shards()->set_epoch(version);
  }
  return saved_map;
}

TEST(MapFile, KeepsThePreviousMapAfterATornWrite) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SimulatedDisk disk(seed);
    uint64_t version = 0;
    for (int restart_count = 0; restart_count < 5; ++restart_count) {
      MapFile file(disk);
      const proto::ClusterMapDelta map = file.load_map().map();
      ASSERT_GE(map.version(), version) << "seed=" << seed;
      for (const auto& shard : map.shards()) ASSERT_EQ(shard.epoch(), map.version());
      version = map.version() + 1;
      disk.set_write_failure_probability(0);
      file.save_map(make_map(version, 1000 - 100 * restart_count));
      disk.set_write_failure_probability(1);
      EXPECT_THROW(file.save_map(make_map(version + 1, 1000)), std::runtime_error);
      disk.simulate_power_loss();
    }
  }
}

TEST(MapFile, KeepsAMapAfterAFailedSyncAndATornWrite) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SimulatedDisk disk(seed);
    MapFile file(disk);
    file.load_map();
    file.save_map(make_map(1, 1000));
    disk.fail_next_sync();
    ASSERT_THROW(file.save_map(make_map(2, 1000)), std::runtime_error);
    MapFile reopened_file(disk);
    ASSERT_EQ(reopened_file.load_map().map().version(), 2);
    disk.set_write_failure_probability(0.5);
    const auto save_maps = [&] {
      for (uint64_t version = 3; version < 100; ++version)
        reopened_file.save_map(make_map(version, 1000));
    };
    ASSERT_THROW(save_maps(), std::runtime_error);
    disk.simulate_power_loss();
    disk.set_write_failure_probability(0);
    ASSERT_GE(MapFile(disk).load_map().map().version(), 1) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace tessera
