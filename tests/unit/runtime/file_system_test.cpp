#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <set>
#include <string>
#include <system_error>

#include "runtime/posix_file_system.h"
#include "simulation/runtime/simulated_disk.h"

namespace tessera {
namespace {

using ::testing::ElementsAre;

std::string read_file(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.open_file(path);
  std::string content(file->get_size() + 10, '?');
  content.resize(file->read_at(0, content));
  return content;
}

void check_file_operations(FileSystem& file_system) {
  file_system.create_directory("log");
  file_system.create_directory("log");
  const auto file = file_system.open_file("log/b");
  file->write_at(2, "data");
  file->sync_data();
  file_system.open_file("log/a")->write_at(0, "old");
  file_system.open_file("log/c");
  EXPECT_THAT(file_system.list_directory("log"), ElementsAre("a", "b", "c"));
  file_system.rename_file("log/b", "log/a");
  file_system.remove_file("log/c");
  file_system.sync_directory("log");
  EXPECT_THAT(file_system.list_directory("log"), ElementsAre("a"));
  EXPECT_THAT(file_system.list_directory("."), ElementsAre("log"));
  EXPECT_EQ(read_file(file_system, "log/a"), std::string("\0\0data", 6));
  EXPECT_THROW(file_system.open_file("missing/a"), std::system_error);
  EXPECT_THROW(file_system.list_directory("missing"), std::system_error);
  EXPECT_THROW(file_system.remove_file("log/c"), std::system_error);
}

TEST(FileSystem, BehavesAlikeOnBothImplementations) {
  const std::string directory = testing::TempDir() + "file_system_test_" + std::to_string(getpid());
  check_file_operations(*create_posix_file_system(directory + "/node/"));
  std::filesystem::remove_all(directory);
  SimulatedDisk disk(1);
  check_file_operations(disk);
}

TEST(SimulatedDisk, KeepsAnySubsetOfUnsyncedStateAfterPowerLoss) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedDisk disk(seed);
    const auto file = disk.open_file("synced");
    file->write_at(0, std::string(1536, 'o'));
    file->sync_data();
    disk.sync_directory("");
    file->write_at(512, std::string(1024, 'n'));
    disk.open_file("unsynced");
    disk.simulate_power_loss();
    const std::string content = read_file(disk, "synced");
    ASSERT_EQ(content, std::string(512, 'o') + std::string(512, content.at(512)) +
                           std::string(512, content.at(1024)));
    outcomes.insert(
        {content[512], content[1024], static_cast<char>(disk.list_directory("").size())});
  }
  EXPECT_EQ(outcomes.size(), 8);
}

TEST(SimulatedDisk, DoesNotPersistDataByRetryingFailedSync) {
  SimulatedDisk disk(1);
  const auto file = disk.open_file("file");
  disk.sync_directory("");
  const std::string content(size_t{64} * 512, 'x');
  file->write_at(0, content);
  disk.set_sync_failure_probability(1);
  EXPECT_THROW(file->sync_data(), std::system_error);
  disk.set_sync_failure_probability(0);
  file->sync_data();
  const SimulatedDisk::Image image = disk.save_image();
  disk.simulate_power_loss();
  EXPECT_TRUE(read_file(disk, "file") != content);
  disk.restore_image(image);
  EXPECT_TRUE(read_file(disk, "file") == content);
}

}  // namespace
}  // namespace tessera
