#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace tessera::backup {

struct ProgramFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Runs one of PostgreSQL's client programs with `input` as its standard input, and returns its
// standard output. Throws ProgramFailure unless it exits with 0, and std::runtime_error if it is
// not installed.
std::string run_client_program(const std::vector<std::string>& command,
                               std::string_view input = {});

}  // namespace tessera::backup
