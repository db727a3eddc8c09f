#pragma once

#include <CLI/App.hpp>

#include "cli/controller_probe.h"

namespace tessera {

// Adds `admin`, whose subcommands move shards and drain or remove nodes, to `app`. Their callbacks
// throw std::exception on failure.
void add_admin_command(CLI::App& app);

// Raises the cluster version to the highest one that the nodes support, and prints the result.
void finalize_upgrade(const ControllerEndpoints& controllers);

}  // namespace tessera
