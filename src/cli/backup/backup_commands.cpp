#include "cli/backup/backup_commands.h"

#include <CLI/CLI.hpp>

#include "cli/backup/backup.h"
#include "cli/backup/restore.h"
#include "cli/sql_connection.h"

namespace tessera {
namespace {

struct BackupArguments {
  backup::BackupOptions options;
  bool is_verify_only = false;
};

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      BackupArguments& arguments) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.footer(kConnectionHelp);
  command.add_option("directory", arguments.options.path, "Directory of the backup")->required();
  command.add_option("-j,--jobs", arguments.options.thread_count, "Concurrent connections")
      ->check(CLI::Range(1, 256));
  return command;
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& backup =
      add_command(app, "backup", "Save a consistent snapshot of a running cluster", *arguments);
  backup
      .add_option("--base", arguments->options.base_path,
                  "Store only the differences from this full backup")
      ->check(CLI::ExistingDirectory);
  backup.callback([arguments] { backup::create_backup(arguments->options); });
  CLI::App& restore = add_command(app, "restore", "Load a backup into a new cluster", *arguments);
  restore
      .add_option("--base", arguments->options.base_path,
                  "The base of an incremental backup, if it has moved")
      ->check(CLI::ExistingDirectory);
  restore.add_flag("--verify-only", arguments->is_verify_only,
                   "Only check the backup's files, without a cluster");
  restore.callback([arguments] {
    backup::verify_backup(arguments->options);
    if (!arguments->is_verify_only) backup::restore_backup(arguments->options);
  });
}

}  // namespace tessera
