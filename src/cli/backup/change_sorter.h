#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>
#include <vector>

#include "cli/backup/backup_files.h"
#include "cli/local_files.h"

namespace tessera::backup {

// An external sort of changes by shard, relation and key, which keeps the last change of each key.
// It writes what exceeds `memory_size` to a TemporaryDirectory.
class ChangeSorter {
 public:
  ChangeSorter(uint32_t shard_count, size_t thread_count, size_t memory_size = size_t{128} << 20)
      : thread_count_(thread_count), memory_size_(memory_size), shards_(shard_count) {}

  void add_change(BlockRow row);
  // Appends a shard's sorted runs, oldest first. Thread-safe after the last add_change.
  void open_runs(ShardId shard_id, std::vector<BlockSource>& runs) const;

 private:
  // A compressed block in the file.
  struct Extent {
    uint64_t offset = 0;
    size_t size = 0;
  };
  struct Shard {
    RowBlockWriter unsorted_rows;
    std::vector<std::vector<Extent>> runs;
  };

  void spill_changes();
  Extent write_block(std::string_view block);
  [[nodiscard]] std::string read_block(Extent extent) const;

  const size_t thread_count_;
  const size_t memory_size_;
  std::vector<Shard> shards_;
  size_t unsorted_size_ = 0;
  std::optional<OpenFile> file_;
  std::atomic<uint64_t> file_size_ = 0;
};

// Merges sorted runs, of which later ones override earlier ones.
void merge_runs(std::vector<BlockSource> runs, absl::FunctionRef<void(const BlockRow&)> consume,
                bool keeps_deletions = false);

}  // namespace tessera::backup
