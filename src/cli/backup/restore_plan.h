#pragma once

#include "cli/backup/archive_layout.h"
#include "cli/backup/backup_options.h"

namespace tessera::backup {

// The manifests that lead to one point of a backup or an archive.
struct RestorePlan {
  struct Segment {
    std::string name;
    // The earlier manifests have the commits up to here.
    Timestamp start_timestamp = 0;
  };

  // The location that the user has named.
  std::shared_ptr<const BackupFiles> files;
  // A full backup.
  std::shared_ptr<const BackupFiles> base_files;
  proto::BackupManifest base;
  // In `files`: an incremental backup, or an archive's segments in their order.
  std::optional<proto::BackupManifest> incremental;
  std::vector<Segment> segments;
  uint64_t source_id = 0;
  // ArchiveHead::cluster_id, or 0 for a backup.
  uint64_t archive_id = 0;
  proto::ClockSample point;
  // Not below the id in any undamaged manifest of the location.
  TransactionId transaction_id = 0;
};

// Without a target time, it selects the point of `interrupted` if that has the same source, and
// otherwise the latest one. Throws std::runtime_error if the location cannot be restored to it.
RestorePlan plan_restore(const BackupOptions& options, const proto::RestoreState& interrupted);

}  // namespace tessera::backup
