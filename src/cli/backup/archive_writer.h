#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "cli/backup/archive_layout.h"
#include "cli/backup/backup_caller.h"

namespace tessera::backup {

// Writes an archive on its own threads, from its construction to its destruction. A former owner
// can still be running: all files but the head have unique names, and are true whoever wrote them.
class ArchiveWriter {
 public:
  using CallerFactory = std::function<BackupCaller(std::stop_token)>;

  // `state` is the stored one, with this process as its owner.
  ArchiveWriter(CallerFactory create_caller, proto::ArchiveState state);

  // Stores the progress. Returns false if the archive has been stopped or has another owner.
  bool try_store_state(const BackupCaller& send_request);

 private:
  using StateChange = std::function<void(proto::ArchiveState&)>;

  proto::ArchiveState change_state(const StateChange& change);
  // Throws StopRequest if try_store_state fails.
  proto::ArchiveState store_change(const BackupCaller& send_request, const StateChange& change);
  void run_segment_thread(const std::stop_token& stop_token);
  void write_segments(const std::stop_token& stop_token);
  void start_timeline(const BackupCaller& send_request);
  void end_timeline(std::string_view reason);
  void start_base_if_due();
  void run_base_thread(const std::stop_token& stop_token, const proto::ArchiveState& state);
  void write_base(const std::stop_token& stop_token, const proto::ArchiveState& state);

  const CallerFactory create_caller_;
  // Orders the writes of the state.
  std::mutex store_mutex_;
  // Guards the next three.
  std::mutex state_mutex_;
  proto::ArchiveState state_;
  // Of the base backup that is running.
  std::optional<Timestamp> base_timestamp_;
  std::chrono::steady_clock::time_point next_base_attempt_time_;
  // Only the segment thread uses it.
  std::jthread base_thread_;
  // Why the last timeline has ended, until that is logged.
  std::string gap_reason_;
  std::jthread segment_thread_;
};

}  // namespace tessera::backup
