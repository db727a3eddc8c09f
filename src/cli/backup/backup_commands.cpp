#include "cli/backup/backup_commands.h"

#include <absl/time/clock.h>
#include <fmt/core.h>
#include <re2/re2.h>

#include <CLI/CLI.hpp>

#include "cli/backup/archive_control.h"
#include "cli/backup/backup.h"
#include "cli/backup/object_store.h"
#include "cli/backup/restore.h"
#include "cli/backup/sql_text/backup_directory.h"
#include "cli/backup/sql_text/text_restore.h"
#include "cli/backup/standby.h"
#include "cli/backup/table_restore.h"
#include "cli/local_files.h"
#include "cli/sql_connection.h"
#include "types/time_zone.h"
#include "types/value_io.h"

namespace tessera {
namespace {

constexpr size_t kMinKeySize = 32;
constexpr uint64_t kSecondsPerDay = 86400;
constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;

struct BackupArguments {
  std::string url;
  std::string base_url;
  std::string key_path;
  uint32_t thread_count = 8;
  std::optional<std::string> target_time;
  bool is_verify_only = false;
  std::optional<std::string> table_name;
  std::string new_table_name;
  bool is_following = false;
  bool is_promotion = false;
  bool is_json = false;
  uint64_t retention_seconds = 7 * kSecondsPerDay;
  uint64_t base_interval_seconds = kSecondsPerDay;
};

std::string get_variable(const char* name, const std::string& default_value = "") {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr && *value != '\0' ? value : default_value;
}

// Returns an absolute path or an S3 URL, without a trailing slash.
std::string normalize_url(std::string url) {
  if (!backup::is_s3_url(url)) {
    constexpr std::string_view kFileScheme = "file://";
    if (url.starts_with(kFileScheme)) url.erase(0, kFileScheme.size());
    if (url.empty() || url.find("://") != std::string::npos) {
      throw std::runtime_error(
          fmt::format(R"(invalid URL "{}": expected a directory or s3://BUCKET/PREFIX)", url));
    }
    url = std::filesystem::absolute(url).lexically_normal();
  } else if (!RE2::FullMatch(url, R"((?s)s3://[\w.-]+(/.*)?)")) {
    // The bucket becomes part of a host name. The message omits the URL, which can have a secret.
    throw std::runtime_error(
        "the S3 URL has no valid bucket name: expected s3://BUCKET/PREFIX, without credentials");
  }
  while (url.size() > 1 && url.ends_with('/')) url.pop_back();
  return url;
}

std::string read_encryption_key(const std::string& path) {
  std::string key = read_file(path);
  require_private_file(path, "key file");
  if (key.size() < kMinKeySize) {
    throw std::runtime_error(fmt::format(
        R"(key file "{}" has fewer than {} bytes; create one with "openssl rand -hex 32")", path,
        kMinKeySize));
  }
  // A copy of the key can end its line differently.
  while (key.size() > 1 && (key.ends_with('\n') || key.ends_with('\r'))) key.pop_back();
  return key;
}

proto::BackupLocation make_location(const BackupArguments& arguments) {
  proto::BackupLocation location;
  location.set_url(normalize_url(arguments.url));
  if (!arguments.key_path.empty())
    location.set_encryption_key(read_encryption_key(arguments.key_path));
  if (!backup::is_s3_url(location.url()) && !backup::is_s3_url(arguments.base_url)) return location;
  location.set_endpoint(get_variable("AWS_ENDPOINT_URL_S3", get_variable("AWS_ENDPOINT_URL")));
  location.set_region(get_variable("AWS_REGION", get_variable("AWS_DEFAULT_REGION", "us-east-1")));
  location.set_access_key_id(get_variable("AWS_ACCESS_KEY_ID"));
  location.set_secret_access_key(get_variable("AWS_SECRET_ACCESS_KEY"));
  location.set_session_token(get_variable("AWS_SESSION_TOKEN"));
  if (location.access_key_id().empty() || location.secret_access_key().empty())
    throw std::runtime_error("an S3 URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  return location;
}

uint64_t parse_target_time(const std::string& text) {
  const FormatContext context{
      .time_zone = parse_time_zone_setting(get_variable("PGTZ", "UTC")).time_zone,
      .transaction_timestamp = convert_unix_nanoseconds_to_timestamp(absl::GetCurrentTimeNanos())};
  const int64_t time = parse_text_value(text, TypeId::kTimestamptz, context).get_integer();
  const int64_t epoch = convert_unix_nanoseconds_to_timestamp(0);
  if (time < epoch || time > convert_unix_nanoseconds_to_timestamp(INT64_MAX))
    throw std::runtime_error(fmt::format(R"(--to-time "{}" is outside any archive)", text));
  return (time - epoch) * 1000;
}

backup::BackupOptions make_options(const BackupArguments& arguments) {
  backup::BackupOptions options{.location = make_location(arguments),
                                .thread_count = arguments.thread_count};
  if (!arguments.base_url.empty()) options.base_url = normalize_url(arguments.base_url);
  if (arguments.target_time) options.target_time = parse_target_time(*arguments.target_time);
  return options;
}

void run_restore(const BackupArguments& arguments) {
  const backup::BackupOptions options = make_options(arguments);
  const std::filesystem::path path = options.location.url();
  if (!backup::is_text_backup(path)) {
    if (arguments.table_name)
      return backup::restore_table(options, *arguments.table_name, arguments.new_table_name);
    if (arguments.is_following) return backup::follow_archive(options);
    if (arguments.is_promotion) return backup::promote_standby(options);
    return arguments.is_verify_only ? backup::verify_backup(options)
                                    : backup::restore_backup(options);
  }
  if (options.target_time || !arguments.key_path.empty() || arguments.table_name ||
      arguments.is_following || arguments.is_promotion) {
    throw std::runtime_error(fmt::format(
        R"("{}" is a backup of an earlier release, which has no --to-time or --key-file, )"
        "and no --table, --follow or --promote",
        path.string()));
  }
  backup::verify_text_backup(options);
  if (!arguments.is_verify_only) backup::restore_text_backup(options);
}

void run_archive_start(const BackupArguments& arguments) {
  proto::ArchiveState settings;
  *settings.mutable_location() = make_location(arguments);
  settings.set_retention(arguments.retention_seconds * kNanosecondsPerSecond);
  settings.set_base_interval(arguments.base_interval_seconds * kNanosecondsPerSecond);
  settings.set_thread_count(arguments.thread_count);
  backup::start_archive(std::move(settings));
}

CLI::App& add_location_command(CLI::App& app, const std::string& name,
                               const std::string& description, BackupArguments& arguments) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.footer(std::string(kConnectionHelp) +
                 "\nS3 uses AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and "
                 "AWS_ENDPOINT_URL.");
  command.add_option("url", arguments.url, "A directory, or s3://BUCKET/PREFIX")->required();
  command.add_option("--key-file", arguments.key_path, "File with the encryption key");
  command.add_option("-j,--jobs", arguments.thread_count, "Concurrent transfers")
      ->check(CLI::Range(1, 256));
  return command;
}

void add_duration_option(CLI::App& command, const std::string& flag, uint64_t& seconds,
                         const std::string& help) {
  const std::map<std::string, uint64_t> units = {
      {"s", 1}, {"min", 60}, {"h", 3600}, {"d", kSecondsPerDay}};
  command.add_option(flag, seconds, help)
      ->transform(CLI::AsNumberWithUnit(units))
      ->check(CLI::Range(uint64_t{1}, 36500 * kSecondsPerDay));
}

void add_archive_command(CLI::App& app, const std::shared_ptr<BackupArguments>& arguments) {
  CLI::App& archive = *app.add_subcommand("archive", "Save all commits of a cluster continuously");
  archive.require_subcommand(1)->footer(kConnectionHelp);
  CLI::App& start = add_location_command(
      archive, "start", "Start the archive, and wait until it can be restored", *arguments);
  add_duration_option(start, "--retention", arguments->retention_seconds,
                      "How far back the archive can be restored");
  add_duration_option(start, "--base-interval", arguments->base_interval_seconds,
                      "Time between two base backups");
  start.callback([arguments] { run_archive_start(*arguments); });
  CLI::App& status = *archive.add_subcommand("status", "Show the times that can be restored");
  status.add_flag("--json", arguments->is_json, "Print JSON");
  status.callback([arguments] { backup::print_archive_status(arguments->is_json); });
  archive.add_subcommand("stop", "Store the latest commits, and stop; the files remain")
      ->callback(backup::stop_archive);
}

void add_restore_command(CLI::App& app, const std::shared_ptr<BackupArguments>& arguments) {
  CLI::App& restore = add_location_command(
      app, "restore", "Load a backup or an archive into a new cluster, or one table into any",
      *arguments);
  CLI::Option* target_time =
      restore.add_option("--to-time", arguments->target_time,
                         "Restore an archive's commits up to this timestamptz instead of all");
  CLI::Option* base = restore.add_option("--base", arguments->base_url,
                                         "The base of an incremental backup, if it has moved");
  CLI::Option* verify_only = restore.add_flag("--verify-only", arguments->is_verify_only,
                                              "Only check the files, without a cluster");
  CLI::Option* table = restore.add_option("--table", arguments->table_name,
                                          "Restore only this [SCHEMA.]TABLE of PGDATABASE");
  CLI::Option* new_name =
      restore.add_option("--as", arguments->new_table_name, "The name of the restored table");
  table->needs(new_name)->excludes(verify_only);
  new_name->needs(table);
  CLI::Option* follow =
      restore.add_flag("--follow", arguments->is_following,
                       "Make the cluster a standby, and keep applying the archive");
  CLI::Option* promote =
      restore.add_flag("--promote", arguments->is_promotion,
                       "Apply the rest of the archive, and let the standby write");
  for (CLI::Option* option : {follow, promote})
    option->excludes(target_time, base, verify_only, table);
  follow->excludes(promote);
  restore.callback([arguments] { run_restore(*arguments); });
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& backup = add_location_command(
      app, "backup", "Save a consistent snapshot of a running cluster", *arguments);
  backup.add_option("--base", arguments->base_url,
                    "Store only the differences from this full backup");
  backup.callback([arguments] { backup::create_backup(make_options(*arguments)); });
  add_archive_command(app, arguments);
  add_restore_command(app, arguments);
}

}  // namespace tessera
