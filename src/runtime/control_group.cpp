#include "runtime/control_group.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace tessera {
namespace {

namespace fs = std::filesystem;

// Without a limit, a file is absent or contains "max", -1 or a very large number.
void apply_group_limits(const fs::path& directory, ControlGroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t byte_count = 0; std::ifstream(directory / name) >> byte_count) {
      limits.memory_byte_count = std::min(limits.memory_byte_count, byte_count);
    }
  }
  int64_t quota = 0;
  int64_t period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  if (quota > 0 && period > 0) {
    limits.core_count = std::min<uint64_t>(limits.core_count, (quota + period - 1) / period);
  }
}

}  // namespace

ControlGroupLimits read_control_group_limits(const fs::path& membership_path,
                                             const fs::path& mount_directory) {
  ControlGroupLimits limits;
  std::ifstream membership(membership_path);
  // Each line is HIERARCHY_ID:CONTROLLERS:PATH. Version 2 has no controllers, and version 1 is
  // mounted below their names.
  for (std::string line; std::getline(membership, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    fs::path directory = mount_directory / fields.at(1);
    apply_group_limits(directory, limits);
    for (const fs::path& component : fs::path(fields.at(2)).relative_path()) {
      apply_group_limits(directory /= component, limits);
    }
  }
  return limits;
}

}  // namespace tessera
