#include "transaction/driver/snapshot_validity.h"

#include <algorithm>

#include "common/sql_error.h"

namespace tessera {

Timestamp SnapshotValidity::choose_snapshot(const ClusterMap& map, Timestamp min_timestamp) {
  record_abandonments(map);
  const Timestamp snapshot = invalid_ranges_.empty()
                                 ? min_timestamp
                                 : std::max(min_timestamp, invalid_ranges_.back().max_snapshot + 1);
  max_snapshot_ = std::max(max_snapshot_, snapshot);
  return snapshot;
}

bool SnapshotValidity::try_use_snapshot(const ClusterMap& map, Timestamp snapshot) {
  record_abandonments(map);
  max_snapshot_ = std::max(max_snapshot_, snapshot);
  return std::ranges::none_of(invalid_ranges_, [snapshot](const InvalidRange& range) {
    return snapshot > range.ceiling && snapshot <= range.max_snapshot;
  });
}

void SnapshotValidity::check_snapshot(const ClusterMap& map, Timestamp snapshot) {
  if (try_use_snapshot(map, snapshot)) return;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access: a worker was abandoned after the snapshot was taken")
      .with_cause(ErrorCause::kOutdatedSnapshot);
}

void SnapshotValidity::record_abandonments(const ClusterMap& map) {
  if (map.abandonment_version == abandonment_version_) return;
  // The record of a worker that has been removed since is missing, and with it its ceiling.
  Timestamp ceiling = kMaxTimestamp;
  bool has_latest_record = false;
  for (const auto& [id, node] : map.nodes) {
    if (node.abandonment_version <= abandonment_version_) continue;
    ceiling = std::min(ceiling, node.lost_timestamp_ceiling);
    has_latest_record |= node.abandonment_version == map.abandonment_version;
  }
  if (!has_latest_record) ceiling = 0;
  if (ceiling < max_snapshot_) invalid_ranges_.push_back({ceiling, max_snapshot_});
  abandonment_version_ = map.abandonment_version;
}

}  // namespace tessera
