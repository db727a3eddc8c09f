#include "cli/backup/client_program.h"

#include <fmt/core.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>

namespace tessera::backup {

std::string run_client_program(const std::vector<std::string>& command) {
  namespace process = boost::process;
  const std::filesystem::path program = process::search_path(command.at(0));
  if (program.empty()) {
    throw std::runtime_error(
        fmt::format("could not find the program {} in PATH; on Debian, install the package "
                    "postgresql-client-15",
                    command[0]));
  }
  // A pipe cannot run out of space, which these programs do not always report.
  process::ipstream stream;
  process::child child(program, process::args(std::vector(command.begin() + 1, command.end())),
                       process::std_in = process::null, process::std_out = stream);
  std::string output(std::istreambuf_iterator<char>(stream), {});
  child.wait();
  if (child.exit_code() != 0) {
    throw ProgramFailure(fmt::format("{} exited with {}", command[0], child.exit_code()));
  }
  return output;
}

}  // namespace tessera::backup
