#include "cli/tls_options.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <vector>

#include "cli/certificates.h"
#include "cli/local_files.h"
#include "runtime/tls_context.h"

namespace tessera {

void add_certificates_command(CLI::App& app) {
  struct Arguments {
    std::string output_directory;
    std::vector<std::string> host_lists;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("certificates", "Create the TLS certificates of a cluster's machines");
  command
      ->add_option("--output-dir", arguments->output_directory,
                   "Directory of the cluster's certificate authority, which is created if needed")
      ->required();
  command
      ->add_option("hosts", arguments->host_lists,
                   "One argument per machine: its IP addresses and DNS names, separated by commas")
      ->required();
  command->callback([arguments] {
    for (const std::string& host_list : arguments->host_lists) {
      fmt::print("Created {}\n",
                 issue_node_certificate(arguments->output_directory, host_list).string());
    }
    fmt::print("Copy each directory to its machine, and pass it to the nodes as --tls-dir.\n");
  });
}

CLI::Option* add_tls_directory_flag(CLI::App& command, std::string& directory) {
  return command
      .add_option("--tls-dir", directory, "This machine's directory from `tessera certificates`")
      ->check(CLI::ExistingDirectory);
}

std::shared_ptr<TlsContext> load_tls_context(const std::string& directory) {
  if (directory.empty()) return nullptr;
  auto context = std::make_shared<TlsContext>(directory);
  require_private_file(std::filesystem::path(directory) / kNodeKeyFileName, "key file");
  return context;
}

}  // namespace tessera
