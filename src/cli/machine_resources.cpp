#include "cli/machine_resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "runtime/control_group.h"

namespace tessera {

uint32_t count_available_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) {
    throw std::system_error(errno, std::generic_category(), "could not read the CPU affinity");
  }
  return std::min<uint64_t>(CPU_COUNT(&cores), read_control_group_limits().core_count);
}

uint64_t get_available_memory_mib() {
  const uint64_t byte_count =
      static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(byte_count, read_control_group_limits().memory_byte_count) >> 20;
}

}  // namespace tessera
