#pragma once

#include <CLI/App.hpp>

namespace tessera {

// Adds `bench load` and `bench run` to `app`. Their callbacks run the command, and throw
// CLI::RuntimeError with the exit code, or std::exception, on failure.
void add_bench_command(CLI::App& app);

}  // namespace tessera
