#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "sql/plan/reference_changes.h"

namespace tessera {

class SharedMemoryPool;

// An append-only file without a name, which disappears with this object or its process. Only one
// operation may be in progress at a time. They throw 53100, 53400 or 58030.
class SpillFile {
 public:
  virtual ~SpillFile() = default;
  // Returns the offset of `data`.
  virtual Task<uint64_t> append_data(std::string data) = 0;
  virtual Task<std::string> read_data(uint64_t offset, size_t byte_count) = 0;
};

using BlockHash = decltype(SpilledBlock::hash);

BlockHash compute_block_hash(std::string_view data);
Task<SpilledBlock> write_block(std::shared_ptr<SpillFile> file, std::string data);
// Throws XX001 if the data does not have the block's hash.
Task<std::string> read_block(SpilledBlock block);

// The temp_file_limit that several files of one event loop share.
struct SpillQuota {
  uint64_t max_byte_count = 0;
  uint64_t used_byte_count = 0;
};

// Returns null if `temp_file_limit`, in bytes, is negative.
std::shared_ptr<SpillQuota> create_spill_quota(int64_t temp_file_limit);

// Takes the rows and the work that do not fit on one event loop, which never waits for either.
class SpillStorage {
 public:
  virtual ~SpillStorage() = default;
  // Uses the disk only when the file is written. `quota` can be null.
  virtual std::shared_ptr<SpillFile> create_file(std::shared_ptr<SpillQuota> quota) = 0;
  // The loop that runs each ComputationStep. If it is null, steps are plain calls.
  [[nodiscard]] virtual EventLoop* get_loop() const { return nullptr; }
  // Null if the node has no memory budget.
  [[nodiscard]] virtual SharedMemoryPool* get_memory_pool() const { return nullptr; }
};

// Call it while the role is constructed. Removes the files that a crash has left.
std::unique_ptr<SpillStorage> create_spill_storage(Runtime& runtime, size_t loop_index,
                                                   SharedMemoryPool& memory_pool);

}  // namespace tessera
