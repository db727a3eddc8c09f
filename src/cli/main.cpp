#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <exception>

#include "cli/admin_command.h"
#include "cli/backup/backup_commands.h"
#include "cli/bench/bench_command.h"
#include "cli/check_command.h"
#include "cli/cluster/cluster_command.h"
#include "cli/huge_pages.h"
#include "cli/node_commands.h"
#include "cli/tls_options.h"

int main(int argc, char** argv) try {
  std::signal(SIGPIPE, SIG_IGN);
  tessera::set_huge_pages_enabled(false);
  CLI::App app("Tessera: a sharded SQL database that speaks PostgreSQL's protocol", "tessera");
  app.set_version_flag("--version", "tessera " TESSERA_VERSION);
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  tessera::add_cluster_command(app);
  tessera::add_admin_command(app);
  tessera::add_backup_commands(app);
  tessera::add_check_command(app);
  tessera::add_certificates_command(app);
  tessera::add_bench_command(app);
  tessera::add_node_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tessera: %s\n", error.what());
  return 1;
}
