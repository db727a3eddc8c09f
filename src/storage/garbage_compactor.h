#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "storage/key_value_store.h"

namespace tessera {

// Starts the compactions that RocksDB does not, because it counts only the sizes of levels: those
// that remove deleted rows, old versions and dropped tables. See journal/space-reclamation.md.
// One thread may use it at a time. Every method other than request_stop blocks.
class GarbageCompactor {
 public:
  // `horizon` is that of the compaction filter.
  GarbageCompactor(rocksdb::DB& database, KeyValueStore& store,
                   const std::atomic<Timestamp>& horizon)
      : database_(database), store_(store), horizon_(horizon) {}

  // See KeyValueStore::reclaim_space.
  Timestamp reclaim_space(const ReclaimOptions& options);
  void compact_range(const KeyRange& range, rocksdb::BottommostLevelCompaction last_level_policy);
  // Thread-safe.
  void request_stop() { is_stopping_ = true; }
  // True if the filter of the calling thread's compaction must also remove the versions for which
  // is_version_shadowed holds, which costs a lookup for each.
  static bool is_removing_shadowed_versions();

 private:
  using Clock = std::chrono::steady_clock;
  using FileSpan = std::span<const rocksdb::SstFileMetaData>;

  struct FileState {
    std::shared_ptr<const rocksdb::TableProperties> properties;
    Clock::time_point discovery_time;
    Timestamp max_timestamp = 0;
    bool has_tombstones = false;
    // The disk space, in any file, of what this file's entries make obsolete.
    std::optional<double> garbage_size;
  };

  // Updates `layout_`, `files_` and `compression_ratio_`.
  void list_files();
  void rewrite_ranges(std::span<const KeyRange> ranges);
  double estimate_garbage_size(FileState& file);
  // Compacts `inputs` of `level` into the next level if that is worth its cost. Returns true if it
  // did. Otherwise it can lower `awaited_horizon`.
  bool compact_files(FileSpan inputs, size_t level, Clock::time_point max_discovery_time,
                     Timestamp& awaited_horizon);
  // Returns false if the compaction was refused or canceled.
  bool try_compaction(const std::vector<std::string>& input_names, size_t output_level,
                      int rewrite_count);
  // Rewrites single files that consist largely of shadowed versions. This needs the space of one
  // file, whereas a compaction that merges them with the later versions can need much more. Returns
  // true if it rewrote any.
  bool remove_shadowed_versions();

  rocksdb::DB& database_;
  KeyValueStore& store_;
  const std::atomic<Timestamp>& horizon_;
  std::atomic<bool> is_stopping_ = false;
  // A compaction of the running reclaim_space call was canceled for lack of space.
  bool has_canceled_compaction_ = false;
  rocksdb::ColumnFamilyMetaData layout_;
  // By file name.
  std::map<std::string, FileState> files_;
  // For the outputs of compact_files: how often in a row it has rewritten them in the last level.
  std::map<std::string, int> rewrite_counts_;
  // Disk space per byte of keys and values.
  double compression_ratio_ = 1;
};

}  // namespace tessera
