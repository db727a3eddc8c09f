#pragma once

#include <absl/container/inlined_vector.h>
#include <rocksdb/file_system.h>

#include <chrono>
#include <functional>
#include <memory>
#include <string>

namespace tessera {

// The format of RocksDB's table files whose footers and block checksums this file system verifies.
inline constexpr uint32_t kTableFormatVersion = 5;

// A block that the kernel is reading into its page cache. Its file must stay open.
struct PendingRead {
  int descriptor = -1;
  uint64_t last_offset = 0;

  // Never blocks.
  [[nodiscard]] bool is_finished() const;
};
using PendingReads = absl::InlinedVector<PendingRead, 4>;

// While an enabled scope exists on a thread, that thread's table file reads succeed only from the
// kernel's page cache. Otherwise they fail with Status::Busy. Scopes do not nest.
//
// RocksDB's own non-blocking mode (kBlockCacheTier) would send a read to another thread for every
// block that a compaction has just rewritten. The scope is thread-local because RocksDB 7.8 does
// not pass the read options on to the reads of filter partitions.
class NonBlockingReadScope {
 public:
  explicit NonBlockingReadScope(bool is_enabled);
  ~NonBlockingReadScope();
  NonBlockingReadScope(const NonBlockingReadScope&) = delete;
  NonBlockingReadScope& operator=(const NonBlockingReadScope&) = delete;

  // True if a read has failed in this scope. An iterator's status is no substitute: RocksDB before
  // 8.5.2 can drop the error and continue without that file (its pull requests 11783 and 11786).
  [[nodiscard]] bool has_refused_read() const;
  // Returns the refused reads that the kernel has started in the background.
  [[nodiscard]] const PendingReads& get_pending_reads() const;
  // Returns the path of a file from which this scope, enabled or not, has read a block with a wrong
  // checksum, or null. RocksDB can drop that error in the same way. Every read in a scope must be
  // one whole block of kTableFormatVersion with an XXH3 checksum.
  [[nodiscard]] const std::string* find_corrupt_file() const;
};

// Returns how long the blocking reads within scopes have been in progress without any finishing.
std::chrono::nanoseconds get_table_read_stall_duration();

// Returns the default file system, with random access files that obey NonBlockingReadScope. Any
// other failed read calls `failure_handler` and stops the process, because a compaction could drop
// that error too.
std::shared_ptr<rocksdb::FileSystem> create_nonblocking_file_system(
    std::function<void(std::string_view)> failure_handler);

}  // namespace tessera
