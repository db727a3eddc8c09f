#pragma once

#include <future>

#include "cli/backup/snapshot_export.h"

namespace tessera::backup {

// Turns a cluster's committed changes into the segments of an archive. It follows the catalog's own
// changes. After an exception, a new object must continue from the last stored segment.
class SegmentReader {
 public:
  // Continues after `state.position`. The other arguments must outlive it.
  SegmentReader(const BackupCaller& send_request, const BackupFiles& files,
                const proto::ArchiveState& state, std::stop_token stop_token);

  // Returns the manifest for about a second of reading, and writes the files that it lists. Throws
  // 72000 if the timeline cannot continue.
  proto::BackupManifest read_segment();

 private:
  [[nodiscard]] proto::BackupRequest make_batch_request(Timestamp first) const;
  // Returns whether it has reached the resolved timestamp.
  bool read_batch();
  // Reads the commit after `position_`, which is too large for a batch.
  void read_large_transaction();
  void add_change(const proto::RowChange& change);
  void save_new_tables();
  void update_filter();
  [[nodiscard]] SnapshotExport make_export() const;

  const BackupCaller& send_request_;
  const BackupFiles& files_;
  const proto::ArchiveState state_;
  const std::stop_token stop_token_;
  // The last description of the cluster.
  proto::BackupResponse cluster_;
  // All commits up to here have been read. The next two members are as of this timestamp.
  Timestamp position_;
  BackupCatalog catalog_;
  proto::ChangeFilter filter_;
  bool has_catalog_changed_ = true;
  // The first one is the start of the current segment.
  std::vector<proto::ClockSample> samples_;
  std::optional<BlockSetWriter> changes_;
  std::vector<proto::TableSnapshot> snapshots_;
  // The tables to which the last commit has given new relations.
  std::vector<StoredTable> new_tables_;
  uint64_t batch_span_ = 0;
  // If valid, the response for the commits after `position_`.
  std::future<proto::BackupResponse> next_response_;
};

}  // namespace tessera::backup
