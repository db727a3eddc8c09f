#pragma once

#include <span>

#include "cli/backup/backup_caller.h"
#include "cli/backup/backup_catalog.h"

namespace tessera::backup {

// Saves what a cluster has at a timestamp that a replication slot retains. Its lists of tables are
// sorted by id.
struct SnapshotExport {
  const BackupCaller& send_request;
  const BackupFiles& files;
  // For the names of the files.
  std::string name_prefix;
  Timestamp timestamp = 0;
  uint32_t shard_count = 0;
  size_t thread_count = 1;
  // Gets the size of each block that has been read, on any thread.
  std::function<void(uint64_t)> record_progress = [](uint64_t /*byte_count*/) {};

  // Reads one shard's rows without saving them. The result refers to this object.
  [[nodiscard]] BlockSource open_shard(ShardId shard_id, std::span<const StoredTable> tables) const;
  [[nodiscard]] proto::TableSnapshot save_tables(std::span<const StoredTable> tables) const;
  // Sets the manifest's `catalog`, and returns its tables.
  std::vector<StoredTable> save_catalog(proto::BackupManifest& manifest) const;
  // Saves the changes that turn `base`, which has as many shards, into the rows of `tables`.
  [[nodiscard]] proto::BlockSet save_differences(std::span<const StoredTable> tables,
                                                 const BackupFiles& base_files,
                                                 const proto::BlockSet& base) const;
};

// Returns a manifest with the fields that describe the cluster.
proto::BackupManifest make_manifest(const proto::BackupResponse& cluster, uint64_t source_id,
                                    const proto::ClockSample& start, const proto::ClockSample& end);

}  // namespace tessera::backup
