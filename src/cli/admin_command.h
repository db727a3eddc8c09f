#pragma once

#include <CLI/App.hpp>

namespace tessera {

// Adds `admin`, whose subcommands move shards and drain or remove nodes, to `app`. Their callbacks
// throw std::exception on failure.
void add_admin_command(CLI::App& app);

}  // namespace tessera
