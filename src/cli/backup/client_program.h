#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tessera::backup {

// Runs one of PostgreSQL's client programs with `input` as its standard input, and returns its
// standard output. Throws std::runtime_error unless it exits with 0.
std::string run_client_program(const std::vector<std::string>& command,
                               std::string_view input = {});

}  // namespace tessera::backup
