#pragma once

#include <CLI/App.hpp>

namespace tessera {

// Adds `check` to `app`. Its callback throws std::runtime_error unless every check passes.
void add_check_command(CLI::App& app);

}  // namespace tessera
