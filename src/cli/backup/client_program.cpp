#include "cli/backup/client_program.h"

#include <fmt/core.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>

#include "cli/local_files.h"

namespace tessera::backup {

std::string run_client_program(const std::vector<std::string>& command, std::string_view input) {
  namespace process = boost::process;
  const std::filesystem::path program = process::search_path(command.at(0));
  if (program.empty()) {
    throw std::runtime_error(
        fmt::format("could not find the program {} in PATH; on Debian, install the package "
                    "postgresql-client-15",
                    command[0]));
  }
  const TemporaryDirectory directory("tessera-backup-");
  const std::string input_path = directory.get_path() + "/input";
  const std::string output_path = directory.get_path() + "/output";
  replace_file(input_path, input);
  process::child child(program, process::args(std::vector(command.begin() + 1, command.end())),
                       process::std_in = input_path, process::std_out = output_path);
  child.wait();
  if (child.exit_code() != 0) {
    throw ProgramFailure(fmt::format("{} exited with {}", command[0], child.exit_code()));
  }
  return read_file(output_path);
}

}  // namespace tessera::backup
