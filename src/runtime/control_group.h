#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace tessera {

struct ControlGroupLimits {
  // The CPU quota in cores, rounded up.
  uint64_t core_count = std::numeric_limits<uint64_t>::max();
  uint64_t memory_byte_count = std::numeric_limits<uint64_t>::max();
};

// Returns the lowest limits of the control groups that `membership_path` lists and of their
// ancestors, for versions 1 and 2 of the kernel's interface.
ControlGroupLimits read_control_group_limits(
    const std::filesystem::path& membership_path = "/proc/self/cgroup",
    const std::filesystem::path& mount_directory = "/sys/fs/cgroup");

}  // namespace tessera
