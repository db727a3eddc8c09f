#pragma once

#include <cstdint>

namespace tessera {

// Returns the number of cores in this process's affinity mask, or its CPU quota if that is lower.
uint32_t count_available_cores();
// Returns the physical memory, or the memory limit of the control group if that is lower.
uint64_t get_available_memory_mib();

}  // namespace tessera
