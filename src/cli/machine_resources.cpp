#include "cli/machine_resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <system_error>

namespace tessera {

uint32_t count_available_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) {
    throw std::system_error(errno, std::generic_category(), "could not read the CPU affinity");
  }
  return CPU_COUNT(&cores);
}

uint64_t get_available_memory_mib() {
  uint64_t byte_count = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  // The file is absent, or contains "max", if there is no limit.
  if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    byte_count = std::min(byte_count, limit);
  }
  return byte_count >> 20;
}

}  // namespace tessera
