#pragma once

#include <CLI/App.hpp>

namespace tessera {

// Adds `cluster start`, `status`, `env` and `stop` to `app`. Their callbacks throw std::exception
// on failure.
void add_cluster_command(CLI::App& app);

}  // namespace tessera
