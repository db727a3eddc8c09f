#pragma once

#include <cstdint>

namespace tessera {

// Returns the number of cores in this process's affinity mask.
uint32_t count_available_cores();
// Returns the physical memory, or the memory limit of the container if that is lower.
uint64_t get_available_memory_mib();

}  // namespace tessera
