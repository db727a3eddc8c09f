#include "cli/backup/archive_control.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/backup/archive_layout.h"
#include "cli/backup/backup_caller.h"
#include "cli/backup/backup_files.h"
#include "cli/backup/restore_session.h"
#include "cli/parallel_jobs.h"
#include "coordinator/backup/archive_state.h"

namespace tessera::backup {
namespace {

using proto::ArchiveState;
using proto::BackupRequest;

constexpr std::chrono::milliseconds kStatusPollInterval{100};
constexpr std::chrono::seconds kMaxFlushDuration{30};
// The owner notices within this time that the state is gone.
constexpr std::chrono::seconds kOwnerExitDuration{1};

std::optional<ArchiveState> fetch_archive_state(const BackupCaller& send_request) {
  const auto response = send_request(make_request(&BackupRequest::mutable_read_archive_state));
  return response.has_archive_state() ? std::optional(response.archive_state()) : std::nullopt;
}

ArchiveState fetch_running_archive(const BackupCaller& send_request) {
  std::optional<ArchiveState> state = fetch_archive_state(send_request);
  if (!state) throw std::runtime_error("no archive is running");
  return std::move(*state);
}

uint64_t fetch_wall_time() {
  return std::stoull(
      RestoreSession("").fetch_rows("SELECT (extract(epoch FROM now()) * 1e9)::int8").at(0).at(0));
}

struct FlushResult {
  // 0 if the archive has no base backup.
  uint64_t last_restorable_time = 0;
  // False after a failure or a timeout.
  bool has_all_commits = false;
};

FlushResult wait_for_archived_commits(const BackupCaller& send_request) {
  const auto deadline = std::chrono::steady_clock::now() + kMaxFlushDuration;
  const Timestamp timestamp =
      send_request(make_request(&BackupRequest::mutable_read_clock)).snapshot().timestamp();
  while (true) {
    const ArchiveState state = fetch_running_archive(send_request);
    const bool has_all_commits = state.has_last_base() && state.position().timestamp() >= timestamp;
    if (has_all_commits || !state.segment_error().empty() || !state.has_last_base() ||
        std::chrono::steady_clock::now() > deadline)
      return {get_last_restorable_time(state), has_all_commits};
    std::this_thread::sleep_for(kStatusPollInterval);
  }
}

}  // namespace

void start_archive(ArchiveState settings) {
  const BackupCaller send_request = create_sql_caller();
  // No write that was meant for an earlier archive has a higher version.
  settings.set_version(fetch_wall_time());
  settings.set_cluster_id(generate_random_id());
  BackupRequest request;
  *request.mutable_write_archive_state()->mutable_state() = settings;
  const bool is_new = send_request(request).is_applied();
  ProgressMeter progress("Saved", 0);
  for (uint64_t byte_count = 0;; std::this_thread::sleep_for(kStatusPollInterval)) {
    const ArchiveState state = fetch_running_archive(send_request);
    if (state.location().SerializeAsString() != settings.location().SerializeAsString() ||
        state.retention() != settings.retention() ||
        state.base_interval() != settings.base_interval()) {
      throw std::runtime_error(
          fmt::format(R"(the archive "{}" is running with other settings; stop it first)",
                      state.location().url()));
    }
    if (const std::string& error = get_archive_error(state); !error.empty()) {
      if (is_new) send_request(make_request(&BackupRequest::mutable_delete_archive_state));
      throw std::runtime_error(error);
    }
    if (state.has_last_base()) break;
    if (state.base_byte_count() > byte_count)
      progress.add_bytes(state.base_byte_count() -
                         std::exchange(byte_count, state.base_byte_count()));
  }
  fmt::print("The archive can be restored up to {}\n",
             format_wall_time(wait_for_archived_commits(send_request).last_restorable_time));
}

void print_archive_status(bool is_json) {
  const SqlConnection::Rows rows = SqlConnection("").run_query(
      "SET TimeZone = UTC; SELECT to_json(archive) FROM tessera_archive archive");
  const auto status =
      nlohmann::ordered_json::parse(rows.empty() ? R"({"state": "stopped"})" : rows[0][0]);
  if (is_json) return fmt::print("{}\n", status.dump(2));
  for (const auto& [name, value] : status.items()) {
    if (value.is_null()) continue;
    fmt::print("{:<27}{}\n", absl::StrReplaceAll(name, {{"_", " "}}) + ":",
               value.is_string() ? value.get<std::string>() : value.dump());
  }
}

void stop_archive() {
  const BackupCaller send_request = create_sql_caller();
  if (!fetch_archive_state(send_request)) return fmt::print("No archive is running\n");
  const auto [last_time, has_all_commits] = wait_for_archived_commits(send_request);
  send_request(make_request(&BackupRequest::mutable_delete_archive_state));
  std::this_thread::sleep_for(kOwnerExitDuration);
  if (last_time != 0)
    fmt::print("The archive can be restored up to {}\n", format_wall_time(last_time));
  if (!has_all_commits)
    throw std::runtime_error("the archive has stopped, but it lacks the latest commits");
}

}  // namespace tessera::backup
