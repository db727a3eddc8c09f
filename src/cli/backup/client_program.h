#pragma once

#include <stdexcept>
#include <string>
#include <vector>

namespace tessera::backup {

struct ProgramFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Runs one of PostgreSQL's client programs, and returns its standard output. Throws ProgramFailure
// unless it exits with 0, and std::runtime_error if it is not installed.
std::string run_client_program(const std::vector<std::string>& command);

}  // namespace tessera::backup
