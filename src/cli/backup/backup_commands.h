#pragma once

#include <CLI/App.hpp>

namespace tessera {

// Adds `backup` and `restore` to `app`. Their callbacks throw std::runtime_error.
void add_backup_commands(CLI::App& app);

}  // namespace tessera
