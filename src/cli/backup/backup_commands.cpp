#include "cli/backup/backup_commands.h"

#include <CLI/CLI.hpp>

#include "cli/backup/backup.h"
#include "cli/backup/restore.h"

namespace tessera {
namespace {

struct BackupArguments {
  std::string directory;
  size_t thread_count = 8;
  bool is_verify_only = false;
};

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      BackupArguments& arguments) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.footer(
      "The variables PGHOST, PGPORT, PGUSER and PGPASSWORD name a coordinator and a superuser.");
  command.add_option("directory", arguments.directory, "Directory of the backup")->required();
  command.add_option("-j,--jobs", arguments.thread_count, "Concurrent connections")
      ->check(CLI::Range(1, 256));
  return command;
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  add_command(app, "backup", "Save a consistent snapshot of a running cluster", *arguments)
      .callback(
          [arguments] { backup::create_backup(arguments->directory, arguments->thread_count); });
  CLI::App& restore = add_command(app, "restore", "Load a backup into a new cluster", *arguments);
  restore.add_flag("--verify-only", arguments->is_verify_only,
                   "Only check the backup's files, without a cluster");
  restore.callback([arguments] {
    backup::verify_backup(arguments->directory, arguments->thread_count);
    if (!arguments->is_verify_only)
      backup::restore_backup(arguments->directory, arguments->thread_count);
  });
}

}  // namespace tessera
