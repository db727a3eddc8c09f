#pragma once

#include <deque>

#include "cli/backup/restore_plan.h"

namespace tessera::backup {

// The archive will never have the commits that follow a position.
struct GapError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Finds the segments of an archive that follow a standby's position.
class ArchiveTail {
 public:
  ArchiveTail(std::shared_ptr<const BackupFiles> files, const proto::StandbyState& state,
              uint32_t shard_count)
      : files_(std::move(files)), state_(state), shard_count_(shard_count) {}

  // Returns a plan without a base for up to `max_segment_count` segments, which follow those of the
  // previous plan, or nothing if the archive has none yet. With `is_exhaustive`, it also finds a
  // segment that the head does not name yet. Throws FileError and GapError.
  std::optional<RestorePlan> plan_next_segments(size_t max_segment_count, bool is_exhaustive);

 private:
  void find_segments(bool is_exhaustive);

  const std::shared_ptr<const BackupFiles> files_;
  // With the end of the previous plan.
  proto::StandbyState state_;
  const uint32_t shard_count_;
  // Of the last segment that has been found. No segment that continues it starts earlier.
  Timestamp last_start_timestamp_ = 0;
  std::deque<ArchiveEntry> segments_;
};

}  // namespace tessera::backup
