#pragma once

#include <CLI/App.hpp>
#include <cstdint>

namespace tessera {

// About 31 years.
inline constexpr uint32_t kMaxDurationSeconds = 1'000'000'000;
inline constexpr uint32_t kMaxThreadCount = 256;
inline constexpr uint64_t kMinMemorySizeMib = 256;
inline constexpr uint64_t kMaxMemorySizeMib = uint64_t{1} << 24;

// Adds `controller`, `coordinator` and `worker` to `app`. Their callbacks run the node until
// SIGTERM or SIGINT, and throw std::exception if it cannot start.
void add_node_commands(CLI::App& app);

}  // namespace tessera
