#pragma once

#include <vector>

#include "metadata/cluster_map.h"

namespace tessera {

// Invalidates those snapshots of one coordinator event loop that an abandonment has made unstable.
// A forced takeover starts its clock above NodeInfo::lost_timestamp_ceiling, so it can commit below
// a snapshot that the controller had not been told of. Each method takes the loop's current map.
class SnapshotValidity {
 public:
  // Returns `min_timestamp`, or a higher timestamp if that is not above all invalid snapshots.
  Timestamp choose_snapshot(const ClusterMap& map, Timestamp min_timestamp);
  // Call it before each use of `snapshot`, which can be 0. Returns false if it is invalid.
  bool try_use_snapshot(const ClusterMap& map, Timestamp snapshot);
  // The same, but throws 40001.
  void check_snapshot(const ClusterMap& map, Timestamp snapshot);

 private:
  // The snapshots above `ceiling`, up to and including `max_snapshot`.
  struct InvalidRange {
    Timestamp ceiling = 0;
    Timestamp max_snapshot = 0;
  };

  void record_abandonments(const ClusterMap& map);

  Timestamp max_snapshot_ = 0;
  uint64_t abandonment_version_ = 0;
  // Ordered by `max_snapshot`.
  std::vector<InvalidRange> invalid_ranges_;
};

}  // namespace tessera
