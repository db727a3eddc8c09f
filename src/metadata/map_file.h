#pragma once

#include <cstddef>

#include "common/ids.h"
#include "metadata/heartbeat.pb.h"
#include "runtime/file_system.h"

namespace tessera {

// A worker's durable copy of the cluster map. The worker saves a map that concerns it before it
// uses it, so the controller can detect and repair outdated metadata even if every process has
// restarted.
//
// Two files are overwritten alternately, so a torn write leaves the previous map intact. All
// methods block, and throw std::runtime_error on an I/O error.
class MapFile {
 public:
  explicit MapFile(FileSystem& file_system) : file_system_(file_system) {}

  // Returns an empty record if no file is valid. Refuses an unknown format. Call it first.
  proto::SavedClusterMap load_map();
  void save_map(const proto::SavedClusterMap& saved_map);
  // Removes the files for which the device reports an error. It can precede load_map.
  void remove_unreadable_files();

 private:
  FileSystem& file_system_;
  size_t next_file_index_ = 0;
  bool must_sync_loaded_file_ = false;
};

// True if `worker_id` must save the result of applying `delta` to `whole_map` before it uses that.
// This covers every change of the epoch or the replicas of a shard of which it can have data.
bool must_save_delta(const proto::ClusterMapDelta& delta, const proto::ClusterMapDelta& whole_map,
                     NodeId worker_id);

}  // namespace tessera
