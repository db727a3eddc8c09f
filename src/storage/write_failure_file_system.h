#pragma once

#include <rocksdb/file_system.h>

#include <functional>
#include <memory>
#include <string_view>

namespace tessera {

// Returns `base`, except that writes use wait_for_disk_space, and that a failed write or sync first
// calls `handler` with a description. RocksDB 7.8 can fail an assertion after such a failure, so
// `handler` should end the process. Each MANIFEST gets a digest file (manifest_digest.h).
std::shared_ptr<rocksdb::FileSystem> report_write_failures(
    const std::shared_ptr<rocksdb::FileSystem>& base,
    std::function<void(std::string_view)> handler);

// True if `status` is that of a compaction which this file system has canceled because the disk has
// no space for its outputs. The store is unchanged and remains usable.
bool is_compaction_cancellation(const rocksdb::Status& status);

}  // namespace tessera
