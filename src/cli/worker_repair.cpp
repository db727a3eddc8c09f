#include "cli/worker_repair.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <system_error>
#include <thread>

#include "cli/local_files.h"
#include "metadata/heartbeat.h"
#include "metadata/map_file.h"
#include "replication/log/segment_files.h"
#include "runtime/posix_file_system.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

constexpr const char* kMarkerName = "corruption";
constexpr auto kPollInterval = std::chrono::milliseconds(250);
// 4 s: longer than a primary keeps serving on a lease that this worker's last process granted.
constexpr int kRequiredPollCount = 16;
constexpr int kPollsPerWarning = 40;

// An abandoned directory can have the only copy of commits.
void reject_abandoned_data(const proto::ClusterStatusResponse& status,
                           const std::string& worker_name, uint64_t saved_map_version) {
  for (const proto::ClusterNodeRecord& worker : status.abandoned_workers()) {
    if (worker.name() == worker_name && saved_map_version < worker.abandonment().map_version()) {
      create_process_runtime({.should_handle_signals = false})
          ->terminate_without_restart(
              fmt::format("cannot start {}: {}", worker_name, kAbandonmentReason));
    }
  }
}

void wait_until_served_elsewhere(const std::string& worker_name, uint64_t saved_map_version,
                                 const ControllerEndpoints& controllers) {
  for (int poll_count = 1, success_count = 0; success_count < kRequiredPollCount; ++poll_count) {
    std::this_thread::sleep_for(kPollInterval);
    const auto status = fetch_controller_status(controllers);
    if (status) reject_abandoned_data(*status, worker_name, saved_map_version);
    const bool is_served = status && status->shard_count() > 0 &&
                           (status->serving_shard_count() == status->shard_count() ||
                            std::ranges::count(status->redundant_workers(), worker_name) > 0);
    success_count = is_served ? success_count + 1 : 0;
    if (!is_served && poll_count % kPollsPerWarning == 0) {
      spdlog::warn("the corrupt data is kept until other workers serve every shard");
    }
  }
}

}  // namespace

void mark_data_corrupt(const std::filesystem::path& data_directory, std::string_view reason) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  try {
    replace_file(data_directory / kMarkerName, reason);
  } catch (const std::runtime_error& error) {
    spdlog::error("could not record the corruption: {}", error.what());
  }
}

void exit_if_abandoned(const std::filesystem::path& data_directory, const std::string& worker_name,
                       const ControllerEndpoints& controllers) {
  const uint64_t saved_map_version =
      MapFile(*create_posix_file_system(data_directory)).load_map().map().version();
  if (saved_map_version == 0) return;
  if (const auto status = fetch_controller_status(controllers))
    reject_abandoned_data(*status, worker_name, saved_map_version);
}

void remove_unreadable_maps(const std::filesystem::path& data_directory) {
  if (std::filesystem::exists(data_directory / kMarkerName))
    MapFile(*create_posix_file_system(data_directory)).remove_unreadable_files();
}

void discard_corrupt_data(const std::filesystem::path& data_directory,
                          const std::string& worker_name, const ControllerEndpoints& controllers) {
  const std::filesystem::path marker_path = data_directory / kMarkerName;
  if (!std::filesystem::exists(marker_path)) return;
  spdlog::error("the data is corrupt: {}", read_file(marker_path));
  const std::unique_ptr<FileSystem> file_system = create_posix_file_system(data_directory);
  wait_until_served_elsewhere(worker_name, MapFile(*file_system).load_map().map().version(),
                              controllers);
  for (const char* name : {"log", "rocksdb"}) std::filesystem::remove_all(data_directory / name);
  remove_segment_marker(*file_system);
  // The marker must outlast every remainder of the data.
  if (syncfs(OpenFile(data_directory, O_RDONLY).get_descriptor()) != 0) {
    throw std::system_error(errno, std::generic_category(), "could not sync the data directory");
  }
  std::filesystem::remove(marker_path);
  spdlog::info("discarded the corrupt data; copying the shards from the other replicas");
}

}  // namespace tessera
