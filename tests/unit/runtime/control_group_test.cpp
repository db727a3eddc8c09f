#include "runtime/control_group.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

namespace tessera {
namespace {

namespace fs = std::filesystem;

// `files` has the contents of "membership" and of the files below the mount directory.
ControlGroupLimits read_limits(const std::map<std::string, std::string>& files) {
  std::string name = testing::TempDir() + "control_group_test.XXXXXX";
  const fs::path directory = mkdtemp(name.data());
  for (const auto& [path, contents] : files) {
    fs::create_directories((directory / path).parent_path());
    std::ofstream(directory / path) << contents << '\n';
  }
  const ControlGroupLimits limits = read_control_group_limits(directory / "membership", directory);
  fs::remove_all(directory);
  return limits;
}

TEST(ControlGroup, TakesTheLowestLimitOfAnyAncestor) {
  const ControlGroupLimits limits = read_limits({{"membership", "0::/slice/service"},
                                                 {"slice/memory.max", "4096"},
                                                 {"slice/cpu.max", "800000 100000"},
                                                 {"slice/service/memory.max", "max"},
                                                 {"slice/service/cpu.max", "150000 100000"},
                                                 {"other/memory.max", "1"}});
  EXPECT_EQ(limits.core_count, 2);
  EXPECT_EQ(limits.memory_byte_count, 4096);
}

TEST(ControlGroup, ReadsVersion1InAContainerThatMountsOnlyItsOwnGroup) {
  const ControlGroupLimits limits =
      read_limits({{"membership", "4:memory:/docker/a\n2:cpu,cpuacct:/docker/a"},
                   {"memory/memory.limit_in_bytes", "8192"},
                   {"cpu,cpuacct/cpu.cfs_quota_us", "300000"},
                   {"cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.core_count, 3);
  EXPECT_EQ(limits.memory_byte_count, 8192);
}

TEST(ControlGroup, IgnoresUnlimitedValues) {
  const ControlGroupLimits limits = read_limits({{"membership", "0::/\n1:cpu:/"},
                                                 {"cpu.max", "max 100000"},
                                                 {"memory.max", "max"},
                                                 {"cpu/cpu.cfs_quota_us", "-1"},
                                                 {"cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.core_count, ControlGroupLimits().core_count);
  EXPECT_EQ(limits.memory_byte_count, ControlGroupLimits().memory_byte_count);
}

}  // namespace
}  // namespace tessera
